package directory_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// lease keeps a gateway in the roster until a test says otherwise. A real one of 2 s would
// also lapse whenever this process is stopped for that long.
type lease struct {
	clientv3.Lease
	// lapsing ends the lease at its next renewal, and keeps the gateway from getting another.
	lapsing atomic.Bool
}

func (l *lease) client(c *cluster) *clientv3.Client {
	client := clientv3.NewCtxClient(c.Context())
	client.KV = c.etcd.KV
	client.Watcher = c.etcd.Watcher
	client.Lease = l
	return client
}

func (l *lease) Grant(ctx context.Context, _ int64) (*clientv3.LeaseGrantResponse, error) {
	return l.Lease.Grant(ctx, 3600)
}

func (l *lease) KeepAliveOnce(ctx context.Context, id clientv3.LeaseID) (*clientv3.LeaseKeepAliveResponse, error) {
	if l.lapsing.Load() {
		_, err := l.Revoke(ctx, id)
		return nil, fmt.Errorf("the lease has lapsed: %v", err) // not wrapped, or "not found" would get it a new one
	}
	return l.Lease.KeepAliveOnce(ctx, id)
}

func TestALapsedLeaseMovesShardsAwayAndBackAndLosesNoStripe(t *testing.T) {
	c := newCluster(t)
	a, b := c.start("a"), c.start("b")
	c.settle(a, b)
	c.write(a)
	c.awaitSaved(a, b)

	a.lease.lapsing.Store(true)
	c.settle(b)
	c.eventually("the former owner has let go", func() bool { return len(a.Snapshot()) == 0 })
	c.readFromMemory(a)
	c.awaitColumns(b, 6)

	a.lease.lapsing.Store(false)
	c.settle(a, b)
	c.readFromMemory(a)
	c.awaitColumns(a, 6)
}
