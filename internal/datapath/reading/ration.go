package reading

// This file shares a bucket that is slower than its readers, or does not answer.
//
// The problem: a stream takes the memory for whole stripes before it knows where they are. If the
// bucket must send them and is slow, a hundred such streams hold all the memory for a long time.
// Reads of what instances hold then fail, and so do those at the back of the line.
//
// So a stream that the bucket holds up gives back all that it has, and waits in the bucketLine,
// where it costs nothing. In its turn it fetches one ration, and then it goes to the back. Rations
// are small enough that every stream has one in a few seconds, and the turns under way have half
// of the memory at most.
//
// For example, 200 clients want 8 MiB each from a bucket that sends 30 MB/s.
//
//  1. Eighty get memory, and wait for the bucket. After 2 s they give up, and join the line.
//  2. The other 120 get memory now. They find that they need the bucket, and join the line at once.
//  3. A quarter of them have a turn at a time. The first ration is one cell, of 16 kB. Rations
//     grow until a turn takes 2 s, so each client gets 1.2 MB in every 8 s.
//
// A ration of less than a row fetches only the columns that it lies in. A cell is the least that has a checksum.
//
// Each linked bucket has a line of its own, since its trouble says nothing of another. They share a quarter of the memory.
// See journal/bugs/cold-reads-fail-hot-ones.md.

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"mayfly/internal/base/fair"
	"mayfly/internal/base/owntime"
	"mayfly/internal/base/sleep"
	"mayfly/internal/datapath/limits"
	"mayfly/internal/datapath/trace"
	"mayfly/internal/stripe"
)

const (
	// heldUpAfter is how long a reader waits for the bucket before it gives back its memory.
	heldUpAfter = 2 * time.Second
	// Rations are sized so that a turn takes turnLength. One stream in turnsPerRound has a turn: see terms.
	turnLength             = 2 * time.Second
	turnsPerRound          = 4
	fewestTurns, mostTurns = 8, 256
	lateTurnsPerRound      = 3
	// longestTurn ends a turn whose ration was cut for a much faster bucket.
	longestTurn = turnsPerRound * turnLength
	// rationGrowth is the most by which one turn multiplies the ration.
	rationGrowth = 4
	// quickTurn is a turn so short that a whole round of them takes less than heldUpAfter.
	quickTurn   = heldUpAfter / turnsPerRound
	leastRation = stripe.MaxCell
	// A stream that has no more than lastRows left takes them together, since a short range often lies across two.
	lastRows = 2
	// headStart moves a download that has begun ahead of those that have not, since those can still be refused cleanly.
	headStart = 8 * time.Second
	// A turn that fails after deadTurn or longer suggests that the whole bucket is gone, and not just one segment.
	deadTurn = 5 * time.Second
	// maxSilence is the longest that a stream waits for its next bytes. Clients are promised 30 s.
	maxSilence = 28 * time.Second
)

var (
	// ErrHeldUp tells a reader to give back its pieces, and to come again in its turn. No Stream returns it.
	ErrHeldUp  = errors.New("the bucket is behind")
	errOverdue = errors.New("a piece is overdue")
	errSilence = fmt.Errorf("%w: no bytes came for %v", limits.ErrBusy, maxSilence)
)

// bucketLine gives turns at the bucket to the streams that it has held up.
type bucketLine struct {
	// memory is that of the turns under way. A line that frees some need not wake the others that share it,
	// since each line may always run one turn.
	memory *portion
	// throttled reports whether the bucket is short of requests, and not of bandwidth.
	throttled func() bool
	lateness  func() time.Duration // see Config.Lateness
	// laboured is when the bucket last showed that it is slow: an answer's bytes trickled in, or a turn took long.
	laboured atomic.Pointer[time.Time]
	// heard is when it last sent any bytes, trickled when those were long after their answer's start, and silent when a
	// fetch last gave up on it. All are in Unix nanoseconds.
	heard, trickled, silent atomic.Int64
	misses                  atomic.Int64 // fetches under way of what memory lacks, with a turn or without

	mu       sync.Mutex
	waiting  fair.Queue[*turn]
	byStart  map[cell]*turn // the same, by their first cells
	running  int
	stuck    int // of those running
	ration   int64
	served   time.Time // when a turn last brought its bytes
	strained time.Time // when a turn last was slow, or was cut to the ration
}

// turn is one fetch from the bucket. Streams that wait for the same cell share it.
type turn struct {
	extent  // what is wanted, until it is cut to the ration
	isCut   bool
	decided chan struct{} // closed once began or err is set
	began   time.Time
	err     error
	streams int
	isStuck bool
	watch   *time.Timer // calls review
}

func newBucketLine(memory *portion, throttled func() bool, lateness func() time.Duration) *bucketLine {
	if lateness == nil {
		lateness = func() time.Duration { return 0 }
	}
	return &bucketLine{memory: memory, throttled: throttled, lateness: lateness, byStart: map[cell]*turn{}}
}

