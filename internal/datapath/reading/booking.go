package reading

// This file keeps stalled readers from booking the gateway's link for bytes that they never take.
//
// A turn at the link is spent when it is given. If 1,000 readers each had one for a piece, and then
// took nothing, the link would stand idle for 2.6 GB. So in a crowd a stream books no more than its client
// has taken since it was last slow, or one block. A prompt client is back to whole pieces after seven turns.

import (
	"io"
	"math"
	"net"
	"time"

	"mayfly/internal/base/buffer"
	"mayfly/internal/datapath/spool"
	"mayfly/internal/datapath/trace"
)

// bookingCrowd is how many open streams count as a crowd. Fewer cannot book the link for a noticeable time.
const bookingCrowd = 32

// nextBooking returns how many of the wanted bytes the stream may book at once.
func (s *Stream) nextBooking(wanted int64) int64 {
	if s.reader.shared.Outbound == nil || s.reader.shared.Streams.Load() < bookingCrowd {
		return wanted
	}
	return min(wanted, max(spool.BlockSize, s.booked))
}

// awaitLink waits for a turn at the link. The wait is not counted against the client when its speed is judged. The
// caller holds s.mu.
func (s *Stream) awaitLink(due time.Time, bytes int64) {
	began := time.Now()
	s.reader.shared.Cores.Yield(s.ctx, due)
	if s.slow && due.Before(began) {
		due = began // a slow client must not gain priority by being late
	}
	switch {
	case s.unsent:
	case s.requestSlack == 0:
		s.reader.shared.Outbound.WaitPromptly(s.ctx, due, bytes)
	default:
		s.reader.shared.Outbound.Wait(s.ctx, due, bytes)
	}
	trace.FromContext(s.ctx).Since(began, trace.Link)
	s.booked += bytes
	s.readyAt = s.readyAt.Add(time.Since(began))
	s.watch.Reset(slowAfter - time.Since(s.readyAt))
}

// bookingWriter books the link a step at a time, as the client takes the bytes.
type bookingWriter struct {
	stream *Stream
	client io.Writer
	due    time.Time
}

func (w *bookingWriter) Write(p []byte) (int, error) { return buffer.WriteOne(w, p) }

// WriteBuffers implements buffer.Writer. A step ends between cells.
func (w *bookingWriter) WriteBuffers(cells *net.Buffers) (total int64, err error) {
	for len(*cells) > 0 && err == nil {
		count := w.book(*cells)
		var n int64
		n, err = buffer.Write(w.client, (*cells)[:count])
		*cells = (*cells)[count:]
		total += n
	}
	return total, err
}

// book waits for the turn of the first few cells, and returns how many they are.
func (w *bookingWriter) book(cells net.Buffers) (count int) {
	s := w.stream
	s.mu.Lock()
	defer s.mu.Unlock()
	bytes := int64(0)
	for most := s.nextBooking(math.MaxInt64); count < len(cells) && bytes < most; count++ {
		bytes += int64(len(cells[count]))
	}
	s.awaitLink(w.due, bytes)
	return count
}
