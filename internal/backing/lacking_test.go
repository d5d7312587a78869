package backing_test

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/stripe"
)

// upload stores so many parts of two segments each.
func upload(parts int) (*backingtest.Fake, []stripe.Blob) {
	bucket, content := backingtest.New(), stripe.NewContentID()
	blobs := make([]stripe.Blob, parts)
	for i := range blobs {
		blobs[i] = stripe.NewPart(content, 1+i, 8<<20, stripe.Shape{Data: 10, Rows: 64})
		for _, segment := range blobs[i].Segments() {
			bucket.PutZeros(segment.Key, segment.Size)
		}
	}
	return bucket, blobs
}

func TestABlobIsLackingIfAnySegmentIsMissingOrCutShort(t *testing.T) {
	for _, parts := range []int{3, 4000} {
		for _, listings := range []backingtest.Fault{backingtest.None, backingtest.Fail, backingtest.Hang} {
			synctest.Test(t, func(t *testing.T) {
				bucket, blobs := upload(parts)
				missing, short := blobs[0].Segments()[1], blobs[2].Segments()[0]
				if err := bucket.Delete(t.Context(), missing.Key); err != nil {
					t.Fatal(err)
				}
				bucket.PutZeros(short.Key, short.Size-1)
				bucket.SetHook(func(c backingtest.Call) backingtest.Fault {
					if c.Op == "list" {
						return listings
					}
					return backingtest.None
				})
				got, err := backing.Lacking(t.Context(), bucket, blobs, 256)
				if err != nil || !slices.Equal(got, []stripe.Blob{blobs[0], blobs[2]}) {
					t.Errorf("of %d parts, with fault %d in listings, %d are lacking: %v", parts, listings, len(got), err)
				}
			})
		}
	}
}

// A listing is billed as 12.5 HEADs.
func TestOnlyAVeryLargeUploadIsListed(t *testing.T) {
	for _, c := range []struct{ parts, mostHeads, mostListings int64 }{{1, 2, 0}, {250, 500, 0}, {4000, 100, 256}} {
		bucket, blobs := upload(int(c.parts))
		var heads, listings atomic.Int64
		bucket.SetHook(func(call backingtest.Call) backingtest.Fault {
			map[string]*atomic.Int64{"head": &heads, "list": &listings}[call.Op].Add(1)
			return backingtest.None
		})
		synctest.Test(t, func(t *testing.T) {
			got, err := backing.Lacking(t.Context(), bucket, blobs, 256)
			if len(got) > 0 || err != nil || heads.Load() > c.mostHeads || listings.Load() > c.mostListings {
				t.Errorf("%d parts take %d HEADs and %d listings; %d are lacking: %v", c.parts, heads.Load(), listings.Load(), len(got), err)
			}
		})
	}
}

func TestASearchOfASilentBucketFailsWithinSixSeconds(t *testing.T) {
	for _, parts := range []int{1, 4000} {
		synctest.Test(t, func(t *testing.T) {
			bucket, blobs := upload(parts)
			bucket.SetHook(func(backingtest.Call) backingtest.Fault { return backingtest.Hang })
			began := time.Now()
			_, err := backing.Lacking(t.Context(), bucket, blobs, 256)
			if err == nil || errors.Is(err, backing.ErrNotFound) || time.Since(began) > 6*time.Second {
				t.Errorf("%d parts, after %v: %v", parts, time.Since(began), err)
			}
		})
	}
}
