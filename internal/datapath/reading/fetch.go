package reading

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"mayfly/internal/base/fair"
	"mayfly/internal/base/turns"
	"mayfly/internal/datapath/hedge"
	"mayfly/internal/datapath/limits"
	"mayfly/internal/datapath/trace"
	"mayfly/internal/fleet"
	"mayfly/internal/fleet/link"
	"mayfly/internal/fleet/wire"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

const (
	// locateTimeout is a last resort. The directory gives up on a silent owner sooner.
	locateTimeout = time.Second
	minHedgeDelay = 100 * time.Millisecond
	maxHedgeDelay = time.Second
)

var errCorrupt = errors.New("chunk failed its checksum")

// fetch gets a job's pieces, and finishes every one of them, with bytes or with an error.
func (r *Reader) fetch(ctx context.Context, j *job, d demand) {
	d.thrifty = d.load || time.Until(d.due) >= thriftySlack
	r.shared.Cores.Yield(ctx, d.due)
	r.shared.Inbound.Wait(ctx, d.due, r.inboundCost(j, d.due))

	left := j.pieces
	s := left[0].span.Stripe
	if peer := r.peerFor(s, d); peer != "" {
		left = r.fetchViaPeer(ctx, peer, j, d)
	}
	if len(left) == 0 {
		return
	}
	j.origin.timeline.Enter(trace.Locate, time.Now())
	location, miss := fleet.Location{}, Absent
	if !d.private {
		location, miss = r.locate(ctx, s, d.useOf(left))
	}
	j.origin.setLocated(miss == Absent)
	if d.gathers {
		asked := sizeOf(left)
		var done func()
		left, done = r.pieces.gather(j, d.wantsRest && miss == Absent)
		defer done()
		if len(left) == 0 {
			return
		}
		if more := sizeOf(left) - asked; more > 0 {
			r.shared.Inbound.Wait(ctx, d.due, more)
		}
	}
	if left = r.fetchFromFormerHomes(ctx, left, d); len(left) == 0 {
		return
	}
	d.due = j.dueAtHolders(d.due)
	if !r.cfg.Hub.Affords(link.Reading) && !r.lineFor(s).isSilent() { // if the bucket fails, the second try asks the instances after all
		d.spares = len(location.Holders) >= int(s.Data)
		location.Holders, miss = nil, OverBudget
	}
	if miss == Absent {
		line := r.lineFor(s)
		misses := line.misses.Add(1)
		defer line.misses.Add(-1)
		d.thrifty = d.thrifty || misses > crowdOfMisses || line.isThrottled()
	}
	if d.load {
		miss = Loaded
	}
	r.fetchFromHolders(ctx, left, location.Holders, miss, d)
}

// peerFor returns the address of the gateway to ask first, or "" if there is none.
func (r *Reader) peerFor(s stripe.Stripe, d demand) string {
	if d.writer != "" || d.forPeer || d.gathers || d.private || d.inTurn { // the last two are bound for the bucket
		return d.writer
	}
	if home, here := r.cfg.Directory.Home(s.ID); !here {
		return home
	}
	return ""
}

// fetchFromHolders gets pieces from whichever columns come first, out of instances or the
// bucket. If that fails it tries once more, with what the directory has learnt meanwhile.
func (r *Reader) fetchFromHolders(ctx context.Context, pieces []*piece, holders []fleet.Holder, miss Miss, d demand) {
	pieces[0].origin.timeline.Enter(trace.Wake, time.Now())
	left, err := r.tryFirst(ctx, pieces, holders, miss, d)
	if err == link.ErrNoRoom {
		d.spares = true
		left, err = r.tryFirst(ctx, left, nil, Queued, d)
	}
	// A linked bucket has been asked repeatedly already, and its readers are promised a refusal within 10 s.
	linkIsDown := pieces[0].span.Stripe.ID.Linked() && errors.Is(err, object.ErrUnavailable) && !d.spares
	if len(left) > 0 && ctx.Err() == nil && !linkIsDown && err != ErrHeldUp {
		var location fleet.Location
		if !d.private {
			location, miss = r.locate(ctx, left[0].span.Stripe, d.useOf(left))
		}
		d.only = 0 // the bucket's other columns may help parity to stand in for one that is damaged
		left, err = r.newFetcher(ctx, left, location.Holders, miss, d).run()
	}
	if !errors.Is(err, object.ErrChanged) && err != ErrHeldUp {
		err = fmt.Errorf("%w: %v", limits.ErrUnavailable, cmp.Or(err, ctx.Err()))
	}
	for _, p := range left {
		r.pieces.finish(p, nil, err)
	}
}

