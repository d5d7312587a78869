package catalog

// How the catalog knows that a key has never been deleted.
//
// A slot of deletions (dates.go) names only its last few keys, and a record for every key would grow for ever. So a full
// slot has a Bloom filter of all its names. That never misses one, and wrongly includes 2 % of others after a million deletes.
//
// A leader of 505ead59 adds nothing to a filter. So a filter counts only while its last deletion is also its slot's.

import (
	"context"
	"encoding/binary"
	"slices"

	"mayfly/internal/metadata/catalog/codec"
)

// filterBits is part of the format.
const filterBits = 2048

type deletedFilter struct {
	last deletion
	bits [filterBits / 8]byte
}

func filterKey(bucket, key string) string { return deletedKey(bucket, key) + "f" }

func codeFilter(c *codec.Coder, f *deletedFilter) {
	codeDeletion(c, &f.last)
	c.Fixed(f.bits[:])
}

func (f deletedFilter) with(name [8]byte) deletedFilter {
	for pair := range slices.Chunk(name[:], 2) {
		bit := binary.BigEndian.Uint16(pair) % filterBits
		f.bits[bit/8] |= 1 << (bit % 8)
	}
	return f
}

func (f deletedFilter) covers(d deletions) bool {
	last := len(d.recent) - 1
	return last >= 0 && f.last.name == d.recent[last].name && f.last.entry == d.recent[last].entry
}

// filterDeletion is called before a deletion is added to its slot.
func (s *state) filterDeletion(bucket, key string, next deletion) {
	f := load(s, filterKey(bucket, key), codeFilter)
	if slot := s.deletions(bucket, key); len(slot.recent) == namesPerSlot-1 { // it has forgotten nothing yet
		f = &deletedFilter{}
		for _, d := range slot.recent {
			*f = f.with(d.name)
		}
	} else if f == nil || !f.covers(slot) {
		return
	}
	f.last = next
	s.put(filterKey(bucket, key), codec.Encode(f.with(next.name), codeFilter))
}

// NeverDeleted reports whether a key is known never to have been deleted.
func (c *Catalog) NeverDeleted(ctx context.Context, bucket, key string) (bool, error) {
	_, records, err := c.read(ctx, deletedKey(bucket, key), filterKey(bucket, key))
	if err != nil || records[0] == nil {
		return err == nil, err
	}
	name := deletedName(bucket, key)
	slot, err := codec.Decode(records[0], codeDeletions)
	if err != nil || records[1] == nil {
		return err == nil && slot.excludes(name), err
	}
	f, err := codec.Decode(records[1], codeFilter)
	return err == nil && (slot.excludes(name) || f.covers(slot) && f.with(name) != f), err
}

// excludes reports whether a slot has forgotten no deletion, and does not name a key. A slot without names is of an earlier format.
func (d deletions) excludes(name [8]byte) bool { return len(d.recent) > 0 && !d.mayInclude(name, 0) }
