package limits

// This file tells package overload how long each user's work waits for the gateway's cores and link.

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"mayfly/internal/base/fair"
	"mayfly/internal/base/sleep"
	"mayfly/internal/base/turns"
	"mayfly/internal/datapath/entrance"
	"mayfly/internal/datapath/overload"
)

// If WatchLoad's rounds are more than stoppedAfter apart, and the process has hardly run meanwhile, it was paused.
// On full cores a round can be that late too.
const stoppedAfter = 400 * time.Millisecond

// Traffic is a gateway's reads, or its writes.
type Traffic interface {
	// AddWaits adds the transfers that wait for memory.
	AddWaits(to fair.Waits)
	// UnderWay is the size of a user's transfers, up to a stripe of each.
	UnderWay(user string) int64
	// Moved is how many bytes have been transferred since the start.
	Moved() int64
}

// Shedder decides whose requests a full gateway refuses.
type Shedder struct {
	shared              *Shared
	reads, writes       Traffic
	entrance            *entrance.Entrance
	readRate, writeRate throughput
	pressure            overload.Pressure // only WatchLoad uses it
	// readCredit is the rate of reads, in bytes a second, while the cores or the link have a standing line. Otherwise it is 0.
	readCredit atomic.Int64
	// loads has, by name, the users whose work is waiting or lately was. A map that has been stored is never changed.
	loads atomic.Pointer[map[string]userLoad]
}

// NewShedder returns a shedder, which refuses nothing until WatchLoad runs.
func NewShedder(shared *Shared, reads, writes Traffic) *Shedder {
	cores := cmp.Or(shared.Cores, &turns.Line{})
	return &Shedder{shared: shared, reads: reads, writes: writes, entrance: entrance.New(cores.Capacity, cores.Unordered)}
}

type userLoad struct{ requests, reads, writes overload.Judge }

const (
	// LeastRate is in bytes a second. A gateway that moves less is held up by something other than its cores or its link.
	LeastRate = 50e6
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
	return time.Duration(float64(bytes) / max(LeastRate, float64(tp.rate.Load())) * float64(time.Second))
}

// backlogOf counts only about a stripe of each transfer, since a newcomer need not wait for the end of a long one.
func (s *Shedder) backlogOf(user string, write bool) time.Duration {
	if write {
		return s.writeRate.timeFor(s.writes.UnderWay(user))
	}
	return s.readRate.timeFor(s.reads.UnderWay(user))
}

// Admits waits for the turn of a request of the context's user. It reports false, at once, if that
// user has for some time sent more requests than the gateway's cores can serve. See Sheds for begun.
func (s *Shedder) Admits(ctx context.Context, write, begun bool) bool {
	user := fair.UserOf(ctx).Name
	allowed := s.entrance.Allows(user)
	if allowed {
		return true
	}
	if s.loadOf(user).requests.RefusesBehind(s.entrance.Backlog(), begun) {
		s.entrance.NoteRefusal()
		return false
	}
	s.entrance.Wait(ctx, write)
	return true
}

func (s *Shedder) loadOf(user string) userLoad {
	if byUser := s.loads.Load(); byUser != nil {
		return (*byUser)[user]
	}
	return userLoad{}
}

// Sheds reports whether a user's read or write should get SlowDown, because the gateway is full.
// With begun, it is a later part of a download or an upload.
func (s *Shedder) Sheds(user string, write, begun bool) bool {
	judge := s.loadOf(user).reads
	if write {
		judge = s.loadOf(user).writes
	}
	return judge.RefusesWithBacklog(func() time.Duration { return s.backlogOf(user, write) }, begun)
}

// Spills reports whether a user's read would be quicker at the bucket. A large download's blocks go there first.
func (s *Shedder) Spills(user string, large bool) bool {
	rate := s.readCredit.Load()
	return rate > 0 && overload.Spills(s.reads.UnderWay(user), float64(rate), large)
}

// WatchLoad keeps Admits, Sheds and Spills up to date until ctx ends.
func (s *Shedder) WatchLoad(ctx context.Context) error {
	var byUser map[string]userLoad
	used := turns.ProcessorTime()
	fullness := 0.0 // the share of the latest looks that found a line at the cores or the link
	for looked := time.Now(); sleep.For(ctx, overload.Period); looked = time.Now() {
		now := s.waitsForCoresAndLink()
		fullness *= 0.9
		inLine := len(now.reads)+len(now.writes) > 0
		if inLine {
			fullness += 0.1
		}
		// Memory also runs short when instances or the bucket are slow, and that must fail no read.
		full := fullness > 0.75
		if full {
			s.reads.AddWaits(now.reads)
			s.writes.AddWaits(now.writes)
		}
		s.pressure.Note(inLine, s.reads.Moved(), time.Since(looked))
		s.readCredit.Store(int64(s.pressure.Rate()))
		s.readRate.note(s.reads.Moved(), time.Since(looked))
		s.writeRate.note(s.writes.Moved(), time.Since(looked))
		usedBefore := used
		used = turns.ProcessorTime()
		if gap := time.Since(looked); gap > stoppedAfter && used-usedBefore < gap/4 {
			byUser = nil // those waits are no user's doing
		}
		byUser = s.judgeLoads(byUser, now, full)
		s.loads.Store(new(byUser))
	}
	return nil
}

// waits is one look at the gateway's queues.
//
// A read passes the turns at the link that are not due yet, so only lateness there counts among reads. A full
// link thus refuses uploads first. A written byte takes it three times, and is wasted if its readers are refused.
type waits struct{ requests, reads, writes, link fair.Waits }

func (s *Shedder) waitsForCoresAndLink() waits {
	w := waits{fair.Waits{}, fair.Waits{}, fair.Waits{}, fair.Waits{}}
	s.entrance.AddWaits(w.requests)
	s.shared.Outbound.AddWaits(w.link)
	s.shared.Inbound.AddWaits(w.link)
	s.shared.Outbound.AddLateness(w.reads)
	s.shared.Inbound.AddLateness(w.reads)
	s.shared.Cores.AddWaits(w.reads, turns.Serving)
	s.shared.Outbound.AddWaits(w.writes)
	s.shared.Cores.AddWaits(w.writes, turns.Coding, turns.Requesting)
	return w
}

func (s *Shedder) judgeLoads(before map[string]userLoad, now waits, full bool) map[string]userLoad {
	after := map[string]userLoad{}
	judge := func(user string) {
		reads := overload.Transfers{Wait: max(now.reads[user], now.link[user]), UrgentWait: now.reads[user]}
		writes := overload.Transfers{Wait: now.writes[user], UrgentWait: now.writes[user]}
		if full {
			reads.Backlog = s.backlogOf(user, false)
			writes.Backlog = s.backlogOf(user, true)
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