func (l *bucketLine) isThrottled() bool { return l.throttled != nil && l.throttled() }

// behind reports whether the bucket has lately been too slow for its readers. It is not enough
// that the line is in use, or steady traffic would keep it so for ever.
func (l *bucketLine) behind() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return time.Since(l.strained) < heldUpAfter || l.running > 0 && time.Since(l.served) > quickTurn
}

// enter waits for a turn, which begins in the same cell as wanted. If it returns one, call leave.
func (l *bucketLine) enter(ctx context.Context, wanted extent, due time.Time) (*turn, error) {
	l.mu.Lock()
	if l.running == 0 && time.Since(l.strained) >= heldUpAfter {
		l.ration = leastRation // nothing is known of the bucket's speed any more
		l.strained = time.Now()
	}
	t := l.byStart[wanted.firstCell()]
	if t == nil {
		t = &turn{extent: wanted, decided: make(chan struct{})}
		l.byStart[wanted.firstCell()] = t
		l.waiting.Push(fair.UserOf(ctx), t, due, 1)
	}
	t.streams++
	l.serve()
	l.mu.Unlock()
	select {
	case <-t.decided:
		if t.err != nil {
			return nil, t.err
		}
		return t, nil
	case <-ctx.Done():
		l.leave(t, ctx.Err())
		return nil, context.Cause(ctx)
	}
}

// serve starts as many turns as there is room for.
func (l *bucketLine) serve() {
	for l.waiting.Len() > 0 {
		t := l.waiting.Peek()
		turns, size := l.terms()
		ration := t.cutTo(size)
		if l.running-l.stuck >= turns || l.running > 0 && l.memory.used.Load()+int64(ration.span().Size()) > l.memory.limit.Load() {
			return
		}
		l.waiting.Pop()
		delete(l.byStart, t.firstCell())
		l.running++
		l.memory.used.Add(int64(ration.span().Size()))
		t.isCut = ration != t.extent
		t.extent = ration
		t.began = time.Now()
		t.watch = time.AfterFunc(turnLength, func() { l.review(t) })
		close(t.decided)
	}
}

// terms returns how many turns may run, beside those that are stuck, and their ration.
//
// At a bucket that is only late, a turn takes as long whatever its size, and takes nothing from the others. So memory alone
// limits the turns, and they are as large as they can be without making the round longer than lateTurnsPerRound.
func (l *bucketLine) terms() (turns int, ration int64) {
	inLine := l.running + l.waiting.Len()
	switch {
	case l.isOnlyLate():
		return inLine, max(leastRation, lateTurnsPerRound*l.memory.limit.Load()/int64(max(inLine, fewestTurns)))
	case l.stuck > 0 && !l.bucketIsSlow():
		return mostTurns, l.ration // only a try tells which of those in line are stuck too
	}
	return min(max(fewestTurns, inLine/turnsPerRound), mostTurns), l.ration
}

// isOnlyLate reports whether the bucket's answers are slow to begin, however few it is asked for, but then come at once.
func (l *bucketLine) isOnlyLate() bool {
	return l.lateness() >= quickTurn && time.Since(time.Unix(0, l.trickled.Load())) > longestTurn
}

// review runs when a turn is overdue. If the bucket is quick otherwise, it has stalled on just these segments. The turn
// then counts as stuck, and the next in line starts beside it. If the whole bucket is slow, more turns would not help.
func (l *bucketLine) review(t *turn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case t.streams == 0:
	case l.bucketIsSlow():
		t.watch.Reset(turnLength)
	default:
		t.isStuck = true
		l.stuck++
		l.serve()
	}
}

// bucketIsSlow reports whether answers are trickling in, or turns are ending slowly.
func (l *bucketLine) bucketIsSlow() bool {
	laboured := l.laboured.Load()
	return laboured != nil && time.Since(*laboured) < turnLength
}

// leave ends one stream's part in a turn, whose fetch has ended with err.
func (l *bucketLine) leave(t *turn, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	defer l.serve()
	t.streams--
	switch {
	case t.streams > 0 || t.err != nil:
	case t.began.IsZero():
		l.waiting.Remove(t)
		delete(l.byStart, t.firstCell())
	default:
		t.watch.Stop()
		if t.isStuck {
			l.stuck--
		}
		l.running--
		l.memory.used.Add(-int64(t.span().Size()))
		l.learn(t, err)
	}
}

// learn sets the ration by how a turn went. If the bucket is gone, it fails all that wait.
func (l *bucketLine) learn(t *turn, err error) {
	took := time.Since(t.began)
	if t.isCut || took > quickTurn {
		l.strained = time.Now()
	}
	switch {
	case err == nil:
		l.served = time.Now()
		if took > turnLength/2 && !l.isOnlyLate() {
			l.laboured.Store(new(l.served))
		}
		l.ration = l.nextRation(t.cost(), took-l.lateness()) // a smaller one would be just as late
	case errors.Is(err, ErrHeldUp) && took >= longestTurn:
		l.ration = leastRation
	case errors.Is(err, limits.ErrUnavailable) && took >= deadTurn && l.served.Before(t.began):
		for l.waiting.Len() > 0 {
			other := l.waiting.Pop()
			other.err = err
			close(other.decided)
		}
		clear(l.byStart)
	}
}

