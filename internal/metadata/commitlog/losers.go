package commitlog

// How a write that was overtaken gets its turn.
//
// A command is overtaken if one on the same subject, which began at or after its Wanted, reaches the
// log first (catalog/fence.go). Its gateway then reads a new Wanted, asks the client, and sends it
// again. On a busy key some newcomer would nearly always slip in meanwhile, and a client can be
// asked only a few times. So the appender remembers each loser, and keeps in its queue the commands
// that could overtake it again: those on its subjects that began after it lost.
//
// A command waits only for the losers that lost before it began, so nobody waits in a circle, or for longer than one
// hold. This is only an order among concurrent writes, and no answer depends on it.

import (
	"slices"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
)

// A loser may never come back, so it is waited for only so long: briefly at first, and longer if
// that was not enough.
const (
	firstHold = 250 * time.Millisecond
	laterHold = time.Second
)

// loser is a command that has been overtaken, and is expected back.
type loser struct {
	began  uint64
	lostAt uint64 // its next Wanted is at least this
	until  time.Time
}

// losers lists them by subject, in the order in which they lost.
type losers map[string][]loser

// holdBack reports whether c could overtake a loser.
func (all losers) holdBack(c catalog.Command) bool {
	if len(all) == 0 {
		return false
	}
	_, makes := c.Subjects()
	return slices.ContainsFunc(makes, func(subject string) bool {
		return len(all[subject]) > 0 && all[subject][0].lostAt <= c.Fence.Began
	})
}

// noteRetry stops waiting for a loser if c is its next try. Losers that began at the same position are interchangeable.
func (all losers) noteRetry(c catalog.Command) {
	if len(all) == 0 {
		return
	}
	undoes, _ := c.Subjects()
	for _, subject := range undoes {
		at := slices.IndexFunc(all[subject], func(l loser) bool { return l.began == c.Fence.Began && l.lostAt <= c.Fence.Wanted })
		if at >= 0 {
			all[subject] = slices.Delete(all[subject], at, at+1)
		}
	}
}

// expectLosers takes note of the requests that were overtaken. Call it before they are answered.
func (q *queue) expectLosers(requests []request, applied catalog.Applied) {
	q.mu.Lock()
	defer q.mu.Unlock()
	now := time.Now()
	holds := map[time.Duration]bool{}
	for _, r := range requests {
		if applied.Results[r.ID].Refusal != object.ErrOvertaken {
			continue
		}
		hold := firstHold
		if r.Fence.Wanted > r.Fence.Began {
			hold = laterHold
		}
		holds[hold] = true
		undoes, _ := r.Subjects()
		for _, subject := range undoes {
			q.losers[subject] = append(q.losers[subject], loser{r.Fence.Began, applied.Head.Number, now.Add(hold)})
		}
	}
	for hold := range holds {
		time.AfterFunc(hold, q.giveUpOnLosers)
	}
}

// giveUpOnLosers forgets those whose time is over.
func (q *queue) giveUpOnLosers() {
	q.mu.Lock()
	defer q.mu.Unlock()
	now := time.Now()
	for subject, some := range q.losers {
		q.losers[subject] = slices.DeleteFunc(some, func(l loser) bool { return !now.Before(l.until) })
		if len(q.losers[subject]) == 0 {
			delete(q.losers, subject)
		}
	}
	if len(q.requests) > 0 {
		signal(q.wake)
	}
}
