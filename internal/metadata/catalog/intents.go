package catalog

// How a write waits for the bucket once.
//
// A write needs two things to be durable: its bytes, and its entry in the log. A staged write sends both at
// the same time. So the entry may exist although the bytes do not, and it holds only an intent: what the write
// will change, if it is made. PUTs, parts, Completes and copies are all staged alike. The last two store
// no bytes, but must look for those that earlier requests have stored.
//
//	 5 ms  The body has passed its checks. Its gateway sends the segments, and a command with Stage set.
//	       The leader judges that like any other, but logs the changes as an intent. Readers ignore intents.
//	75 ms  The intent's entry is durable and published.
//	80 ms  The segments are durable, so the gateway asks the leader to resolve the intent. Two members sync a claim
//	       that the bytes were stored. The leader publishes the new version through raft, and the client is answered.
//	later  The next entry settles the intent: it logs the version, and releases the one before.
//
// So an acknowledged write has its intent and its bytes in the bucket, and a rebuild that finds both makes it.
// These rules keep that right. Package commitlog/intentmodel shows what goes wrong without each.
//
//  1. Any command that meets an unresolved intent cancels it, even one that changes nothing. So a write that
//     was given up undoes no later one, and an intent's changes still fit when it is resolved. A command that
//     asks to be staged is declined instead. A write that is cancelled or not staged is committed plainly.
//  2. A resolution takes effect ahead of the entries that are on their way, so it writes only the intent's own records.
//     Counts, shares and releases wait until it is settled, which comes before any later command is judged.
//  3. The first verdict in raft decides, whichever leader gave it. An intent is either resolved there or void there, and
//     no entry that cancels one leaves the leader before raft has it as void (verdicts.go).
//  4. A rebuild cannot know which intents were resolved. It gives its own verdicts, and logs them before it serves
//     (rebuild/intents.go).
//  5. All commands of one write have the same Command.First, under which its success leaves a receipt. So a
//     writer that does not know what became of its intent may always commit plainly.
//  6. A bucket that has lost a segment looks like one that never got it. So no version is resolved before a claim says
//     that its bytes were stored. On S3, the claim for a key that has no version goes into the members' notes. Any other
//     goes into the log (Claim), which takes a second trip. So not even the loss of a segment and of every disk brings
//     an older version back.
//
// See journal/staged-writes.md and journal/one-trip-for-new-keys.md.

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"mayfly/internal/metadata/catalog/codec"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

const (
	// MaxIntents bounds the open intents. It is low enough that one command can cancel all of them, and still fit a page
	// of its own writes in the entry.
	MaxIntents = mostWrites - object.MaxPage - 100
	// maxIntentBytes and maxIntentBlobs bound a rebuild's work. A larger write hardly notices one more trip.
	maxIntentBytes = 128 << 10
	maxIntentBlobs = 2000
	// settleWithin is how long a resolution waits to share an entry with other commands.
	settleWithin = 100 * time.Millisecond
	// StaleAfter is when an intent is cancelled, since its writer has probably died. A writer that is only slow then
	// commits plainly, which takes another trip.
	StaleAfter = 4 * time.Second
)

// Intent is a write that has been judged, and has not taken effect in the log yet.
type Intent struct {
	ID, First CommandID // those of its command; see Command.First
	State     IntentState
	// Bucket and Key are what it writes, for reports.
	Bucket, Key string
	// Blobs must be in the bucket, with this Encryption. Fresh says that the write stores them itself.
	Blobs      []stripe.Blob
	Encryption object.Encryption
	Fresh      bool
	// OneTrip says that the write gives a key its only version, and may be acknowledged with no claim in the log.
	OneTrip bool

	// A resolution makes these changes.
	clears []Range
	writes []Pair

	// Settling adds these.
	result                Result
	objects, bytes, parts int64         // changes to the head's totals
	growth                Amount        // the change to the accounts that quotas limit
	shares                bool          // one more version names Blobs, as after a copy
	dropped               []stripe.Blob // one version fewer names these
	released              []stripe.Blob

	// The rest is not stored, and is set only in the judge that staged it.
	entry          uint64
	due            time.Time // when the judge should end it, even if no command needs an entry
	reads, changes []string
	holders        []Holder // in whose accounts it needs room
}

// IntentState says what is known of an intent's bytes.
type IntentState uint8

// The states, in the order in which they are reached.
const (
	Open     IntentState = iota
	Claimed              // the log says that they were stored; see Claim
	Resolved             // readers have seen the write
	// Doubtful is never stored. It is a rebuild's verdict on a write that lacks bytes, and may or may not have been acknowledged.
	Doubtful
	// Missing is never stored either. It is a rebuild's verdict on a OneTrip write that lacks bytes, and whose
	// claim is in no member's notes. See missing.go.
	Missing
)

