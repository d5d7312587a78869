package reading

import (
	"cmp"
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"mayfly/internal/base/fair"
	"mayfly/internal/datapath/hedge"
	"mayfly/internal/datapath/limits"
	"mayfly/internal/datapath/spool"
	"mayfly/internal/datapath/trace"
	"mayfly/internal/stripe"
)

// See journal/sharing-between-gateways.md for leastWidened.
const (
	// readAhead is the most bytes that one stream fetches ahead of its client from memory.
	readAhead = 128 << 20
	// coldReadAhead is the same for a stream that needs the bucket, which takes three times
	// as long over a stripe. See journal/misses.md.
	coldReadAhead = 320 << 20
	// firstSkim is the first fetch for a client that will probably hang up. See skim.go.
	firstSkim = 512 << 10
	// leastWidened is the shortest range that is worth fetching whole pieces for. It is
	// a little under a tenth of the smallest file that pipelines read in ten ranges.
	leastWidened = 768 << 10
	// lead is how much of a client's time the read-ahead covers. It is longer
	// than a fetch from the bucket takes.
	lead = 250 * time.Millisecond
)

// Stream is a range of an object on its way to one client. It is for one goroutine.
//
// The problem: a client should never wait for the next stripe, so stripes must be fetched
// before it asks. But what is fetched early takes memory that all readers share, and is
// wasted if the client hangs up. So a stream fetches about as much as its client takes in a
// quarter of a second, within its share of the gateway's memory (see readAheadSize).
//
// The offsets start, given, fetched and end cut the range into three:
//
//  1. Given. The client has had these bytes, and their memory is free again.
//  2. Ahead. These are in pieces that have arrived or are being fetched. Other streams
//     may hold the same pieces. This file adds to them, and deliver.go sends them.
//  3. The rest, which nobody has asked for yet.
//
// For example, a client reads 1 GB at 200 MB/s. At first its speed is unknown, so the stream
// fetches 128 MiB ahead, if memory allows. Then it settles at 50 MB ahead, and begins one more
// stripe whenever the client has had one. Instances are awake only while a fetch runs,
// however slow the client is.
type Stream struct {
	reader  *Reader
	ctx     context.Context
	user    fair.User
	skim    bool
	class   class
	counted int64 // what it adds to its user's account.underWay: its length, up to a stripe
	// entire, private, begun and unsent are Intent's Entire, Stored, Begun and Unsent.
	entire, private, begun, unsent bool
	// requestSlack is the slack of the client's request, of which the stream may be a part.
	requestSlack time.Duration
	sendSlack    time.Duration // further slack for sending, but not for fetching; see Intent
	awaitsCores  func() bool   // whether a write to the client is waiting for this gateway's cores

	// mu guards the rest against checkClient, which runs on a timer.
	mu sync.Mutex
	// Offsets in the object: of the range's start, of the next byte to give, of the next to fetch, and of the range's end.
	start, given, fetched, end int64
	ahead                      []part
	cells                      [][]byte // reused by next
	stripes                    stripeWalk
	// cold is set once memory has turned out to lack some of the range.
	cold bool
	// heldUp is set once the bucket has been too slow for its read-ahead. See ration.go.
	heldUp bool
	// The bytes that the client was given lately, and how long it took over them.
	paceBytes, paceSeconds float64
	closed                 bool
	began                  time.Time
	sources                trace.Sources // of the bytes given, until the trace is told
	skimming

	watch     *time.Timer
	readyAt   time.Time     // when the client was last offered bytes from the read-ahead
	booked    int64         // bytes for which the stream has had turns at the link since it was last slow
	slow      bool          // the client is not keeping up
	spooled   *spool.Buffer // bytes that count as given, and come before the read-ahead
	rampStart int64         // a slow or held-up stream fetches little more than it has given since this offset
}

// class sorts streams by length. Each class shares read-ahead among its own, so that
// a crowd of ranges, or one huge read, does not shrink everyone else's read-ahead.
type class int

const (
	short  class = iota // one stripe
	medium              // up to readAhead
	long
	classes
)

func (r *Reader) classOf(length int64) class {
	switch {
	case length <= r.cfg.Shape.StripeSize():
		return short
	case length <= readAhead:
		return medium
	}
	return long
}

// part is the bytes [from, to) of a piece.
type part struct {
	piece    *piece
	from, to int
	due      time.Time
}

