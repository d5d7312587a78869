package catalog

// How a change of a version's ACL is remembered after that version is gone.
//
// A guest's download outlives its key, but must end with its grant. Once the key has been deleted or replaced, no ACL
// is left to say which of the two happened. So the catalog keeps the entry at which each key and content may
// last have lost a reader, and who could still read then, in a table like those of origin.go. No op's outcome depends on
// that table. It holds three kinds of names:
//
//   - a note, for a key and content;
//   - right behind it, a mark for the ACL that the change left, unless that was private;
//   - in any slot, one for each reader of the ACL with a given mark.
//
// Whatever the table forgets can only end a ticket.
//
// See journal/bugs/guest-ticket-revived.md.

import (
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

// noteACL is for a key that keeps its content, but changes its ACL to next. That needs a record only if it may end a ticket,
// or adds to the readers of an earlier record.
func (s *state) noteACL(bucket, key string, old object.Version, next string) {
	if !object.KeepsReaders(old.ACL, next) || s.staging == nil && next != old.ACL && s.isNoted(bucket, key, old.Content) {
		s.noteRegrant(bucket, key, old.Content, next)
	}
}

func (s *state) isNoted(bucket, key string, content stripe.ContentID) bool {
	note := aclPlace(versionKey(bucket, key), content)
	return note.rankIn(s.slotOf(note)) > 0
}

// noteStagedCopy is for a copy that is being settled, since an intent may not write a shared record.
func (s *state) noteStagedCopy(in *Intent) {
	content := in.Blobs[0].Content
	if len(in.dropped) > 0 && in.dropped[0].Content == content && !s.isNoted(in.Bucket, in.Key, content) {
		return // noteACL has judged it
	}
	for _, p := range in.writes {
		if p.Key == versionKey(in.Bucket, in.Key) {
			v, err := codec.Decode(p.Value, skimVersion)
			s.check(err)
			s.noteRegrant(in.Bucket, in.Key, content, v.ACL)
		}
	}
}

// noteRegrant moves the note to the end of its slot, and adds the new ACL's mark and readers.
func (s *state) noteRegrant(bucket, key string, content stripe.ContentID, acl string) {
	entry := s.head.Number + 1
	note := aclPlace(versionKey(bucket, key), content)
	mark := placeOf(aclKeys, 1+uint64(len(acl)), acl+string(content[:])+versionKey(bucket, key)).name
	readers := readerPlaces(note, mark, object.ReadersOf(acl))
	s.prefetch(slotsOf(readers))
	for _, p := range readers {
		s.raiseRank(p, entry)
	}
	slot := slices.DeleteFunc(s.slotOf(note), func(r ranked) bool { return r.name == note.name || r.name == mark })
	slot = append(slot, ranked{note.name, entry})
	if acl != "" {
		slot = append(slot, ranked{mark, entry})
	}
	s.put(note.slot, codec.Encode(slot[max(0, len(slot)-slotDepth):], codeSlot))
}

// readerPlaces depend on the note too, since what follows the note of a private ACL may be the mark of another key's.
func readerPlaces(note place, mark [8]byte, readers []object.Grant) (places []place) {
	for _, g := range readers {
		places = append(places, placeOf(aclKeys, 1, fmt.Sprintf("%x%x%q%q", note.name, mark, g.Account, g.Group)))
	}
	return places
}

// Grants is what the catalog knows of the readers that a key has, or had, with some content.
type Grants struct {
	Entry uint64 // the last one applied
	// Unchanged means that the version is gone, and lost no reader after the given entry. Readers is then empty.
	Unchanged bool
	// Readers are those of the given ones whom its last known ACL lets read.
	Readers []object.Grant
}

// Grants asks about some readers, each as a grant of object.Read. It works even if the key or its bucket is gone.
func (c *Catalog) Grants(ctx context.Context, bucket, key string, content stripe.ContentID, since uint64, asked []object.Grant) (Grants, error) {
	note := aclPlace(versionKey(bucket, key), content)
	snapshot, records, err := c.read(ctx, versionKey(bucket, key), note.slot)
	if err != nil {
		return Grants{}, err
	}
	g := Grants{Entry: snapshot.Head.Number}
	if records[0] != nil && contentOf(records[0]) == content {
		v, err := codec.Decode(records[0], skimVersion)
		g.Readers = slices.DeleteFunc(object.ReadersOf(v.ACL), func(r object.Grant) bool { return !slices.Contains(asked, r) })
		return g, err
	}
	slot, err := parseSlot(note.slot, records[1])
	if err != nil || since > g.Entry { // a restored log may be shorter
		return g, err
	}
	g.Unchanged = note.latestPossibleIn(slot) <= since
	at := slices.IndexFunc(slot, func(r ranked) bool { return r.name == note.name })
	if g.Unchanged || at < 0 || at+1 == len(slot) {
		return g, nil
	}
	// A second read is safe, since the readers of one ACL never change.
	places := readerPlaces(note, slot[at+1].name, asked)
	slots, err := c.readSlots(ctx, places)
	for i, slot := range slots {
		if places[i].rankIn(slot) > 0 {
			g.Readers = append(g.Readers, asked[i])
		}
	}
	return g, err
}
