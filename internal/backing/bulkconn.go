package backing

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"

	"mayfly/internal/base/buffer"
	"mayfly/internal/cluster/network/bulktls"
)

// This file moves segments in few system calls. By itself net/http makes one for each 32 KiB of a body, and
// over TLS one for each record of 16 KiB. See journal/write-path-cores.md.

const (
	// sendSize is how much of a body is sent at once. It fits in a core's own cache.
	sendSize = 256 << 10
	// idleSendMemory is the most that is kept for the next bodies.
	idleSendMemory = 32 * sendSize
)

// bulkConn is a connection as net/http gets it.
type bulkConn struct {
	net.Conn // dated itself, or TLS over it
	dated    *datedConn
	buffers  *buffer.Pool
}

// ReadFrom is how net/http sends a body.
func (c *bulkConn) ReadFrom(body io.Reader) (int64, error) {
	size := int64(sendSize)
	if known, ok := body.(*io.LimitedReader); ok {
		size = max(1, min(size, known.N))
	}
	scratch := c.buffers.Get(int(size))
	defer c.buffers.Put(scratch)
	return io.CopyBuffer(struct{ io.Writer }{c.Conn}, body, scratch) // the wrapper hides the socket's own ReadFrom
}

// dialInBulk has a transport use bulkConns. Its TLSClientConfig, if it has one, still applies.
func dialInBulk(t *http.Transport, dial datingDialer) {
	buffers := &buffer.Pool{Limit: idleSendMemory}
	t.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		dated, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &bulkConn{dated, dated, buffers}, nil
	}
	t.DialTLSContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		dated, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		config := cmp.Or(t.TLSClientConfig.Clone(), &tls.Config{})
		config.ServerName, _, _ = net.SplitHostPort(address) // it has just been dialled
		secure := bulktls.Client(dated, config, buffers)
		ctx, cancel := context.WithTimeout(ctx, defaultStall)
		defer cancel()
		if err := secure.HandshakeContext(ctx); err != nil {
			dated.Close()
			return nil, fmt.Errorf("TLS handshake: %w", err)
		}
		return &bulkConn{secure, dated, buffers}, nil
	}
}