// Open starts reading length bytes from offset of the blobs, laid end to end. It
// returns once the first bytes are in hand, so that a failure can still be told
// to the client.
func (r *Reader) Open(ctx context.Context, blobs []stripe.Blob, offset, length int64, intent Intent) (*Stream, error) {
	if !intent.Begun && r.pieces.longestWait(fair.UserOf(ctx)) >= crowdedWait {
		return nil, limits.ErrBusy
	}
	s := r.newStream(ctx, blobs, offset, length, intent)
	s.count(1)
	s.mu.Lock()
	_, err := s.next(0)
	s.mu.Unlock()
	if err != nil && err != io.EOF {
		s.Close()
		return nil, err
	}
	return s, nil
}

func (r *Reader) newStream(ctx context.Context, blobs []stripe.Blob, offset, length int64, intent Intent) *Stream {
	return &Stream{
		reader: r, ctx: ctx, user: fair.UserOf(ctx), stripes: stripeWalk{blobs: blobs}, class: r.classOf(length), counted: min(length, r.cfg.Shape.StripeSize()),
		skim: intent.Skim, entire: intent.Entire, private: intent.Stored, begun: intent.Begun, unsent: intent.Unsent, sendSlack: intent.SendSlack, awaitsCores: intent.AwaitsCores,
		requestSlack: cmp.Or(intent.Slack, SlackOf(sizeOfBlobs(blobs), length)),
		start:        offset, given: offset, fetched: offset, end: offset + length, rampStart: offset, began: time.Now(),
	}
}

// Close stops all fetching that only this stream wanted.
func (s *Stream) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.closed {
		s.closed = true
		s.shed(0)
		s.dropSpooled()
		s.end = s.given
		s.count(-1)
		if s.watch != nil {
			s.watch.Stop()
		}
	}
	return nil
}

// next tops up the read-ahead, and waits for up to limit bytes at its head.
// The caller holds s.mu.
func (s *Stream) next(limit int) (net.Buffers, error) {
	if s.given == s.end {
		return nil, io.EOF
	}
	if time.Since(s.readyAt) < slowAfter {
		s.setSlow(false)
	}
	if err := s.awaitHead(); err != nil {
		return nil, err
	}
	head := s.ahead[0]
	s.cells = head.piece.span.Cells(s.cells[:0], head.piece.columns, head.from, head.from+min(limit, head.to-head.from))
	s.awaitClient()
	return s.cells, nil
}

// awaitHead returns nil once the next bytes are in hand.
func (s *Stream) awaitHead() error {
	began := time.Now()
	ctx := s.ctx
	if len(s.ahead) == 0 || !s.ahead[0].piece.arrived() {
		if s.watch != nil {
			s.watch.Stop() // it is not the client that keeps the stream waiting now
		}
		var stop func()
		ctx, stop = withSilenceLimit(ctx)
		defer stop()
	}
	if err := s.awaitHangUp(ctx); err != nil {
		return err
	}
	err := s.topUp(ctx, s.readAheadSize(), true)
	if err == nil && s.turnsCold() {
		s.cold = true
		defer s.beginColdSkim()()
		// Memory may have run short meanwhile, and then this gives up the read-ahead and waits in line.
		err = s.topUp(ctx, s.readAheadSize(), true)
	}
	if err == nil {
		err = s.reader.awaitUnlessHeldUp(ctx, s.ahead[0].piece)
	}
	for err == ErrHeldUp {
		err = s.fetchInTurn(ctx, began)
	}
	if err == nil {
		s.noteFirstBytes(began)
	}
	return err
}

// turnsCold reports whether a long or skimming stream has just learnt that memory lacks part of its read-ahead.
func (s *Stream) turnsCold() bool {
	if s.cold || s.class != long && !s.skim {
		return false
	}
	return s.ahead[0].piece.isAbsent(s.ctx) || slices.ContainsFunc(s.ahead, func(p part) bool { return p.piece.origin.absent.Load() })
}

func (s *Stream) advance(n int) {
	s.given += int64(n)
	head := &s.ahead[0]
	head.from += n
	s.sources[head.piece.origin.source(s.began)] += int64(n)
	if head.from == head.to {
		s.reader.pieces.release(head.piece)
		s.ahead = s.ahead[1:]
	}
}

