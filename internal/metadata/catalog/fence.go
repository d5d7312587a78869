package catalog

// How a write that its client has given up is kept from undoing a later one.
//
// A command can be delayed for any time on its way to the log: its gateway may be paused, or cut
// off. Meanwhile its client is told 503, repeats the write elsewhere, and goes on to delete the
// key. If the first copy were applied after that, the key would be back.
//
// So a client's command carries a Fence of two log positions. Began is read after its request
// arrived. Wanted is read before the client is last known to have been waiting for the answer.
// If write A is given up, and write B is sent after that, then these happen in this order:
//
//	A reads Wanted, A's client is seen waiting, it gives up, B is sent, B reads Began.
//
// Positions never go back, so B.Began >= A.Wanted. The catalog therefore keeps, for each key, the
// greatest Began of the commands that it has judged, and a command whose Wanted is not above it
// has been overtaken, and does nothing. For example:
//
//  1. At position 100, A is a PUT with {Began: 100, Wanted: 100}. Its gateway is paused.
//  2. The client gives up, and sends B, a DELETE, with {100, 100}. Entry 101 applies it.
//  3. The gateway wakes, and A arrives in entry 102. It has been overtaken.
//
// Two writes that are merely concurrent can look the same, and both must succeed. So can A and B
// in the other order: had A reached the log first, B would have been the one overtaken. The log
// cannot tell these cases apart, so the loser gets ErrOvertaken. Its gateway reads a new Wanted,
// asks again whether its client is waiting, and sends the op again. Began stays as it was, so
// losers do not overtake each other at their second try.
//
// Two kinds of losers are spared that second commit:
//
//   - A PUT whose condition fails, or a DELETE of an absent key, can undo nothing. It is judged
//     as usual.
//   - A plain write is a PUT or DELETE without a condition. If another plain write with a strictly
//     greater Began has taken effect, the loser is acknowledged and changes nothing. Nobody can
//     tell that from its having taken effect just before the other, which would have replaced it
//     whatever it was. This is Thomas's write rule. An equal Began is not enough, because the
//     other write may then be one that was given up before the loser was sent.
//
// store/commit.go is the sender's half. See journal/abandoned-writes.md.

import (
	"crypto/sha256"
	"slices"
	"strconv"

	"mayfly/internal/metadata/catalog/codec"
	"mayfly/internal/object"
)

// fenceSpan is for how many entries a Wanted stays good, and so for how long a Began must be
// kept. A command that comes later is refused like one that was overtaken. The busiest log takes
// 10 s for so many, which is longer than a gateway waits for a commit.
// See journal/abandoned-writes.md.
const fenceSpan = 1024

// RecordLife is after how many entries a command's receipt and its fence's records are all gone.
const RecordLife = max(CommandLife, 3*fenceSpan) + receiptSweep

// Fence places a client's write among the others. Began and Wanted are numbers of entries.
type Fence struct {
	// Began is at least the last entry that had been applied when the request arrived.
	Began uint64
	// Wanted had been applied at a moment when the client was still waiting for the answer.
	Wanted uint64
	Origin Origin
}

func codeFence(c *codec.Coder, f *Fence) {
	codec.Number(c, &f.Began)
	codec.Number(c, &f.Wanted)
	codeOrigin(c, &f.Origin)
}

// Subjects returns the command's subjects: what it could undo if it came late, and what a late command could undo of
// it. A command without a fence has none.
func (c Command) Subjects() (undoes, makes []string) {
	if c.Fence == nil {
		return nil, nil
	}
	sc := c.Op.scope()
	return c.Fence.undoes(sc), sc.makes
}

func (f *Fence) undoes(sc scope) []string {
	if f.Origin.Guest {
		return append(slices.Clip(sc.undoes), aclOf(sc.bucket))
	}
	return sc.undoes
}

// A subject is named by its record's key, or else by one of these.

