package gc

// An export takes a store whose bucket does not change for stopped, and then decides the unfinished writes itself
// (rebuild/undecided.go). Members that cannot write to the bucket change nothing there, although the store serves, and
// will decide otherwise. So while the log may be stuck, the leading gateway renews its entry every few seconds.

import (
	"context"
	"sync/atomic"
	"time"

	"mayfly/internal/base/sleep"
)

// standstillEvery leaves room for a change of the leading gateway, and two looks, in the 20 s that an export waits.
const standstillEvery = 3 * time.Second

// standstill is what the leading gateway has seen of the log's progress.
type standstill struct {
	head  uint64 // at the last look
	stuck atomic.Bool
}

func (s *standstill) renewEvery() time.Duration {
	if s.stuck.Load() {
		return cutOffEvery
	}
	return registerEvery
}

func (c *Collector) watchForStandstill(ctx context.Context) {
	for sleep.For(ctx, standstillEvery) {
		c.standstill.stuck.Store(c.cfg.Upkeep.Leads() && c.logMayBeStuck(ctx))
	}
}

// logMayBeStuck reports whether the log has stood still since the last call, although a write may await its verdict.
func (c *Collector) logMayBeStuck(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, standstillEvery)
	defer cancel()
	snapshot, err := c.cfg.Catalog.Snapshot(ctx)
	if err != nil {
		return false // a gateway without the catalog renews its second entry
	}
	if snapshot.Head.Number != c.standstill.head {
		c.standstill.head = snapshot.Head.Number
		return false
	}
	if c.cfg.MemberLacksBucket != nil && c.cfg.MemberLacksBucket() {
		return true // the bucket may have an entry that the catalog lacks
	}
	undecided, _ := snapshot.Undecided(ctx) // the next look asks again
	return len(undecided) > 0
}
