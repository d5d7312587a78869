package clientconn

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"mayfly/internal/cluster/network/bulktls"
)

// secureListener hands out TLS connections that send a body's records in batches. net/http does
// the handshake only for a *tls.Conn, so these do it themselves, and report a failure as it would.
type secureListener struct {
	net.Listener
	logger   *slog.Logger
	failures *rate.Sometimes // strangers cause them, so only some are logged
}

func newSecureListener(plain net.Listener, config *tls.Config, logger *slog.Logger) secureListener {
	config = config.Clone()
	config.NextProtos = []string{"http/1.1"} // as on S3: parallel ranges should not share one connection
	return secureListener{bulktls.NewListener(plain, config), logger, &rate.Sometimes{Interval: time.Second}}
}

func (l secureListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &secureConn{Conn: conn.(*bulktls.Conn), logger: l.logger, failures: l.failures}, nil
}

type secureConn struct {
	*bulktls.Conn
	clientState
	logger        *slog.Logger
	failures      *rate.Sometimes
	handshakeOnce sync.Once
}

// Read begins with the handshake, which so falls under net/http's deadline for a request's headers.
func (c *secureConn) Read(p []byte) (int, error) {
	c.handshakeOnce.Do(c.handshake)
	return c.read(c.Conn, p)
}

func (c *secureConn) SendAhead(r *http.Request) error { return c.headStart.SendAhead(r, c.Conn.Write) }

func (c *secureConn) Write(p []byte) (int, error) { return c.headStart.WriteRest(p, c.Conn.Write) }

func (c *secureConn) Socket() net.Conn { return c.NetConn().(Conn).Socket() }

func (c *secureConn) senderProgress() *progress { return c.NetConn().(Conn).senderProgress() }

// handshake keeps no error, because crypto/tls returns it again from every read and write.
func (c *secureConn) handshake() {
	err := c.Handshake()
	if err == nil {
		return
	}
	why := fmt.Sprintf("%.300v", err) // it may quote the stranger
	c.failures.Do(func() { c.logger.Warn("a TLS handshake failed", "client", c.RemoteAddr(), "error", why) })
	if notTLS, ok := errors.AsType[tls.RecordHeaderError](err); ok && notTLS.Conn != nil {
		_, _ = io.WriteString(notTLS.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nClient sent an HTTP request to an HTTPS server.\n")
	}
}
