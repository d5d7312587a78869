package pool

// This file decides which parts of an object keep their memory when there is too little.
//
// The problem: a full pool holds about fifteen minutes of writes, and over 1 % of reads come
// later than that. But misses are not equally bad. A read of 10 MB takes four times as long
// from the bucket, while one of 2 GB takes no longer, because its later stripes are fetched
// while the earlier ones are sent. So a stripe is treated by where it starts in its object:
//
//	head  Before headSize. It may stay idle headAdvantage times as long as the rest.
//	body  The rest.
//
// For example, a full pool is evicting bodies that have been idle for 12 minutes. Its heads then
// stay for 36.
//
// See journal/misses.md.

import (
	"time"

	"mayfly/internal/fleet"
)

// See journal/misses.md for headSize and headAdvantage.
const (
	headSize      = 30 << 20 // the first four parts of the AWS CLI
	headAdvantage = 3
)

// protectedQueue is where a stripe belongs once it has been written, or read again.
func (e *entry) protectedQueue() queueID {
	if fleet.LikelyOffset(e.stripe) < headSize {
		return heads
	}
	return bodies
}

// staleness orders stripes for eviction: the stalest goes first.
func (p *Pool) staleness(e *entry) time.Duration {
	idle := p.now - e.lastUse
	if e.protectedQueue() == heads {
		return idle / headAdvantage
	}
	return idle
}

// staler returns the one of two stripes that goes first. Either may be nil.
func (p *Pool) staler(a, b *entry) *entry {
	if a == nil || b != nil && p.staleness(b) > p.staleness(a) {
		return b
	}
	return a
}
