package backingtest

import (
	"context"
	"net"
	"sync"
)

// Listener connects in memory, for an HTTP server on the fake clock.
//
// gRPC's bufconn will not do. It starts timers that are due at once, and two of those in one
// bubble can crash the race detector (golang.org/issue/78156). net.Pipe starts none, but has no buffer.
type Listener struct {
	buffer int
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

// Listen takes the most that a connection holds in each direction.
func Listen(buffer int) *Listener {
	return &Listener{buffer: buffer, conns: make(chan net.Conn), closed: make(chan struct{})}
}

// DialContext returns once the connection has been accepted.
func (l *Listener) DialContext(ctx context.Context) (net.Conn, error) {
	client, near := net.Pipe()
	far, server := net.Pipe()
	select {
	case l.conns <- server:
		go l.relay(near, far)
		go l.relay(far, near)
		return client, nil
	case <-l.closed:
		return nil, net.ErrClosed
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (l *Listener) relay(from, to net.Conn) {
	const chunkSize = 4096
	chunks := make(chan []byte, l.buffer/chunkSize)
	defer close(chunks)
	go func() {
		defer to.Close()
		for chunk := range chunks {
			_, _ = to.Write(chunk) // if its reader has left, the other direction closes from
		}
	}()
	for {
		chunk := make([]byte, chunkSize)
		n, err := from.Read(chunk)
		if err != nil {
			return
		}
		chunks <- chunk[:n]
	}
}

// Accept implements net.Listener.
func (l *Listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (l *Listener) Close() error {
	l.once.Do(func() { close(l.closed) })
	return nil
}

// Addr implements net.Listener.
func (l *Listener) Addr() net.Addr { return &net.UnixAddr{Name: "memory"} }
