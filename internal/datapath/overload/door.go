package overload

import "time"

// credit is several trips to the bucket, so that the cores and the link always have work. See journal/credits.md.
const credit = 600 * time.Millisecond

// A transfer below smallTransfer enters whenever it has credit. To refuse it would not shorten the waits inside.
// Such transfers also have smallCredit to themselves, since agents' blocks pass no door, and can use up the credit for seconds.
const smallTransfer, smallCredit = 1 << 20, credit / 10

// A line that is longer than floodLine, and that newcomers still join after floodFor, is no burst. To wait for the
// Judge would let in transfers that take over the promised 3 s.
const floodLine, floodFor = 2 * time.Second, 500 * time.Millisecond

// A write through an agent waits where another would be refused, since its body costs nothing while it stays in the agent.
// It joins a line of up to agentsLine, or a second more if it is a later part. That saves every write of a burst, or of a fixed
// number of writers. In a flood it saves none, and only delays the calm afterwards. So each refusal takes a part of its own length
// off that line, which shrinks once over twice as much is refused as is carried. See journal/writes-wait-in-agents.md.
const (
	agentsLine, agentsWait = 4 * time.Second, 8 * time.Second // the wait ends before an agent would no longer repeat the write
	cutByRefusal, regained = 8, 4                             // divisors
)

// Transfer is a read or a write that wants to enter.
type Transfer struct {
	Bytes int64
	Write bool
	// Begun says that it is a later part of an upload or a download.
	Begun bool
	// InAgent says that it is a write whose body is with an agent.
	InAgent bool
}

// IsSmall reports whether a transfer is too short to keep others waiting.
func (t Transfer) IsSmall() bool { return t.Bytes < smallTransfer }

// Load is how a gateway stands with one user's reads, or writes.
type Load struct {
	// Full says that the gateway's cores or link have had a line nearly all the time lately.
	Full bool
	// Filling says that they have had one for a quarter of a second. That is enough to keep transfers waiting, but not to refuse any.
	Filling bool
	// Few says that only a handful of large transfers have come through doors and are under way. If the gateway is full then, they are
	// long ones or agents' blocks fill it, and a newcomer would wait for the end of those. So one may join them about every half second.
	Few      bool
	UnderWay int64   // the user's bytes
	Rate     float64 // of all users' transfers of that kind, in bytes a second
}

func (l Load) timeFor(bytes int64) time.Duration {
	return time.Duration(float64(bytes) / l.Rate * float64(time.Second))
}

// A Door lets one user's reads, or writes, into a full gateway as fast as earlier ones end. The others wait in order of
// arrival. While its Judge is shedding, it keeps only a short line, and refuses the rest. The zero value is open.
type Door struct {
	judge  Judge
	line   []waiter
	queued int64 // bytes
	// entering is about the bytes let in over the last 0.4 s. On full cores it can take them that long to count as under way.
	entering, enteringSmall int64
	flooded                 time.Duration // for which newcomers have joined a line longer than floodLine
	cut                     time.Duration // off agentsLine
}

type waiter struct {
	Transfer
	waited time.Duration
	answer chan<- bool
}

// Knock returns a channel that says, at once or after some Looks, whether a transfer may enter.
func (d *Door) Knock(l Load, t Transfer) <-chan bool {
	answer := make(chan bool, 1)
	// One who gets into the short line of a gateway that is shedding has been accepted, and is refused only as a last resort.
	w := waiter{Transfer: t, answer: answer}
	w.Begun = t.Begun || d.judge.IsShedding()
	isNext := len(d.line) == 0 && d.hasCredit(l)
	switch {
	case t.IsSmall() && (isNext || l.timeFor(d.enteringSmall) < smallCredit):
		d.enteringSmall += t.Bytes
		d.letIn(w)
	case len(d.line) == 0 && d.joinsFew(l, t.Bytes):
		d.letIn(w)
	case d.refuses(l, t):
		d.cut = min(agentsLine, d.cut+l.timeFor(t.Bytes)/cutByRefusal)
		answer <- false
	case isNext:
		d.letIn(w)
	default:
		d.line = append(d.line, w)
		d.queued += t.Bytes
	}
	return answer
}

func (d *Door) refuses(l Load, t Transfer) bool {
	line := l.timeFor(d.queued)
	switch {
	case !t.InAgent:
		return d.judge.Refuses(t.Begun) || d.judge.RefusesBehind(line, t.Begun)
	case t.Begun:
		return d.judge.IsShedding() && line > agentsLine+time.Second
	}
	return d.judge.RefusesBehind(line, false) && line > agentsLine-d.cut
}

// givesUp reports whether to refuse one who is in line already.
func (d *Door) givesUp(l Load, w waiter) bool {
	if w.InAgent {
		return d.judge.IsShedding() && w.waited > agentsWait
	}
	return d.judge.RefusesBehind(l.timeFor(d.queued), w.Begun) || d.judge.RefusesAfter(w.waited, w.Begun)
}

func (d *Door) letIn(w waiter) {
	d.entering += w.Bytes
	w.answer <- true
}

func (d *Door) joinsFew(l Load, bytes int64) bool {
	return l.Few && d.entering-d.enteringSmall <= bytes/4
}

// hasCredit goes on counting while the Judge sheds, since transfers that were let in together end together, and
// leave the gateway idle for a moment.
func (d *Door) hasCredit(l Load) bool {
	l.UnderWay = max(l.UnderWay, d.entering)
	switch {
	case l.Full, l.Filling:
		return l.timeFor(l.UnderWay) <= credit
	case d.judge.shedding > 0: // with only the usual credit, slow senders would lower the rate, and so the credit, for ever
		return l.timeFor(l.UnderWay) <= 2*credit
	}
	return true
}

// Look must be called once in each Period, with the longest wait of the work that is inside.
func (d *Door) Look(l Load, wait time.Duration) {
	if n := len(d.line); l.Full && n > 0 && d.line[n-1].waited == 0 && l.timeFor(d.queued) > floodLine {
		d.flooded += Period
	} else {
		d.flooded = max(0, d.flooded-Period/4)
	}
	if d.flooded >= floodFor {
		d.judge.shedding, d.flooded = calmAfter, 0
	}
	d.cut = max(0, d.cut-Period/regained)
	d.entering -= d.entering / 8
	d.enteringSmall -= d.enteringSmall / 8
	line := d.line
	d.line, d.queued = nil, 0
	for _, w := range line {
		w.waited += Period
		switch {
		case len(d.line) == 0 && (d.hasCredit(l) || d.joinsFew(l, w.Bytes)):
			l.UnderWay += w.Bytes
			d.letIn(w)
		case d.givesUp(l, w):
			w.answer <- false
		default:
			d.line = append(d.line, w)
			d.queued += w.Bytes
		}
	}
	// Transfers also take long when instances or the bucket are slow, and that must get none refused.
	if len(d.line) > 0 && l.Full {
		wait = max(wait, d.line[0].waited)
	}
	d.judge.Note(wait)
}

// IsBehind reports whether transfers wait at the door, or so long inside that new ones will soon be refused.
// While they are being refused, it also holds in the moments between two waves of them.
func (d *Door) IsBehind(full bool) bool {
	return d.judge.IsShedding() || full && (len(d.line) > 0 || d.judge.wait > targetWait)
}

// IsIdle reports whether the door is as good as its zero value.
func (d *Door) IsIdle() bool { return len(d.line) == 0 && d.judge == Judge{} }

// Open lets in all who wait, and leaves the door as its zero value.
func (d *Door) Open() {
	for _, w := range d.line {
		w.answer <- true
	}
	*d = Door{}
}
