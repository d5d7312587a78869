package catalog

// This file is what checkpoints need of a catalog.

import "context"

// SwapHead returns the batch that replaces the head from with to.
func SwapHead(from, to Head) Batch {
	return Batch{If: from.guard(), Writes: []Pair{{headKey, to.record()}}}
}

// Page returns up to limit records, which are all that a range has before end. It is for upkeep.
func (s *Snapshot) Page(ctx context.Context, r Range, limit int) (records []Pair, end string, err error) {
	c := cursor{snapshot: s, rest: r, page: limit, bulk: true}
	c.fetch(ctx)
	return c.fetched, c.rest.From, c.err
}
