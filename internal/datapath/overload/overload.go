// Package overload decides what a gateway takes on when its cores or its link are full.
//
// A queue that comes and goes is a burst, and waiting is the best answer to it: some clients
// never retry. A queue that stays means that more comes in than can go out. It would grow until
// every request is slow and then fails. So a Judge has two states:
//
//  1. Calm. Everything is admitted. That ends once work has waited over a second, for three seconds.
//     A wait of over half a second counts in part, and a shorter one counts back. A Door ends it sooner if its line keeps growing.
//  2. Shedding. A new transfer is refused whenever work waits over half a second. That is enough
//     to keep the gateway busy, and what is admitted stays quick. It ends once such waits have become rare.
//
// Refusing comes seconds late, and a transfer that has been let in cannot be taken back. So a full gateway also lets in only
// what it has credit for: the bytes that it carries in a given time, by its own measure (Pressure). An agent's read beyond
// 0.2 s of that spills to the bucket. Any other transfer beyond 0.6 s waits at a Door, where it costs nothing.
// While the Judge sheds, that line is short, except for writes through agents.
//
// A gateway has a Door, with its Judge, for each user's reads and for each user's writes. Its queues are fair, so
// only a user who asks for more than its share waits long. The package does no I/O and reads no clock.
// See journal/overload.md and journal/credits.md.
package overload

import "time"

// Period is how often a Judge must be told of the wait.
const Period = 50 * time.Millisecond

const (
	longWait, longFor = time.Second, 3 * time.Second
	targetWait        = 500 * time.Millisecond
	// begunWait is the stall that clients are promised. Refusing a later part or range wastes the earlier ones, so that comes last.
	begunWait = 3 * time.Second
	// Shedding ends after calmAfter without a wait over the target, or later if under one in 1+relapseCost are.
	calmAfter   = 5 * time.Second
	relapseCost = 4
)

// Judge follows one kind of work. The zero value is calm.
type Judge struct {
	wait     time.Duration
	longRun  time.Duration // for which the wait has been long
	shedding time.Duration // that is left
}

// Note takes how long the oldest of the work in line has waited.
func (j *Judge) Note(wait time.Duration) {
	j.wait = wait
	// A large transfer asks only for a window of its bytes, and those go first once they are due. So however many such
	// transfers there are, the wait swings around a second, and a dip must not start the count anew.
	weight := float64(min(wait, longWait)-targetWait) / float64(longWait-targetWait)
	j.longRun = min(max(0, j.longRun+time.Duration(weight*float64(Period))), longFor)
	if wait == 0 { // the burst is over
		j.longRun = 0
	}
	switch {
	case j.longRun >= longFor:
		j.shedding = calmAfter
	case j.shedding > 0 && wait > targetWait:
		j.shedding = min(calmAfter, j.shedding+relapseCost*Period)
	case j.shedding > 0:
		j.shedding -= Period
	}
}

// IsShedding reports whether an overload has lasted.
func (j Judge) IsShedding() bool { return j.shedding > 0 }

// Refuses reports whether to refuse a transfer now. With begun, it is a later part of an upload or a download.
func (j Judge) Refuses(begun bool) bool {
	if begun {
		return j.shedding > 0 && j.wait > begunWait
	}
	return j.shedding > 0 && j.wait > targetWait
}

// RefusesBehind is Refuses for a line whose length says how long a newcomer would wait. The oldest wait shows that only
// later, so by that alone thousands would get in at once, and then none for seconds. The line is kept a little
// over the target, so that shedding lasts for as long as the flood.
func (j Judge) RefusesBehind(line time.Duration, begun bool) bool {
	j.wait = line * 2 / 3
	return j.Refuses(begun)
}

// RefusesAfter reports whether to refuse work that is still in line after so long.
func (j Judge) RefusesAfter(waited time.Duration, begun bool) bool {
	return j.shedding > 0 && (waited > begunWait || !begun && waited >= 2*longWait)
}
