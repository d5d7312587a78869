package datapath_test

import (
	"testing"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/datapath/reading"
	"mayfly/internal/fleet/link"
)

func TestBeyondTheBudgetASilentBucketHoldsUpNoReadOfWhatInstancesHave(t *testing.T) {
	t.Parallel()
	r := newRig(t, usual(), 200_000)
	r.platform.Budget = link.Budget{DollarsPerHour: 1e-12, Gateways: func() int { return 1 }, InstanceMemory: 1 << 30}
	g := r.addGateway()
	r.directory.home.Store(&g.address)
	r = r.through(g)
	overBudget := func() bool {
		before := r.Stats().MissedBytes[reading.OverBudget]
		r.must(r.readAll())
		return r.Stats().MissedBytes[reading.OverBudget] > before
	}
	r.eventually("reads spare the instances", overBudget)

	// These requests never fail by themselves, so a read that waited for them would end in SlowDown.
	r.bucket.SetHook(func(backingtest.Call) backingtest.Fault { return backingtest.Hang })
	began := time.Now()
	for range 20 {
		r.must(r.readAll())
	}
	if took := time.Since(began); took > 15*time.Second {
		t.Errorf("the reads took %v, as if each had waited for the bucket", took)
	}
	r.bucket.SetHook(nil)
	r.eventually("reads spare them again", overBudget)
}
