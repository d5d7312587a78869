package s3api_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestAListingDoesNotWaitBehindACrowdThatListsAnotherPrefix(t *testing.T) {
	const listings = 120
	s, c := withBucket(t)
	var scans atomic.Int64
	s.kv.beforeScan.Store(new(func() {
		scans.Add(1)
		time.Sleep(100 * time.Millisecond)
	}))
	var crowd sync.WaitGroup
	defer crowd.Wait()
	var answered atomic.Int64
	for range listings {
		crowd.Go(func() {
			c.do("GET /bkt?prefix=runs/", "").is("200")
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
}
