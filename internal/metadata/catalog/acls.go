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
	"slices"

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
		s.noteRegrant(bucket, key, old.Content, next, s.head.Number+1)
	}
}

// noteStagedCopy is for a copy that is being settled, since an intent may not write a shared record. The note is dated
// by the staging, if that is known: guests may have been shown the new ACL since.
func (s *state) noteStagedCopy(in *Intent) {
	content := in.Blobs[0].Content
	if len(in.dropped) > 0 && in.dropped[0].Content == content {
		return // noteACL has judged it
	}
	for _, p := range in.writes {
		if p.Key == versionKey(in.Bucket, in.Key) {
			v, err := codec.Decode(p.Value, skimVersion)
			s.check(err)
			s.noteRegrant(in.Bucket, in.Key, content, v.ACL, cmp.Or(in.entry, s.head.Number+1))
		}
	}
}

// noteRegrant moves the note to the end of its slot. If the new ACL is not private, its mark follows.
func (s *state) noteRegrant(bucket, key string, content stripe.ContentID, acl string, entry uint64) {
	p := aclPlace(versionKey(bucket, key), content)
	mark := MarkACL(bucket, key, content, acl)
	slot := s.slotOf(p)
	entry = max(entry, p.rankIn(slot))
	slot = slices.DeleteFunc(slot, func(r ranked) bool { return r.name == p.name || r.name == mark })
	slot = append(slot, ranked{p.name, entry})
	if acl != "" {
		slot = append(slot, ranked{mark, entry})
	}
	s.put(p.slot, codec.Encode(slot[max(0, len(slot)-slotDepth):], codeSlot))
}

// ACLMark stands for one ACL of one key and content.
type ACLMark = [8]byte

// MarkACL returns what Grants.ChangedTo is after a change to that ACL.
func MarkACL(bucket, key string, content stripe.ContentID, acl string) ACLMark {
	return placeOf(aclKeys, 1+uint64(len(acl)), acl+string(content[:])+versionKey(bucket, key)).name
}

// Grants is what one read tells of the ACL that a key has, or had, with some content.
type Grants struct {
	Entry uint64 // the last one applied
	// Current is the ACL, or nil if the key no longer has that content.
	Current *string
	// Changed is the last entry that may have taken a reader out of it, or 0.
	Changed uint64
	// ChangedTo is the mark of the ACL that this change left. If that is not known, it matches none.
	ChangedTo ACLMark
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
	if i := slices.IndexFunc(slot, func(r ranked) bool { return r.name == p.name }); i >= 0 && i+1 < len(slot) {
		g.ChangedTo = slot[i+1].name
	}
	return g, nil
}
