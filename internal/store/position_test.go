package store_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/store"
	"mayfly/internal/store/storetest"
)

type countedReads struct {
	catalog.KV
	reads atomic.Int64
}

func (c *countedReads) Get(ctx context.Context, keys ...string) ([][]byte, int64, error) {
	c.reads.Add(1)
	return c.KV.Get(ctx, keys...)
}

func TestAPartTakesItsPositionFromTheLookAtItsUpload(t *testing.T) {
	run(t, func(f fixture) {
		u := f.upload()
		kv := &countedReads{KV: f.KV}
		gateway := storetest.NewGateway(store.Config{
			Catalog: catalog.New(kv), CommitLog: f.CommitLog, Tier: storetest.Tier{Bucket: f.Backing, Direct: f.direct}, Secret: "secret",
		})
		send := func(meanwhile func()) {
			_, err := gateway.ReadUpload(f.t.Context(), f.b, "k", u.id)
			f.want(err, nil)
			time.Sleep(trip)
			meanwhile()
			part, err := gateway.PutPart(f.t.Context(), f.b, "k", u.id, 1, storetest.Body(large(2)))
			f.want(err, nil)
			u.lists(10, false, part)
		}
		send(func() {})
		if reads := kv.reads.Load(); reads != 1 {
			f.t.Errorf("a part read the catalog %d times", reads)
		}
		send(func() { u.send(1, large(1)) }) // that overtakes it, and it still takes effect
		f.rest()
	})
}