// nextRation is what the bucket would send in turnLength. Under a rate limit a turn takes as
// long whatever its size, so smaller rations would only need more of them.
func (l *bucketLine) nextRation(size int64, took time.Duration) int64 {
	// Beyond mostTurns a round has more turns, so they must be shorter.
	length := min(turnLength, turnLength*turnsPerRound*mostTurns/time.Duration(1+l.running+l.waiting.Len()))
	if took < length/rationGrowth || l.isThrottled() {
		return max(l.ration, rationGrowth*size)
	}
	inTime := max(leastRation, size*int64(length)/int64(took))
	if took < length {
		return max(l.ration, inTime) // the turn may have wanted less than the ration
	}
	return min(l.ration, inTime)
}

func (r *Reader) lineFor(s stripe.Stripe) *bucketLine {
	if !s.ID.Linked() {
		return r.bucketLine
	}
	line, _ := r.linkedLines.LoadOrStore(r.cfg.Linked.BucketOf(s.ID.Content), newBucketLine(&r.linkedMemory, nil, nil))
	return line.(*bucketLine)
}

// bucketIsBehind reports whether a fetch needs a turn to read a stripe's bucket. A long line for memory counts too,
// because a bucket can be too slow for a crowd without holding up any one reader for long.
func (r *Reader) bucketIsBehind(s stripe.Stripe, u fair.User) bool {
	return r.lineFor(s).behind() || r.pieces.longestWait(u) >= heldUpAfter
}

// awaitUnlessHeldUp waits for a piece. It returns ErrHeldUp if that takes too long, it is a bucket that must send it,
// and a turn would help: others need the memory, or the bucket is short of bandwidth and a ration would be smaller.
// At a bucket that is only late, starting again would lose the time already waited.
func (r *Reader) awaitUnlessHeldUp(ctx context.Context, p *piece) error {
	for limit := heldUpAfter; !p.arrived(); limit = heldUpAfter / 4 {
		waiting, cancel := context.WithTimeoutCause(ctx, limit, errOverdue)
		err := p.await(waiting)
		cancel()
		if err != errOverdue {
			return err
		}
		mayWait := (p.only != 0 || !r.lineFor(p.span.Stripe).bucketIsSlow()) && !r.pieces.scarce()
		if p.origin.needsBucket.Load() && !mayWait {
			return ErrHeldUp
		}
	}
	return nil
}

// withSilenceLimit returns a context that ends after maxSilence.
func withSilenceLimit(ctx context.Context) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	silence := owntime.AfterFunc(maxSilence, func() { cancel(errSilence) })
	return ctx, func() {
		silence.Stop()
		cancel(nil)
	}
}

// fetchInTurn gives up the stream's read-ahead, and puts one ration in its place, all of which has arrived.
func (s *Stream) fetchInTurn(ctx context.Context, due time.Time) error {
	s.shed(0)
	s.heldUp = true
	s.rampStart = s.given
	if s.begun || s.given > s.start {
		due = due.Add(-headStart)
	}
	st, at := s.stripes.locate(s.fetched)
	from, to := int(s.fetched-at), int(min(s.end-at, int64(st.Size)))
	joined := time.Now()
	line := s.reader.lineFor(st)
	turn, err := line.enter(ctx, extent{st, from, to}, due)
	trace.FromContext(ctx).Since(joined, trace.Bucket)
	if err != nil {
		return err
	}
	pieces, err := s.reader.acquire(ctx, turn.span().Cut(stripe.PieceRows), demand{wait: true, due: due, inTurn: true, only: turn.columns(), private: s.private})
	if err == nil {
		err = line.await(ctx, turn, pieces)
		s.extend(pieces, at, from, min(to, turn.endOfCells()), time.Now())
	}
	line.leave(turn, err)
	return err
}

// await waits for all of a turn's pieces. It gives up a long turn if a smaller one would be quicker.
func (l *bucketLine) await(ctx context.Context, t *turn, pieces []*piece) error {
	if span := t.span(); span.To-span.From > lastRows {
		var giveUp context.CancelCauseFunc
		ctx, giveUp = context.WithCancelCause(ctx)
		defer giveUp(nil)
		defer sleep.Every(ctx, quickTurn, func() bool {
			if time.Since(t.began) >= longestTurn && !l.isOnlyLate() {
				giveUp(ErrHeldUp)
			}
			return true
		})()
	}
	for _, p := range pieces {
		if err := p.await(ctx); err != nil {
			return err
		}
	}
	return nil
}
