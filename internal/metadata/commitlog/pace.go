package commitlog

// When the appender sends its next entry.
//
// An entry costs two PUTs and a few GETs, however many commands it holds. So entries have a budget, and a busy
// log makes commands wait a little for each other. A log that stays within the budget holds nobody up. Nor does a crowd
// of commands wait, since each of them then pays far less for the shared entry than it would for a PUT of its own.

import (
	"time"

	"mayfly/internal/metadata/catalog"
)

// journal/request-fees.md weighs these.
const (
	// leastGap is the least time between two entries that are on their way together.
	leastGap = 10 * time.Millisecond
	// budgetGap is the mean time between entries in a busy log, which makes 50 a second. A burst may overdraw the
	// budget by budgetBurst.
	budgetGap   = 20 * time.Millisecond
	budgetBurst = 4 * budgetGap
	// crowd is how many urgent commands are worth an entry beyond the budget, or a second read of the last one (confirm.go).
	crowd = 8
	// patientGap is longer than budgetGap, so that commands which can wait leave some of the budget to those which cannot.
	// Such commands do not wait for it while half of the burst is left.
	patientGap = 25 * time.Millisecond
	// patientBytes is the size from which a write's segments take longer than that gap and its entry together.
	patientBytes = 7 << 20
	// throttledGap holds while the bucket is at its rate limit. An entry for each write would take most of that limit from the segments.
	throttledGap = 200 * time.Millisecond
)

// need is how much the waiting commands need an entry.
type need int

const (
	noNeed  need = iota
	patient      // no client would be answered any sooner for it
	urgent
	crowded // they are a crowd, or fill an entry, so waiting would save next to nothing
)

// isUrgent reports whether a command's client would notice a wait for its entry.
func isUrgent(c catalog.Command) bool { return !c.Stage || catalog.BroughtBytes(c.Op) < patientBytes }

// pace does no I/O and reads no clock.
type pace struct {
	throttled func() bool // may be nil
	// spacing spreads slow entries out. Otherwise a burst would fill the pipeline, and the next commands wait for all of it.
	spacing time.Duration

	last  time.Time // when the last entry was sent
	spent time.Time // up to when the budget is used
}

// wait returns how long the next entry must wait, if that is above zero. busy says that others are on their way.
func (p *pace) wait(now time.Time, n need, busy bool) time.Duration {
	since := now.Sub(p.last)
	least := max(leastGap, p.spacing) - since
	switch {
	case p.throttled != nil && p.throttled():
		return max(least, throttledGap-since)
	case !busy:
		return 0
	case n == crowded:
		return least
	case n == urgent:
		return max(least, p.spent.Sub(now)-budgetBurst)
	}
	return max(least, min(patientGap-since, p.spent.Sub(now)-budgetBurst/2))
}

// note charges the budget for an entry that is sent now. The debt is capped, so that an urgent entry never waits longer
// than budgetGap.
func (p *pace) note(now time.Time) {
	p.last = now
	p.spent = now.Add(budgetGap + min(max(p.spent.Sub(now), 0), budgetBurst))
}