func intentKey(id CommandID) string { return intentKeys + ordered(id.Seen) + string(id.Nonce[:]) }

func (in *Intent) record() Pair { return Pair{intentKey(in.ID), codec.Encode(*in, codeIntent)} }

func codeIntent(c *codec.Coder, in *Intent) {
	codeID(c, &in.ID)
	codeID(c, &in.First)
	codec.Number(c, &in.State)
	c.Text(&in.Bucket)
	c.Text(&in.Key)
	codeEncryption(c, &in.Encryption)
	c.Flag(&in.Fresh)
	if c.Since(8) {
		c.Flag(&in.OneTrip)
	}
	codec.List(c, &in.clears, codeRange)
	codec.List(c, &in.writes, codePair)
	codeResult(c, &in.result)
	codec.Number(c, &in.objects)
	codec.Number(c, &in.bytes)
	codec.Number(c, &in.parts)
	codeAmount(c, &in.growth)
	c.Flag(&in.shares)
	codeAnyBlobs(c, &in.Blobs)
	codeAnyBlobs(c, &in.dropped)
	codeAnyBlobs(c, &in.released)
}

func codeEncryption(c *codec.Coder, e *object.Encryption) {
	c.Text(&e.Algorithm)
	c.Text(&e.KeyID)
}

// intents holds the intents that remain after a judge's last entry, indexed by the records that they read and change.
type intents struct {
	all      []*Intent // the oldest first
	byID     map[CommandID]*Intent
	readers  map[string]map[*Intent]bool
	changers map[string]*Intent

	oneTrip bool                 // a new key's claim may go into the members' notes, and need not be logged (rule 6)
	voids   []void               // cancelled intents whose cancelling entries may still land (verdicts.go)
	missing map[string]time.Time // see missing.go
}

func newIntents() *intents {
	return &intents{byID: map[CommandID]*Intent{}, readers: map[string]map[*Intent]bool{}, changers: map[string]*Intent{}}
}

func (t *intents) add(in *Intent) {
	t.all = append(t.all, in)
	t.byID[in.ID] = in
	for _, key := range in.reads {
		if t.readers[key] == nil {
			t.readers[key] = map[*Intent]bool{}
		}
		t.readers[key][in] = true
	}
	for _, key := range in.changes {
		t.changers[key] = in
	}
}

func (t *intents) remove(in *Intent) {
	at := slices.Index(t.all, in)
	t.all = slices.Delete(t.all, at, at+1)
	delete(t.byID, in.ID)
	for _, key := range in.reads {
		delete(t.readers[key], in)
		if len(t.readers[key]) == 0 {
			delete(t.readers, key)
		}
	}
	for _, key := range in.changes {
		delete(t.changers, key)
	}
}

// metBy returns an intent that changes what an op reads, or that has read what it may change, or nil.
func (t *intents) metBy(sc scope) *Intent {
	for _, key := range sc.reads {
		if in := t.changers[key]; in != nil {
			return in
		}
	}
	for _, key := range sc.changes {
		for in := range t.readers[key] {
			return in
		}
	}
	return nil
}

// stage opens an intent for a command that would take effect. It declines any other, and then changes nothing.
func (s *state) stage(h preparedCommand) Result {
	declined := Result{Stage: Declined}
	if h.Fence == nil || len(s.intents.all) >= MaxIntents || s.intents.metBy(h.scope) != nil || s.mayBeLate(h) {
		return declined
	}
	if s.intents.isVoid(h.ID) {
		return declined
	}
	in := &Intent{
		ID: h.ID, First: h.First, Bucket: h.bucket, Key: h.key, Blobs: h.brings, Encryption: h.Encryption, Fresh: len(h.brings) > 0,
		entry: s.head.Number + 1, due: time.Now().Add(StaleAfter), reads: append(slices.Clip(h.reads), horizonName), changes: h.changes,
		holders: s.holders(h.bucket),
	}
	before := s.head
	s.staging = in
	err := h.Op.apply(s)
	s.staging = nil
	in.result = s.success(h)
	in.objects = s.head.Objects - before.Objects
	in.bytes = s.head.Bytes - before.Bytes
	in.parts = s.head.Parts - before.Parts
	s.head = before
	keyIsNew := in.objects > 0
	in.OneTrip = s.intents.oneTrip && keyIsNew

	record := in.record()
	tooLarge := len(in.Blobs) > maxIntentBlobs || len(record.Value) > maxIntentBytes
	if err != nil || len(in.Blobs) == 0 || tooLarge || slices.ContainsFunc(in.writes, isShared) {
		return declined
	}
	// Record that this write has begun (recent.began), but not that it has replaced the key (recent.replaced). Otherwise an
	// older write could be acknowledged and dropped in favour of this intent, which may yet be cancelled. See fence.go.
	s.noteOrigin(h)
	s.raise(h.raised, recent{began: h.Fence.Began})
	s.put(record.Key, record.Value)
	s.intents.add(in)
	staged := in.result
	staged.Stage = Staged
	if in.OneTrip {
		staged.Stage = StagedForOneTrip
	}
	return staged
}

