package function

import (
	"context"
	"encoding/json"
	"time"

	"mayfly/internal/stripe"
	"mayfly/internal/wire"
)

// mostReaders bounds the sockets to agents, well within an instance's descriptors and heap.
const mostReaders = 128

// grant dials an agent on a gateway's word. The socket is good for one chunk, and keeps the
// instance awake until the agent closes it or falls quiet. It never outlives the invocation,
// so the number of agents in the cluster does not matter.
func (l *link) grant(h wire.Header, meta []byte) error {
	var g wire.Grant
	if json.Unmarshal(meta, &g) != nil {
		return wire.ErrMalformed
	}
	in := l.in
	e := in.memory.find(g.Chunk)
	if e == nil {
		l.answer(h, wire.Missing)
		return nil
	}
	in.memory.release(e)
	in.mu.Lock()
	defer in.mu.Unlock()
	if len(in.readers) >= mostReaders || !in.awake {
		l.answer(h, wire.Failed)
		return nil
	}
	reader := newLink(in, g.Reader.Address)
	reader.active = time.Now()
	in.readers[reader] = true
	go reader.serveGrant(g)
	l.answer(h, wire.OK)
	return nil
}

// serveGrant answers an agent's requests for ranges of the granted chunk. Anything else ends the socket.
func (l *link) serveGrant(g wire.Grant) {
	in := l.in
	defer l.update(func() {
		delete(in.readers, l)
		if !in.held() {
			in.demand.Rest(time.Now())
		}
		l.close()
		in.poke()
	})
	conn, err := in.dial(l.ctx, "tcp", l.address)
	if err != nil {
		return
	}
	context.AfterFunc(l.ctx, func() { conn.Close() })
	secured := l.secure(conn, g.Reader.Certificate, wire.ReaderName)
	if _, err := secured.Write(g.Reader.Token.Greeting(g.Chunk.Column)); err != nil {
		return
	}
	go l.send(secured)
	// No honest agent asks more often than the chunk has rows, so neither the outbox nor the bill can be run up.
	for range stripe.MaxRows {
		h, meta, err := wire.ReadFrame(secured, wire.MaxHello)
		if err != nil || h.Kind != wire.KindGet || h.Body > 0 {
			return
		}
		want, err := wire.DecodeRange(meta)
		if err != nil || want.Chunk != g.Chunk {
			return
		}
		in.out.push(reply{to: l, kind: wire.KindReply, call: h.Call, want: &want, due: time.Now().Add(max(0, want.Slack))})
	}
}