// tryFirst makes a fetch's first try. It fails with link.ErrNoRoom if the instances' answers are queueing,
// and the bucket is to take over from the holders (link.Window).
func (r *Reader) tryFirst(ctx context.Context, pieces []*piece, holders []fleet.Holder, miss Miss, d demand) (left []*piece, err error) {
	// The fetch enters the window only if it has enough holders, which is what Lost means here, and if the bucket could take
	// it over. A linked bucket might not, since it may have replaced the object.
	if line := r.bucketLine; miss == Lost && !pieces[0].span.Stripe.ID.Linked() && !line.isThrottled() && !line.isSilent() && !line.behind() {
		var leave func()
		ctx, leave = r.cfg.Hub.Window.EnterToFetch(ctx, sizeOf(pieces), d.due)
		defer leave()
	}
	f := r.newFetcher(ctx, pieces, holders, miss, d)
	if d.spares {
		go f.endIfBucketIsSilent()
	}
	if left, err = f.run(); len(left) > 0 && context.Cause(ctx) == link.ErrNoRoom {
		err = link.ErrNoRoom
	}
	return left, err
}

// hedgeDelay is how long to wait for instances before racing the bucket.
//
// If the platform is slow, it is 0. The instances are woken all the same, since the bucket may fail, and the hub must
// notice when they are quick again. If wake-ups or answers are slow for any other reason, the gateway is overloaded. Hedging would
// add to that, so the delay grows with them.
func (r *Reader) hedgeDelay(usualAnswer time.Duration) time.Duration {
	if r.cfg.Hub.PlatformIsSlow() {
		return 0
	}
	return min(max(minHedgeDelay, 5*r.usualWake.get(), 5*usualAnswer), maxHedgeDelay)
}

// locate returns a stripe's holders, and the Miss to count if the bucket is needed. With enough holders that is Lost, since
// only their failure would need the bucket. If the directory does not answer, there are no holders.
func (r *Reader) locate(ctx context.Context, s stripe.Stripe, use fleet.Use) (fleet.Location, Miss) {
	if ctx.Err() != nil {
		return fleet.Location{}, Unlocated
	}
	ctx, cancel := context.WithTimeout(ctx, locateTimeout)
	defer cancel()
	location, err := r.cfg.Directory.Locate(ctx, s, use)
	if location.Refill && r.cfg.Hub.Affords(link.Placing) {
		r.cfg.Refill(s)
	}
	switch {
	case err != nil:
		return fleet.Location{}, Unlocated
	case len(location.Holders) < int(s.Data):
		return location, Absent
	}
	return location, Lost
}

// fetcher does the I/O of one try at a fetch. Its hedge.Race decides whom to ask for which column.
type fetcher struct {
	*Reader
	ctx         context.Context // ends with the try
	end         context.CancelFunc
	stripe      stripe.Stripe
	wanted      []*piece
	due         time.Time
	inTurn      bool
	only        hedge.Columns // if set, the only columns that are wanted
	thrifty     bool          // fewer, larger requests to the bucket; see cold.go
	inRuns      bool          // all of the stripe comes from the bucket, so one request can read several columns
	usualAnswer *average
	assembling  sync.WaitGroup

	mu       sync.Mutex
	race     *hedge.Race
	timer    *time.Timer
	holders  []fleet.Holder  // by column
	sessions []*link.Session // by column
	columns  stripe.Grid
	done     []bool
	miss     Miss
	err      error
	visiting bool // this gateway is bypassing the stripe's home, and reads that home's instances (bypass.go)
	heldUp   bool // the try has ended because it needs an overloaded bucket, and has no turn there (ration.go)
	// readingLinked says, for each piece, whether it is being read from a linked bucket. See linked.go.
	readingLinked []bool
}

