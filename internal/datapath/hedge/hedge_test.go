package hedge

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// fate is what a holder does in a simulated race.
type fate int

const (
	healthy fate = iota
	absent
	dead   // fails to wake
	mute   // never wakes
	stalls // wakes, and never answers
	dies   // wakes, and fails its first answer
	fates
)

// world plays the instances and the bucket, on a fake clock.
type world struct {
	t      *testing.T
	draw   *rand.Rand
	race   *Race
	now    time.Time
	events []event
	fates  []fate
	broken bool

	awake                          Columns
	assembled, sent, bucket, wakes int
	answerTakes                    int // further milliseconds, at most
}

type event struct {
	at  time.Time
	run func()
}

func (w *world) after(least, most int, run func()) {
	w.events = append(w.events, event{w.now.Add(time.Duration(least+w.draw.IntN(most-least+1)) * time.Millisecond), run})
}

func (w *world) perform(a Action) {
	if a.Kind == Wake {
		w.wakes++
	}
	switch fate := w.fates[a.Column]; {
	case a.Kind == Wake && fate == dead, a.Kind == Ask && fate == dies:
		w.after(1, 300, func() { w.race.Lost(a.Column) })
	case a.Kind == Wake && fate != mute:
		w.after(0, 50, func() { w.awake = w.awake.With(a.Column); w.race.Awake(a.Column) })
	case a.Kind == Sleep:
		w.awake = w.awake.without(a.Column)
	case a.Kind == Ask && !w.awake.Has(a.Column):
		w.t.Fatal("asked a holder that is not awake")
	case a.Kind == Ask && fate == healthy:
		w.after(1, 4+w.answerTakes, func() { w.sent++; w.race.Answered(w.now, a.Piece, a.Column) })
	case a.Kind == ReadBucket && w.broken:
		w.after(30, 80, func() { w.race.BucketFailed(a.Column, a.Piece, a.End) })
	case a.Kind == ReadBucket:
		w.bucket++
		w.after(30, 80, func() {
			for piece := a.Piece; piece < a.End; piece++ {
				w.race.Delivered(w.now, piece, a.Column)
			}
		})
	case a.Kind == Assemble:
		w.after(0, 1, func() { w.assembled++; w.race.Assembled(a.Piece) })
	}
}

func play(t *testing.T, draw *rand.Rand, need, pieces int, fates []fate, broken bool) *world {
	w := &world{t: t, draw: draw, fates: fates, broken: broken}
	return w.run(Plan{Need: need, Pieces: pieces, HedgeDelay: 100 * time.Millisecond})
}

func (w *world) run(plan Plan) *world {
	for column, fate := range w.fates {
		if fate != absent {
			plan.Held = plan.Held.With(column)
		}
	}
	w.now = time.Unix(1, 0)
	w.race = New(w.now, plan)
	for limit := w.now.Add(2 * time.Second); ; {
		for _, a := range w.race.Step(w.now) {
			w.perform(a)
		}
		if w.race.Over() {
			return w
		}
		if w.now.After(limit) {
			w.t.Fatalf("the race hangs: plan %+v, fates %v", plan, w.fates)
		}
		slices.SortStableFunc(w.events, func(a, b event) int { return a.at.Compare(b.at) })
		if w.now = w.race.Deadline(w.now); len(w.events) > 0 && !w.events[0].at.After(w.now) {
			next := w.events[0]
			w.now, w.events = next.at, w.events[1:]
			next.run()
		}
	}
}

func TestEveryPieceArrivesIfTheBucketOrEnoughHoldersWork(t *testing.T) {
	for seed := range uint64(5000) {
		draw := rand.New(rand.NewPCG(seed, 0))
		need, pieces, faulty := 1+draw.IntN(12), 1+draw.IntN(6), draw.Float64()
		holders, working := make([]fate, need+draw.IntN(7)), 0
		for column := range holders {
			if draw.Float64() < faulty {
				holders[column] = fate(draw.IntN(int(fates)))
			}
			if holders[column] == healthy {
				working++
			}
		}
		if w := play(t, draw, need, pieces, holders, working >= need); w.assembled != pieces {
			t.Fatalf("seed %d: %d of %d pieces", seed, w.assembled, pieces)
		}
	}
}

