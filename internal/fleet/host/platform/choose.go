package platform

// This file decides which host runs which instance. A pool can put a stripe's chunks on distinct
// hosts only if its shard's instances are spread over them, so each goes where the shard has fewest.

import (
	"cmp"
	"context"
	"slices"
	"time"

	"mayfly/internal/fleet/pool"
	"mayfly/internal/fleet/wire"
)

const (
	// shunnedFor is how long a host that has failed an adoption, or sent bad bytes, comes after all others.
	shunnedFor = time.Minute
	// mostSpare bounds the room that a host can claim.
	mostSpare = 1 << 16
	// A shard is recovering while more than one of so many stripes lacks a chunk.
	calmShare = 20
)

func (l *lender) shun()                   { l.shunnedUntil = time.Now().Add(shunnedFor) }
func (l *lender) shunned() bool           { return time.Now().Before(l.shunnedUntil) }
func (l *lender) serves(zone string) bool { return zone == "" || l.state.Zone == zone }

// spare is how many more instances the host last said that it would take.
func (l *lender) spare(instanceMemory int64) int {
	return int(min(max(0, l.state.Free/instanceMemory), mostSpare))
}

// offer is how a host stands for one more instance of a shard. In each field but the first two, less is better.
type offer struct {
	*lender
	room     int
	avoided  int // 1 if it is shunned
	lacks    int // 1 unless it runs a copy of the slot already, which may hold chunks that are still of use
	siblings int // its instances of the shard
}

// offers lists the hosts that could run a slot, the best first. It needs the lock.
func (p *Hosts) offers(slot wire.Slot) (offers []offer) {
	zone := p.cfg.ZoneOf(slot.Shard())
	for _, l := range p.byID {
		o := offer{lender: l, room: l.spare(p.cfg.InstanceMemory), lacks: 1}
		for i, other := range slices.Concat(l.state.Slots, l.starting) {
			if i >= len(l.state.Slots) {
				if slices.Contains(l.state.Slots, other) {
					continue
				}
				o.room--
			}
			if other == slot {
				o.lacks = 0
			} else if other.Shard() == slot.Shard() {
				o.siblings++
			}
		}
		if l.shunned() {
			o.avoided = 1
		}
		if l.serves(zone) && (o.room > 0 || o.lacks == 0) {
			offers = append(offers, o)
		}
	}
	slices.SortFunc(offers, func(a, b offer) int {
		return cmp.Or(a.avoided-b.avoided, a.lacks-b.lacks, a.siblings-b.siblings, b.room-a.room)
	})
	return offers
}

// reserve chooses the host for an adoption, and counts the instance there until that has ended.
func (p *Hosts) reserve(slot wire.Slot) (*lender, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.byID) == 0 {
		return nil, errNoHosts
	}
	offers := p.offers(slot)
	if len(offers) == 0 {
		return nil, errNoRoom
	}
	best := offers[0].lender
	best.starting = append(best.starting, slot)
	return best, nil
}

// Spread makes use of hosts that have joined since a shard's instances began. If one host has over twice as many of them as
// another with room, it ends the emptiest there. The pool replaces that like any lost instance, so a shard that is recovering must wait.
func (p *Hosts) Spread(ctx context.Context, shard pool.Snapshot) {
	if shard.Starting > 0 || shard.Degraded*calmShare > shard.Stripes {
		return
	}
	if l, in := p.crowded(shard); l != nil {
		p.cfg.Logger.Info("moving an instance off a crowded host", "instance", in)
		p.end(ctx, l, in)
	}
}

func (p *Hosts) crowded(shard pool.Snapshot) (*lender, wire.Instance) {
	if len(shard.Instances) == 0 {
		return nil, wire.Instance{}
	}
	counts := map[wire.HostID]int{}
	for _, in := range shard.Instances {
		counts[in.Instance.Boot.Host()]++
	}
	countOf := func(in pool.InstanceState) int { return counts[in.Instance.Boot.Host()] }
	victim := slices.MinFunc(shard.Instances, func(a, b pool.InstanceState) int {
		return cmp.Or(countOf(b)-countOf(a), cmp.Compare(a.Bytes, b.Bytes))
	})
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, o := range p.offers(victim.Instance.Slot) {
		if o.avoided == 0 && o.lacks == 1 && countOf(victim) > 2*o.siblings+1 {
			return p.byID[victim.Instance.Boot.Host()], victim.Instance
		}
	}
	return nil, wire.Instance{}
}
