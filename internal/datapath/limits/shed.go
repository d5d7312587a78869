package limits

// This file tells package overload how long each user's work waits for the gateway's cores and link.

import (
	"cmp"
	"context"
	"math"
	"sync"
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

// fewTransfers take about a second over a stripe each, at overload.LeastRate.
const fewTransfers = 8

// Traffic is a gateway's reads, or its writes.
type Traffic interface {
	// AddWaits adds the transfers that wait for memory.
	AddWaits(to fair.Waits)
	// UnderWay is the size of a user's transfers, up to a stripe of each.
	UnderWay(user string) int64
	// Moved is how many bytes have been transferred since the start.
	Moved() int64
}

// Reads is a gateway's reads.
type Reads interface {
	Traffic
	// Prompt is the part of UnderWay that has no slack.
	Prompt(user string) int64
}

// Rates are means over these times. What is left for reads falls quickly when writes take the cores. Writes that were
// admitted together end together.
const readMemory, writeMemory = 500 * time.Millisecond, 2 * time.Second

// Shedder decides whose requests a full gateway keeps waiting, refuses, or sends to the bucket.
type Shedder struct {
	shared *Shared
	cores  *turns.Line
	// Entrance is where requests wait before they are served.
	Entrance *entrance.Entrance

	mu            sync.Mutex
	reads, writes direction
	prompt        func(user string) int64
	spilling      overload.Spilling
	passedBy      time.Time            // when the bytes of NotePass will have been sent, at the best rate
	fullness      float64              // the share of the latest looks that found a line at the cores or the link
	users         map[string]*userLoad // those whose work is waiting, or lately was
}

// direction is all reads, or all writes.
type direction struct {
	Traffic
	overload.Pressure
	// admitted counts the large transfers that Sheds has let in, and whose requests go on. Agents' blocks pass no door.
	admitted atomic.Int64
}

type userLoad struct {
	reads, writes overload.Door
	strain        overload.Strain
	offeredAt     time.Time // when an agent last offered to read from the bucket
}

// noteStrain counts waits only while the user has reads that can spill. Otherwise a flood of uploads alone would keep its
// stripes out of instances, and so would clients without agents, whose reads cross the gateway wherever their bytes are.
func (u *userLoad) noteStrain(wait time.Duration) {
	if time.Since(u.offeredAt) > time.Second {
		wait = 0
	}
	u.strain.Note(wait)
}

// NewShedder returns a shedder, which holds nothing back until WatchLoad runs.
func NewShedder(shared *Shared, reads Reads, writes Traffic) *Shedder {
	cores := cmp.Or(shared.Cores, &turns.Line{})
	return &Shedder{
		shared: shared, cores: cores, Entrance: entrance.New(cores.Capacity, cores.Unordered), users: map[string]*userLoad{}, prompt: reads.Prompt,
		reads:  direction{Traffic: reads, Pressure: overload.Pressure{Memory: readMemory}},
		writes: direction{Traffic: writes, Pressure: overload.Pressure{Memory: writeMemory}},
	}
}

// The caller of these two holds s.mu.

func (s *Shedder) isFull() bool { return s.fullness > 0.75 }

// loadOf counts only about a stripe of each transfer, since a newcomer need not wait for the end of a long one.
func (s *Shedder) loadOf(user string, d *direction) overload.Load {
	few := d.admitted.Load() < fewTransfers
	return overload.Load{Few: few, Full: s.isFull(), Filling: d.Stands() && s.fullness > 0.4, UnderWay: d.UnderWay(user), Rate: d.Rate()}
}

// Sheds waits until the gateway has credit for a read or a write of the context's user, and reports whether that should
// get SlowDown instead. The transfer counts until ctx ends.
func (s *Shedder) Sheds(ctx context.Context, t overload.Transfer) bool {
	t.Bytes = min(t.Bytes, UsualPart)
	if answer := s.knock(fair.UserOf(ctx).Name, t); answer != nil {
		select {
		case enters := <-answer:
			if !enters {
				return true
			}
		case <-ctx.Done():
			return true
		}
	}
	if !t.IsSmall() {
		d := &s.reads
		if t.Write {
			d = &s.writes
		}
		d.admitted.Add(1)
		context.AfterFunc(ctx, func() { d.admitted.Add(-1) })
	}
	return false
}

// knock returns nil for a user who has no door.
func (s *Shedder) knock(user string, t overload.Transfer) <-chan bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch load := s.users[user]; {
	case load == nil:
		return nil
	case t.Write:
		return load.writes.Knock(s.loadOf(user, &s.writes), t)
	default:
		return load.reads.Knock(s.loadOf(user, &s.reads), t)
	}
}

