package catalog

// What the judges of level 0 may have left behind.
//
// Those of 505ead59 put no name in their entries. So one could resolve an intent, and answer its client, while another's
// entry that cancels it was on its way. The tables then kept the write without counting it, and the log lacked it.
//
//   - If a checkpoint has saved the write, a rebuild counts it (recount.go).
//   - Otherwise nothing says whether the write was acknowledged. Cancellations finds those that may have been,
//     and a rebuild puts their keys in doubt.

import (
	"context"
	"slices"
	"strings"
	"time"

	"mayfly/internal/metadata/catalog/codec"
	"mayfly/internal/object"
)

// Nameless reports whether the entry changes records without giving its judge's name.
func (e *Entry) Nameless() bool { return len(e.Writes) > 0 && len(e.writesIn(under(judgeKeys))) == 0 }

// Cancellations follows a replay, and finds the writes that a nameless judge cancelled although another may have resolved them.
//
// The judge never saw the intent's entry applied, and the writer was never heard of again. A write that
// a later entry has outdated no longer matters.
type Cancellations struct {
	open      map[string]loggedIntent // by their keys
	cancelled []loggedIntent
}

type loggedIntent struct {
	*Intent
	buckets []object.BucketRef // that its entry found
	// read says that a later version has its content, so it had been resolved. replaced says that its key has changed since.
	read, replaced bool
	// chained is the last entry that is known to be its canceller's.
	chained uint64
	// unmetIn is the entry that cancelled it, while that may be a withdrawal: none of its commands can have met the intent.
	unmetIn uint64
}

// NewCancellations has seen no entry.
func NewCancellations() *Cancellations { return &Cancellations{open: map[string]loggedIntent{}} }

// Note takes the entries that follow a position.
func (f *Cancellations) Note(at Position, entries []Entry) error {
	for _, e := range entries {
		if e.Previous == at.Hash {
			if err := f.note(e); err != nil {
				return err
			}
		}
		at = at.After(e)
	}
	return nil
}

func (f *Cancellations) note(e Entry) error {
	f.cancelled = slices.DeleteFunc(f.cancelled, func(in loggedIntent) bool { return e.changes(intentKey(in.ID)) }) // by KeepAside
	for _, p := range e.writesIn(under(intentKeys)) {
		in, open := f.open[p.Key]
		switch {
		case p.Value == nil:
			delete(f.open, p.Key)
			if open && e.Nameless() && e.Applied < in.entry {
				in.chained = e.Number
				if !e.mayHaveMet(in) {
					in.unmetIn = e.Number
				}
				f.cancelled = append(f.cancelled, in)
			}
		case !open && e.Nameless():
			staged, err := codec.Decode(slices.Clone(p.Value), codeIntent) // so as not to hold the whole entry
			if err != nil {
				return err
			}
			staged.entry = e.Number
			f.open[p.Key] = loggedIntent{Intent: &staged, buckets: e.Buckets}
		}
	}
	for i := range f.cancelled {
		f.cancelled[i].follow(e)
	}
	f.cancelled = slices.DeleteFunc(f.cancelled, e.outdates)
	return nil
}

// mayHaveMet reports whether a command of the entry may have conflicted with an intent. A refused one does not show what it wanted.
func (e *Entry) mayHaveMet(w loggedIntent) bool {
	return slices.ContainsFunc(e.Verdicts, func(v Verdict) bool { return v.Result.Refusal != 0 }) ||
		slices.ContainsFunc(e.Buckets, func(b object.BucketRef) bool { return slices.Contains(w.buckets, b) }) ||
		slices.ContainsFunc(e.Writes, func(p Pair) bool { return strings.Contains(bucketKeys+condemnedKey, p.Key[:1]) })
}

// DropWithdrawn forgets the writes that their gateways gave up, as when a client hangs up. Those are the ones that no command
// has met, and whose cancellation the bucket had too soon for them to be stale. dateOf gives the bucket's date of an entry, or zero.
func (f *Cancellations) DropWithdrawn(dateOf func(entry uint64) (time.Time, error)) error {
	var left []loggedIntent
	for _, in := range f.cancelled {
		withdrawn, err := in.wasWithdrawn(dateOf)
		if err != nil {
			return err
		}
		if !withdrawn {
			in.unmetIn = 0 // so that the bucket is asked once
			left = append(left, in)
		}
	}
	f.cancelled = left
	return nil
}

func (w *loggedIntent) wasWithdrawn(dateOf func(entry uint64) (time.Time, error)) (bool, error) {
	at := w.versionWrite()
	if at < 0 || w.unmetIn == 0 || w.read {
		return false, nil
	}
	v, err := codec.Decode(w.writes[at].Value, codeVersion)
	if err != nil {
		return false, err
	}
	staged, err := dateOf(w.entry)
	if err != nil {
		return false, err
	}
	cancelled, err := dateOf(w.unmetIn)
	// Either date of the intent can be too late: its entry's if that was held up, and its version's if the key's is ahead.
	age := max(cancelled.Sub(staged), cancelled.Sub(v.Modified))
	return !cancelled.IsZero() && age < StaleAfter/2, err // any date may be a second off
}

