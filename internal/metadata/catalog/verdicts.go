package catalog

// How a running catalog decides an intent. This is rule 3 of intents.go.
//
// A leader's entry can land in the bucket long after that leader has lost its place, and then still count. If it cancelled
// an intent that the next leader has resolved, an acknowledged write would be lost. So both verdicts go through raft first:
//
//   - To resolve an intent, a leader publishes its records. Readers see the write from then on.
//   - To cancel one, it publishes that the intent is void. Only then does it send the entry that logs this.
//
// Each publication compares the head, and raises Head.Verdicts. A leader expects the count at which its judge read the
// intents, plus its own publications. So it fails if any other verdict has come between, and then reads the intents anew.
//
// A new judge settles the intents that it finds resolved, and cancels the others. An intent can also be void before its own
// entry is applied. Raft keeps that verdict for as long as the cancelling entry can still land, and no judge stages the
// same command meanwhile.

import (
	"context"
	"errors"
	"slices"
	"time"

	"mayfly/internal/metadata/catalog/codec"
)

// void is the verdict that an intent will never be resolved.
type void struct {
	intent CommandID
	entry  uint64 // that is to log it
}

func codeVoids(c *codec.Coder, voids *[]void) {
	codec.List(c, voids, func(c *codec.Coder, v *void) {
		codeID(c, &v.intent)
		codec.Number(c, &v.entry)
	})
}

func (t *intents) isVoid(id CommandID) bool {
	return slices.ContainsFunc(t.voids, func(v void) bool { return v.intent == id })
}

// forgetVoids drops the verdicts whose entries can no longer land, since their numbers have been applied.
func (t *intents) forgetVoids(applied uint64) {
	t.voids = slices.DeleteFunc(t.voids, func(v void) bool { return v.entry <= applied })
}

// Term is what a judge must know of the leader that it works for.
type Term struct {
	// OneTrip says that the bucket is at S3, and that the leader can have claims noted. See rule 6 of intents.go.
	OneTrip bool
}

// TakeOver returns the Judge of a new leader, whose first entry ends the catalog's intents.
// Its verdicts must be published at the snapshot's head, or at one to which its own entries and verdicts have led.
func (s *Snapshot) TakeOver(ctx context.Context, term Term) (*Judge, error) {
	j := s.catalog.NewJudge(s.Head)
	j.view.revision = s.revision
	j.level = Level
	j.intents.oneTrip = term.OneTrip
	return j, j.inherit(ctx)
}

// inherit reads what a new judge must know of the intents and promises, at its view's revision.
// Every commit waits meanwhile, so it makes few calls.
func (j *Judge) inherit(ctx context.Context) error {
	s := newState(ctx, j.view)
	s.prescanNeighbours(under(missingKeys), under(intentKeys))
	for _, p := range s.all(intentKeys) {
		j.intents.add(parse(s, p, codeIntent))
	}
	s.prescanNeighbours(under(voidsKey), under(promiseKeys))
	for _, p := range s.all(voidsKey) {
		j.intents.voids = *parse(s, p, codeVoids)
	}
	for _, p := range s.all(promiseKeys) {
		j.promised = append(j.promised, parse(s, p, codePromised).asPromised())
	}
	if s.err != nil {
		return s.err
	}
	// The missing keys are records, which a lost part of the checkpoint can hide. They only inform the operator, so the
	// judge does without them. It never does without the rest.
	j.intents.missing = s.readMissing()
	if errors.Is(s.err, ErrUnreadable) {
		return nil
	}
	return s.err
}

// IntentVerdict is the changes by which raft learns what has become of some intents.
type IntentVerdict struct {
	changes Entry
	// NeedsNote says that it resolves a version whose claim the log lacks. The members must note that claim first.
	NeedsNote bool
}

// Resolve resolves an intent whose bytes are in the bucket. applied is the last entry that will be published before the
// verdict. It returns false if the intent cannot be resolved. Otherwise the caller must publish the verdict
// before it applies any entry that the judge makes afterwards, or else drop the judge.
func (j *Judge) Resolve(id CommandID, applied uint64) (IntentVerdict, bool) {
	in := j.intents.byID[id]
	if in == nil || in.entry == 0 || in.entry > applied || in.State == Resolved {
		return IntentVerdict{}, false
	}
	needsNote := in.State != Claimed && in.versionWrite() >= 0
	in.State = Resolved
	in.due = time.Now().Add(settleWithin)
	return IntentVerdict{Entry{Clears: in.clears, Writes: append(slices.Clip(in.writes), in.record())}, needsNote}, true
}

// Voids returns the verdict on the intents that the judge's last entry cancels, or nil if it cancels none.
// A leader must publish that verdict before it sends the entry to the bucket.
func (j *Judge) Voids() *IntentVerdict {
	if len(j.intents.voids) == j.earlierVoids {
		return nil
	}
	return &IntentVerdict{changes: Entry{Writes: []Pair{{voidsKey, codec.Encode(j.intents.voids, codeVoids)}}}}
}

// PublishVerdicts gives verdicts to a catalog whose head is at, and otherwise returns ErrConflict. It returns the new head,
// which has the same position.
func (c *Catalog) PublishVerdicts(ctx context.Context, at Head, verdicts []IntentVerdict) (Head, error) {
	var changes []Entry
	for _, v := range verdicts {
		changes = append(changes, v.changes)
	}
	for len(changes) > 0 {
		next := at
		next.Verdicts++
		count := fitBatch(changes)
		batch := Batch{If: at.guard(), Writes: []Pair{{headKey, next.record()}}}
		for _, e := range changes[:count] {
			batch.add(e)
		}
		if err := c.kv.Write(ctx, batch); err != nil {
			return at, err
		}
		at, changes = next, changes[count:]
	}
	return at, nil
}

// Ends reports whether the entry settles or cancels an intent.
func (e *Entry) Ends(intent CommandID) bool {
	record, changed := e.lookup(intentKey(intent))
	return changed && record == nil
}

// mostEndingEntries bounds the memory of one call of EndIntents.
const mostEndingEntries = 32

// EndIntents makes the next entries for a catalog that has no leader, and their bytes. It makes none if that has no intents.
// The entries settle those that decide marks as Resolved or Doubtful, and cancel the others. They may not have room for all.
func (c *Catalog) EndIntents(ctx context.Context, at Head, decide func([]*Intent) error) (entries []Entry, sealed [][]byte, _ error) {
	j := c.NewJudge(at)
	if _, err := j.view.get(ctx, nil); err != nil {
		return nil, nil, err
	}
	if err := j.inherit(ctx); err != nil || len(j.intents.all) == 0 {
		return nil, nil, err
	}
	if err := decide(j.intents.all); err != nil {
		return nil, nil, err
	}
	for len(j.intents.all) > 0 && len(entries) < mostEndingEntries {
		entry, data, err := j.Decide(ctx, nil)
		if err != nil {
			return nil, nil, err
		}
		entries = append(entries, entry)
		sealed = append(sealed, data)
	}
	return entries, sealed, nil
}
