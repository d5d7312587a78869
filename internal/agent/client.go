package agent

import (
	"errors"
	"io"
	"net"
	"net/http"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"mayfly/internal/base/turns"
	"mayfly/internal/cluster/network"
	"mayfly/internal/cluster/network/nonblock"
)

// stallLimit is how long a client may send or take nothing at all. A stalled client
// costs others nothing, so this is generous.
const stallLimit = 5 * time.Minute

// mostUnsent is how many bytes a client's socket queues beyond the client's receive window. With the default of 4 MB,
// that much would be fetched in vain for each client that hangs up early, and held in the kernel for each slow one.
//
// Sockets to gateways have the same limit, so that an upload's client does not finish sending long before the gateway
// has the bytes.
const mostUnsent = 512 << 10

// clientListener hands out connections that drop a client who stops reading.
type clientListener struct {
	net.Listener
	cores *turns.Line
}

func (l clientListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	network.LimitUnsent(c, mostUnsent)
	network.LimitUnread(c)
	return &clientConn{TCPConn: c.(*net.TCPConn), cheap: nonblock.Wrap(c, l.cores)}, nil
}

type clientConn struct {
	*net.TCPConn
	cheap net.Conn // the same socket, for reading and writing

	headStart network.HeadStart
}

func (c *clientConn) Read(p []byte) (int, error) { return c.cheap.Read(p) }

func (c *clientConn) Write(p []byte) (int, error) { return c.headStart.WriteRest(p, c.write) }

func (c *clientConn) write(p []byte) (int, error) {
	_ = c.SetWriteDeadline(time.Now().Add(stallLimit)) // a dead connection fails the write
	return c.cheap.Write(p)
}

// ReadFrom is how net/http lets a body write to the socket itself.
func (c *clientConn) ReadFrom(body io.Reader) (int64, error) {
	if write, ok := body.(socketWriter); ok {
		defer network.ResendSoon(c.TCPConn)()
		return write(c.cheap)
	}
	return io.Copy(struct{ io.Writer }{c}, body)
}

// socketWriter is a body that needs the client's socket. It is a Reader only so
// that net/http will pass it on.
type socketWriter func(net.Conn) (int64, error)

func (socketWriter) Read([]byte) (int, error) { return 0, errors.ErrUnsupported }

// writeToSocket sends the headers that have been set, and then has write send the body.
func writeToSocket(w http.ResponseWriter, write socketWriter) error {
	if err := http.NewResponseController(w).Flush(); err != nil {
		return err
	}
	_, err := w.(io.ReaderFrom).ReadFrom(write)
	return err
}

// awaitRoom returns once a client's socket would take more bytes, or has broken. It fails after stallLimit.
func awaitRoom(client net.Conn) error {
	socket, ok := client.(syscall.Conn)
	if !ok { // the client is a mount in this process
		return nil
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	_ = client.SetWriteDeadline(time.Now().Add(stallLimit)) // a dead connection fails the wait
	return raw.Write(func(fd uintptr) (done bool) {
		ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, 0)
		return ready > 0 || err != nil
	})
}
