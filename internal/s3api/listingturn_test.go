package s3api_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAListingDoesNotWaitBehindACrowdThatListsAnotherPrefix(t *testing.T) {
	const listings = 120
	synctest.Test(t, func(t *testing.T) {
		s, c := withBucket(t)
		var scans atomic.Int64
		s.kv.beforeScan.Store(new(func() {
			scans.Add(1)
			time.Sleep(100 * time.Millisecond)
		}))
		var crowd sync.WaitGroup
		defer crowd.Wait()
		var answered atomic.Int64
		for i := range listings {
			crowd.Go(func() {
				c.do(fmt.Sprint("GET /bkt?prefix=runs/&max-keys=", 100+i), "").is("200") // unlike, so that they share no scan
				answered.Add(1)
			})
		}
		for answered.Load() < 6 {
			time.Sleep(time.Millisecond)
		}
		before := scans.Load()
		c.do("GET /bkt?prefix=runs/sample-7/", "").is("200")
		if ahead := scans.Load() - before; ahead > listings*2/3 {
			t.Errorf("it waited for %d scans", ahead)
		}
	})
}

func TestAListingDoesNotWaitBehindACrowdThatListsTheSamePrefix(t *testing.T) {
	const listings = 150
	synctest.Test(t, func(t *testing.T) {
		s, c := withBucket(t)
		var scans atomic.Int64
		s.kv.beforeScan.Store(new(func() {
			scans.Add(1)
			time.Sleep(500 * time.Millisecond)
		}))
		var crowd sync.WaitGroup
		for range listings {
			crowd.Go(func() { c.do("GET /bkt?prefix=runs/", "").is("200") })
		}
		crowd.Wait()
		// Six scans are made at a time, so 36 take 3 s.
		if scans.Load() > 36 {
			t.Errorf("the last of %d listings waited for %d scans", listings, scans.Load())
		}
	})
}
