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
	// sendSize is how much of a body is sent at once. Its TLS records fit in a core's own cache.
	sendSize = 256 << 10
	// idleSendMemory is the most that is kept for the next records.
	idleSendMemory = 32 * sendSize
)

// bulkConn is a connection as net/http gets it.
type bulkConn struct {
	net.Conn // dated itself, or TLS over it
	dated    *datedConn
}

// ReadFrom is how net/http sends a body. A loan's buffers go to the connection as they are.
func (c *bulkConn) ReadFrom(body io.Reader) (sent int64, err error) {
	known, _ := body.(*io.LimitedReader)
	watched, lent := loanIn(known)
	if lent == nil {
		return buffer.ReadFrom(c.Conn, body)
	}
	for known.N > 0 && err == nil {
		var n int64
		watched.progress()
		n, err = lent.sendSome(c)
		sent += n
		known.N -= n
	}
	return sent, err
}

// loanIn finds the loan within the wrappers that a request's body has got, if it is one.
func loanIn(body *io.LimitedReader) (watched *sentBody, lent *loan) {
	if body != nil {
		watched, _ = body.R.(*sentBody)
	}
	if watched != nil {
		lent, _ = watched.ReadCloser.(*loan)
	}
	return watched, lent
}

// dialInBulk has a transport use bulkConns. Its TLSClientConfig, if it has one, still applies.
func dialInBulk(t *http.Transport, dial datingDialer) {
	buffers := &buffer.Pool{Limit: idleSendMemory}
	t.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		dated, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &bulkConn{dated, dated}, nil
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
		return &bulkConn{secure, dated}, nil
	}
}
