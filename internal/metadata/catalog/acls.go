package catalog

// How a change of a version's ACL is remembered after that version is gone.
//
// A guest's download outlives its key, but must end with its grant. Once the key has been deleted or replaced, no ACL
// is left to say which of the two happened. So the catalog keeps the entry at which each key and content may
// last have lost a reader, and who could still read then, in a table like those of origin.go. No op's outcome depends on
// that table. It holds four kinds of names:
//
//   - a note, for a key and content. A change of ACL also has one for its bucket and content, since a rename may have taken
//     the version away from the key that a ticket names;
//   - one for a key and content that a rename has taken away while it was shared. Without it, the bucket's note is of a copy;
//   - right behind a note, a mark for the ACL that the change left, unless that was private;
//   - in any slot, one for each reader of the ACL with a given mark, and the blobs that it let that reader have. An edit in
//     place keeps its content, and a grant of what is left must not give what was removed.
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

// aclPlace is that of a note. subject is the catalog's key of a version or of a bucket.
func aclPlace(subject string, content stripe.ContentID) place {
	return placeOf(aclKeys, 0, string(content[:])+subject)
}

func renamedPlace(versionKey string, content stripe.ContentID) place {
	return placeOf(aclKeys, 0, "renamed"+string(content[:])+versionKey)
}

// noteRename is for a version that leaves its key, but whose ACL can still be changed.
func (s *state) noteRename(bucket, from string, v *object.Version) {
	if v.ACL != "" && len(v.Blobs) > 0 {
		s.raiseRank(renamedPlace(versionKey(bucket, from), v.Content), s.head.Number+1)
	}
}

// regrant names two records of versions: the one whose ACL is set, and the one whose content it then has.
type regrant struct{ key, source string }

// aclSlotsOf lists the records that noteRegrant may read, once the commands' versions are known.
func (s *state) aclSlotsOf(commands []preparedCommand) (keys []string) {
	for _, h := range commands {
		if record := s.stored[h.regrants.source]; record != nil {
			keys = append(keys, aclPlace(h.regrants.key, contentOf(record)).slot, aclPlace(bucketKey(h.bucket), contentOf(record)).slot)
		}
	}
	return keys
}

// noteACL is for a key that keeps its content, but whose next version may have another ACL. That needs a note only if it may
// end a ticket, or adds to the readers of an earlier note.
func (s *state) noteACL(bucket, key string, old, next *object.Version) {
	for _, subject := range []string{versionKey(bucket, key), bucketKey(bucket)} {
		if !object.KeepsReaders(old.ACL, next.ACL) || s.staging == nil && next.ACL != old.ACL && s.isNoted(subject, old.Content) {
			s.noteRegrant(subject, next)
		}
	}
}

func (s *state) isNoted(subject string, content stripe.ContentID) bool {
	note := aclPlace(subject, content)
	return note.rankIn(s.slotOf(note)) > 0
}

// noteStagedCopy is for a copy that is being settled, since an intent may not write a shared record.
func (s *state) noteStagedCopy(in *Intent) {
	content, key := in.Blobs[0].Content, versionKey(in.Bucket, in.Key)
	keptContent := len(in.dropped) > 0 && in.dropped[0].Content == content
	at := in.versionWrite()
	if at < 0 || keptContent && !s.isNoted(key, content) {
		return // noteACL has judged it
	}
	v, err := codec.Decode(in.writes[at].Value, skimVersion)
	s.check(err)
	s.noteRegrant(key, &v)
	if keptContent && v.ACL != "" && s.isNoted(bucketKey(in.Bucket), content) {
		s.noteRegrant(bucketKey(in.Bucket), &v)
	}
}

// noteRegrant moves the note to the end of its slot, and adds the mark and the readers of v's ACL.
func (s *state) noteRegrant(subject string, v *object.Version) {
	entry := s.head.Number + 1
	note, bytes := aclPlace(subject, v.Content), stripe.NameOf(v.Blobs)
	mark := placeOf(aclKeys, 1+uint64(len(v.ACL)), v.ACL+string(bytes[:])+subject).name
	readers := readerPlaces(note, mark, bytes, object.ReadersOf(v.ACL))
	s.prefetch(slotsOf(readers))
	for _, p := range readers {
		s.raiseRank(p, entry)
	}
	slot := slices.DeleteFunc(s.slotOf(note), func(r ranked) bool { return r.name == note.name || r.name == mark })
	slot = append(slot, ranked{note.name, entry})
	if v.ACL != "" {
		slot = append(slot, ranked{mark, entry})
	}
	s.put(note.slot, codec.Encode(slot[max(0, len(slot)-slotDepth):], codeSlot))
}

