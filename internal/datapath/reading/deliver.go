package reading

// This file hands a stream's bytes to its client, in a way that keeps a slow client
// from holding memory that others need.
//
// The problem: a stream fetches a stripe at a time, because small fetches wake too many
// instances. A client that takes 50 kB/s would sit on those 10 MiB for 200 s, and sixty
// such clients would sit on all the memory that a gateway has for reading.
//
// A stream is in one of three states:
//
//  1. Keeping up. Its client takes each piece within slowAfter.
//  2. Slow. Its client is taking longer. It keeps its read-ahead while memory is plentiful,
//     but fetches one stripe ahead at most, and takes no share of others' read-ahead.
//  3. Slow and spooled. Memory was short, so the next stripe's worth of its read-ahead went to
//     the scratch disk, and the rest was dropped. It fetches again when the client has
//     taken what is on disk.
//
// It is keeping up again as soon as its client takes a piece in time.
//
// For example, 1,000 clients ask for 10 MiB each, and read nothing. The first sixty get
// their stripe, and the others wait in line for memory. A quarter of a second later the
// sixty are spooled. The gateway now knows that it has a crowd of slow clients, so each
// stream in line gets only an equal share of the memory, 600 kB. All of those fit at
// once, and the line is gone. A quarter of a second later they are spooled too.
//
// See journal/slow-clients.md.

import (
	"errors"
	"io"
	"math"
	"net"
	"slices"
	"time"

	"mayfly/internal/base/buffer"
	"mayfly/internal/datapath/spool"
	"mayfly/internal/datapath/trace"
	"mayfly/internal/stripe"
)

// See journal/slow-clients.md.
const (
	// slowAfter is how long a client may take over one piece and still be keeping up.
	slowAfter = 250 * time.Millisecond
	// slowCrowd is the number of slow streams from which the line for memory hands out
	// equal shares instead of whole stripes.
	slowCrowd = 16
)

// WriteTo writes the rest of the range to w, straight from the columns if it can. Cells
// are small, so w should be a connection, or have its WriteBuffers method. After an
// error the stream can only be closed.
func (s *Stream) WriteTo(w io.Writer) (total int64, err error) {
	for err == nil && !s.finished() {
		var n int64
		n, err = s.writeSpooled(w)
		if err == nil && n == 0 {
			n, err = s.writePiece(w)
		}
		total += n
		s.reader.served.Add(n)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tellSources()
	return total, err
}

// tellSources tells the request's trace where the bytes came from. Call it on the reader's goroutine, which owns the
// trace, and with s.mu held.
func (s *Stream) tellSources() {
	trace.FromContext(s.ctx).Send(s.sources)
	s.sources = trace.Sources{}
}

func (s *Stream) finished() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.given == s.end && s.spooled == nil
}

// Read implements io.Reader.
func (s *Stream) Read(p []byte) (n int, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer func() { s.reader.served.Add(int64(n)) }()
	defer s.tellSources()
	if s.spooled != nil {
		n, err = s.spooled.Read(p)
		if err == nil {
			if s.spooled.Len() == 0 {
				s.dropSpooled()
			}
			return n, nil
		}
		s.takeBack(s.spooled.Len())
		s.dropSpooled()
	}
	cells, err := s.next(len(p))
	if err != nil {
		return 0, err
	}
	n, _ = cells.Read(p)
	s.advance(n)
	return n, nil
}

