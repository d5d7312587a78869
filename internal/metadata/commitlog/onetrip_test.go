package commitlog_test

import (
	"errors"
	"testing"
	"testing/synctest"

	"mayfly/internal/base/knownissue"
	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
)

const oneTripEntry = "bugs/one-trip-trusts-the-bucket.md"

func TestADirectLeaderThatIsLedToACopyAcknowledgesNothing(t *testing.T) {
	var failure error
	synctest.Test(t, func(t *testing.T) {
		w, members, _ := newDirect(t)
		must(t, w.commitForAClient())
		members.elect(without(t, &storetest.Rig{Backing: w.bucket}), true)
		if w.commitForAClient() == nil {
			failure = errors.New("a write is acknowledged in the copy")
		}
	})
	knownissue.Expect(t, oneTripEntry, failure)
}

func TestASegmentThatIsLostWithTheCatalogDoesNotBringTheEarlierVersionBack(t *testing.T) {
	var failure error
	synctest.Test(t, func(t *testing.T) {
		r, ctx := storetest.NewIn(t, true), t.Context()
		grow(t, r, 1)
		b, err := r.Bucket(ctx, "b")
		must(t, err)
		var versions [2]object.Version
		for i := range versions {
			versions[i], err = r.Put(ctx, b.BucketRef, "k", object.Attributes{}, object.Condition{}, storetest.Body(make([]byte, 5000+i)))
			must(t, err)
		}
		found, err := rebuilt(t, without(t, r, versions[1].Blobs[0].SegmentKeys()...)).Lookup(ctx, b.BucketRef, "k")
		if err == nil && found.Version.ETag == versions[0].ETag {
			failure = errors.New("the rebuild cancels an acknowledged write")
		}
	})
	knownissue.Expect(t, oneTripEntry, failure)
}
