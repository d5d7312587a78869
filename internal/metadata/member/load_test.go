//go:build linux

package member_test

import (
	"context"
	"strconv"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"mayfly/internal/metadata/member/memberclient"
)

// point is a state of the counter that the load increments. A new epoch starts
// it again, because these tests keep no log to rebuild it from.
type point struct{ epoch, count uint64 }

func (p point) before(q point) bool {
	return p.epoch < q.epoch || p.epoch == q.epoch && p.count < q.count
}

// load increments a counter through a client of all members, and reads it
// through a client of each. No read may return less than what any client had
// seen before that read began: that would be a lost write, a stale member, or
// an old epoch answering after a new one.
type load struct {
	c *cluster

	mu      sync.Mutex
	seen    point
	wrote   time.Time // when the last acknowledged write began
	acked   time.Time
	longest time.Duration // between two acknowledged writes
}

func (c *cluster) startLoad() *load {
	l := &load{c: c, acked: time.Now()}
	all := c.client(0, 1, 2)
	steps := []func(context.Context){func(ctx context.Context) { l.increment(ctx, all) }}
	for i := range c.nodes {
		one := c.client(i)
		steps = append(steps, func(ctx context.Context) { l.read(ctx, one) })
	}
	var running sync.WaitGroup
	for _, step := range steps {
		running.Go(func() {
			for ; c.t.Context().Err() == nil; time.Sleep(5 * time.Millisecond) {
				step(c.t.Context())
			}
		})
	}
	c.t.Cleanup(running.Wait)
	l.awaitWrite()
	return l
}

func (l *load) read(ctx context.Context, client *memberclient.Client) (p point, revision int64, ok bool) {
	floor := l.latest()
	resp, err := client.Txn(ctx).Then(clientv3.OpGet(memberclient.EpochKey), clientv3.OpGet("counter")).Commit()
	if err != nil {
		return p, 0, false
	}
	epoch := resp.Responses[0].GetResponseRange().Kvs[0]
	p.epoch, _ = strconv.ParseUint(string(epoch.Value), 10, 64)
	for _, kv := range resp.Responses[1].GetResponseRange().Kvs {
		p.count, _ = strconv.ParseUint(string(kv.Value), 10, 64)
	}
	if p.before(floor) {
		l.c.t.Errorf("read %+v after %+v had been seen", p, floor)
	}
	l.saw(p)
	return p, resp.Header.Revision, true
}

// increment has no deadline of its own: getting it unstuck is the client's job.
func (l *load) increment(ctx context.Context, client *memberclient.Client) {
	began := time.Now()
	p, revision, ok := l.read(ctx, client)
	if !ok {
		return
	}
	p.count++
	resp, err := client.Txn(ctx).If(
		clientv3.Compare(clientv3.ModRevision(memberclient.EpochKey), "<", revision+1),
		clientv3.Compare(clientv3.ModRevision("counter"), "<", revision+1),
	).Then(clientv3.OpPut("counter", strconv.FormatUint(p.count, 10))).Commit()
	if err != nil || !resp.Succeeded {
		return
	}
	l.saw(p)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.longest = max(l.longest, time.Since(l.acked))
	l.wrote, l.acked = began, time.Now()
}

func (l *load) saw(p point) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.seen.before(p) {
		l.seen = p
	}
}

func (l *load) latest() point {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.seen
}

func (l *load) wroteSince(t time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.wrote.After(t)
}

// awaitWrite waits for a write that began after the call, and returns the
// longest stall since the last call.
func (l *load) awaitWrite() time.Duration {
	l.c.t.Helper()
	now := time.Now()
	l.c.await("a write succeeds", func() bool { return l.wroteSince(now) })
	l.mu.Lock()
	defer l.mu.Unlock()
	longest := l.longest
	l.longest = 0
	return longest.Round(time.Millisecond)
}

func (l *load) expectNoWrite(t *testing.T, d time.Duration) {
	t.Helper()
	now := time.Now()
	if time.Sleep(d); l.wroteSince(now) {
		t.Fatal("a write succeeded without a majority")
	}
}