// readAheadSize is how far ahead of the reader to fetch: what it will take in the time
// that a fetch needs, within its share of the gateway's memory.
func (s *Stream) readAheadSize() int64 {
	whole := s.reader.cfg.Shape.StripeSize()
	budget := s.reader.pieces.budget.Load()
	if s.slow {
		return min(whole, budget/16, firstSkim+s.given-s.rampStart)
	}
	share := s.readAheadShare()
	most := int64(readAhead)
	if s.cold {
		most = coldReadAhead
	}
	wanted := most
	if s.paceSeconds > 0 {
		wanted = int64(min(s.paceBytes/s.paceSeconds*lead.Seconds(), float64(most)))
	}
	distance := min(most, share, max(wanted, whole))
	// Smaller fetches wake instances more often. For a crowd of readers that would
	// add work just when there is too much, so they take turns at whole stripes,
	// unless they are slow enough to sit on them.
	if wanted > whole/8 {
		distance = max(distance, min(whole, budget/16))
	}
	if s.heldUp { // ramp up slowly, or it would again ask for far more than the bucket sends in time
		distance = min(distance, whole+(s.given-s.rampStart)/4)
	}
	if s.skim {
		distance = min(distance, s.skimDistance())
	}
	return distance
}

// topUp fetches up to distance ahead, a stripe at a time if it can. With wait, it waits
// for room rather than leave the read-ahead empty.
func (s *Stream) topUp(ctx context.Context, distance int64, wait bool) error {
	if s.reader.pieces.scarce() && s.fetched-s.given > 4*distance {
		s.shed(distance) // it turned out slow, and others need the room
	}
	for end := s.lastToFetch(); s.fetched < end; {
		st, at := s.stripes.locate(s.fetched)
		from := int(s.fetched - at)
		to, rows := s.fetchEnd(st, from, int(min(end-at, int64(st.Size))), distance)
		if len(s.ahead) > 0 && at+int64(to)-s.given > distance {
			return nil
		}
		var only hedge.Columns
		if e := (extent{st, from, to}); s.end-s.start < int64(st.RowSize()) && e.isShort() {
			e = e.inFirstRow() // so that no column is fetched for a row in which it is not wanted
			to, only = e.to, e.columns()
		}
		span := st.Cover(from, to)
		slack := s.slack()
		d := demand{
			wait: wait && len(s.ahead) == 0, due: time.Now().Add(slack), mayBypass: slack >= bypassSlack,
			divisible: true, firstRow: span.From, private: s.private, only: only, peek: s.skimsCold,
			wantsRest: s.entire && (s.start > at || s.end < at+int64(st.Size)),
		}
		if rows == stripe.PieceRows && s.takesWholePieces() {
			span = widen(span)
		}
		pieces, err := s.reader.acquire(ctx, span.Cut(rows), d)
		if pieces == nil {
			return err
		}
		s.extend(pieces, at, from, to, d.due.Add(s.sendSlack))
	}
	return nil
}

// extend adds to the read-ahead what pieces hold of the bytes [from, to) of their stripe, which
// starts at that offset in the object. It takes over the pieces.
func (s *Stream) extend(pieces []*piece, at int64, from, to int, due time.Time) {
	for _, p := range pieces {
		first := p.span.Start()
		if max(first, from) >= min(to, first+p.span.Size()) {
			s.reader.pieces.release(p)
			continue
		}
		end := min(to-first, p.span.Size())
		s.ahead = append(s.ahead, part{piece: p, from: max(from-first, 0), to: end, due: due})
		from = first + end
		s.fetched = at + int64(from)
	}
}

// takesWholePieces reports whether the stream fetches a little beyond the ends of its
// range. Its pieces are then the same as those of the neighbouring ranges, and of readers
// who cut the object elsewhere, so that all of them share one fetch.
func (s *Stream) takesWholePieces() bool {
	return !s.skim && !s.slow && !s.private && s.end-s.start >= leastWidened
}

// fetchEnd decides where a fetch of bytes [from, end) of a stripe stops, and how many
// rows its pieces have. It stops between pieces, so that others can share them.
func (s *Stream) fetchEnd(st stripe.Stripe, from, end int, distance int64) (to, rows int) {
	if int64(end-from) <= distance {
		return end, stripe.PieceRows
	}
	rows = stripe.PieceRows
	if distance < 2*int64(rows*st.RowSize()) {
		rows /= 4
	}
	step := rows * st.RowSize()
	if s.skim && s.fetched == s.start {
		step = st.RowSize()
		rows = stripe.PieceRows // a region should come in one fetch, wherever it starts
	}
	size := int(min(distance, max(distance/2, s.reader.cfg.Shape.StripeSize())))
	return min(end, max((from+size)/step, from/step+1)*step), rows
}

// shed gives up the far end of the read-ahead, until at most keep bytes remain.
func (s *Stream) shed(keep int64) {
	for last := len(s.ahead) - 1; last >= 0 && s.fetched-s.given > keep; last-- {
		s.fetched -= int64(s.ahead[last].to - s.ahead[last].from)
		s.reader.pieces.release(s.ahead[last].piece)
		s.ahead = s.ahead[:last]
	}
}
