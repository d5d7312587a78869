package commitlog_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/internal/object"
	"mayfly/internal/store"
	"mayfly/internal/store/storetest"
)

// blind finds no segment.
type blind struct{ backing.Bucket }

func (blind) Head(context.Context, string, object.Encryption) (int64, error) {
	return 0, backing.ErrNotFound
}

// beforeResolution calls do before it passes a resolution on.
type beforeResolution struct {
	commitlog.Members
	do func()
}

func (m beforeResolution) Submit(ctx context.Context, offer commitlog.Offer) (catalog.Outcome, error) {
	if offer.Resolve != (catalog.CommandID{}) {
		m.do()
	}
	return m.Members.Submit(ctx, offer)
}

// Otherwise the key and its candidate would share bytes that are counted once, and go with the first that is deleted.
func TestAWriteThatWasPutInDoubtIsNotCommittedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, w := newDirectWriter(t)
		bucket, kv := without(t, r), &replaceable{}
		members := &elections{t: t, resign: func() {}}
		replaceCatalog := func() {
			kv.KV = memkv.New()
			members.catalog = catalog.New(kv.KV)
			must(t, rebuild.Recover(t.Context(), quiet, members.catalog, blind{bucket}, 1))
			members.elect(bucket, false)
		}
		replaceCatalog()
		gateway := catalog.New(kv)
		log := commitlog.New(commitlog.Config{Catalog: gateway, Bucket: bucket, Members: beforeResolution{members, replaceCatalog}, Witnesses: storetest.OneMember()})
		w.Gateway = storetest.NewGateway(store.Config{Catalog: gateway, CommitLog: log, Tier: storetest.Tier{Bucket: bucket}})

		_, answer := w.put("k")
		found, err := gateway.Lookup(t.Context(), w.bucket, "k")
		must(t, err)
		if !errors.Is(answer, object.ErrSuperseded) || !found.Version.InDoubt() {
			t.Errorf("the PUT got %v; its key is in doubt: %v", answer, found.Version.InDoubt())
		}
	})
}

func TestACopyThatFailsForItsLostSourceLeavesItsTargetOutOfDoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, w := newDirectWriter(t)
		target, err := w.put("k")
		must(t, err)
		source, err := w.put("source")
		must(t, err)
		must(t, r.Backing.Delete(t.Context(), source.Blobs[0].SegmentKeys()...))
		time.Sleep(time.Second)
		var midway atomic.Pointer[backingtest.Fake]
		r.Backing.SetHook(func(c backingtest.Call) backingtest.Fault {
			if c.Op == "head" {
				time.Sleep(100 * time.Millisecond) // the intent is logged meanwhile
				midway.CompareAndSwap(nil, without(t, r))
			}
			return backingtest.None
		})
		_, answer := w.Copy(t.Context(), w.bucket, "k", object.Condition{}, object.Copy{From: w.bucket, FromKey: "source"})
		found, err := rebuilt(t, midway.Load()).Lookup(t.Context(), w.bucket, "k")
		must(t, err)
		if answer == nil || found.Version.Content != target.Content {
			t.Errorf("the copy got %v; its target is in doubt: %v", answer, found.Version.InDoubt())
		}
	})
}
