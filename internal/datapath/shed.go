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

// If WatchLoad's rounds are more than stoppedAfter apart, the process must have been paused.
const stoppedAfter = 400 * time.Millisecond

type userLoad struct{ requests, reads, writes overload.Judge }

// loads has, by name, the users whose work is waiting or lately was. A map that has been stored is never changed.
type loads = atomic.Pointer[map[string]userLoad]

// Admits waits for the turn of a request of the context's user. It reports false, at once, if that
// user has for some time sent more requests than the gateway's cores can serve. See Sheds for begun.
func (t *Tier) Admits(ctx context.Context, begun bool) bool {
	user := fair.UserOf(ctx).Name
	allowed := t.entrance.Allows(user)
	if allowed {
		return true
	}
	if t.loadOf(user).requests.RefusesBehind(t.entrance.Backlog(), begun) {
		return false
	}
	t.entrance.Wait(ctx)
	return true
}

func (t *Tier) loadOf(user string) userLoad {
	if byUser := t.loads.Load(); byUser != nil {
		return (*byUser)[user]
	}
	return userLoad{}
}

// Sheds reports whether a user's read or write should get SlowDown, because the gateway is full.
// With begun, it is a later part of a download or an upload.
func (t *Tier) Sheds(user string, write, begun bool) bool {
	if write {
		return t.loadOf(user).writes.Refuses(begun)
	}
	return t.loadOf(user).reads.Refuses(begun)
}

// WatchLoad keeps Admits and Sheds up to date until ctx ends.
func (t *Tier) WatchLoad(ctx context.Context) error {
	var byUser map[string]userLoad
	fullness := 0.0 // the share of the latest looks that found a line at the cores or the link
	for looked := time.Now(); sleep.For(ctx, overload.Period); looked = time.Now() {
		requests, reads, writes := fair.Waits{}, fair.Waits{}, fair.Waits{}
		t.entrance.AddWaits(requests)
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
		byUser = judgeLoads(byUser, requests, reads, writes)
		t.loads.Store(new(byUser))
	}
	return nil
}

func judgeLoads(before map[string]userLoad, requests, reads, writes fair.Waits) map[string]userLoad {
	after := map[string]userLoad{}
	judge := func(user string) {
		load := before[user]
		load.requests.Note(requests[user])
		load.reads.Note(reads[user])
		load.writes.Note(writes[user])
		if load != (userLoad{}) {
			after[user] = load
		}
	}
	for user := range before {
		judge(user)
	}
	for _, waits := range []fair.Waits{requests, reads, writes} {
		for user := range waits {
			judge(user)
		}
	}
	return after
}

func (pt *pieceTable) addWaits(to fair.Waits) {
	pt.mu.Lock()
	defer pt.mu.Unlock()
	pt.waiting.AddWaits(to)
}
