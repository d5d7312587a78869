package s3api_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestOnlyAFewListingsAreMadeAtOnce(t *testing.T) {
	const listings, allowed = 60, 8
	s, c := withBucket(t)
	c.do("PUT /bkt/key", "x").is("200")
	var scanning atomic.Int64
	var tooMany atomic.Bool
	s.kv.beforeScan.Store(new(func() {
		defer scanning.Add(-1)
		if scanning.Add(1) > allowed {
			tooMany.Store(true)
		}
		time.Sleep(50 * time.Millisecond)
	}))
	var crowd sync.WaitGroup
	for i := range listings {
		crowd.Go(func() { c.do("GET /bkt"+[]string{"", "?list-type=2", "?versions", "?uploads"}[i%4], "").is("200") })
	}
	crowd.Wait()
	if tooMany.Load() {
		t.Errorf("more than %d read the catalog at once", allowed)
	}
}
