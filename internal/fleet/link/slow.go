package link

// This file decides whether the platform is slow to deliver invocations.
//
// The problem: wake-ups that take long have two causes, which need opposite cures. If the platform
// is slow, reads should go to the bucket at once. If this gateway's cores or link are full, the
// bucket is no quicker, and asking both adds to the load.
//
// Calls on the sockets tell the two apart, since they pass through this gateway's queues but not
// through the platform. An invocation is slow if its delay, which is its round trip less the time
// that the function ran, is well beyond what the quickest recent call explains. A process that
// gets a core only in short spells can finish a call within one spell, but never an invocation. So a delay
// during which this process stalled is not held against the platform.
//
// The verdict is hard to change either way, so it does not flap. The platform becomes slow when
// every invocation has been slow for slowAfter, and is quick again when most of them are quick.
// Reads and writes go on invoking meanwhile, so no probe is needed. See journal/slow-invocations.md.

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"mayfly/internal/fleet/wire"
)

const (
	// slowDelay is about what a read from the bucket takes.
	slowDelay = 100 * time.Millisecond

	// An invocation may wait in this gateway's queues callsPerInvocation times as long as a call does, since it may have to dial first.
	callsPerInvocation = 4
	// slowAfter outlasts a pause of this process, and slowFunctions rules out one bad machine.
	slowAfter     = time.Second
	slowFunctions = 3
	// stallLimit is how late a timer may be before this process counts as stalled.
	stallLimit = slowDelay / 4
	// callPeriod is so short that an overload shows in the calls before slowAfter has passed.
	callPeriod = slowAfter / 4
	// shareWeight is the number of invocations that quickShare reflects.
	shareWeight = 16
)

// delayRecord compares invocations with calls. The zero value takes the platform to be quick.
type delayRecord struct {
	slow atomic.Bool

	mu         sync.Mutex
	streak     streak  // of slow invocations
	quickShare float64 // of the invocations since the platform became slow, as a moving average
	// These are the quickest calls of the latest two periods that had any.
	quickest, quickestBefore time.Duration
	periodBegan              time.Time
}

// answered takes the round trip of a call on a socket.
func (d *delayRecord) answered(took time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if time.Since(d.periodBegan) < callPeriod {
		d.quickest = min(d.quickest, took)
		return
	}
	d.periodBegan = time.Now()
	d.quickestBefore = d.quickest
	d.quickest = took
}

// timed runs an invocation. It also reports whether this process was stalled when slowDelay had passed.
func timed(invoke func()) (took time.Duration, stalled bool) {
	began := time.Now()
	var onTime atomic.Bool
	timer := time.AfterFunc(slowDelay, func() { onTime.Store(time.Since(began) <= slowDelay+stallLimit) })
	defer timer.Stop()
	invoke()
	took = time.Since(began)
	return took, took > slowDelay && !onTime.Load()
}

// delivered takes the delay of an invocation that reached a warm instance.
func (d *delayRecord) delivered(slot wire.Slot, delay time.Duration, stalled bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	late := delay > slowDelay+callsPerInvocation*min(d.quickest, d.quickestBefore)
	if late && stalled {
		return
	}
	d.quickShare -= d.quickShare / shareWeight
	if late {
		d.streak.extend(slot, fmt.Errorf("the latest was delayed by %v", delay.Round(time.Millisecond)))
		if s := d.streak.summary(); !d.slow.Load() && s.Length >= slowAfter && s.Functions >= slowFunctions {
			d.slow.Store(true)
			d.quickShare = 0
		}
		return
	}
	d.quickShare += 1.0 / shareWeight
	if !d.slow.Load() || d.quickShare > 0.5 {
		d.slow.Store(false)
		d.streak = streak{}
	}
}

// summary is empty unless the platform is slow.
func (d *delayRecord) summary() Streak {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.slow.Load() {
		return Streak{}
	}
	return d.streak.summary()
}

// PlatformIsSlow reports whether waking an instance takes longer than reading the bucket would,
// through no fault of this gateway's. On hosts, a read wakes none.
func (h *Hub) PlatformIsSlow() bool { return !h.cfg.Resident && h.delays.slow.Load() }
