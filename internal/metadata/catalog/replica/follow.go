package replica

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/remotekv"
	"mayfly/internal/metadata/catalog/tables"
)

const (
	// copyTries, which are retryPause apart, outlast an election.
	copyTries = 50
	tidyEvery = time.Second
	// shortHistory takes the place of tables.History in a full catalog, since a deleted
	// record keeps its room for as long as a state that has it can be read.
	shortHistory = 10 * time.Second
)

var errMissed = errors.New("etcd no longer has a batch that this member has missed")

// Run keeps the tables in step. It returns once the replica's context has ended, or else with the
// reason why it cannot go on in this etcd. No call uses etcd after that, and the tables are removed.
func (r *Replica) Run() error {
	t, err := tables.Open(r.cfg.Dir)
	for err == nil {
		old := t
		t, err = r.use(old)
		r.announce(t)
		if closing := old.Close(); t == nil && r.alive.Err() == nil {
			t, err = r.copy(errors.Join(err, closing))
		}
	}
	r.giveUp(err)
	r.calls.Lock()
	defer r.calls.Unlock()
	return context.Cause(r.alive)
}

// use serves from t for as long as it can. It returns the tables that replace t, if a batch has named a checkpoint.
func (r *Replica) use(t *tables.Tables) (*tables.Tables, error) {
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(r.alive)
	defer cancel()
	background.Go(func() { r.tidy(ctx, t) })
	background.Go(func() { r.download(ctx, t) })
	r.announce(t)
	var err error
	for err == nil {
		err = r.follow(ctx, t)
	}
	if named, found := errors.AsType[checkpointNamed](err); found {
		var next *tables.Tables
		if next, err = r.open(ctx, named); err == nil {
			r.announce(next)
			t.Fail(named)
			return next, nil
		}
	}
	r.announce(nil)
	t.Fail(err) // which ends its downloads
	return nil, err
}

// follow applies batches. It returns nil if etcd has dropped the history that it was reading.
// That need not have held a batch, so the caller begins again, and apply tells.
func (r *Replica) follow(ctx context.Context, t *tables.Tables) error {
	at, _ := t.Latest()
	from := at.Revision
	if oldest := r.cfg.Etcd.KV().FirstRev(); oldest > from {
		from = oldest
		reply, err := r.cfg.Etcd.Range(ctx, &pb.RangeRequest{Key: []byte(batchKey), Revision: oldest, Serializable: true})
		if errors.Is(err, mvcc.ErrCompacted) {
			return nil
		}
		if err == nil && len(reply.Kvs) > 0 {
			err = r.apply(t, reply.Kvs[0])
		}
		if err != nil {
			return err
		}
	}
	// A watch through etcd's client would queue without limit. This one is held back in etcd's history.
	watch := r.cfg.Etcd.Watchable().NewWatchStream()
	defer watch.Close()
	if _, err := watch.Watch(ctx, 0, []byte(batchKey), nil, from+1); err != nil {
		return err
	}
	for {
		select {
		case news := <-watch.Chan():
			if news.CompactRevision != 0 {
				return nil
			}
			for _, event := range news.Events {
				if err := r.apply(t, event.Kv); err != nil {
					return err
				}
			}
		case <-t.Failed():
			return t.Err()
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// apply takes one value of batchKey. etcd counts the puts of a key, so a gap cannot go unseen.
func (r *Replica) apply(t *tables.Tables, published *mvccpb.KeyValue) error {
	at, _ := t.Latest()
	switch {
	case published.Version <= at.Count:
		return nil
	case published.Version > at.Count+1:
		return errMissed
	}
	b, err := remotekv.DecodeBatch(published.Value)
	next := tables.Position{Count: published.Version, Revision: published.ModRevision}
	if err == nil {
		err = stopAtCheckpoint(b, next)
	}
	if err == nil {
		err = t.Apply(b, next)
	}
	if err == nil {
		r.announce(t)
	}
	return err
}

// copy fetches the tables of another member, because of reason.
func (r *Replica) copy(reason error) (*tables.Tables, error) {
	r.cfg.Logger.Info("copying the catalog from another member", "reason", reason)
	began := time.Now()
	err := errors.New("no other member has them")
	for try := 0; try < copyTries && sleep.For(r.alive, retryPause); try++ {
		ask, found := r.cfg.Source(false)
		if !found {
			continue
		}
		var t *tables.Tables
		if t, err = tables.Fetch(r.alive, r.cfg.Dir, ask); err == nil {
			r.cfg.Logger.Info("copied the catalog", "bytes", t.Size(), "took", time.Since(began))
			return t, nil
		}
	}
	return nil, fmt.Errorf("%w, and the tables cannot be copied: %w", reason, err)
}

// tidy drops old states. While the catalog is full, it also frees the room of what has been deleted.
func (r *Replica) tidy(ctx context.Context, t *tables.Tables) {
	var reclaimed tables.Position
	var due time.Time
	for sleep.For(ctx, tidyEvery) {
		if used, quota := r.cfg.Space(); catalog.Fullness(used, quota) < 1 {
			t.Forget(tables.History)
			continue
		}
		t.Forget(shortHistory)
		if oldest := t.Oldest(); oldest != reclaimed && time.Now().After(due) {
			began := time.Now()
			if t.Reclaim(ctx) == nil { // if the disk has failed, follow hears of it too
				reclaimed = oldest
			}
			due = time.Now().Add(3 * time.Since(began)) // leaves the disk to lookups for most of the time
		}
	}
}
