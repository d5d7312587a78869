// Package bill counts what AWS charges a store for, and prices it at the US list prices.
package bill

import (
	"sync"
	"time"
)

// These are in dollars. AWS's GB is 2^30 bytes.
const (
	perGBSecond    = 0.0000166667 // on x86
	perInvocation  = 0.20 / 1e6
	perBucketWrite = 0.005 / 1000
	perBucketRead  = 0.0004 / 1000
	perGBMonth     = 0.023

	gb    = 1 << 30
	month = 730 * time.Hour
)

// Counts are amounts of what is charged for. A share of them may be a fraction.
type Counts struct {
	// GBSeconds is the memory of instances, times how long they were awake.
	GBSeconds   float64 `json:"gb_seconds,omitempty"`
	Invocations float64 `json:"invocations,omitempty"`
	// BucketWrites include listings, which cost as much. Deletes are free.
	BucketWrites float64 `json:"bucket_writes,omitempty"`
	BucketReads  float64 `json:"bucket_reads,omitempty"`
	GBMonths     float64 `json:"gb_months,omitempty"`
}

// Plus returns the sum.
func (c Counts) Plus(d Counts) Counts {
	return Counts{c.GBSeconds + d.GBSeconds, c.Invocations + d.Invocations, c.BucketWrites + d.BucketWrites, c.BucketReads + d.BucketReads, c.GBMonths + d.GBMonths}
}

// MemoryDollars is Lambda's part of Dollars.
func (c Counts) MemoryDollars() float64 { return c.GBSeconds*perGBSecond + c.Invocations*perInvocation }

// RequestDollars is the part for requests to the bucket.
func (c Counts) RequestDollars() float64 {
	return c.BucketWrites*perBucketWrite + c.BucketReads*perBucketRead
}

// StorageDollars is the part for what the bucket holds.
func (c Counts) StorageDollars() float64 { return c.GBMonths * perGBMonth }

// Dollars is the whole price.
func (c Counts) Dollars() float64 { return c.MemoryDollars() + c.RequestDollars() + c.StorageDollars() }

// Invocation is the charge for one, by an instance with so many bytes of memory. Lambda rounds up to a millisecond.
func Invocation(ran time.Duration, memory int64) Counts {
	billed := ran.Truncate(time.Millisecond) + time.Millisecond
	return Counts{GBSeconds: billed.Seconds() * float64(memory) / gb, Invocations: 1}
}

// Storage is the charge for keeping bytes in the bucket.
func Storage(bytes int64, kept time.Duration) Counts {
	return Counts{GBMonths: float64(bytes) / gb * float64(kept) / float64(month)}
}

// Tally holds counts until somebody takes them, so that each is reported once. The zero value is empty.
type Tally struct {
	mu     sync.Mutex
	counts Counts
}

// Add counts more.
func (t *Tally) Add(more Counts) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.counts = t.counts.Plus(more)
}

// Take returns what has been added since the last call.
func (t *Tally) Take() Counts {
	t.mu.Lock()
	defer t.mu.Unlock()
	taken := t.counts
	t.counts = Counts{}
	return taken
}
