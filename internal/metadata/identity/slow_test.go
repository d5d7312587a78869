package identity_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/base/knownissue"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/object"
)

func TestAnEntryOnANewConnectionIsCommittedToASlowBucket(t *testing.T) {
	var failure error
	synctest.Test(t, func(t *testing.T) {
		disk := newStore(t)
		must(t, disk.Delete(t.Context(), "log/1"))
		c := catalog.New(memkv.New())
		must(t, commitlog.Recover(t.Context(), c, disk, 1))
		s := startServer(t, disk)
		n := startNode(t, addressOf(s))
		host := commitlog.NewHost(commitlog.HostConfig{Bucket: n.Bucket, Others: commitlog.RemoteOthers{LeaderAddress: func() (string, bool) { return "", false }}})
		host.Admit(c.Store())
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go host.Lead(ctx, c)
		time.Sleep(time.Second)
		log := commitlog.New(commitlog.Config{Catalog: c, Bucket: n.Bucket, Members: host})
		_, err := log.Commit(ctx, catalog.Collected{})
		must(t, err)

		time.Sleep(time.Minute) // the connections are closed
		s.delay.Store(int64(2600 * time.Millisecond))
		_, failure = log.Commit(ctx, catalog.Collected{})
		if !errors.Is(failure, object.ErrUnavailable) {
			must(t, failure)
		}
	})
	knownissue.Expect(t, "bug-first-write-to-a-slow-bucket.md", failure)
}
