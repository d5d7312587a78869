package s3api_test

import (
	"strings"
	"testing"

	"mayfly/internal/s3api"
)

func TestAGuessStartsFetchesAndDecidesNothing(t *testing.T) {
	s, here := withBucket(t)
	elsewhere := s.gateway(func(c *s3api.Config) { c.Store = s.other })
	prefetched := func(want int64) {
		t.Helper()
		if got := s.tier.prefetches.Swap(0); got != want {
			t.Fatalf("%d prefetches, not %d", got, want)
		}
	}
	first, second := strings.Repeat("1", 100_000), strings.Repeat("2", 200_000)
	elsewhere.do("PUT /bkt/k", first).is("200")
	here.do("GET /bkt/k", "").holds(first)
	prefetched(0)

	here.as("bob").do("GET /bkt/k", "").is("403 AccessDenied")
	here.do("GET /bkt/k", "", "If-None-Match: *").is("304")
	prefetched(0)

	elsewhere.do("PUT /bkt/k", second).is("200")
	here.do("GET /bkt/k", "").holds(second)
	prefetched(1)

	elsewhere.do("DELETE /bkt/k", "").is("204")
	here.do("GET /bkt/k", "").is("404 NoSuchKey")
	here.do("GET /bkt/k", "").is("404 NoSuchKey")
	prefetched(1)
	if n := s.tier.prefetching.Load(); n != 0 {
		t.Fatalf("%d prefetches were never stopped", n)
	}
}
