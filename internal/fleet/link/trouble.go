package link

import (
	"errors"
	"sync"
	"time"

	"mayfly/internal/fleet/wire"
)

// A read hides every failure of an instance by turning to the bucket. So that a mistake in the
// deployment is not hidden too, the hub remembers the failures that no success has followed.
// It only records them: package health decides when they amount to a problem.

// Trouble has a streak for each way in which invocations fail.
type Trouble struct {
	Missing  Streak // the function does not exist
	Refused  Streak // the platform would not invoke it
	Crashed  Streak // it ended during the invocation
	Unlinked Streak // it ran, but has no socket to this gateway
	Slow     Streak // the platform was slow to deliver it; see slow.go
}

// Streak is a run of failures that no success has interrupted.
type Streak struct {
	Functions int           // how many different ones failed
	Length    time.Duration // from the first failure to the latest
	Age       time.Duration // since the latest
	Cause     string        // of the latest
}

var errUnlinked = errors.New("instance did not connect")

type troubleRecord struct {
	mu                sync.Mutex
	missing, refused  streak
	crashed, unlinked ownStreak
	refusedDryRun     bool // the latest refusal was of a dry run
}

const (
	// A function is broken by itself if it has failed brokenAfter times in a row. A storm does not do that.
	brokenAfter = 3
	// brokenMemory outlasts the wait between an owner's tries at a slot.
	brokenMemory = 15 * time.Second
)

// ownStreak is a streak that also follows each function, since the successes of the
// others would hide that some of them are broken.
type ownStreak struct {
	all    streak
	bySlot map[wire.Slot]*slotFailures
}

type slotFailures struct {
	count         int
	first, latest time.Time
	cause         error
}

func (s *ownStreak) extend(slot wire.Slot, cause error) {
	s.all.extend(slot, cause)
	if s.bySlot == nil {
		s.bySlot = map[wire.Slot]*slotFailures{}
	}
	f := s.bySlot[slot]
	if f == nil || time.Since(f.latest) > brokenMemory {
		f = &slotFailures{first: s.all.latest}
		s.bySlot[slot] = f
	}
	f.count++
	f.latest = s.all.latest
	f.cause = cause
}

func (s *ownStreak) succeeded(slot wire.Slot) {
	s.all = streak{}
	delete(s.bySlot, slot)
}

func (s *ownStreak) summary() Streak {
	var broken Streak
	for _, f := range s.bySlot {
		if f.count >= brokenAfter && time.Since(f.latest) <= brokenMemory {
			broken.Functions++
			broken.Length = max(broken.Length, f.latest.Sub(f.first))
			broken.Cause = f.cause.Error()
		}
	}
	if all := s.all.summary(); all.Functions > broken.Functions {
		all.Length = max(all.Length, broken.Length)
		return all
	}
	return broken
}

type streak struct {
	slots         map[wire.Slot]bool
	first, latest time.Time
	cause         error
}

func (s *streak) extend(slot wire.Slot, cause error) {
	s.latest = time.Now()
	s.cause = cause
	if s.slots == nil {
		s.slots = map[wire.Slot]bool{}
		s.first = s.latest
	}
	s.slots[slot] = true
}

func (s *streak) summary() Streak {
	if s.slots == nil {
		return Streak{}
	}
	return Streak{Functions: len(s.slots), Length: s.latest.Sub(s.first), Age: time.Since(s.latest), Cause: s.cause.Error()}
}

// invoked takes the outcome of any invocation.
func (t *troubleRecord) invoked(w wire.Wake, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	slot := w.Instance.Slot
	t.notePlatform(slot, err, false)
	switch {
	case err == nil:
		t.crashed.succeeded(slot)
	case errors.Is(err, ErrExited) && w.Mode != wire.Dismiss:
		t.crashed.extend(slot, err)
	}
}

// checked takes the outcome of a dry run.
func (t *troubleRecord) checked(slot wire.Slot, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.notePlatform(slot, err, true)
}

// notePlatform takes what the outcome of a call says of the platform. The caller holds the lock.
func (t *troubleRecord) notePlatform(slot wire.Slot, err error, dryRun bool) {
	if ran := err == nil || errors.Is(err, ErrExited); ran {
		// A dry run may pass where a real call does not, as when the quota is used up.
		if !dryRun || t.refusedDryRun {
			t.refused = streak{}
		}
		// That other functions exist says nothing about the missing ones.
		if t.missing.slots[slot] {
			t.missing = streak{}
		}
	}
	switch {
	case errors.Is(err, errNoFunction):
		t.refused = streak{}
		t.missing.extend(slot, err)
	case undelivered(err), errors.Is(err, ErrInactive):
		t.refused.extend(slot, err)
		t.refusedDryRun = dryRun
	}
}

// served notes whether an instance that has just run has a socket.
func (t *troubleRecord) served(slot wire.Slot, linked bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if linked {
		t.unlinked.succeeded(slot)
	} else {
		t.unlinked.extend(slot, errUnlinked)
	}
}

// Trouble returns the streaks as they stand.
func (h *Hub) Trouble() Trouble {
	t := &h.trouble
	t.mu.Lock()
	defer t.mu.Unlock()
	return Trouble{
		Missing: t.missing.summary(), Refused: t.refused.summary(), Crashed: t.crashed.summary(), Unlinked: t.unlinked.summary(),
		Slow: h.delays.summary(),
	}
}
