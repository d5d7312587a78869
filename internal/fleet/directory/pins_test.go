package directory_test

import (
	"errors"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"mayfly/internal/base/knownissue"
)

// pinnedCluster has two gateways, whose pins of the blob are on record.
func pinnedCluster(t *testing.T) (c *cluster, a, b *gateway) {
	c = newCluster(t)
	a, b = c.start("a"), c.start("b")
	c.settle(a, b)
	c.write(a)
	for i := range c.blob.Stripes() {
		c.must(a.Pin(t.Context(), c.blob.Stripe(i), time.Hour))
	}
	c.eventually("the pins are on record", func() bool {
		reply, err := c.etcd.Get(t.Context(), "shards/pins/", clientv3.WithPrefix())
		c.must(err)
		const pinSize = 43
		size := 0
		for _, kv := range reply.Kvs {
			size += len(kv.Value)
		}
		return size == pinSize*c.blob.Stripes()
	})
	return c, a, b
}

// checkPinsAfterCrash kills a, and looks at what b then holds.
func (c *cluster) checkPinsAfterCrash(a, b *gateway) (err error) {
	c.awaitSaved(a, b)
	a.crash()
	c.readFromMemory(b)
	c.settle(b)
	c.awaitColumns(b, 6)
	for i := range c.blob.Stripes() {
		state, statErr := b.Stat(c.Context(), c.blob.Stripe(i))
		c.must(statErr)
		if state.PinnedFor < 50*time.Minute || state.PinnedFor > time.Hour {
			err = errors.New("a pin of an hour has " + state.PinnedFor.String() + " left")
		}
	}
	return err
}

func TestAPinOutlastsItsShardsOwner(t *testing.T) {
	c, a, b := pinnedCluster(t)
	c.must(c.checkPinsAfterCrash(a, b))
}

func TestAPinOutlastsTheLossOfTheCatalogWithItsOwner(t *testing.T) {
	c, a, b := pinnedCluster(t)
	_, err := c.etcd.Delete(t.Context(), "shards/pins/", clientv3.WithPrefix())
	c.must(err)
	knownissue.Expect(t, "bug-restart-ends-a-pin.md", c.checkPinsAfterCrash(a, b))
}
