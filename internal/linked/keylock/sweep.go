package keylock

import (
	"cmp"
	"context"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	clientv3 "go.etcd.io/etcd/client/v3"

	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/member/memberclient"
)

// Sweep removes the entries that have lapsed, until ctx ends. Every gateway and every member of the catalog
// runs it, since a node that restarts begins to count anew.
func Sweep(ctx context.Context, etcd clientv3.KV) { NewReleased().Sweep(ctx, etcd) }

// maxReleased is more than the locks that the catalog bears.
const maxReleased = 20_000

// Released has entries that other gateways have given up, but may fail to remove: they may be cut off from the
// catalog, or die during an election.
type Released struct {
	entries *lru.Cache[string, struct{}]
	added   chan struct{}
}

// NewReleased returns an empty one.
func NewReleased() *Released {
	entries, _ := lru.New[string, struct{}](maxReleased) // fails only for a size of 0
	return &Released{entries: entries, added: make(chan struct{}, 1)}
}

// Add takes what Hold.TellOthers was given on any gateway.
func (r *Released) Add(entries []string) {
	for _, entry := range entries {
		r.entries.Add(entry, struct{}{})
	}
	select {
	case r.added <- struct{}{}:
	default: // a pass is due already
	}
}

// Sweep is the package's Sweep, which also removes these entries as they come.
func (r *Released) Sweep(ctx context.Context, etcd clientv3.KV) {
	s := sweeper{etcd: etcd, now: time.Now, released: r}
	for ; ctx.Err() == nil; sleep.For(ctx, renewPeriod) { // a catalog that is merely slow must not get a pass for each release
		_ = insist(ctx, callTimeout, s.pass) // the catalog's outages are reported elsewhere
		select {
		case <-r.added:
		case <-ctx.Done():
		case <-time.After(sweepPeriod - renewPeriod):
		}
	}
}

// sighting is one state of an entry. No key is used again, in this catalog or a later one.
type sighting struct {
	key      string
	revision int64
}

type sweeper struct {
	etcd     clientv3.KV
	now      func() time.Time
	since    map[sighting]time.Time
	released *Released
}

func (s *sweeper) pass(ctx context.Context) error {
	found, err := s.etcd.Get(ctx, memberclient.LockPrefix, clientv3.WithPrefix(), clientv3.WithKeysOnly())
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
		if now.Sub(since) < lapseTime && !s.released.entries.Contains(seen.key) {
			continue
		}
		unchanged := clientv3.Compare(clientv3.ModRevision(seen.key), "=", seen.revision)
		if _, err := s.etcd.Txn(ctx).If(unchanged).Then(clientv3.OpDelete(seen.key)).Commit(); err != nil {
			return err
		}
	}
	return nil
}
