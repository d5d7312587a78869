package reading

import (
	"sync/atomic"

	"mayfly/internal/base/fair"
	"mayfly/internal/datapath/limits"
)

// This file fits the readers and the cache into the memory that the data path is allowed.
// The cache has what reads, writes and young stripes are not using, and idle buffers have what the cache is not using.

// leastIdle is a usual stripe with its parity. With less, most buffers would be made anew, faster than they are collected.
const leastIdle = 13 << 20

// portion is a part of the readers' budget that one use of it may not exceed.
type portion struct{ limit, used atomic.Int64 }

func (p *portion) tryTake(bytes int64) bool {
	used := p.used.Add(bytes)
	if used > p.limit.Load() {
		p.used.Add(-bytes)
		return false
	}
	return true
}

// SetMemory gives the readers a budget, within an allowance for the whole data path. What is idle goes at once,
// and the rest as its users let go of it.
func (r *Reader) SetMemory(budget, allowance int64) {
	r.bucketLine.memory.limit.Store(budget / 2)
	r.linkedMemory.limit.Store(budget / 4)
	r.directWrites.limit.Store(budget / 4)

	pt := r.pieces
	pt.mu.Lock()
	defer pt.mu.Unlock()
	pt.allowance = allowance
	pt.budget.Store(budget)
	pt.fit()
	pt.serveWaiting()
}

// HeldMemory is what the whole data path holds now, with the cache and the idle buffers.
func (r *Reader) HeldMemory() int64 {
	pt := r.pieces
	pt.mu.Lock()
	defer pt.mu.Unlock()
	return pt.working() + pt.cache.bytes() + r.shared.Buffers.Idle()
}

// MakeRoom has the cache give way to a writer that has just been given memory.
func (r *Reader) MakeRoom() {
	r.pieces.mu.Lock()
	defer r.pieces.mu.Unlock()
	r.pieces.fit()
}

// HasWaiters reports whether a read is waiting for memory.
func (r *Reader) HasWaiters() bool {
	r.pieces.mu.Lock()
	defer r.pieces.mu.Unlock()
	return r.pieces.waiting.Len() > 0
}

// AddWaits implements limits.Traffic.
func (r *Reader) AddWaits(to fair.Waits) {
	r.pieces.mu.Lock()
	defer r.pieces.mu.Unlock()
	r.pieces.waiting.AddWaits(to)
}

// UnderWay implements limits.Traffic.
func (r *Reader) UnderWay(user string) int64 {
	r.pieces.mu.Lock()
	defer r.pieces.mu.Unlock()
	if a := r.pieces.readers[user]; a != nil {
		return a.underWay
	}
	return 0
}

// Prompt implements limits.Reads.
func (r *Reader) Prompt(user string) int64 {
	r.pieces.mu.Lock()
	defer r.pieces.mu.Unlock()
	if a := r.pieces.readers[user]; a != nil {
		return a.prompt
	}
	return 0
}

// working is the memory that reads, writes and young stripes take outside the cache. The caller holds the table's lock.
func (pt *pieceTable) working() int64 {
	return limits.WithParity(pt.used+pt.young) - pt.youngCached + pt.written()
}

// fit has the cache and the idle buffers give way to work, or take up what it has left. The caller holds the table's lock.
func (pt *pieceTable) fit() {
	c := &pt.cache
	idle := max(pt.allowance/limits.IdleShare, min(leastIdle, pt.allowance/3))
	free := max(0, pt.allowance-idle-pt.working())
	c.limit = min(c.size, free)
	pt.evictFor(0)
	pt.buffers.Fit(idle + max(0, free-c.bytes()))
}
