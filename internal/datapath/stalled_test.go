package datapath_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// readBesideStalled reads sound objects, one a second, beside the readers of so many whose segments
// the bucket never sends. It returns the longest that one took.
func readBesideStalled(t *testing.T, stalled, each int64, midAnswer bool) (longest time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		r, bucket := newBucketRig(t, 1e9)
		bucket.midAnswer = midAnswer
		bucket.stalled = map[string]bool{}
		for _, blob := range r.blobs[:stalled] {
			for column := range usual().shape.Data {
				segment, _ := blob.Stripe(0).FindColumn(int(column))
				bucket.stalled[segment.Key] = true
			}
		}
		var readers sync.WaitGroup
		for i := range stalled {
			readers.Go(func() { _ = r.readWithoutHanging(i*coldSize, each) })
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
	if took := readBesideStalled(t, 10, 1000, false); took > 3*time.Second {
		t.Errorf("a read took %v", took)
	}
}

func TestSegmentsThatStallInMidAnswerHoldUpNoReadOfOthers(t *testing.T) {
	if took := readBesideStalled(t, 10, 1000, true); took > 3*time.Second {
		t.Errorf("a read took %v", took)
	}
}

func TestNoNumberOfStalledSegmentsHoldsUpOtherReads(t *testing.T) {
	for _, midAnswer := range []bool{false, true} {
		if took := readBesideStalled(t, 30, 1000, midAnswer); took > 3*time.Second {
			t.Errorf("a read took %v", took)
		}
	}
}

func TestStalledSegmentsWhoseReadersFillTheMemoryHoldUpNoReadOfOthers(t *testing.T) {
	if took := readBesideStalled(t, 20, coldSize, false); took > 3*time.Second {
		t.Errorf("a read took %v", took)
	}
}
