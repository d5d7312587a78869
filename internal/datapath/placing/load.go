package placing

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
	"mayfly/internal/datapath/reading"
	"mayfly/internal/fleet"
	"mayfly/internal/stripe"
)

const (
	// mostUnread is how many bytes a gateway loads while no client reads anything from it. It is about
	// half a minute's worth at the peak. So a zone in which no pipeline runs soon costs nothing.
	mostUnread  = 16e9
	loadTimeout = 2 * time.Second

	loadMethod rpc.Method[loadRequest, struct{}] = "LoadStripe"
)

type loadRequest struct {
	Stripe stripe.Stripe
	Writer fair.User // whose share of the gateway the load uses
}

// tellOtherZones asks the other zones to load a stripe that has just become durable. It does not block.
func (p *Placer) tellOtherZones(s stripe.Stripe, writer fair.User) {
	for _, home := range p.cfg.Directory.OtherHomes(s.ID) {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), loadTimeout)
			defer cancel()
			_ = p.cfg.Directory.Guard(ctx, home, func(ctx context.Context) error { // failing that, its first reader there loads it
				_, err := loadMethod.Call(ctx, p.cfg.Peers.Client, home, &loadRequest{s, writer})
				return err
			})
		}()
	}
}

// startLoad answers tellOtherZones. No client waits for a load, so it is skipped if memory is short, the bucket is
// busy, or nobody reads in this zone.
func (p *Placer) startLoad(_ context.Context, request *loadRequest) (*struct{}, error) {
	s := request.Stripe
	if !s.Valid() {
		return nil, errBadStripe
	}
	unread := p.unread.add(int64(s.Size), p.table.Moved())
	if unread <= mostUnread && !p.Backlogged() && p.table.CanSpare(s, request.Writer) {
		go p.load(fair.WithUser(context.Background(), request.Writer), s)
	}
	return &struct{}{}, nil
}

func (p *Placer) load(ctx context.Context, s stripe.Stripe) {
	forCache := p.cachesTail(s)
	forInstances := !forCache && p.expectLoaded(s)
	if !forInstances && p.cfg.CacheSize == 0 {
		return
	}
	whole, err := p.fetchInTime(ctx, s, reading.Need{Slack: handOverSlack, Load: true})
	if err != nil {
		return
	}
	if forCache {
		kept := whole.KeepAsTail()
		forInstances = !kept && p.expectLoaded(s)
	}
	if !forInstances {
		whole.Release()
		return
	}
	p.sendLoaded(ctx, whole)
}

// cachesTail reports whether the stripe is a tail, and there is a cache to keep it in.
func (p *Placer) cachesTail(s stripe.Stripe) bool { return fleet.IsTail(s) && p.cfg.CacheSize > 0 }

// placeTail finishes the load of a tail that a client of this zone is reading, and reports whether that is settled.
// An ordinary refill would wake an instance for each chunk, and leave the stripe on probation.
func (p *Placer) placeTail(ctx context.Context, s stripe.Stripe) bool {
	if !p.cachesTail(s) || len(p.cfg.Directory.OtherHomes(s.ID)) == 0 || !p.young.hasRoomForLoads() {
		return false
	}
	whole, err := p.fetchInTime(ctx, s, reading.Need{Slack: upkeepSlack})
	if err != nil {
		return false
	}
	sent := p.sendLoaded(ctx, whole)
	return sent || whole.Evicted()
}

// fetchInTime fetches a stripe, unless memory is short or the bucket is slow.
func (p *Placer) fetchInTime(ctx context.Context, s stripe.Stripe, need reading.Need) (reading.Whole, error) {
	ctx, cancel := context.WithTimeout(ctx, loadTimeout)
	defer cancel()
	return p.table.Fetch(ctx, s, need)
}

// expectLoaded tells the directory of a loaded stripe, and reports whether it can go to instances.
func (p *Placer) expectLoaded(s stripe.Stripe) bool {
	return p.young.hasRoomForLoads() && p.cfg.Directory.Expect(s)
}

// hasRoomForLoads leaves the last part of the room to this gateway's own writes.
func (g *youngGeneration) hasRoomForLoads() bool { return g.usage() < g.limit.Load()*3/4 }

// sendLoaded takes over a stripe, and reports whether it has joined the next batch.
func (p *Placer) sendLoaded(ctx context.Context, whole reading.Whole) bool {
	y := p.beginYoung(context.WithoutCancel(ctx), whole, fleet.Loaded)
	if y != nil {
		p.enqueue(y)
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
