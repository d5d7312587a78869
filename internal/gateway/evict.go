package gateway

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/base/sleep"
	"mayfly/internal/fleet/directory"
	"mayfly/internal/stripe"
)

// Together the tries outlast a dead gateway's place on the roster.
const (
	evictTimeout = time.Second
	evictPause   = 250 * time.Millisecond
	evictFor     = 8 * time.Second
)

// allMemory is the directory, with evictions that also reach what gateways hold.
type allMemory struct {
	*directory.Keeper
	gateway *gateway
}

// Evict empties the gateways before the instances, so that no young stripe lands there later, and
// again afterwards, in case a reader has fetched the stripe in between.
func (m allMemory) Evict(ctx context.Context, s stripe.Stripe) error {
	before := m.gateway.evictFromGateways(ctx, s)
	if err := cmp.Or(m.Keeper.Evict(ctx, s), before); err != nil {
		return err
	}
	return m.gateway.evictFromGateways(ctx, s)
}

// evictFromGateways returns nil once every gateway on the roster has dropped a stripe.
func (g *gateway) evictFromGateways(ctx context.Context, s stripe.Stripe) error {
	for deadline := time.Now().Add(evictFor); ; {
		var calls errgroup.Group
		for _, member := range g.roster.Members() {
			calls.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, evictTimeout)
				defer cancel()
				if err := g.tier.Placer.EvictAt(ctx, member.Peer, s); err != nil {
					return fmt.Errorf("%s has not confirmed that it dropped it: try again (%w)", member.Name, err)
				}
				return nil
			})
		}
		if err := calls.Wait(); err == nil || time.Now().After(deadline) || !sleep.For(ctx, evictPause) {
			return err
		}
	}
}
