// Package hedge decides where the pieces of one stripe come from. A piece needs
// the data columns that are wanted, or any k columns to rebuild those from. Instances hold them, and the bucket holds the k
// data columns.
//
// It guarantees that a race ends with every piece assembled unless the bucket
// has failed too, whatever the instances do. It does no I/O and reads no clock:
// the caller reports what happened, and performs what Step returns.
package hedge

import (
	"cmp"
	"slices"
	"time"
)

// overdue is how long an answer may take before an idle holder is asked as
// well. It is about twice what an instance needs to send a piece's column. A
// fetch with slack is put off by its holders on purpose, and waits a thirty-second of that longer.
const overdue = 7 * time.Millisecond

// If holders usually take longer than that, it is this gateway or its link that is full, and asking more of them would
// add to the load. So an answer may also take usualAnswers times as long as usual. See journal/lateness-adds-no-work.md.
const usualAnswers = 4

// A fetch of up to fewWanted columns wakes only their holders at first. For more, the last of those
// would wake later than any k of all holders do. See journal/small-reads.md.
const fewWanted = 2

// never is longer than any fetch.
const never = 24 * time.Hour

// Kind is what an Action asks for.
type Kind int

const (
	// Wake the holder of Column; report Awake or Lost.
	Wake Kind = iota
	// Sleep lets the holder of Column go.
	Sleep
	// Ask the holder of Column for Piece; report Answered or Lost.
	Ask
	// ReadBucket reads Column of the pieces [Piece, End); report Delivered for
	// each, or BucketFailed.
	ReadBucket
	// Assemble Piece; report Assembled or ParityDiscarded.
	Assemble
	// Late only notes that the bucket is joining because instances are slow.
	Late
)

// Action is work for the caller.
type Action struct {
	Kind               Kind
	Column, Piece, End int
}

// Race is the state of one fetch.
type Race struct {
	need    int
	wanted  Columns
	overdue time.Duration
	pieces  []piece

	live   Columns // holders not known to have failed
	woken  Columns // those of them that are being woken, or are awake
	awake  Columns
	broken bool // the bucket has failed

	askedAt    [32]time.Time // by column
	progress   time.Time
	hedgeDelay time.Duration
	late       bool
	sparing    bool // the holders of the other columns are left asleep
}

type piece struct {
	have, asked, bucket Columns
	assembling, done    bool
}

func (p *piece) open() bool { return !p.assembling && !p.done }

// Plan describes a fetch.
type Plan struct {
	Need   int // columns for each piece
	Pieces int
	Held   Columns // those that have a holder
	// Only, if set, are the only data columns that are wanted.
	Only Columns
	// Due is when the pieces are wanted. Holders put off a fetch that is not due yet.
	Due time.Time
	// HedgeDelay is how long instances may deliver nothing before the bucket joins the race.
	// With 0 both start at once.
	HedgeDelay time.Duration
	// UsualAnswer is how long holders have lately taken over fetches like this one.
	UsualAnswer time.Duration
}

// New starts a race.
func New(now time.Time, plan Plan) *Race {
	slack := max(0, plan.Due.Sub(now))
	wanted := cmp.Or(plan.Only, First(plan.Need))
	return &Race{
		need: plan.Need, wanted: wanted, pieces: make([]piece, plan.Pieces), live: plan.Held,
		progress: now, hedgeDelay: plan.HedgeDelay, overdue: max(overdue+slack/32, usualAnswers*plan.UsualAnswer),
		sparing: plan.Only != 0 && wanted.Count() <= fewWanted,
	}
}

// enough reports whether some columns make a piece.
func (r *Race) enough(c Columns) bool { return c.Covers(r.wanted) || c.Count() >= r.need }

// helpers returns the holders that are worth asking.
func (r *Race) helpers() Columns {
	cannotRebuild := r.wanted.Count() < r.need && r.live.Count() < r.need
	if cannotRebuild || r.sparing && r.live.Covers(r.wanted) {
		return r.live & r.wanted
	}
	return r.live
}

// sparingEnds is usually after 29 ms, when one read in eight is still waiting. That makes under three calls a read.
func (r *Race) sparingEnds() time.Time { return r.progress.Add(r.hedgeDelay * 2 / 7) }

// Step returns what to do now.
func (r *Race) Step(now time.Time) (actions []Action) {
	r.sparing = r.sparing && now.Before(r.sparingEnds())
	if !now.Before(r.progress.Add(r.hedgeDelay)) {
		r.late = true
		r.hedgeDelay = never // the bucket stays in the race
		actions = append(actions, Action{Kind: Late})
	}
	for i := range r.pieces {
		if p := &r.pieces[i]; p.open() && r.enough(p.have) {
			p.assembling = true
			actions = append(actions, Action{Kind: Assemble, Piece: i})
		}
	}
	return r.useBucket(r.useInstances(now, actions))
}