func TestHealthyHoldersSendNothingTwiceAndTheBucketIsLeftAlone(t *testing.T) {
	for seed := range uint64(500) {
		if w := play(t, rand.New(rand.NewPCG(seed, 0)), 10, 4, make([]fate, 14), false); w.sent != 40 || w.bucket != 0 {
			t.Fatalf("seed %d: %d columns from instances, %d requests to the bucket", seed, w.sent, w.bucket)
		}
	}
}

func TestTheBucketSuppliesOnlyWhatParityCannot(t *testing.T) {
	holders := slices.Concat(slices.Repeat([]fate{absent}, 5), make([]fate, 9))
	if w := play(t, rand.New(rand.NewPCG(1, 0)), 10, 4, holders, false); w.bucket != 1 || w.assembled != 4 {
		t.Fatalf("%d requests to the bucket, %d pieces", w.bucket, w.assembled)
	}
}

func TestWithNoDelayTheBucketAndTheHoldersStartTogether(t *testing.T) {
	now := time.Unix(1, 0)
	race := New(now, Plan{Need: 2, Pieces: 3, Held: 0b111})
	want := []Action{
		{Kind: Late}, {Kind: Wake}, {Kind: Wake, Column: 1}, {Kind: Wake, Column: 2},
		{Kind: ReadBucket, End: 3}, {Kind: ReadBucket, Column: 1, End: 3},
	}
	if got := race.Step(now); !slices.Equal(got, want) {
		t.Errorf("it begins with %v", got)
	}
	later := now.Add(time.Minute)
	if got := race.Step(later); got != nil || !race.Deadline(later).After(later) {
		t.Errorf("with nothing new, it does %v and wants its next step at %v", got, race.Deadline(later))
	}
}

func TestSomeColumnsArriveIfTheBucketOrTheirHoldersOrEnoughOthersWork(t *testing.T) {
	for seed := range uint64(5000) {
		draw := rand.New(rand.NewPCG(seed, 1))
		plan := Plan{Need: 2 + draw.IntN(11), Pieces: 1 + draw.IntN(2), HedgeDelay: 100 * time.Millisecond}
		for range 1 + draw.IntN(plan.Need-1) {
			plan.Only = plan.Only.With(draw.IntN(plan.Need))
		}
		holders, faulty := make([]fate, plan.Need+draw.IntN(7)), draw.Float64()
		var working Columns
		for column := range holders {
			if draw.Float64() < faulty {
				holders[column] = fate(draw.IntN(int(fates)))
			}
			if holders[column] == healthy {
				working = working.With(column)
			}
		}
		w := &world{t: t, draw: draw, fates: holders, broken: working.Covers(plan.Only) || working.Count() >= plan.Need}
		if w.run(plan); w.assembled != plan.Pieces || w.bucket > plan.Only.Count()*plan.Pieces {
			t.Fatalf("seed %d: %d of %d pieces, after %d requests to the bucket", seed, w.assembled, plan.Pieces, w.bucket)
		}
	}
}

func TestOneColumnWakesTheOtherHoldersOnlyIfItsOwnLetsItDown(t *testing.T) {
	for own, wakes := range map[fate]int{healthy: 1, absent: 13, mute: 14, stalls: 14} {
		w := &world{t: t, draw: rand.New(rand.NewPCG(1, 0)), fates: make([]fate, 14)}
		w.fates[3] = own
		if w.run(Plan{Need: 10, Pieces: 1, Only: 1 << 3, HedgeDelay: 200 * time.Millisecond}); w.wakes != wakes || w.bucket != 0 || w.assembled != 1 {
			t.Errorf("fate %d: %d holders were woken, and %d requests went to the bucket", own, w.wakes, w.bucket)
		}
	}
}

func TestHoldersThatAreAllLateAreAskedForNothingMore(t *testing.T) {
	for seed := range uint64(100) {
		w := &world{t: t, draw: rand.New(rand.NewPCG(seed, 0)), fates: make([]fate, 14), answerTakes: 56}
		if w.run(Plan{Need: 10, Pieces: 4, HedgeDelay: 150 * time.Millisecond, UsualAnswer: 30 * time.Millisecond}); w.sent != 40 || w.bucket != 0 {
			t.Fatalf("seed %d: %d columns from instances, %d requests to the bucket", seed, w.sent, w.bucket)
		}
	}
}
