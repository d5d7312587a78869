package datapath_test

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/base/knownissue"
	"mayfly/internal/base/sleep"
	"mayfly/internal/datapath"
	"mayfly/internal/datapath/reading"
	"mayfly/internal/datapath/writing"
	"mayfly/internal/stripe"
)

const (
	stallLimit    = 4 * time.Second  // of the bucket's client
	agentPatience = 25 * time.Second // for the next bytes of a download
)

// unevenBucket answers each GET after a time from least to most, however many it is sent.
type unevenBucket struct {
	backing.Bucket
	least, most time.Duration
	throttled   int64 // in a hundred, which are refused just as late
	asked       *atomic.Int64
}

func (b unevenBucket) GetRange(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	draw := b.asked.Add(1) * 37 % 101
	wait := b.least + (b.most-b.least)*time.Duration(draw)/100
	if !sleep.For(ctx, min(wait, stallLimit)) {
		return nil, ctx.Err()
	}
	if wait > stallLimit {
		return nil, backing.ErrStalled
	}
	if draw < b.throttled {
		return nil, backing.ErrThrottled
	}
	return b.Bucket.GetRange(ctx, key, offset, length)
}

// readByACrowd has so many clients each read a cold object from a late bucket. It fails if a read does, or outlasts an
// agent's patience.
func readByACrowd(t *testing.T, bucket unevenBucket, readers int, size int64, changes ...func(*datapath.Config)) error {
	return cmp.Or(failuresOfACrowd(t, bucket, readers, size, changes...)...)
}

func failuresOfACrowd(t *testing.T, bucket unevenBucket, readers int, size int64, changes ...func(*datapath.Config)) []error {
	failures := make([]error, readers)
	synctest.Test(t, func(t *testing.T) {
		r, _ := newBucketRig(t, 1e10, func(cfg *datapath.Config) {
			bucket.Bucket, bucket.asked = cfg.Bucket, new(atomic.Int64)
			inTurn := backing.WithTurns(bucket)
			cfg.Bucket, cfg.Lateness = backing.WithRetry(inTurn), inTurn.Lateness
			cfg.Shape, cfg.MemoryLimit = stripe.Shape{Data: 10, Rows: 64}, 2<<30
			for _, change := range changes {
				change(cfg)
			}
		})
		blobs := make([]stripe.Blob, readers)
		for i := range blobs {
			blobs[i] = r.Writer.NewBlob(stripe.NewContentID(), size)
			r.must(r.Writer.Write(t.Context(), blobs[i], writing.Options{}, bytes.NewReader(r.data)))
		}
		var all sync.WaitGroup
		for i, blob := range blobs {
			all.Go(func() { failures[i] = r.readSteadily(blob) })
		}
		all.Wait()
	})
	return slices.DeleteFunc(failures, func(err error) bool { return err == nil })
}

func (r *rig) readSteadily(blob stripe.Blob) error {
	heard := time.Now()
	s, err := r.Reader.Open(r.Context(), []stripe.Blob{blob}, 0, blob.Size, reading.Intent{})
	if err != nil {
		return err
	}
	defer s.Close()
	for buffer := make([]byte, stripe.MaxCell); err == nil; heard = time.Now() {
		_, err = s.Read(buffer)
		if waited := time.Since(heard); waited >= agentPatience {
			return fmt.Errorf("a read waited %v for its next bytes", waited)
		}
	}
	if err == io.EOF {
		return nil
	}
	return err
}

func TestACrowdOutlastsABucketThatIsSecondsLate(t *testing.T) {
	for bucket, readers := range map[unevenBucket]int{
		{least: 2050 * time.Millisecond, most: 4050 * time.Millisecond}: 200,
		{least: 1050 * time.Millisecond, most: 2050 * time.Millisecond}: 400,
		{least: 3500 * time.Millisecond, most: 3500 * time.Millisecond}: 400,
	} {
		if err := readByACrowd(t, bucket, readers, 200_000); err != nil {
			t.Errorf("%v to %v late: %v", bucket.least, bucket.most, err)
		}
	}
}

func TestThousandsOfReadsOutlastABucketThatTurnsSecondsLate(t *testing.T) {
	bucket := unevenBucket{least: 3500 * time.Millisecond, most: 3500 * time.Millisecond}
	if err := readByACrowd(t, bucket, 4000, 20_000); err != nil {
		t.Error(err)
	}
}

func TestACrowdOutlastsABucketThatIsLateAndThrottles(t *testing.T) {
	bucket := unevenBucket{least: 2 * time.Second, most: 2 * time.Second, throttled: 30}
	if err := readByACrowd(t, bucket, 200, 300_000); err != nil {
		t.Error(err)
	}
}

func withLittleMemory(cfg *datapath.Config) { cfg.MemoryLimit = 128 << 20 }

func TestACrowdThatFillsTheMemoryOutlastsABucketThatIsSecondsLate(t *testing.T) {
	uneven := unevenBucket{least: 2050 * time.Millisecond, most: 4050 * time.Millisecond}
	knownissue.Allow(t, "bugs/late-bucket-fails-a-crowd-that-fills-memory.md", readByACrowd(t, uneven, 200, 200_000, withLittleMemory))
}

func TestACrowdThatFillsTheMemoryOutlastsABucketThatIsLateAndThrottles(t *testing.T) {
	throttling := unevenBucket{least: 2 * time.Second, most: 2 * time.Second, throttled: 30}
	// By chance, about one GET in 50,000 is refused nine times in a row, which no reader outlasts.
	if failures := failuresOfACrowd(t, throttling, 200, 300_000, withLittleMemory); len(failures) > 1 {
		t.Errorf("%d reads failed: %v", len(failures), failures[0])
	}
}
