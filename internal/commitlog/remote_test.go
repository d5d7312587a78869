package commitlog_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/catalog"
	"mayfly/internal/catalog/etcdkv"
	"mayfly/internal/catalog/memkv"
	"mayfly/internal/commitlog"
	"mayfly/internal/member/membertest"
)

// The member of membertest runs no appender, so it answers as any etcd does.
func TestAGatewayOnAPlainEtcdAppendsByItself(t *testing.T) {
	etcd, bucket := membertest.Start(t), backingtest.New()
	c := catalog.New(etcdkv.New(etcd.Client, etcdkv.DefaultPrefix))
	if err := commitlog.Recover(t.Context(), c, bucket, 1); err != nil {
		t.Fatal(err)
	}
	members := commitlog.RemoteMembers{Client: etcd, Vetted: func() bool { return true }}
	log := commitlog.New(commitlog.Config{Catalog: c, Bucket: bucket, Members: members})
	var running sync.WaitGroup
	running.Go(func() { log.Run(t.Context()) })
	t.Cleanup(running.Wait)

	if _, err := log.Commit(t.Context(), catalog.Collected{}); err != nil {
		t.Fatal(err)
	}
	if head, err := c.Head(t.Context()); err != nil || head.Number != 1 {
		t.Fatalf("the catalog is at entry %d: %v", head.Number, err)
	}
}

func TestAMemberWritesNothingForAnotherStore(t *testing.T) {
	const ours, theirs = 7, 8
	bucket, c := backingtest.New(), catalog.New(memkv.New())
	c.Expect(ours)
	if err := commitlog.Recover(t.Context(), c, bucket, 1); err != nil {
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
}
