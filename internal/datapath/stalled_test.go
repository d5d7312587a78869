package datapath_test

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/base/knownissue"
)

// readBesideStalled reads sound objects, one a second, beside the readers of so many whose segments
// the bucket never sends. It returns the longest that one took.
func readBesideStalled(t *testing.T, stalled int64) (longest time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		r, bucket := newBucketRig(t, 1e9)
		bucket.stalled = map[string]bool{}
		for _, blob := range r.blobs[:stalled] {
			for column := range usual().shape.Data {
				segment, _ := blob.Stripe(0).FindColumn(int(column))
				bucket.stalled[segment.Key] = true
			}
		}
		var readers sync.WaitGroup
		for i := range stalled {
			readers.Go(func() { _ = r.readWithoutHanging(i*coldSize, 1000) })
		}
		time.Sleep(1500 * time.Millisecond)
		for i := stalled; i < coldReaders; i++ {
			time.Sleep(time.Second)
			began := time.Now()
			if err := r.readWithoutHanging(i*coldSize, coldSize); err != nil {
				t.Error(err)
			}
			longest = max(longest, time.Since(began))
		}
		readers.Wait()
		r.settle()
	})
	return longest
}

func TestSegmentsThatStallHoldUpNoReadOfOthers(t *testing.T) {
	if took := readBesideStalled(t, 10); took > 3*time.Second {
		t.Errorf("a read took %v", took)
	}
}

func TestNoNumberOfStalledSegmentsHoldsUpOtherReads(t *testing.T) {
	var heldUp error
	if took := readBesideStalled(t, 30); took > 3*time.Second {
		heldUp = fmt.Errorf("a read took %v", took)
	}
	knownissue.Expect(t, "bug-many-stalled-reads-hold-up-others.md", heldUp)
}
