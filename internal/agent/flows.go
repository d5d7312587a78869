package agent

import (
	"io"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"mayfly/internal/agent/protocol"
)

// flows is a body that is arriving on one connection, or dealt over several. It takes
// from each in turn. Meanwhile the others' sockets fill, which is all the read-ahead
// that the agent has. Only interrupt may be called from another goroutine.
type flows struct {
	pool    *pool
	conns   []*conn
	readers []flowReader

	length int64
	given  int64 // to the client
	held   int64 // by the reader whose turn it is
	closed bool

	costly   bool     // it has several flows, or large buffers
	releases []func() // of those buffers
}

// flowReader moves one connection's bytes to the client, in two steps, so that a
// failure can be blamed on the right side.
type flowReader interface {
	// fill takes from 1 to limit bytes from the gateway. A zero deadline is none.
	fill(limit int64, deadline time.Time) (int64, error)
	// drain gives the client the bytes that are held, or some of them and an error.
	drain(client *net.TCPConn) (int64, error)
	// close frees the reader, once it has read everything or its connection is closed.
	close()
}

// newFlows closes the connections if it fails. For a slow client it takes no large buffers.
func (a *Agent) newFlows(length int64, conns []*conn, heads []*http.Response, slow bool) (*flows, error) {
	f := &flows{pool: a.pool, conns: conns, length: length, costly: len(conns) > 1}
	for i, c := range conns {
		reader, err := newSplicer(c)
		if err != nil {
			f.close()
			return nil, err
		}
		if reader == nil {
			reader = newCopier(c.in, heads[i].ContentLength, f.takeBuffers(a.buffers, slow))
		}
		f.readers = append(f.readers, reader)
	}
	return f, nil
}

// takeBuffers returns the buffers for one copier. Those of a split body are paid for by Agent.splits.
func (f *flows) takeBuffers(from *buffers, slow bool) (taken [][]byte) {
	if !f.split() {
		if slow {
			return [][]byte{make([]byte, smallBuffer)}
		}
		release, ok := from.reserve(flowBuffers * largeBuffer)
		if !ok {
			return [][]byte{make([]byte, smallBuffer)}
		}
		f.releases = append(f.releases, release)
	}
	f.costly = true
	for range flowBuffers {
		buffer, release := from.getUncounted()
		taken = append(taken, buffer)
		f.releases = append(f.releases, release)
	}
	return taken
}

func (f *flows) split() bool { return len(f.conns) > 1 }

// fill returns once some bytes are held. After os.ErrDeadlineExceeded it may be called again.
func (f *flows) fill(deadline time.Time) (err error) {
	if f.held == 0 {
		turn, run := protocol.Locate(f.given, f.length, len(f.conns))
		f.held, err = f.readers[turn].fill(run, deadline)
	}
	return err
}

func (f *flows) drain(client *net.TCPConn) (int64, error) {
	turn, _ := protocol.Locate(f.given, f.length, len(f.conns))
	n, err := f.readers[turn].drain(client)
	f.given += n
	f.held -= n
	return n, err
}

// interrupt makes fill fail.
func (f *flows) interrupt() { closeAll(f.conns) }

func (f *flows) close() {
	if f.closed {
		return
	}
	f.closed = true
	whole := f.given == f.length
	if !whole {
		f.interrupt()
	}
	for _, reader := range f.readers {
		reader.close()
	}
	for _, release := range f.releases {
		release()
	}
	for _, c := range f.conns {
		if whole {
			f.pool.put(c)
		}
	}
}

// flowBuffers lets a copier read into one buffer while the client is given another.
const flowBuffers = 2

// copier is the flowReader for connections that cannot be spliced, which is those
// with TLS. It reads in a goroutine of its own, so that the flows of one body are
// decrypted on several cores.
type copier struct {
	free, full chan []byte
	err        error // set before full is closed
	stop       chan struct{}
	reading    sync.WaitGroup

	buffer []byte // the one being given out
	rest   []byte // of buffer, not yet held
	held   []byte
}

// newCopier reads length bytes.
func newCopier(from io.Reader, length int64, buffers [][]byte) *copier {
	c := &copier{free: make(chan []byte, len(buffers)), full: make(chan []byte, len(buffers)), stop: make(chan struct{})}
	for _, buffer := range buffers {
		c.free <- buffer
	}
	c.reading.Go(func() {
		defer close(c.full)
		c.err = c.read(from, length)
	})
	return c
}

func (c *copier) read(from io.Reader, length int64) error {
	for length > 0 {
		select {
		case buffer := <-c.free:
			n, err := io.ReadFull(from, buffer[:min(int64(cap(buffer)), length)])
			if n > 0 {
				c.full <- buffer[:n]
			}
			if err != nil {
				return err
			}
			length -= int64(n)
		case <-c.stop:
			return net.ErrClosed
		}
	}
	return io.ErrUnexpectedEOF // seen only by a caller that asks for more than there is
}

func (c *copier) fill(limit int64, deadline time.Time) (int64, error) {
	if len(c.rest) == 0 {
		if err := c.nextBuffer(deadline); err != nil {
			return 0, err
		}
	}
	n := min(limit, int64(len(c.rest)))
	c.held = c.rest[:n]
	c.rest = c.rest[n:]
	return n, nil
}

func (c *copier) nextBuffer(deadline time.Time) error {
	var late <-chan time.Time
	if !deadline.IsZero() {
		late = time.After(time.Until(deadline))
	}
	select {
	case buffer, ok := <-c.full:
		if !ok {
			return c.err
		}
		c.buffer = buffer
		c.rest = buffer
		return nil
	case <-late:
		return os.ErrDeadlineExceeded
	}
}

func (c *copier) drain(client *net.TCPConn) (int64, error) {
	n, err := client.Write(c.held)
	c.held = c.held[n:]
	if len(c.held) == 0 && len(c.rest) == 0 {
		c.free <- c.buffer
	}
	return int64(n), err
}

func (c *copier) close() {
	close(c.stop)
	c.reading.Wait()
}
