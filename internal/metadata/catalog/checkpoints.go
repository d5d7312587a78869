package catalog

// This file is what checkpoints need of a catalog.

import "context"

// Opener is a KV that keeps its records in tables, and can read those of a checkpoint where they are.
type Opener interface {
	// OpenCheckpoint is Write, but first replaces all keys by the records of the checkpoint in a folder of the bucket.
	OpenCheckpoint(ctx context.Context, folder string, b Batch) error
}

// KV returns what holds the records.
func (c *Catalog) KV() KV { return c.kv }

// SwapHead returns the batch that replaces the head from with to.
func SwapHead(from, to Head) Batch {
	return Batch{If: from.guard(), Writes: []Pair{{headKey, to.record()}}}
}

// RecordsIn is Records, for a range.
func (s *Snapshot) RecordsIn(ctx context.Context, r Range, visit func(Pair) error) error {
	return s.each(ctx, r, visit)
}

// Page returns up to limit records, which are all that a range has before end. It is for upkeep.
func (s *Snapshot) Page(ctx context.Context, r Range, limit int) (records []Pair, end string, err error) {
	c := cursor{snapshot: s, rest: r, page: limit, bulk: true}
	c.fetch(ctx)
	return c.fetched, c.rest.From, c.err
}

// Leave says that upkeep will not read the rest of a range from this snapshot, by asking for a page that has no next.
// Or else its member would keep the state for minutes, in which a full catalog could free no room.
func (s *Snapshot) Leave(ctx context.Context, rest Range) {
	if rest.From < rest.To {
		_, _, _ = s.Page(ctx, Range{rest.From, rest.From + "\x00"}, 1)
	}
}
