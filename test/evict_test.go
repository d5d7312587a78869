package test

import (
	"fmt"
	"testing"

	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/labtest"
)

func TestEvictEmptiesTheCacheEvenOfAGatewayThatWasAway(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, "--profile=brief", "--max-instances=0")
	data := randomBytes(mb)
	gateway(c, 0).makeBucket(t)
	must(t, gateway(c, 0).put(t.Context(), "key", data))
	cachedCopies := func() int { return int(gauge(t, c, "cache_bytes")) / mb }
	for i := range c.S3 {
		must(t, gateway(c, i).holds(t.Context(), "key", data))
	}
	awaitCopies := func(want int) {
		t.Helper()
		labtest.Eventually(t, patience, func() error {
			if got := cachedCopies(); got != want {
				return fmt.Errorf("%d copies are cached, not %d", got, want)
			}
			return nil
		})
	}
	awaitCopies(2)

	inject(t, c, labapi.Fault{Role: labapi.RoleGateway, Action: labapi.Pause, Names: []string{"gateway-1"}})
	labtest.Eventually(t, patience, func() error { // it may ask to be tried again while the shard moves
		_, err := mayfly[residency](t, c, "evict", "s3://"+bucket)
		return err
	})
	must(t, c.API.Heal(t.Context()))
	awaitCopies(0)
}
