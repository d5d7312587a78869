package gc

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
	"mayfly/internal/stripe"
)

// meteredKV counts the keys that are read.
type meteredKV struct {
	catalog.KV
	keys atomic.Int64
}

func (kv *meteredKV) Get(ctx context.Context, keys ...string) ([][]byte, int64, error) {
	kv.keys.Add(int64(len(keys)))
	return kv.KV.Get(ctx, keys...)
}

func (kv *meteredKV) Scan(ctx context.Context, q catalog.Query) ([]catalog.Pair, bool, error) {
	pairs, more, err := kv.KV.Scan(ctx, q)
	kv.keys.Add(int64(len(pairs)))
	return pairs, more, err
}

func TestDroppingTombstonesReadsEachAFewTimes(t *testing.T) {
	const each = 10 * object.MaxPage
	r := newRig(t)
	kv := &meteredKV{KV: r.KV}
	metered := catalog.New(kv)
	log := storetest.StartLog(t, metered, r.Backing)
	r.collector.cfg.Catalog, r.log.Log = metered, log

	// Two sweeps, a day apart, whose tombstones lie mixed in the catalog.
	began := time.Now()
	for day := range 2 {
		found := suspects{}
		for range each {
			found[catalog.Attempt{Content: stripe.NewContentID()}] = nil
		}
		r.must(r.collector.condemn(t.Context(), found))
		r.must(r.collector.commit(t.Context(), catalog.Collected{}))
		head, err := r.Catalog.Head(t.Context())
		r.must(err)
		r.collector.horizon.note(began.Add(time.Duration(day)*longestWrite), head.Number-1)
	}
	kv.keys.Store(0)
	r.must(r.collector.dropTombstones(t.Context(), began.Add(longestWrite+time.Second)))

	snapshot, err := r.Catalog.Snapshot(t.Context())
	r.must(err)
	left := 0
	r.must(snapshot.Tombstones(t.Context(), snapshot.Head.Number, func(catalog.Attempt) error { left++; return nil }))
	if read := kv.keys.Load(); left != each || read > 4*each {
		t.Errorf("%d of %d tombstones are left, after %d keys were read", left, 2*each, read)
	}
}
