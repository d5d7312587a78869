package catalog_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"mayfly/internal/base/knownissue"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/object"
)

// heldUp is a KV and its applier's clock. The first write takes a time, and the bucket's clock is behind by some.
type heldUp struct {
	catalog.KV
	now           time.Time
	takes, behind time.Duration
	diesAfterIt   bool
	gateways      func(*heldUp) time.Time // the clock that they agree with, if any
	written       bool
}

func (h *heldUp) Later() time.Time   { return h.now }
func (h *heldUp) Earlier() time.Time { return h.now.Add(-h.behind) }

func (h *heldUp) Agreed() time.Time {
	if h.gateways == nil {
		return time.Time{}
	}
	return h.gateways(h)
}

func (h *heldUp) Write(ctx context.Context, b catalog.Batch) error {
	if h.written && h.diesAfterIt {
		return context.Canceled
	}
	if !h.written {
		h.now = h.now.Add(h.takes)
	}
	h.written = true
	return h.KV.Write(ctx, b)
}

var datedAt = time.Unix(1_800_000_000, 0)

// isModified applies a Put, and reports whether it counts as modified since some time after its date.
func (h *heldUp) isModified(t *testing.T, marked time.Time, since time.Duration) bool {
	h.KV = memkv.New()
	reader, head := catalog.New(h.KV), catalog.Head{Epoch: 1, Ready: true}
	if err := reader.Move(t.Context(), catalog.Head{}, head); err != nil {
		t.Fatal(err)
	}
	bucket := object.BucketRef{Name: "b", Incarnation: 1}
	entry := catalog.Entry{Number: 1, Marked: marked, Commands: []catalog.Command{
		{ID: catalog.CommandID{Nonce: [12]byte{1}}, Op: catalog.CreateBucket{Bucket: object.Bucket{BucketRef: bucket}}},
		{ID: catalog.CommandID{Nonce: [12]byte{2}}, Op: catalog.Put{Bucket: bucket, Version: object.Version{Key: "k", Modified: datedAt}}},
	}}
	applier := catalog.New(h)
	applier.SetClock(h)
	if _, err := applier.Apply(t.Context(), head, []catalog.Entry{entry}); err != nil && !h.diesAfterIt {
		t.Fatal(err)
	}
	found, err := reader.Lookup(t.Context(), bucket, "k")
	if err != nil || found.Version == nil {
		t.Fatalf("the key has %v: %v", found.Version, err)
	}
	return (object.Condition{ModifiedSince: datedAt.Add(since)}).Check(found.Version) == nil
}

func TestAVersionIsModifiedSinceEveryTimeBeforeItTookEffect(t *testing.T) {
	effective := datedAt.Add(9 * time.Second)
	for name, c := range map[string]struct {
		heldUp
		marked time.Time
	}{
		"a late entry":                 {heldUp: heldUp{now: effective}},
		"a slow bucket's clock":        {heldUp: heldUp{now: effective, behind: 2 * time.Minute}},
		"a slow batch":                 {heldUp: heldUp{now: datedAt, takes: 9 * time.Second}},
		"a rebuild":                    {heldUp{now: effective.Add(time.Hour)}, effective},
		"a rebuild, with a slow clock": {heldUp{now: effective.Add(time.Hour), behind: 2 * time.Minute}, effective.Add(-2 * time.Minute)},
	} {
		for since, want := range map[time.Duration]bool{0: false, 3 * time.Second: true, 9 * time.Second: true, 10 * time.Second: false} {
			h := c.heldUp
			if modified := h.isModified(t, c.marked, since); modified != want {
				t.Errorf("after %s, modified since %v after its date: %v", name, since, modified)
			}
		}
	}
}

func TestOneFastClockMakesNoVersionLate(t *testing.T) {
	const lead = 5 * time.Minute
	for _, delay := range []time.Duration{0, 9 * time.Second} {
		effective := datedAt.Add(delay)
		for name, c := range map[string]struct {
			heldUp
			marked time.Time
		}{
			"an entry":                        {heldUp: heldUp{now: effective.Add(lead), behind: lead}},
			"a batch":                         {heldUp: heldUp{now: datedAt.Add(lead), behind: lead, takes: delay}},
			"a rebuild by a fast member":      {heldUp{now: effective.Add(time.Hour), behind: lead}, effective},
			"a rebuild from a fast bucket":    {heldUp{now: effective.Add(time.Hour), behind: lead}, effective.Add(lead)},
			"a quick rebuild from such a one": {heldUp{now: effective.Add(lead + time.Minute), behind: lead}, effective.Add(lead)},
		} {
			for _, since := range []time.Duration{3 * time.Second, 10 * time.Second} {
				h := c.heldUp
				if modified := h.isModified(t, c.marked, since); modified != (since < delay) {
					t.Errorf("after %s with a delay of %v, modified since %v after its date: %v", name, delay, since, modified)
				}
			}
		}
	}
}

func TestTheGatewaysSayWhichClockShowsHowLateAVersionIs(t *testing.T) {
	const delay = 9 * time.Second
	effective := datedAt.Add(delay)
	for _, lead := range []time.Duration{7 * time.Second, delay, 15 * time.Second} {
		for name, c := range map[string]heldUp{
			"an entry and a slow clock": {now: effective, behind: lead, gateways: (*heldUp).Later},
			"an entry and a fast clock": {now: effective.Add(lead), behind: lead, gateways: (*heldUp).Earlier},
			"a batch and a slow clock":  {now: datedAt, takes: delay, behind: lead, gateways: (*heldUp).Later},
			"a batch and a fast clock":  {now: datedAt.Add(lead), takes: delay, behind: lead, gateways: (*heldUp).Earlier},
		} {
			for since, want := range map[time.Duration]bool{0: false, 3 * time.Second: true, delay: true, delay + time.Second: false} {
				h := c
				if modified := h.isModified(t, time.Time{}, since); modified != want {
					t.Errorf("after %s that is %v off, modified since %v after its date: %v", name, lead, since, modified)
				}
			}
		}
	}
}

func TestAVersionThatIsAsLateAsAClockIsSlowIsModifiedSinceATimeInBetween(t *testing.T) {
	h := heldUp{now: datedAt.Add(9 * time.Second), behind: 9 * time.Second}
	var failure error
	if !h.isModified(t, time.Time{}, 3*time.Second) {
		failure = errors.New("it counts as not modified")
	}
	knownissue.Expect(t, "bugs/time-of-effect-is-unknown.md", failure)
}

func TestAVersionIsModifiedSinceATimeWithinASlowBatchWhoseApplierDies(t *testing.T) {
	h := heldUp{now: datedAt, takes: 9 * time.Second, diesAfterIt: true}
	var failure error
	if !h.isModified(t, time.Time{}, 3*time.Second) {
		failure = errors.New("it counts as not modified")
	}
	knownissue.Expect(t, "bugs/not-modified-since-a-time-of-the-clients-own.md", failure)
}
