package catalog

// How a change of a version's ACL is remembered after that version is gone.
//
// A guest's download outlives its key, but must end with its grant. Once the key has been deleted or replaced, no ACL
// is left to say which of the two happened. So the catalog keeps the entry at which each key and content may
// last have lost a reader, in a table like those of origin.go. No op's outcome depends on that table.
//
// See journal/bugs/guest-ticket-revived.md.

import (
	"cmp"
	"context"
	"fmt"

	"mayfly/internal/metadata/catalog/codec"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

func aclPlace(versionKey string, content stripe.ContentID) place {
	return placeOf(aclKeys, 0, string(content[:])+versionKey)
}

// regrant names two records of versions: the one whose ACL is set, and the one whose content it then has.
type regrant struct{ key, source string }

// aclSlotsOf lists the records that noteRegrant may read, once the commands' versions are known.
func (s *state) aclSlotsOf(commands []preparedCommand) (keys []string) {
	for _, h := range commands {
		if record := s.stored[h.regrants.source]; record != nil {
			keys = append(keys, aclPlace(h.regrants.key, contentOf(record)).slot)
		}
	}
	return keys
}

// noteACL is for a key that keeps its content, but changes its ACL to next. That needs a record only if it may end a ticket.
func (s *state) noteACL(bucket, key string, old object.Version, next string) {
	if !object.KeepsReaders(old.ACL, next) {
		s.noteRegrant(bucket, key, old.Content, s.head.Number+1)
	}
}

// noteStagedCopy is for a copy that is being settled, since an intent may not write a shared record. The note is dated
// by the staging, if that is known: guests may have been shown the new ACL since.
func (s *state) noteStagedCopy(in *Intent) {
	if content := in.Blobs[0].Content; len(in.dropped) == 0 || in.dropped[0].Content != content {
		s.noteRegrant(in.Bucket, in.Key, content, cmp.Or(in.entry, s.head.Number+1))
	}
}

func (s *state) noteRegrant(bucket, key string, content stripe.ContentID, entry uint64) {
	s.raiseRank(aclPlace(versionKey(bucket, key), content), entry)
}

// Grants is what one read tells of the ACL that a key has, or had, with some content.
type Grants struct {
	Entry uint64 // the last one applied
	// Current is the ACL, or nil if the key no longer has that content.
	Current *string
	// Changed is the last entry that may have taken a reader out of it, or 0.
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
