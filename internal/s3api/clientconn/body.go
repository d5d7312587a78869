package clientconn

import (
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/versity/versitygw/s3err"

	"mayfly/internal/cluster/network/nonblock"
	"mayfly/internal/datapath/admission"
	"mayfly/internal/s3api/apierr"
)

const (
	// minProgress is what a sender must deliver within the stall limit, so
	// that a trickle cannot hold an upload's buffers for days.
	minProgress = 4 << 10
	// smallUpload is how much of a body is read without waiting for the cores.
	smallUpload = 1 << 20
)

// Body is a request's raw body. It fails with RequestTimeout when the
// client stalls; time in which we were not reading does not count.
type Body struct {
	Control    *http.ResponseController
	StallLimit time.Duration
	// Clock runs while a read waits for the client.
	Clock admission.SenderClock

	body   io.Reader
	socket net.Conn
	total  int64
	mark   int64         // total when the client last made progress
	waited time.Duration // since then

	clientTook time.Duration
	err        error
}

// NewBody returns the body of a request that came through Listen.
func NewBody(w http.ResponseWriter, r *http.Request, stallLimit time.Duration) Body {
	var err error
	if r.ContentLength == 0 {
		err = io.EOF
	}
	return Body{Control: http.NewResponseController(w), StallLimit: stallLimit, body: r.Body, socket: Of(r).Socket(), err: err}
}

// Err returns nil while there may be more to read, and io.EOF once the body has been read whole.
func (b *Body) Err() error { return b.err }

// Total returns how many bytes have been read.
func (b *Body) Total() int64 { return b.total }

// ClientTook is how long all reads have taken.
func (b *Body) ClientTook() time.Duration { return b.clientTook }

// Read implements io.Reader. Its errors, but for io.EOF, are S3's.
func (b *Body) Read(p []byte) (int, error) {
	if b.err != nil {
		// After the body's end a deadline would hit net/http's watch for a hang-up.
		return 0, b.err
	}
	start := time.Now()
	_ = b.Control.SetReadDeadline(start.Add(b.StallLimit - b.waited)) // a dead connection fails the read
	n, err := b.timedRead(p)
	b.total += int64(n)
	took := time.Since(start)
	b.waited += took
	b.clientTook += took
	if b.total-b.mark >= minProgress {
		b.mark = b.total
		b.waited = 0
	}
	switch {
	case err == nil || err == io.EOF:
		b.err = err
	case errors.Is(err, os.ErrDeadlineExceeded):
		b.err = apierr.RequestTimeout()
	default:
		b.err = s3err.GetAPIError(s3err.ErrIncompleteBody)
	}
	return n, b.err
}

func (b *Body) timedRead(p []byte) (n int, err error) {
	b.Clock.Start()
	defer b.Clock.Stop()
	if b.total < smallUpload {
		return b.body.Read(p)
	}
	nonblock.ReadInTurns(b.socket, &b.Clock, func() { n, err = b.body.Read(p) })
	return n, err
}

// Discard reads the rest of the body, until the deadline.
func (b *Body) Discard(deadline time.Time) {
	scratch := make([]byte, 8<<10) // small, since a full gateway does this for a crowd
	for b.err == nil && time.Now().Before(deadline) {
		_, _ = b.Read(scratch) // the error is kept in b.err
	}
}
