package s3api

import (
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"github.com/versity/versitygw/s3err"

	"mayfly/internal/base/buffer"
	"mayfly/internal/cluster/network"
	"mayfly/internal/cluster/network/connlimit"
	"mayfly/internal/cluster/network/nonblock"
	"mayfly/internal/datapath/admission"
	"mayfly/internal/s3api/apierr"
)

// See journal/slow-clients.md for readerStalls and crowdedUnsent.
const (
	// minProgress is what a sender must deliver within the stall limit, so
	// that a trickle cannot hold an upload's buffers for days.
	minProgress = 4 << 10
	// readerStalls is how many times the stall limit a reader may take nothing. TCP shows
	// a reader's progress in steps of 64 kB or more, so one that is merely slow looks
	// stalled for long. It holds next to no memory meanwhile.
	readerStalls = 10
	// While there are more than manyDownloads, a socket queues only crowdedUnsent bytes that it cannot send yet. With
	// the default of 4 MB, we would fetch that much for each of a crowd of slow readers before any of them looked slow.
	// See journal/slow-clients.md.
	manyDownloads = 128
	crowdedUnsent = 256 << 10
	// stallChecks is how often, within the stall limit, a blocked write looks for progress.
	stallChecks = 10
	// smallUpload is how much of a body is read without waiting for the cores.
	smallUpload = 1 << 20
	// smallRemainder is how much of an unwanted body net/http discards by itself.
	smallRemainder = 256 << 10
)

// watchedListener hands out connections that drop a client who stops reading.
type watchedListener struct {
	net.Listener
	stall     time.Duration
	downloads *atomic.Int64
}

func (l watchedListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	network.LimitUnread(c)
	return &watchedConn{Conn: c, stall: l.stall, downloads: l.downloads}, nil
}

type watchedConn struct {
	net.Conn
	clientState
	stall time.Duration

	downloads *atomic.Int64 // on all connections
	crowded   atomic.Bool   // the socket has its limit for a crowd
	writing   connlimit.Silence
}

// Writing lets a full server find the readers that have stalled.
func (c *watchedConn) Writing() *connlimit.Silence { return &c.writing }

func (c *watchedConn) Read(p []byte) (int, error) { return c.read(c.Conn, p) }

func (c *watchedConn) socket() net.Conn { return c.Conn }

func (c *watchedConn) sendAhead(r *http.Request) error { return c.headStart.SendAhead(r, c.write) }

func (c *watchedConn) Write(p []byte) (int, error) { return c.headStart.WriteRest(p, c.write) }

func (c *watchedConn) write(p []byte) (int, error) { return buffer.WriteOne(c, p) }

// WriteBuffers fails once the client has taken nothing for the stall limit. A
// deadline for the whole call would punish a slow client for the size of our writes.
func (c *watchedConn) WriteBuffers(buffers *net.Buffers) (written int64, err error) {
	c.adaptToCrowd()
	c.writing.Begin()
	defer c.writing.End()
	for idle := 0; idle < stallChecks; idle++ {
		err = c.SetWriteDeadline(time.Now().Add(c.stall / stallChecks))
		if err != nil {
			break
		}
		var n int64
		n, err = buffer.Drain(c.Conn, buffers)
		written += n
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			break
		}
		if n > 0 {
			idle = -1
		}
	}
	return written, err
}

func (c *watchedConn) adaptToCrowd() {
	crowded := c.downloads.Load() > manyDownloads
	was := c.crowded.Swap(crowded)
	switch {
	case crowded && !was:
		network.LimitUnsent(c.Conn, crowdedUnsent)
	case was && !crowded:
		network.LimitUnsent(c.Conn, 0)
	}
}

// ReadFrom is how net/http lets a body write to the connection itself.
func (c *watchedConn) ReadFrom(body io.Reader) (int64, error) {
	if source, ok := body.(io.WriterTo); ok {
		return source.WriteTo(c)
	}
	return io.Copy(struct{ io.Writer }{c}, body)
}

// CloseWrite lets net/http end an answer cleanly while the client still sends.
func (c *watchedConn) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}

// incoming is a request's raw body. It fails with RequestTimeout when the
// client stalls; time in which we were not reading does not count.
type incoming struct {
	body    io.Reader
	socket  net.Conn
	control *http.ResponseController
	stall   time.Duration

	clock  admission.SenderClock
	total  int64
	mark   int64         // total when the client last made progress
	waited time.Duration // since then
	err    error
}

func (in *incoming) Read(p []byte) (int, error) {
	if in.err != nil {
		// After the body's end a deadline would hit net/http's watch for a hang-up.
		return 0, in.err
	}
	start := time.Now()
	_ = in.control.SetReadDeadline(start.Add(in.stall - in.waited)) // a dead connection fails the read
	n, err := in.timedRead(p)
	in.total += int64(n)
	in.waited += time.Since(start)
	if in.total-in.mark >= minProgress {
		in.mark = in.total
		in.waited = 0
	}
	switch {
	case err == nil || err == io.EOF:
		in.err = err
	case errors.Is(err, os.ErrDeadlineExceeded):
		in.err = apierr.RequestTimeout()
	default:
		in.err = s3err.GetAPIError(s3err.ErrIncompleteBody)
	}
	return n, in.err
}

func (in *incoming) timedRead(p []byte) (n int, err error) {
	in.clock.Start()
	defer in.clock.Stop()
	if in.total < smallUpload {
		return in.body.Read(p)
	}
	nonblock.ReadInTurns(in.socket, &in.clock, func() { n, err = in.body.Read(p) })
	return n, err
}

// discard reads the rest of the body, until the deadline.
func (in *incoming) discard(deadline time.Time) {
	scratch := make([]byte, 32<<10)
	for in.err == nil && time.Now().Before(deadline) {
		_, _ = in.Read(scratch) // the error is kept in in.err
	}
}