// isShared reports whether commands on other keys could change a record, which a resolution must therefore not write.
func isShared(p Pair) bool { return !strings.Contains(versionKeys+uploadKeys+partKeys, p.Key[:1]) }

// cancelIntentsMetBy cancels every intent that conflicts with an op. This is rule 1.
func (s *state) cancelIntentsMetBy(sc scope) {
	for in := s.intents.metBy(sc); in != nil; in = s.intents.metBy(sc) {
		s.endIntent(in)
	}
}

// endIntent removes an intent. It does not release its blobs, since the writer may go on to commit them plainly.
func (s *state) endIntent(in *Intent) {
	s.put(intentKey(in.ID), nil)
	s.intents.remove(in)
	if in.State != Resolved {
		s.intents.voids = append(s.intents.voids, void{in.ID, s.head.Number + 1})
	}
}

// settleIntents runs at the start of each entry. It settles the resolved intents, and cancels those that are stale or
// were inherited. It leaves some only if the entry is full, so no command is ever judged ahead of them.
func (s *state) settleIntents() {
	now := time.Now()
	ending := slices.DeleteFunc(slices.Clone(s.intents.all), func(in *Intent) bool { return in.State != Resolved && now.Before(in.due) })
	var keys, buckets []string
	for _, in := range ending {
		keys = append(keys, bucketKey(in.Bucket))
		buckets = append(buckets, in.Bucket)
		if in.shares {
			keys = append(keys, shareKey(in.Blobs[0].Content))
		}
		if len(in.dropped) > 0 {
			keys = append(keys, shareKey(in.dropped[0].Content))
		}
	}
	s.prefetch(keys)
	s.prefetch(s.accountsOf(buckets))
	for _, in := range ending {
		if s.size.full() {
			return
		}
		s.endIntent(in)
		switch in.State {
		case Resolved:
			s.settle(in)
		case Doubtful:
			s.settleInDoubt(in)
		case Missing:
			s.noteMissing(in)
		}
	}
}

// settleInDoubt puts the intent's key in doubt, as a salvage would: reads of the key fail, and both its old version and
// the new one are kept as candidates for it. A part is simply cancelled: a Complete names each part's ETag, so it cannot
// take the old one for the new.
func (s *state) settleInDoubt(in *Intent) {
	key := versionKey(in.Bucket, in.Key)
	at := in.versionWrite()
	if at < 0 {
		return
	}
	next := parse(s, in.writes[at], codeVersion)
	candidates := []*object.Version{next}
	var more Amount // than the write would have added
	if old := load(s, key, codeVersion); old != nil {
		candidates = []*object.Version{old, next}
		more.Bytes = old.Size
		in.dropped = nil
	}
	more.Objects = int64(len(candidates))
	for _, v := range candidates {
		s.putCandidate(in.Bucket, in.Key, *v)
	}
	placeholder := placeholderFor(in.Key, next)
	more.Bytes += placeholder.Size
	in.objects += more.Objects
	in.bytes += more.Bytes
	in.growth = in.growth.plus(more)
	in.writes[at].Value = codec.Encode(placeholder, codeVersion)
	in.result = Result{Refusal: object.ErrSuperseded} // or a writer that is still at work could commit the same bytes again
	s.settle(in)
}

func placeholderFor(key string, next *object.Version) object.Version {
	placeholder := object.Placeholder(key, next.Modified)
	placeholder.Completed = next.Completed
	placeholder.Born = next.Born
	placeholder.Rival = next.Rival
	placeholder.Stamp = next.Stamp
	return placeholder
}

// versionWrite returns the place among the intent's writes of its key's version, or -1 for a part.
func (in *Intent) versionWrite() int {
	return slices.IndexFunc(in.writes, func(p Pair) bool { return p.Key == versionKey(in.Bucket, in.Key) })
}

