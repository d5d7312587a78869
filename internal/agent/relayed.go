package agent

import (
	"context"
	"errors"
	"net/http"
	"os"
	"time"

	"mayfly/internal/agent/route"
	"mayfly/internal/protocol"
	"mayfly/internal/relay"
)

// See journal/relays.md.
const (
	// mostSources is how many agents are tried for one block, before its home must send it.
	mostSources = 3
)

var errNoHash = errors.New("the block's home has stopped sending hashes")

// sharedBlock fills an extent of the table, from its home or from the agent that the home names.
// Package relay describes the exchange. Whatever goes wrong with that agent, the home is asked for the rest.
type sharedBlock struct {
	*block
	object string
	start  int64 // of the body, in the object

	offer   relay.Offer
	offered int64 // the offset from which it is
	tried   int

	// These are set while the bytes come from another agent.
	hashes *answer
	from   relay.Source
	peer   *relay.Stream
}

// Open implements blocks.Source.
func (b *sharedBlock) Open() error {
	table, object, from, to := b.table, b.object, b.start+b.next, b.start+b.end
	b.offered = b.next
	b.offer = b.relays.Offer(to-from, b.slack, func(ctx context.Context, had int64, found func() error, give func([]byte) error) error {
		return table.Lend(ctx, object, from+had, to, found, give)
	})
	return b.ask(relay.Failure{})
}

// ask returns once the home is sending the bytes, or another agent is and the first hash has come.
func (b *sharedBlock) ask(failed relay.Failure) error {
	for {
		b.offer.Had = b.next - b.offered
		b.offer.Direct = b.tried >= mostSources || b.relayBackoff.lasts()
		extra := http.Header{protocol.OfferHeader: {b.offer.String()}}
		if failed.Address.IsValid() {
			extra.Set(protocol.FailedHeader, failed.String())
		}
		if err := b.findSource(!b.impatient, extra); err != nil || b.spilled != nil || !b.source.refers() {
			return err
		}
		b.hashes, b.source = b.source, nil
		b.tried++
		b.trace.relays++
		err := b.follow()
		if err == nil {
			return nil
		}
		failed = b.leave(err)
	}
}

func (b *sharedBlock) follow() (err error) {
	b.from, err = relay.ParseSource(b.hashes.Header.Get(protocol.SourceHeader))
	if err != nil {
		return err
	}
	b.peer, err = relay.Dial(b.ctx, b.from, b.offer.Had, &b.cores)
	b.relayBackoff.note(errors.Is(err, relay.ErrUnreachable))
	if err != nil {
		return err
	}
	_, err = b.nextHash() // a hash shows that the home has the bytes, and can no longer refuse them
	return err
}

// leave gives up the other agent, and returns what to tell the home.
func (b *sharedBlock) leave(why error) relay.Failure {
	b.logger.Debug("leaving a relay", "agent", b.from.Address, "offset", b.next, "error", why)
	if errors.Is(why, relay.ErrWrongBytes) {
		b.complaints.Do(func() { b.logger.Warn("another agent sent wrong bytes, which were dropped", "agent", b.from.Address) })
	}
	b.Close()
	if errors.Is(why, errNoHash) || errors.Is(why, os.ErrDeadlineExceeded) {
		b.tried = max(b.tried, mostSources-1) // that has cost time, so only one more is tried
	}
	if errors.Is(why, errNoHash) {
		return relay.Failure{}
	}
	return relay.FailureOf(b.from, why)
}

// nextHash returns the next frame's hash, and leaves it on the connection.
func (b *sharedBlock) nextHash() ([]byte, error) {
	c := b.hashes.conn
	for began := time.Now(); ; {
		_ = c.SetReadDeadline(time.Now().Add(quietLimit)) // a dead connection fails the read
		hash, err := c.in.Peek(int(relay.HashBytes(1)))
		if err == nil {
			return hash, nil
		}
		quiet := errors.Is(err, os.ErrDeadlineExceeded) && b.ctx.Err() == nil
		if !quiet || time.Since(began) >= route.HedgeReadyAfter || b.monitor.awaitedHealth(b.hashes.address) != route.Ready {
			return nil, errNoHash
		}
	}
}

// Read implements blocks.Source. The table asks for a frame at a time.
func (b *sharedBlock) Read(p []byte) (int, error) {
	for b.peer != nil {
		err := b.readFrame(p)
		if err == nil {
			return len(p), nil
		}
		b.impatient = false
		if err := b.ask(b.leave(err)); err != nil {
			return 0, err
		}
	}
	return b.block.Read(p)
}

func (b *sharedBlock) readFrame(p []byte) error {
	hash, err := b.nextHash()
	if err != nil {
		return err
	}
	if !b.from.Address.Addr().IsLoopback() {
		b.awaitLink(b.peer.Socket(), len(p))
	}
	if err := b.peer.ReadFrame(p, hash); err != nil {
		return err
	}
	_, _ = b.hashes.conn.in.Discard(len(hash)) // it is in the buffer
	b.disk.store(b.next, p)
	b.next += int64(len(p))
	if b.done() {
		b.pool.put(b.hashes.conn)
		b.hashes = nil
	}
	return nil
}

// Close implements blocks.Source.
func (b *sharedBlock) Close() {
	b.block.Close()
	b.hashes.close()
	b.peer.Close()
	b.hashes, b.peer = nil, nil
}
