package datapath

// This file fits the tier into the allowance that package ledger gives it.
//
// Reads, writes and young stripes each have a budget. Together those fit the allowance, and they shrink alike when
// it does. The cache has what they are not using at the moment, and idle buffers have what the cache is not using.

import (
	"sync/atomic"

	"mayfly/internal/datapath/spool"
)

const (
	// leastPercent is how far the budgets may shrink. The quarter of the readers' budget that is being written
	// straight to clients cannot be taken back, so there must be room beside that.
	leastPercent = 40
	// idleShare of the allowance is kept from the cache, so that a buffer which leaves it can be used again.
	idleShare = 16
	// leastIdle is a usual stripe with its parity. With less, most buffers would be made anew, faster than they are collected.
	leastIdle = 13 << 20
	// A slow client's bytes pass through a block. There may be one of full size for each memoryPerBlock of the limit.
	memoryPerBlock = 2 << 20
	smallBlock     = 16 << 10
)

// budgets are in object bytes. young is for stripes that are not in the cache.
type budgets struct{ reads, writes, young int64 }

// budgetsOf returns the most that a tier uses of so much memory beside its cache.
func budgetsOf(memory int64) budgets {
	return budgets{reads: memory * 35 / 100, writes: memory * 20 / 100, young: memory / 8}
}

// withParity adds the parity and the spare columns that go with bytes on their way to or from instances.
func withParity(bytes int64) int64 { return bytes + bytes/4 }

// memory is what the budgets take when all are used up. Writers may overdraw theirs by an eighth.
func (b budgets) memory() int64 { return withParity(b.reads+b.young) + b.writes + b.writes/8 }

func (b budgets) within(memory int64) budgets {
	factor := min(1, float64(memory)/float64(b.memory()))
	scale := func(bytes int64) int64 { return int64(float64(bytes) * factor) }
	return budgets{reads: scale(b.reads), writes: scale(b.writes), young: scale(b.young)}
}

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

// LeastMemory implements ledger.Holder.
func (t *Tier) LeastMemory() int64 { return t.most.memory() * leastPercent / 100 }

// HeldMemory implements ledger.Holder.
func (t *Tier) HeldMemory() int64 {
	pt := t.pieces
	pt.mu.Lock()
	defer pt.mu.Unlock()
	return pt.working() + pt.cache.bytes() + t.buffers.Idle()
}

// AllowMemory implements ledger.Holder. What is idle goes at once, and the rest as its users let go of it.
func (t *Tier) AllowMemory(bytes int64) {
	b := t.most.within(bytes - bytes/idleShare)
	t.uploads.SetMemory(b.writes)
	t.bucketLine.memory.limit.Store(b.reads / 2)
	t.linkedMemory.limit.Store(b.reads / 4)
	t.directWrites.limit.Store(b.reads / 4)
	// Young stripes cannot leave the cache, so they get no more of it than reads and writes will leave.
	t.young.setLimits(b.young, min(t.cfg.CacheSize/2, b.young+(bytes-b.memory())*3/4))

	pt := t.pieces
	pt.mu.Lock()
	defer pt.mu.Unlock()
	pt.allowance = bytes
	pt.budget.Store(b.reads)
	pt.fit()
	pt.serveWaiting()
}

// blockSize is the size of the block for a slow client's bytes.
func (t *Tier) blockSize() int {
	if (t.openStreams()+t.writes.Load())*memoryPerBlock > t.cfg.MemoryLimit {
		return smallBlock
	}
	return spool.BlockSize
}

// working is the memory that reads, writes and young stripes take outside the cache. The caller holds the table's lock.
func (pt *pieceTable) working() int64 {
	return withParity(pt.used+pt.young) - pt.youngCached + pt.written()
}

// fit has the cache and the idle buffers give way to work, or take up what it has left. The caller holds the table's lock.
func (pt *pieceTable) fit() {
	c := &pt.cache
	idle := max(pt.allowance/idleShare, min(leastIdle, pt.allowance/3))
	free := max(0, pt.allowance-idle-pt.working())
	c.limit = min(c.size, free)
	pt.evictFor(0)
	pt.buffers.Fit(idle + max(0, free-c.bytes()))
}

// makeRoom is fit for a writer that has just been given memory.
func (pt *pieceTable) makeRoom() {
	pt.mu.Lock()
	defer pt.mu.Unlock()
	pt.fit()
}
