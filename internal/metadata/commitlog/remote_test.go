package commitlog_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/metadata/recovery/rebuild"
)

func TestAMemberWritesNothingForAnotherStore(t *testing.T) {
	const ours, theirs = 7, 8
	synctest.Test(t, func(t *testing.T) {
		bucket, c := backingtest.New(), catalog.New(memkv.New())
		c.Expect(ours)
		if err := rebuild.Recover(t.Context(), quiet, c, bucket, 1); err != nil {
			t.Fatal(err)
		}
		others := commitlog.RemoteOthers{LeaderAddress: func() (string, bool) { return "", false }}
		host := commitlog.NewHost(commitlog.HostConfig{Bucket: bucket, Others: others})
		var running sync.WaitGroup
		running.Go(func() { host.Lead(t.Context(), c) })
		t.Cleanup(running.Wait)
		offer := func(store uint64, limit time.Duration) (err error) {
			ctx, cancel := context.WithTimeout(t.Context(), limit)
			defer cancel()
			for ctx.Err() == nil {
				_, err = host.Submit(ctx, commitlog.Offer{Store: store, Commands: []catalog.Command{{Op: catalog.Collected{}}}})
				if err == nil || errors.Is(err, catalog.ErrOtherStore) {
					break
				}
				time.Sleep(time.Millisecond)
			}
			return err
		}

		host.Admit(theirs)
		if offer(ours, 200*time.Millisecond) == nil {
			t.Error("a commit was acknowledged in another store's bucket")
		}
		host.Admit(ours)
		if err := offer(theirs, time.Minute); !errors.Is(err, catalog.ErrOtherStore) {
			t.Errorf("another store's gateway got %v", err)
		}
		if page, err := bucket.List(t.Context(), "log/", ""); err != nil || len(page.Entries) > 0 {
			t.Errorf("the log holds %v: %v", page.Entries, err)
		}
		if err := offer(ours, time.Minute); err != nil {
			t.Error(err)
		}
	})
}