// useInstances keeps awake the holders that could still help, and gives each idle
// one the earliest piece that is short of columns. So the first to wake, and the
// least busy, send the most, and no column is sent for nothing.
func (r *Race) useInstances(now time.Time, actions []Action) []Action {
	helpers := r.helpers()
	for column := range r.live.All() {
		useful := false
		idle := r.awake.Has(column)
		for _, p := range r.pieces {
			useful = useful || helpers.Has(column) && p.open() && !p.have.Has(column)
			idle = idle && !p.asked.Has(column)
		}
		switch {
		case useful && !r.woken.Has(column):
			r.woken = r.woken.With(column)
			actions = append(actions, Action{Kind: Wake, Column: column})
		case !useful && r.awake.Has(column):
			r.woken = r.woken.without(column)
			r.awake = r.awake.without(column)
			for i := range r.pieces { // what it still owes may never come
				r.pieces[i].asked = r.pieces[i].asked.without(column)
			}
			actions = append(actions, Action{Kind: Sleep, Column: column})
		case idle:
			if i := r.shortOf(now, column); i >= 0 {
				r.pieces[i].asked = r.pieces[i].asked.With(column)
				r.askedAt[column] = now
				actions = append(actions, Action{Kind: Ask, Column: column, Piece: i})
			}
		}
	}
	return actions
}

// shortOf returns the first piece that could use a column, or -1. A holder that is
// overdue is not counted on.
func (r *Race) shortOf(now time.Time, column int) int {
	prompt := r.live
	for other := range r.live.All() {
		if !now.Before(r.askedAt[other].Add(r.overdue)) {
			prompt = prompt.without(other)
		}
	}
	for i, p := range r.pieces {
		if p.open() && !p.have.Has(column) && !r.enough(p.have|p.asked&prompt) {
			return i
		}
	}
	return -1
}

// useBucket asks the bucket for the columns that instances cannot be counted on
// for, in one request for each run of pieces.
func (r *Race) useBucket(actions []Action) []Action {
	if r.broken {
		return actions
	}
	first := len(actions)
	for i := range r.pieces {
		p := &r.pieces[i]
		expected := p.have | p.bucket
		if !r.late {
			expected |= r.helpers()
		}
		// Columns that no awake instance has come first.
		for _, candidates := range []Columns{r.wanted &^ r.awake, r.wanted & r.awake} {
			for column := range (candidates &^ expected).All() {
				if !p.open() || r.enough(expected) {
					break
				}
				expected = expected.With(column)
				p.bucket = p.bucket.With(column)
				actions = extend(actions, first, column, i)
			}
		}
	}
	return actions
}

func extend(actions []Action, first, column, piece int) []Action {
	for i := first; i < len(actions); i++ {
		if a := &actions[i]; a.Column == column && a.End == piece {
			a.End++
			return actions
		}
	}
	return append(actions, Action{Kind: ReadBucket, Column: column, Piece: piece, End: piece + 1})
}

// Deadline is when to call Step again if nothing happens.
func (r *Race) Deadline(now time.Time) time.Time {
	deadline := r.progress.Add(r.hedgeDelay)
	if r.sparing {
		deadline = r.sparingEnds()
	}
	for column := range r.awake.All() {
		if t := r.askedAt[column].Add(r.overdue); t.After(now) && t.Before(deadline) {
			deadline = t
		}
	}
	return deadline
}

// Over reports whether every piece is assembled, or can no longer be.
func (r *Race) Over() bool {
	for _, p := range r.pieces {
		if p.assembling || !p.done && (!r.broken || r.enough(p.have|p.bucket|r.helpers())) {
			return false
		}
	}
	return true
}

// NeedsBucket reports whether some piece has too few holders left to do without the bucket.
func (r *Race) NeedsBucket() bool {
	return slices.ContainsFunc(r.pieces, func(p piece) bool { return p.open() && !r.enough(p.have|r.helpers()) })
}

// Awake reports that a holder is listening.
func (r *Race) Awake(column int) { r.awake = r.awake.With(column) }

// EnoughAwake reports whether as many holders are listening as a piece needs.
func (r *Race) EnoughAwake() bool { return r.enough(r.awake) }

// Lost reports that a holder has failed, and returns whether that is news.
func (r *Race) Lost(column int) bool {
	was := r.live.Has(column)
	r.live = r.live.without(column)
	r.awake = r.awake.without(column)
	return was
}

// Answered reports a column from its holder, and returns whether to keep it.
func (r *Race) Answered(now time.Time, piece, column int) bool {
	r.pieces[piece].asked = r.pieces[piece].asked.without(column)
	return r.live.Has(column) && r.Delivered(now, piece, column)
}

// Delivered reports a column from the bucket, and returns whether to keep it.
func (r *Race) Delivered(now time.Time, piece, column int) bool {
	p := &r.pieces[piece]
	if !p.open() || p.have.Has(column) {
		p.bucket = p.bucket.without(column) // in case the piece is spoilt
		return false
	}
	p.have = p.have.With(column)
	r.progress = now
	return true
}

// BucketFailed reports that a column of the pieces [from, end) will not come.
func (r *Race) BucketFailed(column, from, end int) {
	r.broken = true
	for i := from; i < end; i++ {
		r.pieces[i].bucket = r.pieces[i].bucket.without(column)
	}
}

// Assembled reports that a piece is finished.
func (r *Race) Assembled(piece int) {
	r.pieces[piece].assembling = false
	r.pieces[piece].done = true
}

// ParityDiscarded reports that a piece's parity was wrong, and has been thrown away.
func (r *Race) ParityDiscarded(piece int) {
	p := &r.pieces[piece]
	p.assembling = false
	p.have &= First(r.need)
}
