package link

import (
	"context"
	"errors"
	"sync"
	"time"

	"mayfly/internal/fleet/wire"
)

const (
	// invokeTimeout is longer than any invocation of a healthy instance.
	invokeTimeout = 15 * time.Second
	// failureTTL is how long a failure is remembered, so that the reads that follow
	// do not each wait to find it again.
	failureTTL = 500 * time.Millisecond
)

// remote is one copy of one function, as this gateway knows it.
//
// The problem: an instance runs only during an invocation, and a function takes one
// invocation at a time. Many reads on this gateway may want it at once, and another gateway
// may have it awake already. So the gateway sends a hold on the instance's socket, which asks it
// to stay awake, and invokes it as well. Whoever's invocation wakes it, it confirms the hold.
//
// A remote is in one of these states:
//
//  1. Unwanted. There is no wake period.
//  2. Waking. A wake period has begun, and its hold is unconfirmed. The waker says when to invoke.
//  3. Awake. The hold is confirmed. When the last user leaves, a release lets the instance sleep.
//  4. Failed. For failureTTL, new users get the same error at once. Only a probe tries again.
//  5. Retired. Another copy has the slot, and this one is never used again.
//
// For example, read A wants a sleeping instance, so a wake period begins with a hold and an invocation.
// Read B comes 2 ms later, and joins the same wake period. The instance wakes and confirms, and both reads
// make their calls. A leaves, and then B, which sends the release. One invocation has served both.
type remote struct {
	hub  *Hub
	slot wire.Slot
	boot wire.Boot
	// resident says that the instance runs on a host, and never sleeps.
	resident bool

	mu         sync.Mutex
	generation wire.Generation // the newest known for the slot
	socket     *socket         // nil while there is none
	retired    bool            // another copy has the slot
	hungUp     bool            // the instance closed the last socket
	period     *wakePeriod     // nil while nobody wants the instance
	hold       uint32          // the number of the latest hold
	invoking   bool
	history    invocationHistory
	introduce  bool // the next invocation lists the shard's homes
	onlyHome   bool // the last such list had this gateway alone, so no other wakes the instance
	failure    error
	failedAt   time.Time
	timer      *time.Timer
	lookAt     time.Time // when timer is due
}

// wakePeriod is one unbroken stretch of wanting an instance awake.
type wakePeriod struct {
	waker
	users   int
	visit   bool          // some user is no home of the instance's shard; see Hub.Visit
	started time.Time     // when it was first confirmed
	ready   chan struct{} // closed then, or on failure
	err     error
}

func newRemote(h *Hub, inst wire.Instance) *remote {
	r := &remote{hub: h, slot: inst.Slot, boot: inst.Boot, resident: h.cfg.Resident, generation: inst.Generation}
	r.timer = time.AfterFunc(time.Hour, func() { r.update(func() {}) })
	r.timer.Stop()
	return r
}

func (r *remote) instance() wire.Instance {
	r.mu.Lock()
	defer r.mu.Unlock()
	return wire.Instance{Slot: r.slot, Boot: r.boot, Generation: r.generation}
}

func (r *remote) raise(g wire.Generation) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if g.Compare(r.generation) > 0 {
		r.generation = g
		r.failure = nil
	}
}

// retire fences the copy: another has its slot.
func (r *remote) retire() {
	r.update(func() {
		r.retired = true
		r.fail(ErrSuperseded)
	})
}

// update makes a change under the lock, then does whatever that calls for.
func (r *remote) update(change func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.period != nil {
		r.period.look(r.lookAt, time.Now())
	}
	change()
	for r.period != nil {
		now := time.Now()
		switch action, at := r.period.next(now, r.invoking, r.socket != nil && len(r.socket.calls) > 0); action {
		case wait:
			step := min(at.Sub(now), longestStep)
			r.lookAt = now.Add(step)
			r.timer.Reset(step)
			return
		case ping:
			r.sendHold()
		case invoke:
			r.invoking = true
			go r.invoke(r.payload())
		case giveUp:
			r.fail(ErrSilent)
		}
	}
	r.timer.Stop()
}

// purpose is why an instance is wanted.
type purpose int

const (
	urgent purpose = iota
	unhurried
	// probing is unhurried, ignores past failures, and tells the instance of its shard's homes.
	probing
	// visiting is unhurried, and tells an instance that must dial of all the zone's gateways.
	visiting
)

// join adds a user to the wake period, and starts one if need be.
func (r *remote) join(why purpose) (s *wakePeriod, err error) {
	r.update(func() {
		now := time.Now()
		if r.retired {
			err = ErrSuperseded
			return
		}
		if why != probing && r.failure != nil && now.Sub(r.failedAt) < failureTTL {
			err = r.failure
			return
		}
		r.introduce = r.introduce || why == probing
		if r.period == nil {
			r.period = &wakePeriod{waker: newWaker(now, r.putOff(why)), ready: make(chan struct{})}
			r.sendHold()
		}
		s = r.period
		s.users++
		s.visit = s.visit || why == visiting
	})
	return s, err
}

