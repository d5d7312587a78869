package catalog

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"mayfly/internal/metadata/catalog/codec"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// Upkeep looks through all versions for a few: those of recent minutes, or recent writes. At 300 million objects
// the records are 75 GB. So a member looks through them itself, a bounded piece for each call, and sends only those few.

// Filter chooses among the versions that have blobs.
type Filter struct {
	Minutes   stripe.Minutes // of their contents
	FromStamp uint64
}

// Chooses judges a version's record. It also takes one that it cannot read, so that the caller reports it.
func (f Filter) Chooses(record []byte) bool {
	var first object.Version // most records are left out for their first fields, with no allocation
	start := codec.NewReader(record)
	codeUpToSize(&start, &first)
	if !start.Failed() && (!f.Minutes.Hold(first.Content) || first.Stamp < f.FromStamp) {
		return false
	}
	v, err := codec.Decode(record, skimVersion)
	return err != nil || len(v.Blobs) > 0
}

// Sifted is what a Filter has left of one page of versions.
type Sifted struct {
	Chosen   []Pair
	Examined int64
	Next     string // where the range goes on, or its end
}

// Sifter is a KV that can do so without copying the records that are left out.
type Sifter interface {
	Sift(ctx context.Context, q Query, f Filter) (Sifted, error)
}

// Sift is KV.Scan, and then the filter.
func Sift(ctx context.Context, kv KV, q Query, f Filter) (Sifted, error) {
	if sifter, can := kv.(Sifter); can {
		return sifter.Sift(ctx, q, f)
	}
	pairs, more, err := kv.Scan(ctx, q)
	sifted := Sifted{Examined: int64(len(pairs)), Next: q.To}
	if more && len(pairs) > 0 {
		sifted.Next = pairs[len(pairs)-1].Key + "\x00"
	}
	sifted.Chosen = slices.DeleteFunc(pairs, func(p Pair) bool { return !f.Chooses(p.Value) })
	return sifted, err
}

// siftPage visits the chosen versions of the first page of a range, without their parts, and takes the page off the range.
func (s *Snapshot) siftPage(ctx context.Context, rest *Range, f Filter, visit func(object.Version) error) (examined int64, _ error) {
	sifted, err := Sift(ctx, s.catalog.kv, Query{Range: *rest, Revision: s.revision, Head: s.record, Limit: bulkPage, Bulk: true}, f)
	if err != nil {
		return 0, err
	}
	for _, p := range sifted.Chosen {
		v, err := codec.Decode(p.Value, skimVersion)
		if err != nil {
			return 0, fmt.Errorf("catalog key %q: %w", p.Key, err)
		}
		_, v.Key, _ = strings.Cut(p.Key, "/")
		if err := visit(v); err != nil {
			return 0, err
		}
	}
	rest.From = sifted.Next
	return sifted.Examined, nil
}

// RecentVersions visits those of a bucket's versions that have blobs, and a stamp of at least what fromStamp says at the
// time. It leaves out their parts. Like Versions, it takes each piece from a snapshot of its own.
func (c *Catalog) RecentVersions(ctx context.Context, bucket string, fromStamp func() uint64, visit func(object.Version) error) error {
	for rest := under(versionKey(bucket, "")); rest.From < rest.To; {
		s, err := c.Snapshot(ctx)
		if err == nil {
			_, err = s.siftPage(ctx, &rest, Filter{Minutes: stripe.AllMinutes(), FromStamp: fromStamp()}, visit)
			s.Leave(ctx, rest)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Blobs visits every blob that a version, an open upload or a release names; a
// shared one, once for each copy. Only if it returns nil is the list whole.
func (s *Snapshot) Blobs(ctx context.Context, visit func(stripe.Blob) error) error {
	_, err := s.BlobsIn(ctx, stripe.AllMinutes(), visit)
	return err
}

// BlobsIn is Blobs for the contents of some minutes. It also returns how many of the objects and parts
// that the log has made, by the head's counts, have no record.
//
// All its pieces are of one snapshot. Otherwise nothing could be counted, and a copy and a delete could move a blob's only name to a piece that is done.
func (s *Snapshot) BlobsIn(ctx context.Context, minutes stripe.Minutes, visit func(stripe.Blob) error) (lostRecords int64, _ error) {
	all := eachIn(minutes, visit)
	unsettled, err := s.Unsettled(ctx)
	if err == nil {
		err = all(unsettled.blobs())
	}
	var records int64
	if err == nil {
		records, err = s.LiveBlobsIn(ctx, minutes, visit)
	}
	if err == nil {
		err = visitAll(ctx, s, releaseKeys, codeRelease, func(r Release) error { return all(r.Blobs) })
	}
	return s.Head.Objects + s.Head.Parts + unsettled.records() - records, err
}

// LiveBlobsIn is BlobsIn for those of versions and open uploads alone. It returns how many versions and parts there are, in all minutes.
func (s *Snapshot) LiveBlobsIn(ctx context.Context, minutes stripe.Minutes, visit func(stripe.Blob) error) (records int64, _ error) {
	all := eachIn(minutes, visit)
	return s.keepersIn(ctx, minutes, func(k keeper) error { return all(k.blobs) })
}

// keeper is a record that keeps bytes from the collector: a version, a part or a loan.
type keeper struct {
	blobs []stripe.Blob // of one content
	// sharesThem is false for a part, whose blob no other record has. The others are counted in their content's shares.
	sharesThem bool
}

// keepersIn is the one walk of all that keeps bytes. The sweep, a backup, fsck and every count of shares rest on it.
// It may leave out those of other minutes, and returns how many versions, parts and loans there are in all.
func (s *Snapshot) keepersIn(ctx context.Context, minutes stripe.Minutes, visit func(keeper) error) (records int64, _ error) {
	for rest := under(versionKeys); rest.From < rest.To; {
		examined, err := s.siftPage(ctx, &rest, Filter{Minutes: minutes}, func(v object.Version) error { return visit(keeper{v.Blobs, true}) })
		if err != nil {
			s.Leave(ctx, rest)
			return 0, err
		}
		records += examined
	}
	err := visitAll(ctx, s, partKeys, codePartRecord, func(p object.Part) error {
		records++
		return visit(keeper{BlobsKeptBy(p), p.Number == object.LoanNumber})
	})
	return records, err
}

// ReleasedBy visits the blobs of some minutes that await collection, and had been released when the log reached a position.
func (s *Snapshot) ReleasedBy(ctx context.Context, p Position, minutes stripe.Minutes, visit func(stripe.Blob) error) error {
	p.Stamp++ // of the next command
	return visitAll(ctx, s, releaseKeys, codeRelease, func(r Release) error {
		if r.ID >= p.NextRelease() {
			return nil
		}
		return eachIn(minutes, visit)(r.Blobs)
	})
}

func eachIn(minutes stripe.Minutes, visit func(stripe.Blob) error) func([]stripe.Blob) error {
	return func(blobs []stripe.Blob) error {
		for _, b := range blobs {
			if !minutes.Hold(b.Content) {
				continue
			}
			if err := visit(b); err != nil {
				return err
			}
		}
		return nil
	}
}
