package pool

// This file decides whose stripe is evicted when the pool is full.
//
// A stripe belongs to the user who wrote it. Stripes of linked buckets, of earlier releases and of
// users who have left the users file belong to one common tenant. The rules, in order:
//
//  1. Deleted stripes go first.
//  2. Then those that have not been used for a quarter of the window, the stalest first.
//     That gives an idle user's share to the others.
//  3. Then stripes on probation, if they have more than Config.TrialShare. That bounds what a scan displaces.
//  4. Otherwise the tenant who holds most for its weight gives up its stalest stripe.
//  5. But a hoarder, who holds far more than has been read of its data, takes no room from a tenant who is none.
//
// See journal/shares-of-memory.md.

import (
	"cmp"
	"math"
	"slices"
	"time"

	"mayfly/internal/stripe"
)

// heldForEachRead is how many bytes a tenant may hold for each that was read lately, before it
// counts as a hoarder. Pipelines read about 2.5 bytes for each that they write, which leaves a wide margin.
const heldForEachRead = 2

// tenant is one user's part of the pool.
type tenant struct {
	id stripe.Tenant
	// queues holds the tenant's stripes from probation to heads. The other queues are the pool's.
	queues [queueCount]queue
	read   float64 // bytes, fading; as of readAt
	readAt time.Duration
}

func (t *tenant) held() int64 {
	return t.queues[probation].bytes + t.queues[bodies].bytes + t.queues[heads].bytes
}

// tenantOf returns the tenant of a stripe, which it adds if need be.
func (p *Pool) tenantOf(s stripe.Stripe) *tenant {
	id := s.ID.Content.Tenant()
	if p.cfg.Weight(id) == 0 {
		id = 0
	}
	if i := slices.IndexFunc(p.tenants, func(t *tenant) bool { return t.id == id }); i >= 0 {
		return p.tenants[i]
	}
	t := &tenant{id: id}
	p.tenants = append(p.tenants, t)
	return t
}

// claimLasts is how long after its last use a stripe still counts as in use.
func (p *Pool) claimLasts() time.Duration { return p.cfg.Window / 4 }

func (p *Pool) readLately(t *tenant) float64 {
	return t.read * math.Exp(-float64(p.now-t.readAt)/float64(p.claimLasts()))
}

// noteRead counts a miss too, or a tenant who holds too little could never earn more.
func (p *Pool) noteRead(e *entry) {
	e.tenant.read = p.readLately(e.tenant) + float64(e.stripe.Size)
	e.tenant.readAt = p.now
}

// victim returns the stripe to evict for e, which may be e itself, or nil if there is none.
func (p *Pool) victim(e *entry) *entry {
	if gone := p.queues[forgotten].oldest; gone != nil {
		return gone
	}
	var idle *entry
	var all, onTrial int64
	for _, t := range p.tenants {
		idle = p.staler(idle, p.stalestOf(t, e))
		all += t.held()
		onTrial += t.queues[probation].bytes
	}
	if idle == nil || p.staleness(idle) > p.claimLasts() {
		return idle
	}
	trialShare := p.cfg.TrialShare * float64(all)
	if float64(onTrial) > trialShare {
		scanner := p.largest(func(t *tenant) int64 { return t.queues[probation].bytes })
		if oldest := scanner.queues[probation].oldest; oldest != e {
			return oldest
		}
	}
	hoards := func(t *tenant) bool { return float64(t.held()) > trialShare+heldForEachRead*p.readLately(t) }
	loser := p.largest((*tenant).held)
	if hoards(e.tenant) && !hoards(loser) {
		loser = e.tenant
	}
	return cmp.Or(p.stalestOf(loser, e), idle)
}

// largest returns the tenant who has the most of something for its weight.
func (p *Pool) largest(bytes func(*tenant) int64) *tenant {
	load := func(t *tenant) float64 { return float64(bytes(t)) / cmp.Or(p.cfg.Weight(t.id), 1) }
	return slices.MaxFunc(p.tenants, func(a, b *tenant) int { return cmp.Compare(load(a), load(b)) })
}

// stalestOf returns the tenant's stalest stripe, or nil. It passes over e while that is new to memory.
func (p *Pool) stalestOf(t *tenant, e *entry) (stalest *entry) {
	for _, q := range []queueID{bodies, heads, probation} {
		if oldest := t.queues[q].oldest; oldest != e || e.lastUse < p.now {
			stalest = p.staler(stalest, oldest)
		}
	}
	return stalest
}
