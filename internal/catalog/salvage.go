package catalog

import (
	"context"
	"slices"

	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// These methods serve a catalog that is being pieced together after part of its history
// was lost. Nobody else may use that catalog meanwhile.

// ApplyAfterLoss applies an entry although some before it are lost, and with them two things
// that would have told whether it counts. One is the chain of hashes, so it counts even if it
// was void. The other is the number of commands, from which a new bucket takes its
// incarnation, so a command finds its bucket by name alone.
func (c *Catalog) ApplyAfterLoss(ctx context.Context, from Head, e Entry) (Applied, error) {
	before := from
	before.Number, before.Hash = e.Number-1, e.Previous
	if err := c.Move(ctx, from, before); err != nil {
		return Applied{}, err
	}
	l := c.Lookahead(before)
	l.afterLoss = true
	return l.Apply(ctx, []Entry{e})
}

// Recount makes the head's totals, and the counts of copies, agree with the versions
// that are left. A lost count of copies would let one copy's deletion take the others' bytes.
func (c *Catalog) Recount(ctx context.Context) (Head, error) {
	s, err := c.Snapshot(ctx)
	if err != nil {
		return Head{}, err
	}
	head, versions := s.Head, map[stripe.ContentID]int{}
	head.Objects, head.Bytes = 0, 0
	err = visitAll(ctx, s, versionKeys, skimVersion, func(v object.Version) error {
		head.Objects++
		head.Bytes += v.Size
		if len(v.Blobs) > 0 {
			versions[v.Content]++
		}
		return nil
	})
	if err != nil {
		return Head{}, err
	}
	var shares []Pair
	for content, n := range versions {
		if n > 1 {
			shares = append(shares, Pair{shareKey(content), encode(n-1, number)})
		}
	}
	err = c.kv.Write(ctx, Batch{If: s.Head.guard(), Clears: []Range{under(shareKeys)}, Writes: []Pair{{headKey, head.record()}}})
	if err != nil {
		return Head{}, err
	}
	for some := range slices.Chunk(shares, flushWrites) {
		if err := c.kv.Write(ctx, Batch{If: head.guard(), Writes: some}); err != nil {
			return Head{}, err
		}
	}
	return head, nil
}

// IsReceipt reports whether a record only keeps the result of a recent command.
func IsReceipt(record Pair) bool { return under(receiptKeys).Contains(record.Key) }
