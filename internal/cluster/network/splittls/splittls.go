// Package splittls is a connection that carries TLS, and between its records bytes that are encrypted already.
//
// A body that was sealed once can so cross many times with no further cipher and no copy. The messages inside TLS say where
// such a body follows and how long it is, so nobody else can make one end take other bytes for a body. The package
// does not protect those bytes: whoever sends them must have encrypted them, and whoever uses them must authenticate them.
//
// crypto/tls does all the cryptography. It is given one record at a time, so that it never takes what follows.
// There is no farewell, so the messages must show their own ends. See journal/read-path-cores.md.
package splittls

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"sync"

	"mayfly/internal/base/buffer"
	"mayfly/internal/cluster/network/nonblock"
)

const (
	recordHeader = 5
	// readAhead holds a few small messages. Little of a body is copied through it.
	readAhead = 512
)

// Conn is a connection with or without TLS. Read and Write go through TLS if it has that. All other methods of net.Conn are the socket's,
// so Close never waits for the peer. Only one goroutine may read at a time, and only one may write or call Wrap.
type Conn struct {
	net.Conn
	in      *bufio.Reader
	secure  *tls.Conn // nil without TLS
	records *records
}

// Of returns conn itself if it is a *Conn, and otherwise one without TLS.
func Of(conn net.Conn) *Conn {
	if c, ok := conn.(*Conn); ok {
		return c
	}
	return &Conn{Conn: conn, in: bufio.NewReaderSize(conn, readAhead)}
}

// Client is like tls.Client.
func Client(socket net.Conn, config *tls.Config) *Conn { return secure(socket, config, tls.Client) }

// NewListener is like tls.NewListener, but its connections are of type *Conn.
func NewListener(inner net.Listener, config *tls.Config) net.Listener { return listener{inner, config} }

type listener struct {
	net.Listener
	config *tls.Config
}

func (l listener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return secure(socket, l.config, tls.Server), nil
}

func secure(socket net.Conn, config *tls.Config, side func(net.Conn, *tls.Config) *tls.Conn) *Conn {
	c := Of(socket)
	c.records = &records{Conn: socket, in: c.in}
	c.secure = side(c.records, config)
	return c
}

// IsSecure reports whether the connection has TLS.
func (c *Conn) IsSecure() bool { return c.secure != nil }

// Socket returns the connection beneath, to which what Wrap returns is written.
func (c *Conn) Socket() net.Conn { return c.Conn }

// Read implements net.Conn.
func (c *Conn) Read(p []byte) (int, error) {
	if c.secure == nil {
		return c.in.Read(p)
	}
	return c.secure.Read(p)
}

// ReadBody fills p with bytes that follow the last message, inside TLS or outside.
func (c *Conn) ReadBody(p []byte, inside bool) error {
	if inside && c.secure != nil {
		_, err := io.ReadFull(c.secure, p)
		return err
	}
	n, _ := c.in.Read(p[:min(len(p), c.in.Buffered())]) // the rest bypasses the buffer, which is empty now
	_, err := nonblock.ReadFull(c.Conn, p[n:])
	return err
}

// Write implements net.Conn.
func (c *Conn) Write(p []byte) (int, error) {
	wrapped, err := c.Wrap(p)
	if err == nil {
		_, err = buffer.Write(c.Conn, wrapped)
	}
	if err != nil {
		return 0, err
	}
	return len(p), nil
}

// Wrap returns a message as it must be written to the socket. Messages must be written in the order in which they were wrapped,
// and a body that travels outside goes right after its own. Once the handshake is over, Wrap never waits for the peer.
func (c *Conn) Wrap(message ...[]byte) (net.Buffers, error) {
	if c.secure == nil {
		return message, nil
	}
	if err := c.secure.Handshake(); err != nil {
		return nil, err
	}
	c.records.hold()
	for _, part := range message {
		if _, err := c.secure.Write(part); err != nil {
			return nil, err
		}
	}
	return net.Buffers{c.records.take()}, nil
}

// records lies between crypto/tls and the socket.
type records struct {
	net.Conn
	in     *bufio.Reader
	unread int // of the record that is being read

	// From the first Wrap on, crypto/tls does not write to the socket, where a body may be half sent.
	// What it says by itself, such as an alert, goes out with the next message.
	mu      sync.Mutex
	holding bool
	held    []byte
}

// Read never passes the end of a record.
func (r *records) Read(p []byte) (int, error) {
	if r.unread == 0 {
		header, err := r.in.Peek(recordHeader)
		if err != nil {
			return 0, err
		}
		r.unread = recordHeader + int(binary.BigEndian.Uint16(header[3:]))
	}
	n, err := r.in.Read(p[:min(len(p), r.unread)])
	r.unread -= n
	return n, err
}

func (r *records) Write(p []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.holding {
		return r.Conn.Write(p)
	}
	r.held = append(r.held, p...)
	return len(p), nil
}

func (r *records) hold() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.holding = true
}

func (r *records) take() (held []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	held, r.held = r.held, nil
	return held
}
