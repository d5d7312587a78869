package remotekv_test

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/base/patience"
	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/metadata/catalog/remotekv"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/internal/object"
	"mayfly/internal/store"
	"mayfly/internal/store/storetest"
)

// slowScans takes 20 s to pass over the deleted keys of a range.
type slowScans struct{ *memkv.KV }

func (kv slowScans) Scan(ctx context.Context, q catalog.Query) ([]catalog.Pair, bool, error) {
	if !sleep.For(ctx, 20*time.Second) {
		return nil, false, ctx.Err()
	}
	return kv.KV.Scan(ctx, q)
}

// nearby is a member in this process.
type nearby struct{ catalog.KV }

func (m nearby) Records(ctx context.Context, request []byte) ([]byte, error) {
	return remotekv.Serve(ctx, m.KV, request)
}

// RecordsAside goes to a member that has stopped.
func (nearby) RecordsAside(ctx context.Context, _ []byte) ([]byte, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func emptiedBucket(t *testing.T) (*storetest.Rig, object.BucketRef) {
	r := storetest.New(t)
	_, err := r.CommitLog.Commit(t.Context(), catalog.CreateBucket{Bucket: object.Bucket{BucketRef: object.BucketRef{Name: "b"}}})
	must(t, err)
	b, err := r.Bucket(t.Context(), "b")
	must(t, err)
	return r, b.BucketRef
}

func TestAnEntryIsAppliedThoughItsScanIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, b := emptiedBucket(t)
		must(t, r.DeleteBucket(t.Context(), b))
		must(t, rebuild.Recover(t.Context(), slog.New(slog.DiscardHandler), catalog.New(slowScans{memkv.New()}), r.Backing, 1))
	})
}

func TestADeleteBucketWhoseScanWouldBeSlowStaysOutOfTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, b := emptiedBucket(t)
		s := storetest.NewGateway(store.Config{Catalog: catalog.New(remotekv.New(nearby{slowScans{r.KV}})), CommitLog: r.CommitLog})
		err := s.DeleteBucket(t.Context(), b)
		if head, _ := r.Catalog.Head(t.Context()); err == nil || head.Number != 1 {
			t.Fatalf("it ended in %v, and the log at entry %d", err, head.Number)
		}
	})
}

func TestABulkScanTurnsToTheMemberInUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		kv := remotekv.New(nearby{memkv.New()})
		keys := fill(t, kv, "key", 3, 40)
		pairs, _, err := kv.Scan(t.Context(), catalog.Query{Range: catalog.Range{From: "a", To: "z"}, Limit: 10, Bulk: true})
		if err != nil || len(pairs) != len(keys) {
			t.Fatalf("got %d of %d keys: %v", len(pairs), len(keys), err)
		}
	})
}

// pausing has two members, of which the one in use can stop.
type pausing struct {
	nearby
	paused atomic.Bool
	asides atomic.Int64
}

func (m *pausing) Records(ctx context.Context, request []byte) ([]byte, error) {
	if m.paused.Load() {
		return m.nearby.RecordsAside(ctx, request)
	}
	time.Sleep(time.Millisecond)
	return m.nearby.Records(ctx, request)
}

func (m *pausing) RecordsAside(ctx context.Context, request []byte) ([]byte, error) {
	m.asides.Add(1)
	return m.nearby.Records(ctx, request)
}

func TestALookupPassesASilentMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		members := &pausing{nearby: nearby{memkv.New()}}
		kv := remotekv.New(members)
		keys := fill(t, kv, "key", 1, 40)
		for range 10 {
			_, _, err := kv.Get(t.Context(), keys...)
			must(t, err)
			time.Sleep(time.Second)
		}
		members.paused.Store(true)
		began := time.Now()
		values, _, err := kv.Get(t.Context(), keys...)
		if took := time.Since(began); err != nil || len(values[0]) == 0 || took > patience.Least || members.asides.Load() != 1 {
			t.Errorf("got %q and %v after %v, and the other member was asked %d times", values, err, took, members.asides.Load())
		}
	})
}