func (r *Reader) newFetcher(ctx context.Context, pieces []*piece, holders []fleet.Holder, miss Miss, d demand) *fetcher {
	s := pieces[0].span.Stripe
	width := int(s.Data) + stripe.MaxParity
	f := &fetcher{
		Reader: r, due: d.due, inTurn: d.inTurn, only: d.only, thrifty: d.thrifty, usualAnswer: &r.usualAnswer, stripe: s, wanted: pieces, miss: miss, done: make([]bool, len(pieces)),
		holders: make([]fleet.Holder, width), sessions: make([]*link.Session, width), readingLinked: make([]bool, len(pieces)),
	}
	f.ctx, f.end = context.WithCancel(ctx)
	for range pieces {
		f.columns = append(f.columns, make([][]byte, width))
	}
	var held hedge.Columns
	for _, h := range holders {
		if int(h.Column) < width {
			f.holders[h.Column] = h
			held = held.With(int(h.Column))
		}
	}
	f.inRuns = held == 0 && d.only == 0 && sizeOf(pieces) == int64(s.Size)
	if time.Until(d.due) >= thriftySlack {
		f.usualAnswer = &r.usualUnhurriedAnswer
	}
	f.race = hedge.New(time.Now(), hedge.Plan{
		Need: int(s.Data), Pieces: len(pieces), Held: held, Only: d.only, Due: d.due, HedgeDelay: r.hedgeDelay(f.usualAnswer.get()), UsualAnswer: f.usualAnswer.get(),
	})
	return f
}

// run returns the pieces that it could not get, and why.
func (f *fetcher) run() (left []*piece, err error) {
	f.update(func() { f.timer = time.AfterFunc(time.Hour, func() { f.update(func() {}) }) })
	<-f.ctx.Done()
	f.update(func() { // once this has the lock, nothing more is started
		f.timer.Stop()
		for column := range f.sessions {
			f.sleep(column)
		}
	})
	f.assembling.Wait()

	f.mu.Lock()
	defer f.mu.Unlock()
	f.shared.Free(f.columns)
	for i, p := range f.wanted {
		if !f.done[i] {
			left = append(left, p)
		}
	}
	if f.heldUp {
		return left, ErrHeldUp
	}
	return left, f.err
}

// update makes a change to the race under f.mu, and then performs the actions that the race asks for.
func (f *fetcher) update(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
	if f.ctx.Err() != nil {
		return
	}
	f.noteNeedOfBucket()
	if f.heldUp {
		f.end()
		return
	}
	now := time.Now()
	for _, action := range f.race.Step(now) {
		f.perform(action)
	}
	if f.race.Over() {
		f.end()
	} else {
		f.timer.Reset(f.race.Deadline(now).Sub(now))
	}
}

func (f *fetcher) perform(a hedge.Action) {
	switch a.Kind {
	case hedge.Wake:
		go f.wake(a.Column)
	case hedge.Sleep:
		f.sleep(a.Column)
	case hedge.Ask:
		f.ask(a.Piece, a.Column)
	case hedge.ReadBucket:
		f.wanted[0].origin.timeline.Enter(trace.Bucket, time.Now())
		if f.stripe.ID.Linked() {
			f.startLinked(a.Piece, a.End)
		} else {
			f.startBucket(a.Column, a.Piece, a.End)
		}
	case hedge.Assemble:
		columns := slices.Clone(f.columns[a.Piece])
		clear(f.columns[a.Piece])
		f.assembling.Go(func() { f.assemble(a.Piece, columns) })
	case hedge.Late:
		f.late.Add(1)
		if f.miss == Lost {
			f.miss = Late
		}
	}
}

func (f *fetcher) wake(column int) {
	began := time.Now()
	wake := f.cfg.Hub.WakeUnhurried
	if f.stripe.ID.First() { // a read's first byte waits for this stripe
		wake = f.cfg.Hub.Wake
	}
	if f.visiting {
		wake = f.cfg.Hub.Visit
	}
	session, err := wake(f.ctx, f.holders[column].Instance)
	if err == nil {
		f.usualWake.note(time.Since(began))
	}
	f.update(func() {
		if err != nil {
			f.lose(column, err)
			return
		}
		f.sessions[column] = session
		if f.ctx.Err() != nil {
			f.sleep(column)
			return
		}
		f.race.Awake(column)
		if f.race.EnoughAwake() {
			f.wanted[0].origin.timeline.Enter(trace.Transfer, time.Now())
		}
	})
}