// readerPlaces depend on the note too, since what follows the note of a private ACL may be the mark of another key's.
func readerPlaces(note place, mark [8]byte, bytes stripe.ContentID, readers []object.Grant) (places []place) {
	for _, g := range readers {
		places = append(places, placeOf(aclKeys, 1, fmt.Sprintf("%x%x%x%q%q", note.name, mark, bytes[:], g.Account, g.Group)))
	}
	return places
}

// Granted is some bytes that an ACL has let somebody read.
type Granted struct {
	Bucket, Key  string
	Blobs        []stripe.Blob    // those that are being read
	Version      stripe.ContentID // the stripe.NameOf all the version's blobs
	First, Entry uint64           // at which the ACL was first and last seen to admit the reader
}

// Grants is what the catalog knows of the readers that some bytes have, or had.
type Grants struct {
	Entry uint64 // the last one applied
	// Unchanged means that the version has left its key, and lost no reader after the given entry. Readers is then empty.
	Unchanged bool
	// Readers are those of the given ones whom its last known ACL lets read.
	Readers []object.Grant
}

// Grants asks about some readers, each as a grant of object.Read. It works even if the key or its bucket is gone.
func (c *Catalog) Grants(ctx context.Context, granted Granted, asked []object.Grant) (Grants, error) {
	key, content := versionKey(granted.Bucket, granted.Key), granted.Blobs[0].Content
	notes := []place{aclPlace(key, content), aclPlace(bucketKey(granted.Bucket), content)}
	renamed := renamedPlace(key, content)
	snapshot, records, err := c.read(ctx, key, notes[0].slot, notes[1].slot, renamed.slot)
	if err != nil {
		return Grants{}, err
	}
	g := Grants{Entry: snapshot.Head.Number}
	if records[0] != nil && contentOf(records[0]) == content {
		v, err := codec.Decode(records[0], skimVersion)
		if err != nil || hasRun(v.Blobs, granted.Blobs) {
			g.Readers = slices.DeleteFunc(object.ReadersOf(v.ACL), func(r object.Grant) bool { return !slices.Contains(asked, r) })
			return g, err
		}
	}
	if granted.Entry > g.Entry { // a restored log may be shorter
		return g, nil
	}
	if slot, err := parseSlot(renamed.slot, records[3]); err == nil && renamed.latestPossibleIn(slot) <= granted.First {
		notes = notes[:1]
	}
	g.Unchanged = true
	for i, note := range notes {
		slot, err := parseSlot(note.slot, records[1+i])
		if err == nil && note.latestPossibleIn(slot) > granted.Entry {
			g.Unchanged = false
			asked, err = c.notedReaders(ctx, note, slot, granted.Version, asked)
			g.Readers = asked
		}
		if err != nil {
			return Grants{}, err
		}
	}
	return g, nil
}

// hasRun reports whether some blobs follow each other among all.
func hasRun(all, some []stripe.Blob) bool {
	at := slices.Index(all, some[0])
	return at >= 0 && len(some) <= len(all)-at && slices.Equal(all[at:at+len(some)], some)
}

// notedReaders returns those of the asked ones whom the ACL of a note lets read a version's bytes.
func (c *Catalog) notedReaders(ctx context.Context, note place, slot []ranked, bytes stripe.ContentID, asked []object.Grant) (readers []object.Grant, _ error) {
	at := slices.IndexFunc(slot, func(r ranked) bool { return r.name == note.name })
	if at < 0 || at+1 == len(slot) || len(asked) == 0 {
		return nil, nil
	}
	// A second read is safe, since the readers of one ACL never change.
	places := readerPlaces(note, slot[at+1].name, bytes, asked)
	slots, err := c.readSlots(ctx, places)
	for i, slot := range slots {
		if places[i].rankIn(slot) > 0 {
			readers = append(readers, asked[i])
		}
	}
	return readers, err
}
