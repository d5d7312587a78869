package audit

// This file writes the bill into the access log, beside the requests that have caused it. usage.go shares it out.

import (
	"context"
	"slices"
	"time"

	"mayfly/internal/base/bill"
	"mayfly/internal/base/sleep"
)

const (
	// Every billPeriod, the bill gets a line if it has grown by billStep of itself. It gets one after longestUnbilled anyway.
	billPeriod      = time.Second
	billStep        = 0.01
	longestUnbilled = 10 * time.Second
	// What is stored is logged no more often than once in restPerBucket for each bucket, which keeps it under 1 kB a second.
	restPerBucket  = 200 * time.Millisecond
	bucketsPerLine = 1000
)

// Spent is what nodes have been charged for, apart from storage.
type Spent struct {
	Gateway bill.Counts `json:"gateway,omitzero"`
	Members bill.Counts `json:"members,omitzero"`
}

// Plus returns the sum.
func (s Spent) Plus(more Spent) Spent {
	return Spent{s.Gateway.Plus(more.Gateway), s.Members.Plus(more.Members)}
}

// Total is that of both kinds of node.
func (s Spent) Total() bill.Counts { return s.Gateway.Plus(s.Members) }

// Stored is what a bucket holds, the parts of open uploads included.
type Stored struct {
	Bucket  string `json:"bucket"`
	Owner   string `json:"owner"`
	Objects int64  `json:"objects"`
	Bytes   int64  `json:"bytes"`
	// Spared is those of them that take no room, because copies share their bytes. See CopyScan.SparedOf.
	Spared int64 `json:"spared_bytes,omitempty"`
}

// billLine has either what was spent since the last such line, or what has been stored for some seconds.
type billLine struct {
	Time    time.Time `json:"time"`
	Gateway string    `json:"gateway"`
	charges
}

type charges struct {
	Spent   *Spent   `json:"spent,omitempty"`
	Stored  []Stored `json:"stored,omitempty"`
	Seconds float64  `json:"stored_for_s,omitempty"`
	// CopiesKnown is false in the lines of 505ead59, which say nothing of what copies spare.
	CopiesKnown bool `json:"copies_known,omitempty"`
}

// Biller logs one gateway's part of the bill.
type Biller struct {
	Log *Log
	// Take returns what was spent since it was last called.
	Take func() Spent
	// Leads is true on one gateway at a time. That one logs what is stored.
	Leads  func() bool
	Stored func(context.Context) ([]Stored, error)

	storedAt time.Time
	buckets  int
}

// Run writes its last line when ctx ends.
func (b *Biller) Run(ctx context.Context) {
	unbilled, billedAt, billedDollars := b.Take(), time.Now(), 0.0
	b.storedAt = billedAt
	for running := true; running; {
		running = sleep.For(ctx, billPeriod)
		unbilled = unbilled.Plus(b.Take())
		dollars := unbilled.Total().Dollars()
		if running && dollars <= billStep*billedDollars && time.Since(billedAt) < longestUnbilled {
			continue
		}
		if b.Log.tryCharges(charges{Spent: &unbilled}, time.Now()) { // or else it goes into a later line
			unbilled = Spent{}
			billedAt = time.Now()
			billedDollars += dollars
		}
		b.logStored(ctx)
	}
}

// logStored leaves the time to its next call, if the catalog does not answer or the log has no room.
func (b *Biller) logStored(ctx context.Context) {
	now := time.Now()
	if !b.Leads() {
		b.storedAt = now
		return
	}
	kept := now.Sub(b.storedAt)
	if kept < time.Duration(b.buckets)*restPerBucket {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, longestUnbilled)
	defer cancel()
	stored, err := b.Stored(ctx)
	if err != nil {
		return
	}
	b.buckets = len(stored)
	lines := slices.Collect(slices.Chunk(stored, bucketsPerLine))
	if lines == nil {
		lines = [][]Stored{nil} // which says that the store is empty now
	}
	for _, some := range lines {
		if b.Log.tryCharges(charges{Stored: some, Seconds: kept.Seconds(), CopiesKnown: true}, now) {
			b.storedAt = now
		}
	}
}

func (l *Log) tryCharges(c charges, at time.Time) (added bool) {
	added, _ = l.tryAdd(encode(billLine{at.UTC(), l.gateway, c}), maxWaiting)
	return added
}
