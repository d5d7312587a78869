package gc

import (
	"context"
	"crypto/rand"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/base/knownissue"
	"mayfly/internal/store"
	"mayfly/internal/stripe"
)

func TestALeaseOutlastsARestartWhileItsAgentIsPaused(t *testing.T) {
	r := newRig(t)
	leased := r.put("leased", nil)
	r.put("other", nil)
	r.delete("leased")
	r.delete("other")

	leases := store.New(store.Config{})
	leases.Lease("paused", store.Excerpt{Blobs: leased.Blobs}, time.Hour)
	first := &Collector{cfg: Config{Bucket: r.Backing, Leases: leases}}
	first.cfg.Self.Boot = rand.Text()
	ended, end := context.WithCancel(t.Context())
	end()
	first.keepLeasesSaved(ended)

	second, third := rand.Text(), rand.Text()
	for _, boot := range []string{second, third} {
		r.collector.cfg.Self.Boot = boot
		r.collector.cfg.Leases = store.New(store.Config{})
		r.collector.leaseRecord = leaseRecord{}
		r.collect()
		r.expectSegments(1)
		records := slices.DeleteFunc(r.Backing.Keys(), func(key string) bool { return !strings.HasPrefix(key, leasePrefix) })
		if !slices.Equal(records, []string{leasePrefix + boot}) {
			t.Errorf("%s left %v", boot, records)
		}
	}

	r.collector.cfg.Leases = store.New(store.Config{}) // as when the lease has run out
	_, err := r.collector.saveLeases(t.Context())
	r.must(err)
	r.collect()
	r.expectSegments(0)
	if slices.Contains(r.Backing.Keys(), leasePrefix+third) {
		t.Error("a record of no leases is left")
	}
}

func TestLeasesUnderADisabledKeyStopNoCollection(t *testing.T) {
	r := newRig(t)
	r.put("k", nil)
	r.delete("k")
	r.must(r.Backing.Put(t.Context(), leasePrefix+rand.Text(), backing.AnyEncryption, []byte("leases")))
	refuse := func(prefixes ...string) {
		r.Backing.SetHook(func(c backingtest.Call) backingtest.Fault {
			if c.Op == "get" && slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(c.Key, prefix) }) {
				return backingtest.RefuseKey
			}
			return backingtest.None
		})
	}
	r.settle()
	refuse(leasePrefix, "probe/")
	if r.collector.collect(t.Context()) == nil {
		t.Error("the leases are given up while the default key is refused too")
	}
	r.expectSegments(1)
	refuse(leasePrefix)
	r.collect()
	r.expectSegments(0)
}

func TestALeaseThatWasNeverSavedOutlastsItsGateway(t *testing.T) {
	r := newRig(t)
	leased := r.put("leased", nil)
	store.New(store.Config{}).Lease("paused", store.Excerpt{Blobs: leased.Blobs}, time.Hour) // on a gateway that is killed at once
	r.delete("leased")

	r.collector.cfg.Leases = store.New(store.Config{})
	r.collect()
	_, failure := r.Backing.Get(t.Context(), leased.Blobs[0].SegmentKeys()[0])
	knownissue.Expect(t, "bugs/lease-lost-in-a-pause.md", failure)
}

// A gateway that is killed writes nothing more, so the record must be there while it runs.
func TestALeaseIsSavedSoonAfterItIsGiven(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket, leases := backingtest.New(), store.New(store.Config{})
		running := &Collector{cfg: Config{Bucket: bucket, Leases: leases}}
		go running.keepLeasesSaved(t.Context())
		for i := range 3 {
			leases.Lease("paused", store.Excerpt{Blobs: []stripe.Blob{{Content: stripe.ContentID{byte(i)}}}}, time.Hour)
			time.Sleep(1100 * time.Millisecond)
			saved, err := bucket.Get(t.Context(), leasePrefix)
			if inherited := store.New(store.Config{}).InheritLeases(saved); err != nil || len(inherited) != i+1 {
				t.Errorf("%d of %d leases are saved: %v", len(inherited), i+1, err)
			}
		}
	})
}
