package directory_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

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

func TestTheOwnerOfARebuiltCatalogLearnsOfAnEvictionFromTheBucket(t *testing.T) {
	c := newCluster(t)
	a := c.start("a")
	c.settle(a)
	c.write(a)
	c.must(a.Evict(t.Context(), c.blob.Stripe(0)))
	a.crash()
	for _, records := range []string{"shards/legacy/", "shards/pins/"} {
		_, err := c.etcd.Delete(t.Context(), records, clientv3.WithPrefix())
		c.must(err)
	}
	b := c.start("b")
	c.eventually("the new owner distrusts the instances that it does not know", func() bool {
		_, _ = b.Stat(t.Context(), c.blob.Stripe(0)) // which finds the old owner gone
		reply, err := c.etcd.Get(t.Context(), "shards/legacy/", clientv3.WithPrefix())
		c.must(err)
		return slices.ContainsFunc(reply.Kvs, func(kv *mvccpb.KeyValue) bool { return bytes.Contains(kv.Value, []byte(`"Evicted":true`)) })
	})
}

func TestAnEvictionEndsWhileTheBucketIsAway(t *testing.T) {
	c := newCluster(t)
	a := c.start("a")
	c.settle(a)
	c.write(a)
	c.bucket.SetHook(failPinCopies)
	c.must(a.Evict(t.Context(), c.blob.Stripe(0)))
	c.bucket.SetHook(nil)
	c.eventually("the bucket has the mark", c.bucketHasPins)
}
