// Package direct takes objects' bytes straight from the instances that hold them.
//
// For each stripe, a gateway wakes the holders and tells them to dial this agent, which then runs
// the same race as a gateway would. If another agent with the same key is fetching the stripe, it
// comes from that one instead. If neither works, the gateway sends it.
//
// It guarantees that every byte has passed its writer's checksum, that its memory is bounded, and
// that a read which finds no memory soon gives up, and goes on through a gateway.
package direct

import (
	"container/list"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"mayfly/internal/agent/protocol"
	"mayfly/internal/buffer"
	"mayfly/internal/stripe"
	"mayfly/internal/wire"
)

const (
	// readAhead is how far a whole object is fetched ahead of its client. A range gets
	// its share of that, and leastAhead at the least.
	readAhead  = 112 << 20
	leastAhead = 16 << 20
	// laneWidth bounds the bytes of large downloads that are on their way, so that their
	// holders do not send faster than this machine's link can take.
	laneWidth = 96 << 20
	// linger is how long a stripe is kept after its last use, for the agents that a gateway
	// may still refer to this one, and for the neighbouring ranges of the same client.
	linger = 120 * time.Millisecond
	// roomWait is how long a read waits for memory.
	roomWait = 250 * time.Millisecond

	// These put off the fetches of large downloads, as in a gateway's tier/due.go.
	promptSize = 64e6
	maxSlack   = 400 * time.Millisecond
	slackRate  = 1e9 // bytes a second
	streamRate = 2e9 // bytes a second
)

// ErrGaveUp means that the rest of a read must come through a gateway.
var ErrGaveUp = errors.New("the direct read gave up")

// Broker is the gateways. An offset is any of the plan's that lies in the stripe.
type Broker interface {
	Grant(ctx context.Context, id stripe.ID, offset int64, wish protocol.Wish) (protocol.Granted, error)
	// Read passes the stripe's bytes to take, which must read them all or fail.
	Read(ctx context.Context, id stripe.ID, offset int64, take func(io.Reader) error) error
}

// Config is what a Receiver needs.
type Config struct {
	Address string
	Memory  int64
	Peers   bool // follow a referral to another agent, instead of asking the gateway for the bytes
	TLS     bool
	Log     *slog.Logger
}

// Receiver is one agent's direct reads.
type Receiver struct {
	cfg     Config
	ctx     context.Context
	self    wire.Reader // without a token
	coder   stripe.Coder
	buffers buffer.Pool
	lane    *semaphore.Weighted

	mu       sync.Mutex
	byStripe map[stripe.Stripe]*fetch
	byToken  map[wire.Token]*fetch
	idle     list.List     // of *fetch, the longest unused first
	used     int64         // bytes of the fetches that have a user
	kept     int64         // and of those that are idle
	freed    chan struct{} // closed and replaced whenever used falls

	sent, fromInstances, fromPeers, fromGateways, gaveUp, failedPeers atomic.Int64
}

// Report logs where the bytes have come from.
func (r *Receiver) Report() {
	r.cfg.Log.Info("direct reads", "sent", r.sent.Load(), "from_instances", r.fromInstances.Load(), "from_peers", r.fromPeers.Load(),
		"from_gateways", r.fromGateways.Load(), "given_up", r.gaveUp.Load(), "failed_referrals", r.failedPeers.Load())
}

// part is the bytes [from, to) of a stripe.
type part struct {
	*fetch
	from, to int
}

// Send writes the bytes of a plan in order, and returns how many it wrote.
func (r *Receiver) Send(ctx context.Context, plan protocol.Plan, broker Broker, write func(net.Buffers) (int64, error)) (sent int64, err error) {
	var window []part
	defer func() {
		for _, p := range window {
			r.release(p.fetch)
		}
		r.sent.Add(sent)
		if errors.Is(err, ErrGaveUp) {
			r.gaveUp.Add(plan.Length - sent)
		}
	}()
	reach := max(leastAhead, int64(readAhead*float64(plan.Length)/float64(plan.ObjectSize)))
	forSize := min(timeFor(max(0, plan.ObjectSize-promptSize), slackRate), maxSlack)
	walk := stripe.Walk{Blobs: plan.Blobs}
	for asked := int64(0); sent < plan.Length; {
		for asked < plan.Length && asked-sent < reach {
			offset := plan.Offset + asked
			s, start := walk.Locate(offset)
			e := errand{broker: broker, offset: offset, bulk: forSize > 0, due: time.Now().Add(forSize + timeFor(asked-sent, streamRate))}
			var f *fetch
			if len(window) == 0 {
				f = r.awaitRoom(ctx, s, e)
			} else {
				f, _ = r.acquire(s, false, e)
			}
			if f == nil {
				break
			}
			p := part{f, int(offset - start), int(min(int64(s.Size), plan.Offset+plan.Length-start))}
			window = append(window, p)
			asked += int64(p.to - p.from)
		}
		if len(window) == 0 {
			return sent, ErrGaveUp
		}
		n, err := window[0].send(ctx, write)
		if sent += n; err != nil {
			return sent, err
		}
		r.release(window[0].fetch)
		window = window[1:]
	}
	return sent, nil
}

