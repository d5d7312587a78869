package datapath

// This file brings new stripes into the other zones before anybody reads them there.
//
// Bytes that cross between zones cost 80 times as much as reading them from the bucket. But a reader who
// has to wait for the bucket gains nothing from Mayfly. So as soon as a stripe is durable, its writer
// tells the stripe's home in each other zone, and that home reads it from the bucket. The rest of the upload
// hides most of that time. The stripe is then young there, as if it had been written there.
//
// The fleet has no room for three copies of everything. So the pool keeps a loaded stripe on
// probation until a client of that zone reads it. See journal/zones.md.
//
// Sending a stripe to instances costs five times as much as loading it. So the tail of a large object stays
// in the cache alone, if that has room, and goes to instances when the zone first reads it. A first reader
// who comes after it has left the cache gets it from the bucket, behind the object's start.
// See journal/other-zones-copies.md.

import (
	"context"
	"sync"
	"time"

	"mayfly/internal/base/fair"
	"mayfly/internal/cluster/rpc"
	"mayfly/internal/fleet"
	"mayfly/internal/stripe"
)

const (
	// mostUnread is how many bytes a gateway loads while no client reads anything from it. It is about
	// half a minute's worth at the peak. So a zone in which no pipeline runs soon costs nothing.
	mostUnread  = 16e9
	loadTimeout = 2 * time.Second
	// longestLoad is the largest segment that a load reads with one request. It is the range of the
	// usual clients, so a reader who comes meanwhile waits no longer than on the bare bucket.
	longestLoad = 8 << 20

	loadMethod rpc.Method[loadRequest, struct{}] = "LoadStripe"
)

type loadRequest struct {
	Stripe stripe.Stripe
	Writer fair.User // whose share of the gateway the load uses
}

// tellOtherZones asks the other zones to load a stripe that has just become durable. It does not block.
func (t *Tier) tellOtherZones(s stripe.Stripe, writer fair.User) {
	for _, home := range t.cfg.Directory.OtherHomes(s.ID) {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), loadTimeout)
			defer cancel()
			_ = t.cfg.Directory.Guard(ctx, home, func(ctx context.Context) error { // failing that, its first reader there loads it
				_, err := loadMethod.Call(ctx, t.cfg.Peers.Client, home, &loadRequest{s, writer})
				return err
			})
		}()
	}
}

// startLoad answers tellOtherZones. No client waits for a load, so it is skipped if memory is short, the bucket is
// busy, or nobody reads in this zone.
func (t *Tier) startLoad(_ context.Context, request *loadRequest) (*struct{}, error) {
	s := request.Stripe
	if !s.Valid() {
		return nil, errBadSpans
	}
	unread := t.unread.add(int64(s.Size), t.served.Load())
	if unread <= mostUnread && !t.pieces.scarce() && !t.Backlogged() && !t.bucketIsBehind(s, request.Writer) {
		go t.load(fair.WithUser(context.Background(), request.Writer), s)
	}
	return &struct{}{}, nil
}

func (t *Tier) load(ctx context.Context, s stripe.Stripe) {
	forCache := t.cachesTail(s)
	forInstances := !forCache && t.expectLoaded(s)
	if !forInstances && t.cfg.CacheSize == 0 {
		return
	}
	pieces := t.fetchWhole(ctx, s, demand{due: time.Now().Add(handOverSlack), peek: true, load: true})
	if pieces == nil {
		return
	}
	if forCache {
		kept := t.pieces.keepTail(pieces)
		forInstances = !kept && t.expectLoaded(s)
	}
	if !forInstances {
		t.pieces.release(pieces...)
		return
	}
	t.sendLoaded(ctx, pieces)
}

// cachesTail reports whether the stripe is a tail, and there is a cache to keep it in.
func (t *Tier) cachesTail(s stripe.Stripe) bool { return fleet.IsTail(s) && t.cfg.CacheSize > 0 }

// placeTail finishes the load of a tail that a client of this zone is reading, and reports whether that is settled.
// An ordinary refill would wake an instance for each chunk, and leave the stripe on probation.
func (t *Tier) placeTail(ctx context.Context, s stripe.Stripe) bool {
	if !t.cachesTail(s) || len(t.cfg.Directory.OtherHomes(s.ID)) == 0 || !t.young.hasRoomForLoads() {
		return false
	}
	pieces := t.fetchWhole(ctx, s, demand{due: time.Now().Add(upkeepSlack), peek: true})
	if pieces == nil {
		return false
	}
	sent := t.sendLoaded(ctx, pieces)
	return sent || t.pieces.wereEvicted(pieces)
}

// fetchWhole returns all of a stripe's pieces, or nil if memory is short or the bucket is slow.
func (t *Tier) fetchWhole(ctx context.Context, s stripe.Stripe, d demand) []*piece {
	ctx, cancel := context.WithTimeout(ctx, loadTimeout)
	defer cancel()
	pieces, _ := t.acquire(ctx, cut(s.Whole(), pieceRows), d) // only waiting can fail
	for _, p := range pieces {
		if err := t.awaitUnlessHeldUp(ctx, p); err != nil {
			t.pieces.release(pieces...)
			return nil
		}
	}
	return pieces
}

// expectLoaded tells the directory of a loaded stripe, and reports whether it can go to instances.
func (t *Tier) expectLoaded(s stripe.Stripe) bool {
	return t.young.hasRoomForLoads() && t.cfg.Directory.Expect(s)
}

// hasRoomForLoads leaves the last part of the room to this gateway's own writes.
func (g *youngGeneration) hasRoomForLoads() bool { return g.usage() < g.limit.Load()*3/4 }

// sendLoaded takes over the pieces of a stripe, and reports whether they have joined the next batch.
func (t *Tier) sendLoaded(ctx context.Context, pieces []*piece) bool {
	y := t.beginYoung(context.WithoutCancel(ctx), pieces, fleet.Loaded)
	if y != nil {
		t.enqueue(y)
	}
	return y != nil
}

// unreadLoads counts the bytes that a gateway was asked to load since it last served any.
type unreadLoads struct {
	mu            sync.Mutex
	bytes, served int64
}

// add returns the new count. served is all that the gateway has given to readers so far.
func (u *unreadLoads) add(bytes, served int64) int64 {
	u.mu.Lock()
	defer u.mu.Unlock()
	if served > u.served {
		u.served = served
		u.bytes = 0
	}
	u.bytes += bytes
	return u.bytes
}
