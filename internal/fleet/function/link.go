package function

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"net"
	"time"

	"mayfly/internal/base/buffer"
	"mayfly/internal/cluster/network/splittls"
	"mayfly/internal/fleet/wire"
)

// link is the socket to one gateway. It outlives invocations.
type link struct {
	in      *Instance
	address string
	dialled time.Time
	ctx     context.Context
	close   context.CancelFunc
	conn    *splittls.Conn // set once it has been dialled
	// sendable prompts the sender to ask the outbox for a reply.
	sendable chan struct{}

	// Guarded by in.mu.
	greeted bool      // the gateway has answered the hello
	hold    uint32    // the newest hold seen
	held    bool      // and whether it is still open
	active  time.Time // the last frame in or out
}

func newLink(in *Instance, address string) *link {
	ctx, cancel := context.WithCancel(context.Background())
	return &link{in: in, address: address, dialled: time.Now(), ctx: ctx, close: cancel, sendable: make(chan struct{}, 1)}
}

// owesHold reports whether this is the caller's socket, and its hold has yet to arrive.
func (l *link) owesHold(w wire.Wake) bool {
	return l.address == w.Caller && int32(l.hold-w.Hold) < 0
}

func (l *link) run(hello wire.Hello, ca string) {
	defer l.update(func() { l.in.forget(l) })
	conn, err := l.in.dial(l.ctx, "tcp", l.address)
	if err != nil {
		return
	}
	context.AfterFunc(l.ctx, func() { conn.Close() })
	l.conn = l.secure(conn, ca)
	if _, err := l.conn.Write(wire.Header{Kind: wire.KindHello}.Encode(hello.Encode())); err != nil {
		return
	}
	go l.send()
	for {
		h, meta, err := wire.ReadFrame(l.conn, wire.MaxMeta)
		if err != nil || l.handle(h, meta) != nil {
			return
		}
	}
}

func (l *link) secure(conn net.Conn, ca string) *splittls.Conn {
	if ca == "" {
		return splittls.Of(conn)
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(ca))
	host, _, _ := net.SplitHostPort(l.address)
	return splittls.Client(conn, &tls.Config{RootCAs: roots, ServerName: host, MinVersion: tls.VersionTLS13})
}

// update changes the instance's state under its lock.
func (l *link) update(change func()) {
	l.in.mu.Lock()
	defer l.in.mu.Unlock()
	change()
}

// admit waits until the instance is awake, applies the part of a frame that
// bears on sleeping, and reports whether the sender's generation is current.
func (l *link) admit(h wire.Header) (current bool) {
	in := l.in
	in.mu.Lock()
	defer in.mu.Unlock()
	for !in.awake {
		in.woken.Wait()
	}
	in.raise(h.Generation)
	l.greeted = true
	l.active = time.Now()
	switch h.Kind {
	case wire.KindHold:
		l.hold = h.Call
		l.held = true
	case wire.KindRelease:
		l.hold = h.Call
		l.held = false
		if !in.held() {
			in.demand.Rest(l.active)
		}
		in.poke()
	case wire.KindGet, wire.KindPut:
		in.demand.Work(l.active)
	}
	return h.Generation == in.generation
}

func (l *link) handle(h wire.Header, meta []byte) error {
	current := l.admit(h)
	if h.Body > 0 && h.Kind != wire.KindPut {
		return wire.ErrMalformed
	}
	switch h.Kind {
	case wire.KindHold:
		l.in.out.push(reply{to: l, kind: wire.KindAwake, call: h.Call})
	case wire.KindRelease:
	case wire.KindGet:
		want, err := wire.DecodeRange(meta)
		if err != nil {
			return err
		}
		l.in.out.push(reply{to: l, kind: wire.KindReply, call: h.Call, want: &want, due: time.Now().Add(want.Slack)})
	case wire.KindPut:
		return l.put(h, meta)
	case wire.KindInventory:
		l.in.out.push(reply{to: l, kind: wire.KindReply, call: h.Call, body: l.in.memory.inventory()})
	case wire.KindDrop, wire.KindFill:
		if !current { // these are the owner's orders, and this is not the owner
			l.answer(h, wire.Stale)
			return nil
		}
		return l.obey(h, meta)
	default:
		return wire.ErrMalformed
	}
	return nil
}

