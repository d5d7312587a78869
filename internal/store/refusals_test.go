package store_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/internal/object"
	"mayfly/internal/store"
	"mayfly/internal/store/storetest"
)

func TestABodyIsAbandonedIfTheCatalogFillsBeforeItsCommit(t *testing.T) {
	run(t, func(f fixture) {
		_, err := f.put("k", object.Condition{}, during(large(1), func() {
			f.KV.SetQuota(1)
			time.Sleep(2 * time.Second) // until it is measured again
		}))
		f.want(err, object.ErrCatalogFull)
		if len(f.Abandoned()) != 1 {
			f.t.Error("its segments are left for the sweep")
		}
	})
}

func TestAQuotaThatWasGivenUpUndoesNoLaterOne(t *testing.T) {
	run(t, func(f fixture) {
		limit := func(objects int64) catalog.SetQuota {
			return catalog.SetQuota{Holder: catalog.Holder{Bucket: f.b.Name}, Quota: catalog.Quota{Objects: &objects}}
		}
		var gaveUp error
		late := f.WriteWhile(func() error {
			if gaveUp != nil {
				return gaveUp
			}
			gaveUp = errors.New("the operator has left")
			return f.Store.SetQuota(f.t.Context(), limit(5))
		})
		f.want(late.ChangeQuota(f.t.Context(), limit(0)), object.ErrUnavailable)
		f.write("k", nil)
	})
}

// lostParts cannot read the records of parts.
type lostParts struct{ catalog.KV }

func (kv lostParts) Scan(ctx context.Context, q catalog.Query) ([]catalog.Pair, bool, error) {
	if strings.HasPrefix(q.From, "p") {
		return nil, false, catalog.ErrUnreadable
	}
	return kv.KV.Scan(ctx, q)
}

func TestDroppingUploadsEndsIfTheirPartsAreLost(t *testing.T) {
	c, bucket := catalog.New(lostParts{memkv.New()}), backingtest.New()
	must(t, rebuild.Recover(t.Context(), quiet, c, bucket, 1))
	gateway := storetest.NewGateway(store.Config{Catalog: c, CommitLog: storetest.StartLog(t, c, bucket).Log})
	f := fixture{Rig: &storetest.Rig{Gateway: gateway}, t: t}
	f.b = f.makeBucket("data")
	f.upload()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	f.want(f.DeleteBucket(ctx, f.b), nil)
	f.want(ctx.Err(), nil)
}
