package link

import (
	"context"
	"time"

	"mayfly/internal/fleet/wire"
	"mayfly/internal/stripe"
)

// stuckPut is how long a put that nobody waits for may take to leave the socket.
const stuckPut = 250 * time.Millisecond

// Session keeps an instance awake, and billed, until it is closed.
type Session struct {
	remote *remote
	period *wakePeriod
}

// Wake returns once the instance is awake and listening. If its function was called too
// recently, that takes up to wire.CallInterval longer than usual.
func (h *Hub) Wake(ctx context.Context, inst wire.Instance) (*Session, error) {
	return h.wake(ctx, inst, urgent)
}

// WakeUnhurried is Wake, but makes no invocation if another gateway has the instance
// awake. It takes a millisecond longer to find that out.
func (h *Hub) WakeUnhurried(ctx context.Context, inst wire.Instance) (*Session, error) {
	return h.wake(ctx, inst, unhurried)
}

// Visit is WakeUnhurried for a gateway that is no home of the instance's shard. Other gateways may be about to read the
// same stripe, and cannot invoke an instance that is awake, so they need a socket to it. If the instance has to dial this
// gateway, it therefore dials all gateways of the zone. The next probe by the shard's owner closes those sockets again.
func (h *Hub) Visit(ctx context.Context, inst wire.Instance) (*Session, error) {
	return h.wake(ctx, inst, visiting)
}

func (h *Hub) wake(ctx context.Context, inst wire.Instance, why purpose) (*Session, error) {
	r := h.learn(inst)
	if r == nil {
		return nil, ErrSuperseded
	}
	s, err := r.join(why)
	if err != nil {
		return nil, err
	}
	select {
	case <-s.ready:
		r.mu.Lock()
		err = s.err
		r.mu.Unlock()
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		r.leave(s)
		return nil, err
	}
	return &Session{remote: r, period: s}, nil
}

// Close lets the instance sleep. Calls still under way may never be answered.
func (s *Session) Close() { s.remote.leave(s.period) }

// Get asks for a range of a chunk, and returns at once. The bytes, in a slice from
// the hub's Buffers, are the instance's word only: verify them.
//
// done is called once at most, and never on the caller's goroutine. It runs on the
// socket's own, because handing a reply over costs as much as receiving it. So it
// must not block.
func (s *Session) Get(want wire.Range, done func([]byte, error)) {
	s.send(wire.Header{Kind: wire.KindGet}, want.Encode(), &call{least: want.Length, most: want.Length, offset: want.Offset, done: done})
}

// Put stores a chunk, after dropping others. It does not touch body once it returns.
func (s *Session) Put(ctx context.Context, chunk stripe.Chunk, body [][]byte, drop []stripe.ChunkID) error {
	meta := wire.AppendChunkIDs(wire.AppendChunk(nil, chunk), drop[:min(len(drop), maxDrop)]...)
	c := &call{stripe: chunk.Stripe, body: body, size: chunk.Stripe.ChunkSize(), written: make(chan struct{})}
	_, err := s.await(ctx, wire.Header{Kind: wire.KindPut, Body: c.size}, meta, c)
	s.remote.reclaim(c)
	return err
}

// await sends a request and waits for its reply.
func (s *Session) await(ctx context.Context, h wire.Header, meta []byte, c *call) ([]byte, error) {
	type result struct {
		body []byte
		err  error
	}
	done := make(chan result, 1)
	c.done = func(body []byte, err error) { done <- result{body, err} }
	s.send(h, meta, c)
	select {
	case r := <-done:
		return r.body, r.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// send sends a request, at the newest known generation unless h has one.
func (s *Session) send(h wire.Header, meta []byte, c *call) {
	r := s.remote
	r.mu.Lock()
	defer r.mu.Unlock()
	sock := r.socket
	if sock == nil || r.period != s.period {
		go c.done(nil, ErrSilent)
		return
	}
	if h.Generation == (wire.Generation{}) {
		h.Generation = r.generation
	}
	if len(sock.calls) == 0 {
		s.period.heard = time.Now() // quiet counts from the first call
	}
	sock.lastCall++
	h.Call = sock.lastCall
	sock.calls[sock.lastCall] = c
	c.socket = sock
	c.id = h.Call
	if h.Kind != wire.KindFill { // which waits for the bucket
		c.sent = time.Now()
	}
	if c.body != nil {
		c.seal = wire.NewSeal(sock.conn.IsSecure(), c.stripe)
		h.Seal = c.seal
	}
	c.head = h.Encode(meta)
	if c.body == nil {
		sock.sendSmall(c.head)
	} else {
		sock.sendPut(c)
	}
}

// reclaim returns once the socket is done with a put's body. A frame cannot be
// left half sent, so the socket is closed if the frame is stuck.
func (r *remote) reclaim(put *call) {
	if put.socket == nil {
		return
	}
	r.mu.Lock()
	put.socket.withdraw(put)
	r.mu.Unlock()
	select {
	case <-put.written:
	case <-time.After(stuckPut):
		put.socket.conn.Close()
		<-put.written
	}
}