func aclOf(bucket string) string              { return bucketKey(bucket) + "/acl" }
func deletesIn(bucket string) string          { return versionKey(bucket, "") } // no key is empty
func anyPartOf(upload string) string          { return partKeys + upload }
func partOf(upload string, number int) string { return partKeys + upload + "/" + strconv.Itoa(number) }

// overtakeGuests makes a new ACL overtake every guest's command that was allowed by the old one, whenever
// it began. Its gateway then judges it again, and so a guest cannot undo its own removal.
func (s *state) overtakeGuests(bucket string) {
	s.raise([]string{beganKey(s.head.Number, aclOf(bucket))}, recent{began: s.head.Number})
}

// beganAround is the prefix of the records of the span that a position lies in.
// They are grouped so that they can be cleared by ranges.
func beganAround(position uint64) string { return beganKeys + ordered(position/fenceSpan) }

// beganKey names the record of a subject's commands that began in the same span as position.
func beganKey(position uint64, subject string) string {
	sum := sha256.Sum256([]byte(subject))
	return beganAround(position) + string(sum[:16])
}

// keys returns the records that could refuse an op, and those that it raises.
func (f *Fence) keys(sc scope) (checked, raised []string) {
	for _, subject := range f.undoes(sc) {
		checked = append(checked, beganKey(f.Wanted, subject), beganKey(f.Wanted+fenceSpan, subject))
	}
	for _, subject := range sc.makes {
		raised = append(raised, beganKey(f.Began, subject))
	}
	return checked, raised
}

// recent is what the catalog keeps of the commands on one subject that began in one span.
type recent struct {
	began    uint64 // the greatest
	replaced uint64 // the greatest of the plain writes that took effect, or 0
}

func codeRecent(c *codec.Coder, r *recent) {
	codec.Number(c, &r.began)
	codec.Number(c, &r.replaced)
}

// replacer is a Put or a Delete: an op that may be spared a second commit.
type replacer interface {
	// isPlain reports whether it replaces whatever its key holds.
	isPlain() bool
	// isHarmless reports whether it is bound to change nothing.
	isHarmless(s *state) bool
	// giveWay is called instead of apply, if the op counts as made just before the write that overtook it.
	giveWay(s *state)
}

// perform applies a command's op, unless it has been overtaken.
func (s *state) perform(c preparedCommand) error {
	if c.Fence == nil {
		return c.Op.apply(s)
	}
	if s.isSuperseded(c.Fence.Origin) {
		s.release(c.brings)
		return object.ErrSuperseded
	}
	s.noteOrigin(c)
	if s.outlived(c.Fence.Wanted) {
		return object.ErrOvertaken
	}
	write, replaces := c.Op.(replacer)
	plain := replaces && write.isPlain()
	if others, found := s.latest(c.checked); found && others.began >= c.Fence.Wanted && !(replaces && write.isHarmless(s)) {
		if !plain || others.replaced <= c.Fence.Began {
			return object.ErrOvertaken
		}
		write.giveWay(s)
		return nil
	}
	// A refused op raises the fence too, since its client may still be told of a success, as when it creates its own
	// bucket again.
	err := c.Op.apply(s)
	own := recent{began: c.Fence.Began}
	if plain && err == nil {
		own.replaced = c.Fence.Began
	}
	s.raise(c.raised, own)
	return err
}

// mayBeLate reports whether perform could find a command superseded or overtaken.
func (s *state) mayBeLate(c preparedCommand) bool {
	others, found := s.latest(c.checked)
	return s.isSuperseded(c.Fence.Origin) || s.outlived(c.Fence.Wanted) || found && others.began >= c.Fence.Wanted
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
		s.put(key, codec.Encode(known.join(own), codeRecent))
	}
}

// forgetOutlived clears the records that can overtake nothing any more. It is called at each
// sweep, and works through a span by the first byte of its hashes, so that no step is large.
func (s *state) forgetOutlived(now uint64) {
	if now < 2*fenceSpan {
		return
	}
	upTo := byte(now % fenceSpan * 256 / fenceSpan)
	s.clear(Range{beganAround(0), beganAround(now-2*fenceSpan) + string([]byte{upTo})})
}
