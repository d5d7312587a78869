package datapath

import (
	"context"

	"mayfly/internal/stripe"
)

// This file fits the tier into the allowance that package ledger gives it.
//
// Reads, writes and young stripes each have a budget. Together those fit the allowance, and they shrink alike when
// it does. The cache has what they are not using at the moment, and idle buffers have what the cache is not using.

// smallCache fills within a second under load. It is left alone, so that an idle gateway with the default settings stays small.
const smallCache = 256 << 20

// LeastMemory implements ledger.Holder.
func (t *Tier) LeastMemory() int64 { return t.most.LeastMemory() }

// HeldMemory implements ledger.Holder.
func (t *Tier) HeldMemory() int64 { return t.Reader.HeldMemory() }

// AllowMemory implements ledger.Holder. What is idle goes at once, and the rest as its users let go of it.
func (t *Tier) AllowMemory(bytes int64) {
	b := t.most.Within(bytes)
	t.gate.SetMemory(b.Writes)
	// Young stripes cannot leave the cache, so they get no more of it than reads and writes will leave.
	t.Placer.SetMemory(b.Young, min(t.cacheSize/2, b.Young+(bytes-b.Memory())*3/4))
	t.Reader.SetMemory(b.Reads, bytes)
}

// ShortOfMemory reports whether a request is waiting for memory. Writers that wait
// because the bucket is slow do not count, since more memory would not help them.
func (t *Tier) ShortOfMemory() bool { return t.Reader.HasWaiters() || t.gate.Starved() }

// ReserveCache takes a large cache's memory from the kernel. Otherwise requests would do that, a page at a
// time and in their turns at the cores, until the cache was full. See journal/runs/the-peak-in-three-zones.md.
func (t *Tier) ReserveCache(ctx context.Context) {
	const usualColumn = stripe.PieceRows * stripe.MaxCell
	if t.cacheSize > smallCache {
		t.Shared.Buffers.Reserve(ctx, usualColumn, t.cacheSize)
	}
}
