package directory_test

import (
	"errors"
	"testing"

	"mayfly/internal/fleet"
	"mayfly/internal/fleet/link"
)

func TestEvictReturnsOnceTheInstancesHaveDroppedTheStripe(t *testing.T) {
	c := newCluster(t)
	a := c.start("a")
	c.settle(a)
	c.write(a)
	s := c.blob.Stripe(0)
	location, err := a.Locate(t.Context(), s, fleet.Use{})
	c.must(err)
	c.must(a.Evict(t.Context(), s))
	hub, _ := c.platform.NewHub()
	for _, h := range location.Holders {
		if holds(c, hub, h) {
			t.Errorf("%v still holds column %d", h.Instance, h.Column)
		}
	}
}

func holds(c *cluster, hub *link.Hub, h fleet.Holder) bool {
	chunks, err := hub.Inventory(c.Context(), h.Instance)
	for try := 1; errors.Is(err, link.ErrSilent) && try < 5; try++ { // this process may have stood still
		chunks, err = hub.Inventory(c.Context(), h.Instance)
	}
	c.must(err)
	for _, chunk := range chunks {
		if chunk.Stripe == c.blob.Stripe(0) {
			return true
		}
	}
	return false
}