// writeSpooled writes what is on the scratch disk, if anything.
func (s *Stream) writeSpooled(w io.Writer) (int64, error) {
	s.mu.Lock()
	spooled := s.spooled
	s.spooled = nil
	s.mu.Unlock()
	if spooled == nil {
		return 0, nil
	}
	defer spooled.Close()
	n, err := spooled.WriteTo(w)
	if !errors.Is(err, spool.ErrFailed) {
		return n, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.takeBack(spooled.Len())
	return n, nil
}

// takeBack rewinds the stream by the bytes that the scratch disk has lost, so that they are fetched again. There is no
// read-ahead to undo, since a stream has none while some of its bytes are on that disk.
func (s *Stream) takeBack(lost int64) {
	s.given -= lost
	s.fetched = s.given
	s.rampStart = s.given
}

// writePiece writes the head of the read-ahead.
//
// A write that has begun cannot be taken back, so a piece that is written straight from
// its columns stays in memory for as long as the client likes. Only a bounded number of
// bytes may be at that risk. Beyond it, and for slow streams, bytes go through a copy.
func (s *Stream) writePiece(w io.Writer) (n int64, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.spooled != nil {
		return 0, nil // it was spooled just now, and those bytes come first
	}
	cells, err := s.next(math.MaxInt)
	if err != nil {
		return 0, err
	}
	began := time.Now()
	head := s.ahead[0]
	if length := int64(head.to - head.from); s.nextBooking(length) < length {
		w = &bookingWriter{stream: s, client: w, due: head.due}
	} else {
		s.awaitLink(head.due, length)
	}
	offered := time.Now()
	size := int64(head.piece.span.Size())
	direct := !s.slow && s.reader.directWrites.tryTake(size)
	if direct {
		n, err = s.writeDirectly(w, cells)
		s.reader.directWrites.used.Add(-size)
	} else {
		n, err = s.writeCopies(w, cells)
	}
	trace.FromContext(s.ctx).Since(offered, trace.Send)
	s.paceBytes = s.paceBytes*0.8 + float64(n)
	s.paceSeconds = s.paceSeconds*0.8 + time.Since(began).Seconds()
	return n, err
}

// writeDirectly takes the head out of the read-ahead, and writes its cells. It releases
// s.mu while it waits for the client.
func (s *Stream) writeDirectly(w io.Writer, cells net.Buffers) (int64, error) {
	head := s.ahead[0]
	s.ahead = s.ahead[1:]
	s.given += int64(head.to - head.from)
	s.sources[head.piece.origin.source(s.began)] += int64(head.to - head.from)
	s.cells = nil // the write owns the list until it returns
	s.mu.Unlock()
	n, err := buffer.Write(w, cells)
	s.reader.pieces.release(head.piece)
	s.mu.Lock()
	clear(cells) // or a stream that waits would keep the columns from the collector, outside every budget
	s.cells = cells
	return n, err
}

// writeCopies writes the head's cells a block at a time, until they end or are taken
// away. It releases s.mu while it waits for the client.
func (s *Stream) writeCopies(w io.Writer, cells net.Buffers) (total int64, err error) {
	block := s.reader.shared.Buffers.Get(s.reader.shared.BlockSize())
	defer s.reader.shared.Buffers.Put(block)
	for len(cells) > 0 && len(s.ahead) > 0 && err == nil {
		n, _ := cells.Read(block)
		s.advance(n)
		s.mu.Unlock()
		n, err = w.Write(block[:n])
		s.mu.Lock()
		total += int64(n)
	}
	return total, err
}

// awaitClient notes that bytes are ready, so that from now on it is the client that
// keeps the stream waiting.
func (s *Stream) awaitClient() {
	s.readyAt = time.Now()
	if s.watch == nil {
		s.watch = time.AfterFunc(slowAfter, s.checkClient)
	} else {
		s.watch.Reset(slowAfter)
	}
}

// checkClient runs on a timer for as long as a stream with read-ahead waits for its client.
func (s *Stream) checkClient() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed || time.Since(s.readyAt) < slowAfter {
		return
	}
	// On full cores every client would seem slow. Spooling them all would triple the work, and keep the cores full.
	if s.awaitsCores != nil && s.awaitsCores() {
		s.awaitClient()
		return
	}
	s.setSlow(true)
	s.booked = 0
	if len(s.ahead) == 0 {
		return
	}
	if s.reader.pieces.scarce() {
		s.spoolAhead()
	} else {
		s.watch.Reset(slowAfter)
	}
}

func (s *Stream) setSlow(slow bool) {
	if slow == s.slow {
		return
	}
	s.count(-1)
	s.slow = slow
	s.count(1)
}

// spoolAhead empties the read-ahead. Up to a stripe of what has arrived goes to the scratch
// disk. The rest will be fetched again, as will all of it if the disk fails.
func (s *Stream) spoolAhead() {
	s.shed(s.reader.cfg.Shape.StripeSize())
	defer s.shed(0)
	clear(s.cells[:cap(s.cells)]) // or they would keep their columns from the collector

	spooled := s.reader.shared.Spool.NewBufferOf(s.reader.shared.BlockSize())
	parts, err := s.copyArrived(spooled)
	if err != nil || parts == 0 {
		spooled.Close()
		s.rampStart = s.given // so that little is fetched only to be dropped again
		return
	}
	for range parts {
		s.advance(s.ahead[0].to - s.ahead[0].from)
	}
	s.spooled = spooled
}

// copyArrived copies the read-ahead up to its first part that is not in hand, and returns
// how many parts that was.
func (s *Stream) copyArrived(to *spool.Buffer) (parts int, err error) {
	for _, p := range s.ahead {
		if !p.piece.arrived() {
			break
		}
		cells := p.piece.span.Cells(nil, p.piece.columns, p.from, p.to)
		if _, err := buffer.Write(to, cells); err != nil {
			return 0, err
		}
		parts++
	}
	return parts, to.Seal()
}

func (s *Stream) dropSpooled() {
	if s.spooled != nil {
		s.spooled.Close()
		s.spooled = nil
	}
}

// fairTurn cuts the spans that a stream is waiting for down to an equal share of the memory, if many clients are slow.
// Many of those in line will then be slow too, and giving each a whole stripe would take many seconds. A crowd of fast
// clients is better served by whole stripes.
func (r *Reader) fairTurn(spans []stripe.Span, firstRow int) []stripe.Span {
	if r.slowStreams.Load() < slowCrowd {
		return spans
	}
	spans = slices.Clone(spans)
	spans[0].From = firstRow
	share := r.pieces.budget.Load() / max(1, r.shared.Streams.Load())
	rows := max(1, int(share)/spans[0].Stripe.RowSize())
	for i, span := range spans {
		if span.To-span.From >= rows {
			span.To = span.From + rows
			return append(spans[:i], span)
		}
		rows -= span.To - span.From
	}
	return spans
}