func timeFor(bytes int64, rate float64) time.Duration {
	return time.Duration(float64(bytes) / rate * float64(time.Second))
}

func (p part) send(ctx context.Context, write func(net.Buffers) (int64, error)) (sent int64, err error) {
	for _, piece := range p.pieces {
		start := piece.span.Start()
		from, to := max(p.from-start, 0), min(p.to-start, piece.span.Size())
		if from >= to {
			continue
		}
		if err := p.await(ctx, piece); err != nil {
			return sent, err
		}
		n, err := write(piece.span.Cells(nil, piece.columns, from, to))
		if sent += n; err != nil {
			return sent, err
		}
	}
	return sent, nil
}

// awaitRoom is acquire for a stripe that a client is waiting for. It gives up after roomWait,
// because slow clients may hold the memory for as long as they like.
func (r *Receiver) awaitRoom(ctx context.Context, s stripe.Stripe, e errand) *fetch {
	ctx, cancel := context.WithTimeout(ctx, roomWait)
	defer cancel()
	for {
		f, freed := r.acquire(s, true, e)
		if f != nil {
			return f
		}
		select {
		case <-freed:
		case <-ctx.Done():
			return nil
		}
	}
}

// room is how much memory may be in use once a fetch has begun. Large downloads leave some
// for small ones, and their read-ahead leaves some for the stripes that they are waiting for.
func (r *Receiver) room(bulk, awaited bool) int64 {
	switch {
	case !bulk:
		return r.cfg.Memory
	case awaited:
		return r.cfg.Memory * 3 / 4
	}
	return r.cfg.Memory * 5 / 8
}

// acquire returns a stripe's fetch, which it starts if need be. If there is no room it
// returns a channel that is closed when there may be.
func (r *Receiver) acquire(s stripe.Stripe, awaited bool, e errand) (_ *fetch, freed <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if f := r.byStripe[s]; f != nil {
		r.use(f)
		return f, nil
	}
	size := int64(s.Size)
	if r.used+size > r.room(e.bulk, awaited) {
		return nil, r.freed
	}
	for r.used+r.kept+size > r.cfg.Memory {
		r.discard(r.idle.Front().Value.(*fetch))
	}
	f := newFetch(r, s, e)
	rand.Read(f.token[:])
	f.users = 2 // the caller, and the fetch's own goroutine
	r.byStripe[s], r.byToken[f.token] = f, f
	r.used += size
	go func() {
		f.run()
		r.release(f)
	}()
	return f, nil
}

// find returns the fetch that a token names, which the caller must release, or nil.
func (r *Receiver) find(token wire.Token) *fetch {
	r.mu.Lock()
	defer r.mu.Unlock()
	f := r.byToken[token]
	if f != nil {
		r.use(f)
	}
	return f
}

func (r *Receiver) use(f *fetch) {
	if f.users++; f.idle != nil {
		r.idle.Remove(f.idle)
		f.idle = nil
		r.kept -= int64(f.stripe.Size)
		r.used += int64(f.stripe.Size)
	}
}

func (r *Receiver) release(f *fetch) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if f.users--; f.users > 0 {
		return
	}
	r.used -= int64(f.stripe.Size)
	r.kept += int64(f.stripe.Size)
	close(r.freed)
	r.freed = make(chan struct{})
	place := r.idle.PushBack(f)
	f.idle = place
	time.AfterFunc(linger, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if f.idle == place {
			r.discard(f)
		}
	})
}

func (r *Receiver) discard(f *fetch) {
	r.idle.Remove(f.idle)
	f.idle = nil
	delete(r.byStripe, f.stripe)
	delete(r.byToken, f.token)
	r.kept -= int64(f.stripe.Size)
	for _, p := range f.pieces {
		r.buffers.Put(p.columns...)
		p.columns = nil
	}
}
