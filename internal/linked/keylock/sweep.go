package keylock

import (
	"cmp"
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/etcdclient"
)

// Sweep removes the entries that have lapsed, until ctx ends. Every gateway and every member of the catalog
// runs it, since a node that restarts begins to count anew.
func Sweep(ctx context.Context, etcd clientv3.KV) {
	s := sweeper{etcd: etcd, now: time.Now}
	for ; ctx.Err() == nil; sleep.For(ctx, sweepPeriod) {
		_ = insist(ctx, callTimeout, s.pass) // the catalog's outages are reported elsewhere
	}
}

// sighting is one state of an entry. No key is used again, in this catalog or a later one.
type sighting struct {
	key      string
	revision int64
}

type sweeper struct {
	etcd  clientv3.KV
	now   func() time.Time
	since map[sighting]time.Time
}

func (s *sweeper) pass(ctx context.Context) error {
	found, err := s.etcd.Get(ctx, etcdclient.LockPrefix, clientv3.WithPrefix(), clientv3.WithKeysOnly())
	if err != nil {
		return err
	}
	now := s.now() // after the answer, and so after any write that it shows
	before := s.since
	s.since = map[sighting]time.Time{}
	for _, e := range found.Kvs {
		seen := sighting{string(e.Key), e.ModRevision}
		s.since[seen] = cmp.Or(before[seen], now)
	}
	for seen, since := range s.since {
		if now.Sub(since) < lapseTime {
			continue
		}
		unchanged := clientv3.Compare(clientv3.ModRevision(seen.key), "=", seen.revision)
		if _, err := s.etcd.Txn(ctx).If(unchanged).Then(clientv3.OpDelete(seen.key)).Commit(); err != nil {
			return err
		}
	}
	return nil
}
