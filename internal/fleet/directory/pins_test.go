package directory_test

import (
	"errors"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"mayfly/internal/stripe"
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
	c.eventually("the pins are on record", func() bool { return c.pinsOnRecord() == c.blob.Stripes() })
	return c, a, b
}

func (c *cluster) pinsOnRecord() int {
	reply, err := c.etcd.Get(c.Context(), "shards/pins/", clientv3.WithPrefix())
	c.must(err)
	const pinSize = 43
	size := 0
	for _, kv := range reply.Kvs {
		size += len(kv.Value)
	}
	return size / pinSize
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

// manyPins has a gateway with so many pins that their record is saved only every second or so.
func manyPins(t *testing.T) (c *cluster, a *gateway, pinned []stripe.Stripe) {
	c = newCluster(t)
	a = c.start("a")
	c.settle(a)
	c.write(a)
	pinned = make([]stripe.Stripe, 2000)
	for i := range pinned {
		pinned[i] = c.blob.Stripe(0)
		pinned[i].ID.Index = uint32(1000 + i)
		pinned[i].Size = 100
		c.must(a.Pin(t.Context(), pinned[i], time.Hour))
	}
	c.eventually("the pins are on record", func() bool { return c.pinsOnRecord() == len(pinned) })
	return c, a, pinned
}

func TestAStripeCountsAsPinnedUntilItsPinIsOffTheRecord(t *testing.T) {
	c, a, pinned := manyPins(t)
	for i, s := range pinned[:3] {
		c.must(a.Pin(t.Context(), s, 0))
		c.eventually("the pin has ended", func() bool {
			state, err := a.Stat(t.Context(), s)
			return err == nil && state.PinnedFor == 0
		})
		if n := c.pinsOnRecord(); n != len(pinned)-i-1 {
			t.Fatalf("after %d pins have ended, %d of %d are on record", i+1, n, len(pinned))
		}
	}
}

func TestAPinCountsAsUnsavedUntilItIsOnTheRecord(t *testing.T) {
	c, a, pinned := manyPins(t)
	c.must(a.Pin(t.Context(), c.blob.Stripe(0), time.Hour))
	c.eventually("the pin is saved", func() bool {
		state, err := a.Stat(t.Context(), c.blob.Stripe(0))
		return err == nil && !state.PinUnsaved
	})
	if n := c.pinsOnRecord(); n != len(pinned)+1 {
		t.Fatalf("%d of %d pins are on record", n, len(pinned)+1)
	}
}

func TestEvictReturnsOnceThePinIsOffTheRecord(t *testing.T) {
	c, a, pinned := manyPins(t)
	for i, s := range pinned[:4] {
		c.must(a.Evict(t.Context(), s))
		if n := c.pinsOnRecord(); n != len(pinned)-i-1 {
			t.Fatalf("after %d evictions, %d of %d pins are on record", i+1, n, len(pinned))
		}
	}
}

func TestAPinOutlastsTheLossOfTheCatalogWithItsOwner(t *testing.T) {
	c, a, b := pinnedCluster(t)
	_, err := c.etcd.Delete(t.Context(), "shards/pins/", clientv3.WithPrefix())
	c.must(err)
	c.must(c.checkPinsAfterCrash(a, b))
}

func TestAPinThatWasEndedDoesNotReturnFromTheBucket(t *testing.T) {
	c, a, b := pinnedCluster(t)
	for i := range c.blob.Stripes() {
		c.must(a.Pin(t.Context(), c.blob.Stripe(i), 0))
	}
	c.eventually("the pins are off the record", func() bool { return c.pinsOnRecord() == 0 })
	c.awaitSaved(a, b)
	_, err := c.etcd.Delete(t.Context(), "shards/pins/", clientv3.WithPrefix())
	c.must(err)
	a.crash()
	c.readFromMemory(b)
	c.settle(b)
	for i := range c.blob.Stripes() {
		if state, err := b.Stat(t.Context(), c.blob.Stripe(i)); err != nil || state.PinnedFor > 0 {
			t.Errorf("stripe %d is pinned for %v: %v", i, state.PinnedFor, err)
		}
	}
}
