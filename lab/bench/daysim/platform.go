package daysim

import (
	"math"
	"time"

	"mayfly/internal/fleet/function"
	"mayfly/internal/fleet/wire"
)

// The stand-ins' `aws` profile, in bytes a second where not a time.
const (
	instanceRate   = 75e6
	connectionRate = 90e6
	idleReclaim    = 10 * time.Minute
	// linger is how long an instance is billed after its last byte.
	linger = 2 * time.Millisecond
	// burst is the 256 KiB that an idle link lets through at once, in the link's time.
	burst = 256 << 10 * time.Second / instanceRate
	// As in package link: how long a gateway in no hurry listens for an instance before
	// it invokes, and its wait after a refusal, which doubles.
	listening    = time.Millisecond
	refusedRetry = 16 * time.Millisecond
	maxGateways  = 32
	// callBurst is how many calls a function that has rested takes at once.
	callBurst = 10
)

// instance is the copy that runs in a slot. Duplicates are not modelled.
type instance struct {
	boot wire.Boot // zero if there is none
	// It is awake, or about to be, from awakeFrom until awakeUntil.
	awakeFrom, awakeUntil time.Duration
	// Its link is busy until then, each way.
	sending, receiving time.Duration
	chunks             inventory
	// demand is the product's own rule for staying awake. It has been told of everything
	// but the end of the work that lasts until awakeUntil.
	demand function.Demand
	// callsDue is when the function's allowance of calls will be whole again.
	callsDue time.Duration
	// A gateway does not invoke it while its own invocation runs, or while it has it in use.
	invoker gateway
	inUse   [maxGateways]time.Duration // until
}

// living returns the instance in a slot, or nil if it was killed or reclaimed.
func (w *world) living(slot wire.Slot) *instance {
	in := &w.instances[slot]
	if in.boot != 0 && w.now > in.awakeUntil+idleReclaim {
		*in = instance{}
	}
	if in.boot == 0 {
		return nil
	}
	return in
}

// find returns nil if the instance is dead. The call that finds out still costs.
func (w *world) find(c caller, id wire.Instance) *instance {
	if in := w.living(id.Slot); in != nil && in.boot == id.Boot {
		return in
	}
	w.meter.invoke(w.now, c, 1)
	return nil
}

// wake returns when the instance will be listening. A gateway cannot know that another
// has invoked it, and is refused until it hears from it.
func (w *world) wake(c caller, in *instance) time.Duration {
	g, invoked := c.gateway, w.now+listening
	if c.urgent {
		invoked = w.now
	}
	if w.now > in.awakeUntil {
		w.endIdleness(in)
	}
	if w.now > in.awakeUntil {
		w.invoke(c, in, invoked)
	} else if g != in.invoker && w.now > in.inUse[g] && (c.urgent || in.awakeFrom > invoked) {
		refused := 1
		for retry := refusedRetry; invoked+2*retry-refusedRetry < in.awakeFrom; retry *= 2 {
			refused++
		}
		w.meter.invoke(w.now, c, refused)
		w.meter.refused.add(w.now, refused)
	}
	return max(w.now, in.awakeFrom)
}

// endIdleness bills an instance that had no work for as long as it chose to stay awake.
// If that is until now, it is at work again, and otherwise it is asleep.
func (w *world) endIdleness(in *instance) {
	in.demand.Rest(asTime(in.awakeUntil - linger))
	stay := in.awakeUntil
	if until := in.demand.StayUntil(); until.After(asTime(stay)) {
		stay = min(until.Sub(asTime(0)), w.now)
	}
	w.meter.awake += stay - in.awakeUntil
	in.awakeUntil = stay
	if stay == w.now {
		in.demand.Work(asTime(w.now))
	} else {
		in.demand.Sleep(asTime(stay))
	}
}

// invoke wakes a sleeping instance. The caller first tries at the given time, and again
// for as long as the function's limit of calls refuses it.
func (w *world) invoke(c caller, in *instance, at time.Duration) {
	refused := 0
	for ; at < in.callsDue-(callBurst-1)*wire.CallInterval; at += refusedRetry {
		refused++
	}
	w.meter.invoke(w.now, c, 1+refused)
	w.meter.refused.add(w.now, refused)
	in.callsDue = max(in.callsDue, at) + wire.CallInterval
	in.awakeFrom = at + w.invocationDelay()
	in.awakeUntil = in.awakeFrom
	in.invoker = c.gateway
	in.demand.Invoked(asTime(in.awakeFrom), wire.Wake{Limited: refused > 0, Waited: at - w.now})
}

// asTime converts the simulation's time for code that takes a time.Time.
func asTime(t time.Duration) time.Time { return time.Unix(0, int64(t)) }

// hold keeps an instance awake, and billed, until a moment after t.
func (w *world) hold(g gateway, in *instance, t time.Duration) {
	until := max(t, w.now, in.awakeFrom) + linger
	in.inUse[g] = max(in.inUse[g], until)
	if until > in.awakeUntil {
		w.meter.awake += until - in.awakeUntil
		in.awakeUntil = until
	}
}

// invocationDelay is log-normal, with a median of 13 ms and a p99 of 50 ms.
func (w *world) invocationDelay() time.Duration { return w.logNormal(13*time.Millisecond, 0.579) }

func (w *world) coldStart() time.Duration { return w.between(80, 250) }

func (w *world) bucketDelay() time.Duration { return w.between(30, 80) }

func (w *world) between(from, to float64) time.Duration {
	return time.Duration((from + (to-from)*w.rng.Float64()) * float64(time.Millisecond))
}

func (w *world) logNormal(median time.Duration, sigma float64) time.Duration {
	return time.Duration(float64(median) * math.Exp(sigma*w.rng.NormFloat64()))
}

func transfer[N int | int64 | uint32](bytes N, rate float64) time.Duration {
	return time.Duration(float64(bytes) / rate * float64(time.Second))
}

func (w *world) startFaults() {
	if w.Churn > 0 {
		// Slots are drawn, not instances, so that the rate follows the pool's size.
		w.poisson(float64(len(w.instances))*w.Churn/100/3600, func() { w.kill(wire.Slot(w.rng.IntN(len(w.instances)))) })
	}
	if w.Steady {
		return
	}
	for _, start := range []time.Duration{morningPeak - time.Hour, morningPeak, afternoonPeak} {
		w.at(start, func() {
			for slot := range w.instances {
				if w.rng.Float64() < w.Storm/100 {
					w.after(w.between(0, 60_000), func() { w.kill(wire.Slot(slot)) })
				}
			}
		})
	}
}

// kill is silent: no closed socket gives it away.
func (w *world) kill(slot wire.Slot) {
	if in := w.living(slot); in != nil {
		*in = instance{}
		w.meter.killed++
	}
}
