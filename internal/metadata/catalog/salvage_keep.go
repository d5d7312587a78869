package catalog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"

	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// This file holds what a Salvager does where no evidence is left. It takes the course that can be undone:
//
//   - A copy or a condition that rests on a key which a lost entry may have changed is left out.
//     Applying it could give a key bytes that it never had.
//   - A version that no key has in the end is kept in a bucket of its own, unless it is known to have
//     gone the first time too. A lost entry may have copied it, as the first half of a move.
//   - Lifecycle rules are removed, since a lost entry may have removed or narrowed them.

// longestKey is S3's limit.
const longestKey = 1024

// Stray is a version that a key may have had in the end, the first time.
type Stray struct {
	Bucket  object.Bucket
	Version object.Version
}

// Kept says where a Stray is now.
type Kept struct {
	From  string `json:"from"` // bucket/key
	To    string `json:"to"`
	Bytes int64  `json:"bytes"`
}

// risk is how an op's key stood before the op was judged.
type risk struct {
	record    []byte
	settled   bool
	unfounded bool // the op's outcome rests on something that is not known
}

// before is given a command, and the op that will be judged for it.
func (r *Salvager) before(s *state, c Command, op Op) risk {
	bucket, key := target(op)
	k := risk{record: s.get(versionKey(bucket.Name, key)), settled: r.settled[versionKey(bucket.Name, key)]}
	k.unfounded = r.trusted(c) == nil && !k.settled && !asksNothing(conditionOf(op))
	switch o := op.(type) {
	case Put:
		k.unfounded = k.unfounded && !r.conditionHeld(o)
	case Copy:
		k.unfounded = k.unfounded || !r.knowsSource(s, o, c)
	}
	return k
}

func (r *Salvager) isStored(s *state, v *object.Version) bool {
	stored, err := r.stored(s.ctx, v.Blobs)
	s.check(err)
	return stored
}

// after notes the strays that an op has made. It takes back, and reports, a change that was unfounded.
// The counts that this leaves wrong are made anew by Finish.
func (r *Salvager) after(s *state, op Op, k risk, refusal error) (withheld bool) {
	bucket, key := target(op)
	record := s.get(versionKey(bucket.Name, key))
	changed := !bytes.Equal(record, k.record)
	put, isPut := op.(Put)
	copying, isCopy := op.(Copy)
	switch {
	case changed && k.unfounded:
		r.noteStray(s, bucket.Name, key, record)
		if old := parse(s, Pair{key, k.record}, codeVersion); old != nil && !r.isStored(s, old) {
			k.record = nil // its bytes were collected, so it did go, and could only be listed
		}
		s.put(versionKey(bucket.Name, key), k.record)
		return true
	case changed && !k.settled:
		r.noteStray(s, bucket.Name, key, k.record)
	case isPut && refusal != nil && k.unfounded:
		r.noteStray(s, bucket.Name, key, encode(put.Version, codeVersion))
	case isCopy && refusal != nil:
		from := copying.Source
		r.noteStray(s, from.From.Name, from.FromKey, s.get(versionKey(from.From.Name, from.FromKey)))
	}
	return false
}

// refusedAlike reports whether a refusal must have been the same the first time, which leaves a settled key so.
func (k risk) refusedAlike(op Op, refusal error) bool {
	var c object.Condition
	switch o := op.(type) {
	case Put:
		c = o.If
	case Delete:
		c = o.If
	}
	return k.settled && !asksNothing(c) && c.Stamp == 0 && errors.Is(refusal, object.ErrPreconditionFailed)
}

func (r *Salvager) noteStray(s *state, bucket, key string, record []byte) {
	b := load(s, bucketKey(bucket), codeBucket)
	v := parse(s, Pair{key, record}, codeVersion)
	if b != nil && v != nil && len(v.Blobs)+len(v.Inline) > 0 {
		v.Key = key
		r.strays = append(r.strays, Stray{*b, *v})
	}
}

// Strays returns one stray for each content that no key and no upload has. Call it after the last Apply.
func (r *Salvager) Strays(ctx context.Context) (strays []Stray, err error) {
	s, err := r.catalog.Snapshot(ctx)
	if err != nil {
		return nil, err
	}
	wanted := map[stripe.ContentID]bool{}
	for _, stray := range r.strays {
		wanted[stray.Version.Content] = true
	}
	err = s.each(ctx, under(versionKeys), func(p Pair) error {
		delete(wanted, contentOf(p.Value))
		return nil
	})
	if err != nil {
		return nil, err
	}
	err = visitAll(ctx, s, partKeys, codePartRecord, func(p object.Part) error {
		delete(wanted, p.Blob.Content)
		return nil
	})
	for _, stray := range r.strays {
		if wanted[stray.Version.Content] {
			strays = append(strays, stray)
		}
		delete(wanted, stray.Version.Content)
	}
	return strays, err
}

// Keep makes strays private objects, in a new bucket for each of their buckets' owners. Call it before Finish.
func (r *Salvager) Keep(ctx context.Context, strays []Stray) ([]Kept, error) {
	kept := []Kept{}
	homes := map[string]string{}
	for i, stray := range strays {
		s := newState(ctx, r.catalog.kv)
		owner := stray.Bucket.Owner
		if homes[owner] == "" {
			homes[owner] = r.makeHome(s, stray)
		}
		v := stray.Version
		from := stray.Bucket.Name + "/" + v.Key
		key := fmt.Sprintf("%d/%s", i+1, from)
		v.Key = strings.ToValidUTF8(key[:min(len(key), longestKey)], "")
		v.ACL = ""
		record := VersionRecord(homes[owner], v)
		s.put(record.Key, record.Value)
		if s.err != nil {
			return nil, s.err
		}
		if err := s.kv.Write(ctx, Batch{If: r.head.guard(), Writes: sorted(s.writes)}); err != nil {
			return nil, err
		}
		kept = append(kept, Kept{From: from, To: homes[owner] + "/" + v.Key, Bytes: v.Size})
	}
	return kept, nil
}

// makeHome creates a bucket for a stray's owner, and returns its name.
func (r *Salvager) makeHome(s *state, stray Stray) string {
	home := object.Bucket{Owner: stray.Bucket.Owner, Created: stray.Version.Modified}
	home.Incarnation = r.head.Stamp
	for n := 1; s.err == nil; n++ {
		home.Name = fmt.Sprintf("salvaged-%d-%d", r.head.Number, n)
		if s.get(bucketKey(home.Name)) == nil && s.empty(versionKey(home.Name, "")) && s.empty(uploadsOf(home.Name)) {
			break
		}
	}
	r.standIns[home.BucketRef] = r.standIns[stray.Bucket.BucketRef]
	record := BucketRecord(home)
	s.put(record.Key, record.Value)
	return home.Name
}

// DropRules removes every bucket's lifecycle rules, and reports each as a Doubt. Call it before Finish, if entries are lost.
func (r *Salvager) DropRules(ctx context.Context) error {
	s, err := r.catalog.Snapshot(ctx)
	if err != nil {
		return err
	}
	return s.Buckets(ctx, func(b object.Bucket) error {
		if len(b.Lifecycle) == 0 {
			return nil
		}
		for _, rule := range b.Lifecycle {
			outcome := "removed, because a lost entry may have changed it: " + rule.Source
			r.doubts = append(r.doubts, Doubt{Entry: r.head.Number, Op: "LifecycleRule", Bucket: b.Name, Outcome: outcome})
		}
		b.Lifecycle = nil
		return r.catalog.kv.Write(ctx, Batch{If: r.head.guard(), Writes: []Pair{BucketRecord(b)}})
	})
}
