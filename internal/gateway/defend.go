package gateway

import (
	"context"
	"time"

	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/identity"
)

// defendEvery is less than would-be founders wait for an answer. See member/epoch.go.
const defendEvery = 2 * time.Second

// keepDefending does what the catalog's members cannot while they are cut off from the bucket, and gateways are not.
func (g *gateway) keepDefending(ctx context.Context) error {
	for ctx.Err() == nil {
		if !g.bucket.Passed() {
			sleep.For(ctx, askAgainAfter)
			continue
		}
		next := time.Now().Add(defendEvery)
		probe, cancel := context.WithTimeout(ctx, probeTimeout)
		_ = identity.Defend(probe, g.bucket, g.catalog) // trouble with either is reported in other ways
		cancel()
		sleep.For(ctx, time.Until(next))
	}
	return nil
}