func (w *loggedIntent) follow(e Entry) {
	if e.Number == w.chained+1 && e.Applied < w.chained { // a new judge begins at an entry that has been applied
		w.chained = e.Number
	}
	hasItsContent := func(p Pair) bool { return p.Value != nil && contentOf(p.Value) == w.Blobs[0].Content }
	ownsContent := !w.shares && w.versionWrite() >= 0
	w.read = w.read || ownsContent && slices.ContainsFunc(e.writesIn(under(versionKeys)), hasItsContent)
	w.replaced = w.replaced || e.changes(versionKey(w.Bucket, w.Key))
}

// ofUpload returns the writes with which an intent changes or closes its upload.
func (in *Intent) ofUpload() []Pair {
	return slices.DeleteFunc(slices.Clone(in.writes), func(p Pair) bool { return p.Key == versionKey(in.Bucket, in.Key) })
}

// outdates reports whether nothing is left to do for a write after this entry, as when that settles it or commits it plainly.
func (e *Entry) outdates(w loggedIntent) bool {
	switch {
	case slices.ContainsFunc(w.ofUpload(), func(p Pair) bool { return e.changes(p.Key) }):
		return true
	case w.read && !w.Fresh:
		return false // a Complete, whose upload is open and has the bytes of a version
	case !w.read && w.chained == e.Number && e.Applied >= w.entry: // its judge has kept its place, so there was no other
		return true
	case !w.read && e.changes(w.First.receiptKey()): // a Recall, so its client had no answer
		return true
	case w.replaced, w.Fresh && slices.Contains(e.released(), w.Blobs[0]):
		return true
	}
	record, changed := e.lookup(bucketKey(w.Bucket))
	b, err := codec.Decode(record, skimBucket)
	return changed && (err != nil || !slices.Contains(w.buckets, b.BucketRef)) // a deletion has no record
}

func (e *Entry) changes(key string) bool {
	_, changed := e.lookup(key)
	return changed
}

// Found returns the writes that would have made a version.
func (f *Cancellations) Found() (found []Intent) {
	for _, in := range f.cancelled {
		if !in.replaced && in.versionWrite() >= 0 {
			found = append(found, *in.Intent)
		}
	}
	return found
}

// KeptAside is a cancelled write that may have been acknowledged.
type KeptAside struct {
	Bucket, Key string
	// InDoubt says that the key is now. It is not for a write that was settled, a part, or a PUT whose bytes are not there.
	InDoubt bool
}

// KeepAside makes the next entry for a catalog that has no leader, or returns no bytes if no cancellation was found.
// The entry deals with one: it settles a write that is known to have been resolved, and otherwise puts its key in doubt.
func (f *Cancellations) KeepAside(ctx context.Context, c *Catalog, at Head, isWhole func(context.Context, *Intent) (bool, error)) (KeptAside, []byte, error) {
	if len(f.cancelled) == 0 {
		return KeptAside{}, nil, nil
	}
	in := f.cancelled[0]
	whole, err := isWhole(ctx, in.Intent)
	if err != nil {
		return KeptAside{}, nil, err
	}
	kept := KeptAside{Bucket: in.Bucket, Key: in.Key}
	_, data, err := c.NewJudge(at).Decide(ctx, []Command{{ID: NewCommandID(at.Number), Op: keepAside{in, whole, &kept}}})
	return kept, data, err
}

// keepAside is never sent.
type keepAside struct {
	in    loggedIntent
	whole bool
	kept  *KeptAside
}

func (o keepAside) code(*codec.Coder) Op { return o }
func (o keepAside) scope() scope         { return scope{} }

func (o keepAside) apply(s *state) error {
	in := o.in
	s.put(intentKey(in.ID), nil) // so that no later replay finds it again
	at := in.versionWrite()
	switch {
	case in.read && in.replaced: // or an abort would release the bytes of its copies
		s.settle(&Intent{Bucket: in.Bucket, clears: in.clears, writes: in.ofUpload(), parts: in.parts})
	case in.read && o.whole:
		s.settle(in.Intent)
	case at < 0:
	case !in.Fresh:
		s.doubtWithoutIt(in.Intent)
		o.kept.InDoubt = true
	case o.whole && s.admit(in.Blobs, s.head.Horizon) == nil: // tables that held the write would have kept its bytes
		s.settleInDoubt(in.Intent)
		o.kept.InDoubt = true
	}
	return nil
}

// doubtWithoutIt is settleInDoubt for a copy or a Complete, which gets no candidate: its bytes are its source's or its upload's.
func (s *state) doubtWithoutIt(in *Intent) {
	key := versionKey(in.Bucket, in.Key)
	if old := load(s, key, codeVersion); old != nil {
		s.putCandidate(in.Bucket, in.Key, *old)
	}
	placeholder := placeholderFor(in.Key, parse(s, in.writes[in.versionWrite()], codeVersion))
	s.settle(&Intent{
		Bucket: in.Bucket, writes: []Pair{{key, codec.Encode(placeholder, codeVersion)}},
		objects: 1, bytes: placeholder.Size, growth: amountOf(&placeholder),
	})
}
