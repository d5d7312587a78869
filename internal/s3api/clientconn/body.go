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

// smallUpload is how much of a body is read without waiting for the cores.
const smallUpload = 1 << 20

// Body is a request's raw body. It fails with RequestTimeout when the
// client stalls; time in which we were not reading does not count.
type Body struct {
	Control    *http.ResponseController
	StallLimit time.Duration
	// Clock runs while a read waits for the client.
	Clock admission.SenderClock

	body     io.Reader
	socket   net.Conn
	total    int64
	progress *progress

	clientTook time.Duration
	err        error
}

// NewBody returns the body of a request that came through Listen.
func NewBody(w http.ResponseWriter, r *http.Request, stallLimit time.Duration) Body {
	var err error
	if r.ContentLength == 0 {
		err = io.EOF
	}
	conn := Of(r)
	conn.senderProgress().reset()
	return Body{Control: http.NewResponseController(w), StallLimit: stallLimit, body: r.Body, socket: conn.Socket(), progress: conn.senderProgress(), err: err}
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
		return 0, b.err
	}
	start := time.Now()
	b.progress.beginWait(b.StallLimit)
	n, err := b.timedRead(p)
	b.progress.endWait(err == io.EOF)
	b.total += int64(n)
	b.clientTook += time.Since(start)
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
