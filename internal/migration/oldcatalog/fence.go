package oldcatalog

import (
	"crypto/sha256"
	"reflect"
	"strconv"

	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// fenceSpan is for how many entries a Wanted stays good, and so for how long a Began must be
// kept. A command that comes later is refused like one that was overtaken. The busiest log takes
// 10 s for so many, which is longer than a gateway waits for a commit. It is part of the format.
// See journal/abandoned-writes.md.
const fenceSpan = 1024

// Fence places a client's write among the others. Began and Wanted are numbers of entries.
type Fence struct {
	// Began is at least the last entry that had been applied when the request arrived.
	Began uint64
	// Wanted had been applied at a moment when the client was still waiting for the answer.
	Wanted uint64
	// Origin is set in every fence of format 3, even if the request said nothing of itself. A command
	// without one is from an older log, and is judged by the rules of its time.
	Origin *Origin
}

func (c Command) hasOrigin() bool { return c.Fence != nil && c.Fence.Origin != nil }

func codeFence(c *coder, f *Fence) {
	number(c, &f.Began)
	number(c, &f.Wanted)
	if f.Origin != nil {
		codeOrigin(c, f.Origin)
	}
}

// Subjects names what the command could undo, and what it could lose to one that comes late.
// A command without a fence has none.
func (c Command) Subjects() (undoes, makes []string) {
	switch {
	case c.Fence == nil:
		return nil, nil
	case !c.hasOrigin():
		return formerSubjects(c.Op)
	}
	undoes, makes = subjects(c.Op)
	if c.Fence.Origin.Guest {
		bucket, _ := target(c.Op)
		undoes = append(undoes, aclOf(bucket.Name))
	}
	return undoes, makes
}

func aclOf(bucket string) string { return bucketKey(bucket) + "/acl" }

// overtakeGuests makes a new ACL overtake every guest's command that was allowed by the old one, whenever
// it began. Its gateway then judges it again, and so a guest cannot undo its own removal.
func (s *state) overtakeGuests(op Op) {
	if o, sets := op.(SetBucket); sets && o.Settings.ACL != nil && s.third {
		s.raise([]string{beganKey(s.head.Number, aclOf(o.Bucket.Name))}, recent{began: s.head.Number})
	}
}

// subjects adds, to those of format 2, what an op does not change but goes by. A late Copy must not
// take a source that was written since, nor a late DeleteBucket a bucket that was emptied since.
func subjects(op Op) (undoes, makes []string) {
	undoes, makes = formerSubjects(op)
	deletesIn := func(b object.BucketRef) string { return versionKey(b.Name, "") } // no key is empty
	switch o := op.(type) {
	case Copy:
		undoes = append(undoes, versionKey(o.Source.From.Name, o.Source.FromKey))
	case Delete:
		makes = append(makes, deletesIn(o.Bucket))
	case DeleteBucket:
		undoes = append(undoes, deletesIn(o.Bucket))
	case ChangeLinked:
		makes = []string{linkKey(o.Name)}
		undoes = makes
	}
	return undoes, makes
}

// formerSubjects are the things that an op changes. What it undoes and what it makes
// differ where it ends an upload or a bucket, along with what is in it.
func formerSubjects(op Op) (undoes, makes []string) {
	key := func(b object.BucketRef, key string) []string { return []string{versionKey(b.Name, key)} }
	part := func(id string, number int) string { return partKeys + id + "/" + strconv.Itoa(number) }
	anyPart := func(id string) string { return partKeys + id }
	switch o := op.(type) {
	case Put:
		makes = key(o.Bucket, o.Version.Key)
	case Copy:
		makes = key(o.Bucket, o.Key)
	case SetObject:
		makes = key(o.Bucket, o.Key)
	case Delete:
		makes = key(o.Bucket, o.Key)
	case CreateBucket:
		makes = []string{bucketKey(o.Bucket.Name)}
	case SetBucket:
		makes = []string{bucketKey(o.Bucket.Name)}
	case DeleteBucket:
		return []string{bucketKey(o.Bucket.Name), uploadsOf(o.Bucket.Name)}, []string{bucketKey(o.Bucket.Name)}
	case CreateUpload:
		return nil, []string{uploadsOf(o.Bucket.Name)}
	case AnnouncePart:
		return formerSubjects(PutPart(o))
	case PutPart:
		return []string{part(o.ID, o.Part.Number)}, []string{part(o.ID, o.Part.Number), anyPart(o.ID), uploadsOf(o.Bucket.Name)}
	case Complete:
		return append(key(o.Bucket, o.Version.Key), anyPart(o.ID)), key(o.Bucket, o.Version.Key)
	case Abort:
		return []string{anyPart(o.ID)}, nil
	}
	return makes, makes
}

// beganAround is the prefix of the records of the span that a position lies in.
// They are grouped so that they can be cleared by ranges.
func beganAround(position uint64) string { return beganKeys + ordered(position/fenceSpan) }

// beganKey names the record of a subject's commands that began in the same span as position.
func beganKey(position uint64, subject string) string {
	sum := sha256.Sum256([]byte(subject))
	return beganAround(position) + string(sum[:16])
}

// fenceKeys returns the records that could refuse the command, and those that it raises.
func (c Command) fenceKeys() (checked, raised []string) {
	f := c.Fence
	undoes, makes := c.Subjects()
	for _, subject := range undoes {
		checked = append(checked, beganKey(f.Wanted, subject), beganKey(f.Wanted+fenceSpan, subject))
	}
	for _, subject := range makes {
		raised = append(raised, beganKey(f.Began, subject))
	}
	return checked, raised
}

// recent is what the catalog keeps of the commands on one subject that began in one span.
type recent struct {
	began    uint64 // the greatest
	replaced uint64 // the greatest of the plain writes that took effect, or 0
}

func codeRecent(c *coder, r *recent) {
	number(c, &r.began)
	number(c, &r.replaced)
}

// isPlainWrite reports whether op replaces whatever its key holds.
func isPlainWrite(op Op) bool {
	switch o := op.(type) {
	case Put:
		return reflect.ValueOf(o.If).IsZero()
	case Delete:
		return reflect.ValueOf(o.If).IsZero() && o.BucketStamp == 0
	}
	return false
}

// broughtBy returns the blobs that nothing will name if op is not applied.
func broughtBy(op Op) []stripe.Blob {
	switch o := op.(type) {
	case Put:
		return o.Version.Blobs
	case PutPart:
		return blobsOf(o.Part)
	}
	return nil
}

// isHarmless reports whether op is a Put that is bound to be refused, or a Delete that finds no version.
func (s *state) isHarmless(op Op) bool {
	switch o := op.(type) {
	case Put:
		_, err := s.replaceable(o.Bucket, o.Version.Key, o.If)
		return err != nil
	case Delete:
		_, err := s.existing(o.Bucket, o.Key)
		return err != nil
	}
	return false
}

// perform applies a command's op, unless it has been overtaken.
func (s *state) perform(c Command) error { return s.unlessOvertaken(c, c.Op.apply) }

func (s *state) unlessOvertaken(c Command, apply func(*state) error) error {
	s.third = c.hasOrigin()
	s.notesACL = c.NotesACL
	s.datedAfter = c.DatedAfter
	if c.Fence == nil {
		return apply(s)
	}
	if s.isSuperseded(c) {
		s.release(broughtBy(c.Op))
		return object.ErrSuperseded
	}
	s.noteOrigin(c)
	if s.outlived(c.Fence.Wanted) {
		return object.ErrOvertaken
	}
	checked, raised := c.fenceKeys()
	plain := isPlainWrite(c.Op)
	if others, found := s.latest(checked); found && others.began >= c.Fence.Wanted && !s.isHarmless(c.Op) {
		if !plain || others.replaced <= c.Fence.Began {
			return object.ErrOvertaken
		}
		s.giveWay(c.Op)
		return nil
	}
	// A refused op is noted too, since it may be acknowledged: creating a bucket again is.
	err := apply(s)
	own := recent{began: c.Fence.Began}
	if plain && err == nil {
		own.replaced = c.Fence.Began
	}
	s.raise(raised, own)
	s.overtakeGuests(c.Op)
	return err
}

// giveWay acknowledges a plain write as made just before the one that overtook it.
func (s *state) giveWay(op Op) {
	s.release(broughtBy(op))
	if put, isPut := op.(Put); isPut && s.third {
		s.dateReplaced(put)
	}
}

func (s *state) outlived(position uint64) bool { return position+fenceSpan <= s.head.Number }

func (r recent) join(other recent) recent {
	return recent{began: max(r.began, other.began), replaced: max(r.replaced, other.replaced)}
}

// latest joins the records at keys, and reports whether there are any.
func (s *state) latest(keys []string) (all recent, found bool) {
	for _, key := range keys {
		if r := load(s, key, codeRecent); r != nil {
			all = all.join(*r)
			found = true
		}
	}
	return all, found
}

func (s *state) raise(keys []string, own recent) {
	if s.outlived(own.began) {
		return // whatever it could overtake is refused for its age
	}
	for _, key := range keys {
		known, _ := s.latest([]string{key})
		s.put(key, encode(known.join(own), codeRecent))
	}
}

// forgetOutlived clears the records that can overtake nothing any more. It is called after each
// entry, and works through a span by the first byte of its hashes, so that no step is large.
func (s *state) forgetOutlived() {
	now := s.head.Number
	if now%receiptSweep != 0 || now < 2*fenceSpan {
		return
	}
	upTo := byte(now % fenceSpan * 256 / fenceSpan)
	s.clear(keyRange{beganAround(0), beganAround(now-2*fenceSpan) + string([]byte{upTo})})
}
