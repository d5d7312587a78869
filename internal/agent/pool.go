package agent

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"mayfly/internal/base/buffer"
	"mayfly/internal/base/owntime"
	"mayfly/internal/cluster/network"
	"mayfly/internal/cluster/network/bulktls"
	"mayfly/internal/cluster/network/nonblock"
	"mayfly/internal/protocol"
)

const (
	dialLimit = 2 * time.Second
	// poolIdleLimit is well below the gateway's own, so that a write never meets a
	// connection that the gateway is just closing.
	poolIdleLimit = 30 * time.Second
	mostIdle      = 256     // connections, to all gateways together
	idleBatches   = 4 << 20 // bytes
	// mostCallBytes bounds the answer to one of the agent's own calls.
	mostCallBytes = 64 << 10
)

// pool keeps connections to gateways, and hands out only those whose other end has
// proved to be one (greet.go). net/http's own client will not do: it repeats
// some requests by itself, and it hides which connection a request is sent on.
type pool struct {
	signer  *signer
	store   atomic.Value           // the Cluster of the first status that was proved
	zone    atomic.Pointer[string] // the agent's; nil while it is unknown
	edition atomic.Pointer[string] // for protocol.EditionHeader
	dialer  net.Dialer
	tls     *tls.Config // nil for plain HTTP
	batches buffer.Pool // for the records of uploads

	mu   sync.Mutex
	idle map[string][]*conn // by address, the oldest first
}

// conn is a connection to a gateway, which carries one request at a time.
type conn struct {
	net.Conn
	socket  *net.TCPConn // beneath Conn
	in      *bufio.Reader
	address string
	zone    *atomic.Pointer[string] // the pool's
	local   bool                    // it is on loopback, and so crosses no link
	since   time.Time               // when it became idle
	last    bool                    // the gateway closes it after the present answer
}

func newPool(signer *signer, secure *tls.Config) *pool {
	return &pool{signer: signer, tls: secure, batches: buffer.Pool{Limit: idleBatches}, idle: map[string][]*conn{}, dialer: net.Dialer{
		// A gateway whose port is closed may be finishing its requests, so writes wait for it. If its machine
		// has lost the connection instead, the first keep-alive ends that wait.
		KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 9},
	}}
}

// resolve picks one of a name's addresses at random, so that a dead gateway that is
// still in DNS does not take every try. If it cannot, dialling the name will say why.
func resolve(ctx context.Context, address string) string {
	ctx, cancel := owntime.WithTimeout(ctx, dialLimit)
	defer cancel()
	host, port, _ := net.SplitHostPort(address)
	hosts, err := net.DefaultResolver.LookupHost(ctx, host)
	if err != nil {
		return address
	}
	return net.JoinHostPort(hosts[rand.IntN(len(hosts))], port)
}

func (p *pool) get(ctx context.Context, address string) (*conn, error) {
	if c := p.reuse(address); c != nil {
		return c, nil
	}
	c, _, err := p.probe(ctx, address, 0)
	return c, err
}

// reuse returns an idle connection that is still open, or nil.
func (p *pool) reuse(address string) *conn {
	for c := p.pop(address); c != nil; c = p.pop(address) {
		if c.quiet() {
			return c
		}
		c.close()
	}
	return nil
}

// dial returns a connection to whatever listens at an address.
func (p *pool) dial(ctx context.Context, address string) (*conn, error) {
	ctx, cancel := owntime.WithTimeout(ctx, dialLimit)
	defer cancel()
	plain, err := p.dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	network.LimitIncoming(plain)
	network.LimitUnsent(plain, mostUnsent)
	c := &conn{Conn: nonblock.Wrap(plain, nil), socket: plain.(*net.TCPConn), address: address, zone: &p.zone, local: network.IsLoopback(address)}
	if p.tls != nil {
		secure := bulktls.Client(c.Conn, p.tls, &p.batches)
		if err := secure.HandshakeContext(ctx); err != nil {
			c.close()
			return nil, fmt.Errorf("TLS with gateway %s: %w", address, err)
		}
		c.Conn = secure
	}
	c.in = bufio.NewReader(c.Conn)
	return c, nil
}

func (p *pool) pop(address string) *conn {
	p.mu.Lock()
	defer p.mu.Unlock()
	idle := p.idle[address]
	if len(idle) == 0 {
		return nil
	}
	p.idle[address] = idle[:len(idle)-1]
	return idle[len(idle)-1]
}

// put takes back a connection whose answer has been read to its end.
func (p *pool) put(c *conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	count := 0
	for _, idle := range p.idle {
		count += len(idle)
	}
	// Each gateway may always keep one, for its probes.
	full := count >= mostIdle && len(p.idle[c.address]) > 0
	if c.last || full || c.SetDeadline(time.Time{}) != nil {
		c.close()
		return
	}
	c.since = time.Now()
	p.idle[c.address] = append(p.idle[c.address], c)
}

func (p *pool) expire() { p.drop(func(c *conn) bool { return time.Since(c.since) > poolIdleLimit }) }

func (p *pool) discard(address string) { p.drop(func(c *conn) bool { return c.address == address }) }

