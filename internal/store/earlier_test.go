package store_test

import (
	"slices"
	"testing"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

func (f fixture) loseBytes(b stripe.Blob) {
	f.want(f.Backing.Delete(f.t.Context(), b.SegmentKeys()...), nil)
}

// beforeTheLook calls do once, just before a segment of a blob is looked for.
func (f fixture) beforeTheLook(b stripe.Blob, do func()) {
	f.Backing.SetHook(func(c backingtest.Call) backingtest.Fault {
		if c.Op == "head" && slices.Contains(b.SegmentKeys(), c.Key) {
			f.Backing.SetHook(nil)
			do()
		}
		return backingtest.None
	})
}

func TestNoCompleteIsAcknowledgedWhosePartTheBucketHasLost(t *testing.T) {
	run(t, func(f fixture) {
		f.write("k", large(1))
		u := f.upload()
		lost := u.send(1, large(2))
		time.Sleep(time.Second) // for its intent to be settled
		f.loseBytes(lost.Blob)
		u.completes(object.ErrUnavailable, lost)
		f.holds("k", large(1))
		f.released()

		u.completes(nil, u.send(1, large(2)))
		f.holds("k", large(2))
	})
}

func TestNoCopyIsAcknowledgedWhoseSourceTheBucketHasLost(t *testing.T) {
	run(t, func(f fixture) {
		f.write("k", large(1))
		f.loseBytes(f.write("source", large(2)).Blobs[0])
		_, err := f.Copy(f.t.Context(), f.b, "k", object.Condition{}, object.Copy{From: f.b, FromKey: "source"})
		f.want(err, object.ErrUnavailable)
		f.holds("k", large(1))
		f.released()
	})
}

func TestBytesThatAreCollectedMeanwhileFailNoCompleteAndNoCopy(t *testing.T) {
	run(t, func(f fixture) {
		u := f.upload()
		first := u.send(1, large(1))
		time.Sleep(time.Second) // for its intent to be settled
		f.beforeTheLook(first.Blob, func() {
			u.send(1, large(1))
			f.loseBytes(first.Blob)
		})
		u.completes(nil, first)
		f.holds("k", large(1))

		old := f.write("source", large(2)).Blobs[0]
		f.beforeTheLook(old, func() {
			f.write("source", large(3))
			f.loseBytes(old)
		})
		_, err := f.Copy(f.t.Context(), f.b, "k", object.Condition{}, object.Copy{From: f.b, FromKey: "source"})
		f.want(err, nil)
		f.holds("k", large(3))
	})
}