// putOff is how long to wait for a hold to be confirmed before invoking.
func (r *remote) putOff(why purpose) time.Duration {
	switch {
	case r.socket == nil, r.resident && r.introduce: // its host keeps an instance for as long as probes invoke it
		return 0
	case r.resident:
		return quietPing
	case why != urgent && !r.onlyHome:
		return listening
	}
	return 0
}

func (r *remote) leave(s *wakePeriod) {
	r.update(func() {
		s.users--
		if s.users == 0 && r.period == s {
			r.endPeriod(nil)
		}
	})
}

func (r *remote) endPeriod(err error) {
	s := r.period
	r.period = nil
	s.err = err
	if s.started.IsZero() {
		close(s.ready)
	}
	r.sendRelease()
}

func (r *remote) fail(err error) {
	r.failure = err
	r.failedAt = time.Now()
	if r.period != nil {
		r.endPeriod(err)
	}
	// After a partition a fresh socket works at once, where the old one would
	// sit out its retransmission backoff.
	if r.socket != nil && (len(r.socket.calls) > 0 || !undelivered(err)) {
		r.socket.close(err)
		r.socket = nil
	}
}

func (r *remote) sendHold() {
	r.hold++
	r.signal(wire.KindHold)
}

func (r *remote) sendRelease() { r.signal(wire.KindRelease) }

// signal sends a frame about the latest hold, if there is a socket.
func (r *remote) signal(kind wire.Kind) {
	if r.socket != nil {
		r.socket.sendSmall(wire.Header{Kind: kind, Call: r.hold, Generation: r.generation}.Encode(nil))
	}
}

// confirmed handles the instance's answer to a hold.
func (r *remote) confirmed(hold uint32) {
	s := r.period
	if s == nil || hold != r.hold {
		return
	}
	s.confirm()
	r.provedAlive()
	r.failure = nil
	if s.started.IsZero() {
		s.started = time.Now()
		close(s.ready)
	}
}

// provedAlive notes that this copy has answered.
func (r *remote) provedAlive() {
	if duplicates := r.history.onOurs(); duplicates > 0 {
		r.hub.fenced.Add(duplicates)
	}
}

func (r *remote) payload() wire.Wake {
	w := wire.Wake{
		Instance: wire.Instance{Slot: r.slot, Boot: r.boot, Generation: r.generation},
		Caller:   r.hub.cfg.Advertise, Hold: r.hold, Redial: r.socket == nil,
		Limited: r.period.limited, Waited: time.Since(r.period.heard),
	}
	if w.Redial || r.introduce {
		w.Secret = r.hub.secret(w.Instance)
		w.CA = r.hub.cfg.CA
		w.Gateways = r.hub.cfg.Gateways(r.slot)
		if r.period.visit {
			w.Gateways = r.hub.cfg.ZoneGateways()
		}
		r.onlyHome = len(w.Gateways) == 1 && w.Gateways[0] == w.Caller
		r.introduce = false
	}
	return w
}

// judge works out what an invocation's answer says about this copy.
func (r *remote) judge(w wire.Wake, woke wire.Woke, err error) error {
	switch {
	case errors.Is(err, ErrExited):
		return r.history.onOther(0, r.hungUp) // there is no telling which copy it was
	case err != nil:
		return err
	case woke.Boot == r.boot:
		r.provedAlive()
		r.hub.trouble.served(r.slot, r.socket != nil)
		return nil
	case woke.Generation.Compare(w.Instance.Generation) > 0:
		return ErrSuperseded
	}
	if woke.FirstMiss {
		r.history.uncounted++
	}
	return r.history.onOther(woke.Boot, r.hungUp)
}

// invoke runs one invocation, which may outlast the wake period that asked for it.
func (r *remote) invoke(w wire.Wake) {
	ctx, cancel := context.WithTimeout(context.Background(), invokeTimeout)
	defer cancel()
	woke, failure := r.hub.invoke(ctx, w)
	r.update(func() {
		r.invoking = false
		outcome := r.judge(w, woke, failure)
		if r.period == nil {
			if errors.Is(outcome, ErrGone) {
				r.fail(outcome) // the next reader learns of it at once, and reports it
			}
			return
		}
		again, err := r.period.returned(time.Now(), outcome)
		if err != nil {
			r.fail(err)
		} else if again {
			if r.resident {
				r.period.invokeAt = time.Now().Add(r.putOff(urgent))
			}
			r.sendHold()
		}
	})
}