func (p *pool) close() { p.drop(func(*conn) bool { return true }) }

func (p *pool) drop(unwanted func(*conn) bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for address, idle := range p.idle {
		p.idle[address] = slices.DeleteFunc(idle, func(c *conn) bool {
			if !unwanted(c) {
				return false
			}
			c.close()
			return true
		})
		if len(p.idle[address]) == 0 {
			delete(p.idle, address)
		}
	}
}

// send sends a request that has no streamed body, and returns the head of its answer.
func (p *pool) send(ctx context.Context, address string, r request) (*conn, *http.Response, error) {
	c, err := p.get(ctx, address)
	if err != nil {
		return nil, nil, err
	}
	r = p.signer.lend(r)
	answer, err := c.send(ctx, r)
	if err == nil {
		err = p.checkKeyAccepted(ctx, address, r, answer)
	}
	if err != nil {
		c.close()
		return nil, nil, err
	}
	return c, answer, nil
}

// call makes one of the agent's own small calls.
func (p *pool) call(ctx context.Context, address string, r request) (http.Header, []byte, error) {
	c, err := p.get(ctx, address)
	if err != nil {
		return nil, nil, err
	}
	header, body, err := c.call(ctx, r)
	if err == nil {
		p.put(c)
	}
	return header, body, err
}

// writeRequest writes all of a request but a streamed body.
func (c *conn) writeRequest(r request) error {
	if zone := c.zone.Load(); zone != nil {
		r = r.with(protocol.ZoneHeader, *zone)
	}
	_, err := c.Write(r.encode())
	return err
}

// send returns the head of the answer to a request. If it fails, it closes the connection.
func (c *conn) send(ctx context.Context, r request) (*http.Response, error) {
	defer context.AfterFunc(ctx, c.close)()
	var answer *http.Response
	err := c.writeRequest(r)
	if err == nil {
		answer, err = c.finalAnswer(r.method)
	}
	if err != nil {
		c.close()
		return nil, explain(ctx, c.address, err)
	}
	return answer, nil
}

// call fails, and closes the connection, unless the answer is a 200 with a small body.
func (c *conn) call(ctx context.Context, r request) (http.Header, []byte, error) {
	answer, body, err := c.ask(ctx, r)
	if err != nil {
		return nil, nil, err
	}
	if answer.StatusCode != http.StatusOK {
		c.close()
		err = refusal(c.address, answer, body)
	}
	return answer.Header, body, err
}

// ask fails, and closes the connection, unless the answer has a small body.
func (c *conn) ask(ctx context.Context, r request) (*http.Response, []byte, error) {
	answer, err := c.send(ctx, r)
	if err != nil {
		return nil, nil, err
	}
	if answer.ContentLength < 0 || answer.ContentLength > mostCallBytes {
		c.close()
		return nil, nil, fmt.Errorf("%s answered %s, but not as a gateway does", c.address, answer.Status)
	}
	body, err := c.readAll(ctx, answer, answer.ContentLength)
	return answer, body, err
}

// readAll reads a body of a known size. If it fails, it closes the connection.
func (c *conn) readAll(ctx context.Context, answer *http.Response, size int64) ([]byte, error) {
	stop := context.AfterFunc(ctx, c.close)
	body := make([]byte, size)
	_, err := io.ReadFull(answer.Body, body)
	if !stop() || err != nil {
		c.close()
		return nil, explain(ctx, c.address, err)
	}
	return body, nil
}

// readBody reads at least one byte of a body, or with whole, all of p. Waiting for all of it
// saves a wake-up and a write to the client for each packet.
func (c *conn) readBody(p []byte, whole bool) (int, error) {
	if !whole || c.in.Buffered() > 0 {
		return c.in.Read(p)
	}
	return nonblock.ReadFull(c.Conn, p)
}

// explain prefers the reason for closing a connection to the error that closing it caused.
func explain(ctx context.Context, address string, err error) error {
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return fmt.Errorf("gateway %s: %w", address, err)
}

// close never blocks, whereas closing a TLS connection may.
func (c *conn) close() { c.socket.Close() }

// quiet reports whether an idle connection is still open, and has nothing to say.
func (c *conn) quiet() (quiet bool) {
	raw, err := c.socket.SyscallConn()
	if err != nil {
		return false
	}
	err = raw.Control(func(fd uintptr) {
		_, _, err := unix.Recvfrom(int(fd), make([]byte, 1), unix.MSG_PEEK|unix.MSG_DONTWAIT)
		quiet = err == unix.EAGAIN
	})
	return quiet && err == nil
}

// nextAnswer reads the head of an answer, which may be an interim one.
func (c *conn) nextAnswer(method string) (*http.Response, error) {
	answer, err := http.ReadResponse(c.in, &http.Request{Method: method})
	c.last = err != nil || answer.Close
	return answer, err
}

func (c *conn) finalAnswer(method string) (*http.Response, error) {
	for {
		answer, err := c.nextAnswer(method)
		if err != nil || answer.StatusCode >= http.StatusOK {
			return answer, err
		}
	}
}
