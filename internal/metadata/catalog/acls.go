package catalog

// How a change of a version's ACL is remembered after that version is gone.
//
// A guest's download outlives its key, but must end with its grant. Once the key has been deleted or replaced, no ACL
// is left to say which of the two happened. So the catalog keeps the entry at which the ACL of each key and content
// last changed, in a table like those of origin.go. No op's outcome depends on that table.
//
// See journal/bugs/guest-ticket-revived.md.

import (
	"context"
	"fmt"

	"mayfly/internal/metadata/catalog/codec"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

func aclPlace(versionKey string, content stripe.ContentID) place {
	return placeOf(aclKeys, 0, string(content[:])+versionKey)
}

// aclSlotsOf lists the records that noteACL may read, once the commands' versions are known.
func (s *state) aclSlotsOf(commands []preparedCommand) (keys []string) {
	for _, h := range commands {
		if record := s.stored[h.regrants]; record != nil {
			keys = append(keys, aclPlace(h.regrants, contentOf(record)).slot)
		}
	}
	return keys
}

// noteACL records that a key keeps its content, but changes its ACL to next. A private version had no guests, so it
// needs no record.
func (s *state) noteACL(bucket, key string, old object.Version, next string) {
	if old.ACL != "" && old.ACL != next {
		s.raiseRank(aclPlace(versionKey(bucket, key), old.Content), s.head.Number+1)
	}
}

// Grants is what one read tells of the ACL that a key has, or had, with some content.
type Grants struct {
	Entry uint64 // the last one applied
	// Current is the ACL, or nil if the key no longer has that content.
	Current *string
	// Changed is the last entry that may have changed it, or 0.
	Changed uint64
}

// Grants works even if the key or its bucket is gone.
func (c *Catalog) Grants(ctx context.Context, bucket, key string, content stripe.ContentID) (Grants, error) {
	p := aclPlace(versionKey(bucket, key), content)
	snapshot, records, err := c.read(ctx, versionKey(bucket, key), p.slot)
	if err != nil {
		return Grants{}, err
	}
	g := Grants{Entry: snapshot.Head.Number}
	if records[0] != nil && contentOf(records[0]) == content {
		v, err := codec.Decode(records[0], skimVersion)
		if err != nil {
			return Grants{}, err
		}
		g.Current = &v.ACL
	}
	if records[1] == nil {
		return g, nil
	}
	slot, err := codec.Decode(records[1], codeSlot)
	if err != nil {
		return Grants{}, fmt.Errorf("catalog key %q: %w", p.slot, err)
	}
	g.Changed = p.latestPossibleIn(slot)
	return g, nil
}
