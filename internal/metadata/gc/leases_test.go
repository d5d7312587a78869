package gc

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"mayfly/internal/store"
)

func TestALeaseOutlastsARestartWhileItsAgentIsPaused(t *testing.T) {
	r := newRig(t)
	leased := r.put("leased", nil)
	r.put("other", nil)
	r.delete("leased")
	r.delete("other")

	leases := store.New(store.Config{})
	leases.Lease("paused", store.Excerpt{Blobs: leased.Blobs}, time.Hour)
	first := &Collector{cfg: Config{Register: r.Backing, Leases: leases}}
	first.cfg.Self.Boot = "FIRST"
	ended, end := context.WithCancel(t.Context())
	end()
	first.keepLeasesSaved(ended)

	r.collector.cfg.Register = r.Backing
	for _, boot := range []string{"SECOND", "THIRD"} {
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
	if slices.Contains(r.Backing.Keys(), leasePrefix+"THIRD") {
		t.Error("a record of no leases is left")
	}
}