func (f *fetcher) sleep(column int) {
	if s := f.sessions[column]; s != nil {
		s.Close()
		f.sessions[column] = nil
	}
}

func (f *fetcher) lose(column int, err error) {
	wasLive := f.race.Lost(column)
	if wasLive {
		f.Report(f.stripe, f.holders[column], err)
	}
	f.sleep(column)
}

func (f *fetcher) ask(i, column int) {
	span := f.wanted[i].span
	want := wire.Range{Chunk: stripe.ChunkID{Stripe: f.stripe.ID, Column: uint8(column)}, Slack: time.Until(f.due)}
	want.Offset, want.Length = span.InChunk()
	asked := time.Now()
	f.sessions[column].Get(want, func(b []byte, err error) {
		if err == nil {
			f.usualAnswer.note(time.Since(asked))
		}
		if err == nil && column < int(f.stripe.Data) && !f.cfg.Key.Authentic(span, column, b) {
			err = errCorrupt
		}
		f.fromMemory.Add(int64(len(b)))
		f.update(func() {
			if err != nil {
				f.lose(column, err)
			}
			f.keep(i, column, b, err == nil && f.race.Answered(time.Now(), i, column))
		})
	})
}

func (f *fetcher) keep(i, column int, b []byte, useful bool) {
	if useful && f.ctx.Err() == nil {
		f.columns[i][column] = b
	} else {
		f.shared.Buffers.Put(b)
	}
}

// assemble completes a piece's data columns. Parity has no tag to check, so the data that is rebuilt from it is checked
// instead.
func (f *fetcher) assemble(i int, columns [][]byte) {
	p := f.wanted[i]
	data := int(f.stripe.Data)
	if right := f.hasWanted(columns) || f.rebuild(p.span, columns); !right {
		f.update(func() { f.columns[i] = columns; f.distrustParity(i) })
		return
	}
	f.shared.Buffers.Put(columns[data:]...)
	f.pieces.finish(p, columns[:data:data], nil)
	f.update(func() { f.done[i] = true; f.race.Assembled(i) })
}

func (f *fetcher) hasWanted(columns [][]byte) bool {
	for column := range wantedOf(f.stripe, f.only).All() {
		if columns[column] == nil {
			return false
		}
	}
	return true
}

// rebuild fills in the missing data columns, and reports whether they are right.
// If not, it leaves columns as they were.
func (f *fetcher) rebuild(span stripe.Span, columns [][]byte) bool {
	var missing []int
	_, length := span.InChunk()
	for column, b := range columns[:f.stripe.Data] {
		if b == nil {
			missing = append(missing, column)
			columns[column] = f.shared.Buffers.Get(length)[:0]
		}
	}
	f.decoded.Add(1)
	f.shared.Cores.DoFor(fair.UserOf(f.ctx), turns.Serving, length*len(missing), func() { f.coder.Rebuild(int(f.stripe.Data), columns) })
	right := true
	for _, column := range missing {
		right = right && f.cfg.Key.Authentic(span, column, columns[column])
	}
	if !right {
		for _, column := range missing {
			f.shared.Buffers.Put(columns[column])
			columns[column] = nil
		}
	}
	return right
}

// distrustParity drops the parity columns that went into a wrong piece. It reports a holder as corrupt only if there
// was just one such column. Otherwise the culprit is unknown, and will be caught when it is asked for a data column.
func (f *fetcher) distrustParity(i int) {
	var used []int
	for column := int(f.stripe.Data); column < len(f.holders); column++ {
		if b := f.columns[i][column]; b != nil {
			f.shared.Buffers.Put(b)
			f.columns[i][column] = nil
			used = append(used, column)
		}
	}
	f.err = errCorrupt
	for _, column := range used {
		if len(used) == 1 {
			f.lose(column, errCorrupt)
		} else {
			f.lose(column, nil)
		}
	}
	f.race.ParityDiscarded(i)
}
