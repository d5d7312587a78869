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

// If WatchLoad's rounds are more than stoppedAfter apart, and the process has hardly run meanwhile, it was paused.
// On full cores a round can be that late too.
const stoppedAfter = 400 * time.Millisecond

type userLoad struct{ requests, reads, writes overload.Judge }

const (
	// leastRate is in bytes a second. A gateway that moves less is held up by something other than its cores or its link.
	leastRate = 50e6
	// rateMemory smooths over transfers that were admitted together, and so end together.
	rateMemory = 3 * time.Second
)

// throughput follows the rate of a gateway's reads, or of its writes.
type throughput struct {
	total int64
	rate  atomic.Int64 // bytes a second
}

func (tp *throughput) note(total int64, elapsed time.Duration) {
	lately := float64(tp.rate.Load())*rateMemory.Seconds() + float64(total-tp.total)
	tp.rate.Store(int64(lately / (rateMemory + elapsed).Seconds()))
	tp.total = total
}

func (tp *throughput) timeFor(bytes int64) time.Duration {
	return time.Duration(float64(bytes) / max(leastRate, float64(tp.rate.Load())) * float64(time.Second))
}

// backlogOf counts only about a stripe of each transfer, since a newcomer need not wait for the end of a long one.
func (t *Tier) backlogOf(user string, write bool) time.Duration {
	if write {
		return t.writeRate.timeFor(t.uploads.UnderWay(user))
	}
	return t.readRate.timeFor(t.pieces.underWay(user))
}

// loads has, by name, the users whose work is waiting or lately was. A map that has been stored is never changed.
type loads = atomic.Pointer[map[string]userLoad]

// Admits waits for the turn of a request of the context's user. It reports false, at once, if that
// user has for some time sent more requests than the gateway's cores can serve. See Sheds for begun.
func (t *Tier) Admits(ctx context.Context, write, begun bool) bool {
	user := fair.UserOf(ctx).Name
	allowed := t.entrance.Allows(user)
	if allowed {
		return true
	}
	if t.loadOf(user).requests.RefusesBehind(t.entrance.Backlog(), begun) {
		t.entrance.NoteRefusal()
		return false
	}
	t.entrance.Wait(ctx, write)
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
	judge := t.loadOf(user).reads
	if write {
		judge = t.loadOf(user).writes
	}
	return judge.RefusesWithBacklog(func() time.Duration { return t.backlogOf(user, write) }, begun)
}

// WatchLoad keeps Admits and Sheds up to date until ctx ends.
func (t *Tier) WatchLoad(ctx context.Context) error {
	var byUser map[string]userLoad
	used := turns.ProcessorTime()
	fullness := 0.0 // the share of the latest looks that found a line at the cores or the link
	for looked := time.Now(); sleep.For(ctx, overload.Period); looked = time.Now() {
		now := t.waitsForCoresAndLink()
		fullness *= 0.9
		if len(now.reads)+len(now.writes) > 0 {
			fullness += 0.1
		}
		// Memory also runs short when instances or the bucket are slow, and that must fail no read.
		full := fullness > 0.75
		if full {
			t.pieces.addWaits(now.reads)
			t.uploads.AddWaits(now.writes)
		}
		t.readRate.note(t.served.Load(), time.Since(looked))
		t.writeRate.note(t.uploads.Stats().UploadedBytes, time.Since(looked))
		usedBefore := used
		used = turns.ProcessorTime()
		if gap := time.Since(looked); gap > stoppedAfter && used-usedBefore < gap/4 {
			byUser = nil // those waits are no user's doing
		}
		byUser = t.judgeLoads(byUser, now, full)
		t.loads.Store(new(byUser))
	}
	return nil
}

// waits is one look at the gateway's queues.
//
// A read passes the turns at the link that are not due yet, so only lateness there counts among reads. A full
// link thus refuses uploads first. A written byte takes it three times, and is wasted if its readers are refused.
type waits struct{ requests, reads, writes, link fair.Waits }

func (t *Tier) waitsForCoresAndLink() waits {
	w := waits{fair.Waits{}, fair.Waits{}, fair.Waits{}, fair.Waits{}}
	t.entrance.AddWaits(w.requests)
	t.outbound.AddWaits(w.link)
	t.inbound.AddWaits(w.link)
	t.outbound.AddLateness(w.reads)
	t.inbound.AddLateness(w.reads)
	t.cfg.Cores.AddWaits(w.reads, turns.Serving)
	t.outbound.AddWaits(w.writes)
	t.cfg.Cores.AddWaits(w.writes, turns.Coding, turns.Requesting)
	return w
}

func (t *Tier) judgeLoads(before map[string]userLoad, now waits, full bool) map[string]userLoad {
	after := map[string]userLoad{}
	judge := func(user string) {
		reads := overload.Transfers{Wait: max(now.reads[user], now.link[user]), UrgentWait: now.reads[user]}
		writes := overload.Transfers{Wait: now.writes[user], UrgentWait: now.writes[user]}
		if full {
			reads.Backlog = t.backlogOf(user, false)
			writes.Backlog = t.backlogOf(user, true)
		}
		load := before[user]
		load.requests.Note(now.requests[user])
		load.reads.NoteTransfers(reads)
		load.writes.NoteTransfers(writes)
		if load != (userLoad{}) {
			after[user] = load
		}
	}
	for user := range before {
		judge(user)
	}
	for _, byUser := range []fair.Waits{now.requests, now.reads, now.writes} {
		for user := range byUser {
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

func (pt *pieceTable) underWay(user string) int64 {
	pt.mu.Lock()
	defer pt.mu.Unlock()
	if r := pt.readers[user]; r != nil {
		return r.underWay
	}
	return 0
}
