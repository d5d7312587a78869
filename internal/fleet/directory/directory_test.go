package directory

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/fleet/ownership"
	"mayfly/internal/fleet/pool"
	"mayfly/internal/fleet/wire"
	"mayfly/internal/stripe"
)

// slowHub's instances each hold one column of a stripe, and take a while to say so.
type slowHub struct {
	Hub
	stripe stripe.Stripe
	takes  time.Duration
}

func (h slowHub) Inventory(_ context.Context, in wire.Instance) ([]stripe.Chunk, error) {
	time.Sleep(h.takes)
	return []stripe.Chunk{{Stripe: h.stripe, Column: uint8(in.Slot.Index())}}, nil
}

func (slowHub) Duplicated(wire.Instance) bool { return false }

func TestAHandoverNeverMakesAStripeSeemAbsent(t *testing.T) {
	for name, c := range map[string]struct {
		inventoriesTake time.Duration
		formerAnswers   bool
		err             error
	}{
		"the inventories come soon": {inventoriesTake: inventoryWait / 2},
		"the former owner knows":    {inventoriesTake: time.Second, formerAnswers: true},
		"nobody knows yet":          {inventoriesTake: time.Second, err: errInheriting},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				st := stripe.NewBlob(stripe.ContentID{1}, 512<<10, stripe.Shape{Data: 4, Rows: 8}).Stripe(0)
				k := &Keeper{ctx: t.Context(), shards: make([]*shard, 1), former: make([]*shard, 1), cfg: Config{
					Fleet: pool.Fleet{MaxInstances: 6, InstanceMemory: 64 << 20, Data: 4, Parity: 2},
					Hub:   slowHub{stripe: st, takes: c.inventoriesTake},
				}}
				defer k.tasks.wait()
				var handoff pool.Handoff
				for i := range 6 {
					handoff.Instances = append(handoff.Instances, pool.Known{Index: i, Boot: wire.Boot(i + 1), Capacity: 32 << 20})
				}
				inherit := func(term uint64) *shard {
					s := newShard(k, 0, ownership.Claim{Term: term}, ownership.Claim{}, handoff)
					s.with((*pool.Pool).Tick)
					return s
				}
				if c.formerAnswers {
					k.former[0] = inherit(1)
					time.Sleep(2 * c.inventoriesTake)
				}
				loc, err := inherit(2).locate(t.Context(), locateRequest{Stripe: st})
				if !errors.Is(err, c.err) || err == nil && len(loc.Holders) < int(st.Data) {
					t.Errorf("got %d holders and %v, want %d or %v", len(loc.Holders), err, st.Data, c.err)
				}
			})
		})
	}
}