func (l *link) answer(h wire.Header, status wire.Status) {
	l.in.out.push(reply{to: l, kind: wire.KindReply, call: h.Call, status: status})
}

func (l *link) put(h wire.Header, meta []byte) error {
	chunk, drop, err := wire.DecodePut(meta)
	if err != nil || h.Body != chunk.Stripe.ChunkSize() {
		return wire.ErrMalformed
	}
	m := l.in.memory
	m.drop(drop)
	e := m.reserve(chunk)
	if e == nil {
		l.answer(h, wire.Failed)
		return l.skipBody(h)
	}
	defer m.release(e)
	e.seal = h.Seal
	for _, run := range m.slices(e, 0, h.Body) {
		if err := l.conn.ReadBody(run, h.Seal.IsZero()); err != nil {
			return err
		}
	}
	m.keep(e)
	l.answer(h, wire.OK)
	return nil
}

func (l *link) skipBody(h wire.Header) (err error) {
	waste := make([]byte, 8<<10)
	for left := h.Body; left > 0 && err == nil; left -= len(waste) {
		err = l.conn.ReadBody(waste[:min(left, len(waste))], h.Seal.IsZero())
	}
	return err
}

func (l *link) obey(h wire.Header, meta []byte) error {
	if h.Kind == wire.KindDrop {
		ids, err := wire.DecodeChunkIDs(meta)
		if err == nil {
			l.in.memory.drop(ids)
			l.answer(h, wire.OK)
		}
		return err
	}
	var fill wire.Fill
	if json.Unmarshal(meta, &fill) != nil || !fill.Chunk.Valid() || len(fill.URLs) != fill.Chunk.Stripe.SegmentCount() {
		return wire.ErrMalformed
	}
	l.update(func() { l.in.fills++ })
	go func() {
		l.answer(h, l.in.filler.fill(l.ctx, fill, wire.NewSeal(l.conn.IsSecure(), fill.Chunk.Stripe), l.in.memory))
		l.update(func() { l.in.fills--; l.in.poke() })
	}()
	return nil
}

func (l *link) prompt() {
	select {
	case l.sendable <- struct{}{}:
	default:
	}
}

// send writes replies until the link closes.
func (l *link) send() {
	defer l.in.out.forget(l)
	defer l.close()
	for {
		r, ok := l.in.out.pop(l)
		if !ok || l.write(r) != nil {
			return
		}
	}
}

func (l *link) write(r reply) error {
	h := wire.Header{Kind: r.kind, Call: r.call, Status: r.status, Body: len(r.body)}
	frame := net.Buffers{nil, r.body}
	if r.want != nil {
		m := l.in.memory
		e := m.find(r.want.Chunk)
		if e != nil {
			defer m.release(e)
		}
		if e == nil || r.want.Offset+r.want.Length > e.chunk.Stripe.ChunkSize() {
			h.Status = wire.Missing
		} else {
			h.Body, h.Seal = r.want.Length, e.seal
			frame = append(frame[:1], m.slices(e, r.want.Offset, r.want.Length)...)
		}
	}
	l.update(func() {
		h.Generation = l.in.generation
		l.active = time.Now()
	})
	frame[0] = h.Encode(nil)
	var outside net.Buffers
	if !h.Seal.IsZero() {
		frame, outside = frame[:1], frame[1:]
	}
	frame, err := l.conn.Wrap(frame...)
	if err == nil {
		_, err = buffer.Write(l.conn.Socket(), append(frame, outside...))
	}
	return err
}
