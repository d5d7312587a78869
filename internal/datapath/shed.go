package datapath

// This file tells package overload how long each user's work waits for the gateway's cores and link.

import (
	"context"
	"sync/atomic"
	"time"

	"mayfly/internal/base/fair"
	"mayfly/internal/base/sleep"
	"mayfly/internal/base/turns"
	"mayfly/internal/datapath/overload"
)

// stoppedAfter is a gap between two looks that only a process which did not run can have.
const stoppedAfter = 400 * time.Millisecond

type userLoad struct{ reads, writes overload.Judge }

// loads has the users whose work waits, or has lately, by name. A map that has been stored is never changed.
type loads = atomic.Pointer[map[string]userLoad]

// Sheds reports whether a user's read or write should get SlowDown, because the gateway is full.
// With begun, it is a later part of a download or an upload.
func (t *Tier) Sheds(user string, write, begun bool) bool {
	byUser := t.loads.Load()
	if byUser == nil {
		return false
	}
	if write {
		return (*byUser)[user].writes.Refuses(begun)
	}
	return (*byUser)[user].reads.Refuses(begun)
}

// WatchLoad keeps Sheds up to date until ctx ends.
func (t *Tier) WatchLoad(ctx context.Context) error {
	var byUser map[string]userLoad
	fullness := 0.0 // the share of the latest looks that found a line at the cores or the link
	for looked := time.Now(); sleep.For(ctx, overload.Period); looked = time.Now() {
		reads, writes := fair.Waits{}, fair.Waits{}
		t.outbound.AddWaits(reads)
		t.inbound.AddWaits(reads)
		t.cfg.Cores.AddWaits(reads, turns.Serving)
		t.outbound.AddWaits(writes)
		t.cfg.Cores.AddWaits(writes, turns.Coding, turns.Requesting)
		fullness *= 0.9
		if len(reads)+len(writes) > 0 {
			fullness += 0.1
		}
		// Memory also runs short when instances or the bucket are slow, and that must fail no read.
		if fullness > 0.75 {
			t.pieces.addWaits(reads)
			t.uploads.AddWaits(writes)
		}
		if time.Since(looked) > stoppedAfter {
			byUser = nil // those waits are no user's doing
		}
		byUser = judgeLoads(byUser, reads, writes)
		t.loads.Store(new(byUser))
	}
	return nil
}

func judgeLoads(before map[string]userLoad, reads, writes fair.Waits) map[string]userLoad {
	after := map[string]userLoad{}
	judge := func(user string) {
		load := before[user]
		load.reads.Note(reads[user])
		load.writes.Note(writes[user])
		if load != (userLoad{}) {
			after[user] = load
		}
	}
	for user := range before {
		judge(user)
	}
	for user := range reads {
		judge(user)
	}
	for user := range writes {
		judge(user)
	}
	return after
}

func (pt *pieceTable) addWaits(to fair.Waits) {
	pt.mu.Lock()
	defer pt.mu.Unlock()
	pt.waiting.AddWaits(to)
}
