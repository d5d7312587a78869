package store

import (
	"slices"
	"testing"
	"time"

	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

func TestAnExcerptNamesOnlyTheBlobsThatItTouches(t *testing.T) {
	r := Reading{Version: object.Version{Blobs: []stripe.Blob{{Attempt: 0, Size: 10}, {Attempt: 1, Size: 10}, {Attempt: 2, Size: 5}}}}
	for _, c := range []struct{ offset, length, first, blobs, within int64 }{
		{0, 25, 0, 3, 0}, {0, 10, 0, 1, 0}, {9, 2, 0, 2, 9}, {10, 10, 1, 1, 0}, {24, 1, 2, 1, 4},
	} {
		e := r.Excerpt(c.offset, c.length)
		if int64(e.Blobs[0].Attempt) != c.first || int64(len(e.Blobs)) != c.blobs || e.Offset != c.within || e.Length != c.length {
			t.Errorf("%d bytes at %d: got %+v", c.length, c.offset, e)
		}
	}
}

func TestALeaseLastsUntilItIsNoLongerRenewed(t *testing.T) {
	var l leases
	start, renewed, dropped := time.Now(), stripe.ContentID{1}, stripe.ContentID{2}
	l.add(renewed, start)
	l.add(dropped, start)
	l.add(renewed, start.Add(leaseTime))
	if len(l.until) != 2 {
		t.Fatalf("a lease ended early: %v", l.until)
	}
	l.sweep(start.Add(leaseTime + 2*time.Second))
	if _, held := l.until[renewed]; !held || len(l.until) != 1 {
		t.Errorf("got %v, want only the renewed one", l.until)
	}
}

func TestBlocksEndBetweenStripesWhateverTheRange(t *testing.T) {
	const mib = 1 << 20
	var r Reading
	// The blocks are 8, 6, 6, 1+2+8 and 1 MiB long.
	for _, size := range []int64{8, 12, 1, 2, 8, 1} {
		r.Version.Blobs = append(r.Version.Blobs, stripe.Blob{Size: size * mib, Shape: stripe.Shape{Data: 10, Rows: 64}})
	}
	for _, c := range []struct {
		offset, length, first int64
		lengths               []int64
	}{
		{0, 32 * mib, 0, []int64{8 * mib, 6 * mib, 6 * mib, 11 * mib, mib}},
		{8 * mib, 6 * mib, 1, []int64{6 * mib}},
		{8*mib - 1, 2, 0, []int64{1, 1}},
		{21 * mib, 5, 3, []int64{5}},
		{22 * mib, 10 * mib, 3, []int64{9 * mib, mib}},
	} {
		if first, lengths, positions := r.Blocks(c.offset, c.length); first != c.first || len(positions) != len(lengths) || !slices.Equal(lengths, c.lengths) {
			t.Errorf("%d bytes at %d: blocks of %v from number %d", c.length, c.offset, lengths, first)
		}
	}
}