// putCandidate stores a private version under the first free name for a key's candidates, which it returns. It counts nothing.
func (s *state) putCandidate(bucket, key string, v object.Version) string {
	v.ACL = ""
	v.First = false
	for n := 1; ; n++ {
		if name := object.CandidatesOf(key) + strconv.Itoa(n); s.get(versionKey(bucket, name)) == nil { // as after an error
			s.put(versionKey(bucket, name), codec.Encode(v, codeVersion))
			return name
		}
	}
}

func (s *state) settle(in *Intent) {
	s.head.Stamp++
	for _, r := range in.clears {
		s.clear(r)
	}
	for _, p := range in.writes {
		s.put(p.Key, p.Value)
	}
	s.head.Objects += in.objects
	s.head.Bytes += in.bytes
	s.head.Parts += in.parts
	s.count(in.Bucket, in.growth)
	if in.shares {
		s.keep(in.Blobs[0].Content)
		s.noteStagedCopy(in)
	}
	s.release(in.released)
	s.drop(in.dropped)
	if in.versionWrite() >= 0 {
		s.forgetMissing(in.Bucket, in.Key)
	}
	s.conclude(in.First, in.result)
}

// conclude records a write's final result under its first id. Any later command of that write gets this result, and
// does nothing.
func (s *state) conclude(first CommandID, result Result) {
	if first != (CommandID{}) && !s.expired(first) { // an expired write is refused anyway, and no sweep would clear its receipt
		s.put(first.receiptKey(), codec.Encode(result, codeResult))
	}
}

// conclusion returns what conclude has recorded, or nil. An ordinary refusal is not final, since its writer may mend
// the cause and try again.
func (s *state) conclusion(first CommandID) *Result {
	if first == (CommandID{}) {
		return nil
	}
	if r := load(s, first.receiptKey(), codeResult); r != nil && r.Stage == 0 && (r.Refusal == 0 || r.Refusal == object.ErrSuperseded) {
		return r
	}
	return nil
}

// Due returns when the judge needs an entry even if no command comes, if it does at all.
func (j *Judge) Due() (due time.Time, ever bool) {
	if len(j.intents.all) == 0 {
		return time.Time{}, false
	}
	return slices.MinFunc(j.intents.all, func(a, b *Intent) int { return a.due.Compare(b.due) }).due, true
}

// PartIntent returns the record of an open intent for a part that its upload lacks. A migration
// makes one of each part whose bytes may not have arrived, and leaves the verdict to the rebuild.
func PartIntent(id CommandID, bucket string, u object.Upload, p object.Part) Pair {
	in := Intent{
		ID: id, Bucket: bucket, Key: u.Key, Blobs: BlobsOf(p), Encryption: u.Encryption(), Fresh: true,
		writes: []Pair{PartRecord(p.Blob.Content, p)}, parts: 1, growth: amountOfParts(p),
	}
	return in.record()
}

// Claim logs that the writer of an intent has seen all its bytes stored (rule 6). If a rebuild misses some, it then puts
// the key in doubt, so that an acknowledged write never gives way to the version before.
type Claim struct{ Intent CommandID }

// NeedsClaim reports whether a staged op makes a version. A part does not: if a rebuild cancels one that was
// acknowledged, its Complete fails.
func NeedsClaim(op Op) bool {
	_, isPart := op.(PutPart)
	return !isPart
}

func (o Claim) code(c *codec.Coder) Op { codeID(c, &o.Intent); return o }
func (o Claim) scope() scope           { return scope{} }

func (o Claim) apply(s *state) error {
	if in := s.intents.byID[o.Intent]; in != nil {
		in.State = Claimed
		return s.store(in.record())
	}
	return nil
}

// Withdraw cancels the intent of a write that has failed, unless it has been resolved. It only saves the wait for StaleAfter.
type Withdraw struct{ Intent CommandID }

func (o Withdraw) code(c *codec.Coder) Op { codeID(c, &o.Intent); return o }
func (o Withdraw) scope() scope           { return scope{} }

func (o Withdraw) apply(s *state) error {
	if in := s.intents.byID[o.Intent]; in != nil {
		s.endIntent(in)
	}
	return nil
}

// Recall decides the fate of the write that its Command.First names. A gateway sends it before it repeats another's
// write. If the write has taken effect, Recall gets that result. Otherwise it gets object.ErrSuperseded, and the write
// can never take effect.
type Recall struct{}

func (o Recall) code(*codec.Coder) Op { return o }
func (o Recall) scope() scope         { return scope{} }

func (o Recall) apply(s *state) error {
	for _, in := range slices.Clone(s.intents.all) {
		if in.First == s.first {
			s.endIntent(in)
		}
	}
	s.conclude(s.first, Result{Refusal: object.ErrSuperseded})
	return object.ErrSuperseded
}
