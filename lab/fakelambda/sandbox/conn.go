package sandbox

import (
	"bytes"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"mayfly/internal/base/buffer"
)

// corruptSpan tells chunk bytes from headers: a shorter buffer is left alone, and a longer one
// gets one flipped bit in every span.
const corruptSpan = 2 << 10

// sendBuffer is how much a forgotten flow still takes from its writer, who cannot tell.
const sendBuffer = 64 << 10

// conn is a socket on a card. A cut holds its bytes back, as TCP's retransmission would, so the
// stream is whole when the cut is undone. A forgotten flow is cut for good.
type conn struct {
	net.Conn
	card     *Card
	forgets  int64       // the card's count when it was dialled
	counted  atomic.Bool // as forgotten
	crossing *crossing   // nil unless it leads to another zone

	closed                      atomic.Bool
	readDeadline, writeDeadline atomic.Int64 // Unix nanoseconds; 0 is none

	writing   sync.Mutex
	swallowed int // bytes written since it was forgotten
	reading   sync.Mutex
	held      []byte // taken from the kernel, but not yet handed over
}

func (c *conn) forgotten() bool {
	if c.card.row.Forgets.Load() == c.forgets {
		return false
	}
	wasCounted := c.counted.Swap(true)
	if !wasCounted {
		c.card.totals.ForgottenFlows.Add(1)
	}
	return true
}

func (c *conn) blocked() bool { return c.forgotten() || c.cut() }

func (c *conn) Read(p []byte) (int, error) {
	if c.card.in != nil {
		p = p[:min(len(p), quantum)]
	}
	c.reading.Lock()
	defer c.reading.Unlock()
	n, err := c.receive(p)
	if n > 0 {
		if c.card.in != nil {
			c.card.in.take(n)
		}
		c.card.totals.BytesIn.Add(int64(n))
		c.countIfCrossing(int64(n))
	}
	return n, err
}

func (c *conn) receive(p []byte) (int, error) {
	for {
		if err := c.awaitLink(&c.readDeadline); err != nil {
			return 0, err
		}
		if len(c.held) > 0 {
			n := copy(p, c.held)
			c.held = c.held[n:]
			return n, nil
		}
		n, err := c.readSocket(p)
		if !c.blocked() {
			return n, err
		}
		c.held = bytes.Clone(p[:n]) // an error need not be kept: the next Read fails too
	}
}

func (c *conn) Write(p []byte) (int, error) { return buffer.WriteOne(c, p) }

// WriteBuffers writes and consumes buffers with writev, which net.Buffers offers only to the
// standard library's own connections.
func (c *conn) WriteBuffers(buffers *net.Buffers) (written int64, err error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	if c.card.row.Corrupt.Load() {
		*buffers = c.card.corrupted(*buffers)
	}
	for len(*buffers) > 0 && err == nil {
		var n int64
		n, err = c.send(buffers)
		c.card.totals.BytesOut.Add(n)
		c.countIfCrossing(n)
		written += n
	}
	return written, err
}

// send takes one turn on the card.
func (c *conn) send(buffers *net.Buffers) (int64, error) {
	if c.forgotten() && c.swallowed < sendBuffer {
		_, size := take(buffers, sendBuffer-c.swallowed)
		c.swallowed += size
		return int64(size), nil
	}
	if c.card.out != nil {
		batch, size := take(buffers, quantum)
		c.card.out.take(size)
		buffers = &batch
	}
	if err := c.awaitLink(&c.writeDeadline); err != nil {
		return 0, err
	}
	return buffer.Drain(c.Conn, buffers)
}

// take removes up to limit bytes from the front of buffers.
func take(buffers *net.Buffers, limit int) (batch net.Buffers, size int) {
	for len(*buffers) > 0 && (size < limit || len((*buffers)[0]) == 0) {
		first := (*buffers)[0]
		n := min(len(first), limit-size)
		batch = append(batch, first[:n])
		size += n
		if n == len(first) {
			*buffers = (*buffers)[1:]
		} else {
			(*buffers)[0] = first[n:]
		}
	}
	return batch, size
}

// corrupted spoils copies: the fault is in the card, and the instance's memory stays right.
func (c *Card) corrupted(buffers net.Buffers) net.Buffers {
	spoiled := make(net.Buffers, len(buffers))
	for i, b := range buffers {
		if len(b) >= corruptSpan {
			b = bytes.Clone(b)
			c.totals.CorruptedBuffers.Add(1)
			for at := corruptSpan / 2; at < len(b); at += corruptSpan {
				b[at] ^= 1
			}
		}
		spoiled[i] = b
	}
	return spoiled
}

func (c *conn) awaitLink(deadline *atomic.Int64) error {
	return await(c.blocked, func() error {
		if c.closed.Load() {
			return net.ErrClosed
		}
		if at := deadline.Load(); at != 0 && time.Now().UnixNano() >= at {
			return os.ErrDeadlineExceeded
		}
		return nil
	})
}

// Close tells the peer only once the card is no longer cut off, and never if the flow is forgotten.
func (c *conn) Close() error {
	if c.closed.Swap(true) {
		return net.ErrClosed
	}
	if !c.blocked() {
		return c.Conn.Close()
	}
	err := c.Conn.SetDeadline(time.Now()) // releases calls that wait in the kernel
	go func() {
		await(c.cut, func() error { return nil })
		if c.forgotten() {
			c.awaitPeersClose()
		}
		c.Conn.Close()
	}()
	return err
}

func (c *conn) awaitPeersClose() {
	c.reading.Lock() // a Read under way must first see the deadline that Close set
	c.Conn.SetReadDeadline(time.Time{})
	c.reading.Unlock()
	io.Copy(io.Discard, c.Conn)
}

func (c *conn) SetDeadline(t time.Time) error {
	c.readDeadline.Store(unixNano(t))
	c.writeDeadline.Store(unixNano(t))
	return c.Conn.SetDeadline(t)
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.readDeadline.Store(unixNano(t))
	return c.Conn.SetReadDeadline(t)
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	c.writeDeadline.Store(unixNano(t))
	return c.Conn.SetWriteDeadline(t)
}

func unixNano(t time.Time) int64 {
	if t.IsZero() {
		return 0
	}
	return t.UnixNano()
}