// Spills reports whether a user's read would be quicker at the bucket. A large download's blocks go there first.
func (s *Shedder) Spills(user string, large bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if load := s.users[user]; load != nil {
		load.offeredAt = time.Now()
		if load.writes.IsBehind(s.isFull()) { // writes have nowhere else to go
			return true
		}
		if relieves := s.relievesStrain(user, &load.strain, large); relieves {
			return true
		}
	}
	passing := int64(max(0, time.Until(s.passedBy).Seconds()) * s.bestRate())
	return s.spilling.Spills(s.reads.UnderWay(user)+passing, s.prompt(user)+passing, s.bestRate(), large)
}

// relievesStrain reports whether a read should spill because of a lasting overload. The caller holds s.mu.
func (s *Shedder) relievesStrain(user string, strain *overload.Strain, large bool) bool {
	if large {
		return strain.DrawSpill()
	}
	return strain.IsLasting() && s.spilling.BucketIsQuicker(s.prompt(user), s.bestRate())
}

// PutsOffPlacing reports whether a user's new stripe should stay out of instances for now. It should if that user has overloaded
// the gateway for longer than a burst (overload.Strain), and its readers would be spilled anyway.
func (s *Shedder) PutsOffPlacing(user string, large bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	load := s.users[user]
	return load != nil && load.strain.IsLasting() && (large || load.writes.IsBehind(s.isFull()))
}

// IsStrained reports whether any user has overloaded the gateway for longer than a burst.
func (s *Shedder) IsStrained() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, load := range s.users {
		if load.strain.IsLasting() {
			return true
		}
	}
	return false
}

// NotePass tells Spills of bytes that go from a linked bucket straight to a client, and so through no stream. They count
// for as long as the gateway needs to send them, however slow that client is.
func (s *Shedder) NotePass(bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	takes := time.Duration(float64(min(bytes, UsualPart)) / s.bestRate() * float64(time.Second))
	s.passedBy = time.Now().Add(max(0, time.Until(s.passedBy)) + takes)
}

// bestRate is about the most bytes a second that the gateway could send.
func (s *Shedder) bestRate() float64 {
	const perCore = 1.5e9 // from a cache, by journal/overload.md
	return min(perCore*float64(s.cores.Capacity()), cmp.Or(s.shared.LinkRate, math.MaxFloat64))
}

// WatchLoad keeps the Entrance, Sheds and Spills up to date until ctx ends. All doors are open after that.
func (s *Shedder) WatchLoad(ctx context.Context) error {
	defer s.forget()
	used := turns.ProcessorTime()
	for looked := time.Now(); sleep.For(ctx, overload.Period); looked = time.Now() {
		usedBefore := used
		used = turns.ProcessorTime()
		gap := time.Since(looked)
		if gap > stoppedAfter && used-usedBefore < gap/4 {
			s.forget() // those waits are no user's doing
		}
		s.Entrance.Look(gap, used-usedBefore)
		s.look(s.waitsForCoresAndLink(), gap)
	}
	return nil
}

// forget lets in all who wait, and makes every user calm.
func (s *Shedder) forget() {
	s.Entrance.Open()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, load := range s.users {
		load.reads.Open()
		load.writes.Open()
	}
	clear(s.users)
}

func (s *Shedder) look(now waits, elapsed time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	inLine := len(now.reads)+len(now.writes) > 0
	s.spilling.Note(now.reads.Longest(), s.reads.Moved(), elapsed)
	s.fullness *= 0.9
	if inLine {
		s.fullness += 0.1
	}
	for user, load := range s.users {
		load.noteStrain(max(now.reads[user], now.writes[user]))
	}
	// Memory also runs short when instances or the bucket are slow, and that must fail no read.
	if s.isFull() {
		s.reads.AddWaits(now.reads)
		s.writes.AddWaits(now.writes)
	}
	s.reads.Note(inLine, s.reads.Moved(), elapsed)
	s.writes.Note(inLine, s.writes.Moved(), elapsed)
	for _, byUser := range []fair.Waits{now.reads, now.writes} {
		for user := range byUser {
			if s.users[user] == nil {
				s.users[user] = &userLoad{}
			}
		}
	}
	for user, load := range s.users {
		load.reads.Look(s.loadOf(user, &s.reads), now.reads[user])
		load.writes.Look(s.loadOf(user, &s.writes), now.writes[user])
		if !s.isFull() && load.reads.IsIdle() && load.writes.IsIdle() && load.strain.IsCalm() {
			delete(s.users, user)
		}
	}
}

// waits is one look at the gateway's queues.
//
// A read passes the turns at the link that are not due yet, so only lateness there counts among reads. A full
// link thus refuses uploads first. A written byte takes it three times, and is wasted if its readers are refused.
type waits struct{ reads, writes fair.Waits }

func (s *Shedder) waitsForCoresAndLink() waits {
	w := waits{fair.Waits{}, fair.Waits{}}
	s.shared.Outbound.AddLateness(w.reads)
	s.shared.Inbound.AddLateness(w.reads)
	s.shared.Cores.AddWaits(w.reads, turns.Serving)
	s.shared.Outbound.AddWaits(w.writes)
	s.shared.Cores.AddWaits(w.writes, turns.Coding, turns.Requesting)
	return w
}
