package commitlog_test

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/metadata/commitlog/upkeep"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/internal/store/storetest"
)

// withBacklog returns a log whose upkeep is told, while the flag is set, that writers wait for the bucket.
func withBacklog(t *testing.T) (*storetest.Rig, *atomic.Bool) {
	ctx, backlogged := t.Context(), new(atomic.Bool)
	r := &storetest.Rig{Backing: backingtest.New(), Catalog: catalog.New(memkv.New())}
	must(t, rebuild.Recover(ctx, quiet, r.Catalog, r.Backing, 1))
	host := commitlog.NewHost(commitlog.HostConfig{Bucket: r.Backing, Others: commitlog.RemoteOthers{LeaderAddress: func() (string, bool) { return "", false }}})
	host.Admit(r.Catalog.Store())
	log := storetest.NewLog(commitlog.Config{Catalog: r.Catalog, Bucket: r.Backing, Members: host}, upkeep.Config{Backlogged: backlogged.Load})
	r.CommitLog = log.Log
	var running sync.WaitGroup
	running.Go(func() { host.Lead(ctx, r.Catalog) })
	running.Go(func() { log.Run(ctx) })
	t.Cleanup(running.Wait)
	return r, backlogged
}

func logCommands(t *testing.T, r *storetest.Rig, count int) {
	var commits sync.WaitGroup
	for range count / 100 {
		for range 100 {
			commits.Go(func() {
				if _, err := r.CommitLog.Commit(t.Context(), catalog.Collected{}); err != nil {
					t.Error(err)
				}
			})
		}
		commits.Wait()
	}
	time.Sleep(5 * time.Second) // for the upkeep to look
}

func TestACheckpointWaitsForABacklogUntilARebuildWouldTakeLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, backlogged := withBacklog(t)
		backlogged.Store(true)
		first := under(r, "checkpoints/")
		logCommands(t, r, 25_000)
		if !slices.Equal(first, under(r, "checkpoints/")) {
			t.Error("a checkpoint took from the writers")
		}
		logCommands(t, r, 25_000)
		if slices.Equal(first, under(r, "checkpoints/")) {
			t.Error("the log grows without bound in a backlog")
		}
	})
}
