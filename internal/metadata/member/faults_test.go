//go:build linux

package member_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"mayfly/internal/metadata/member/memberclient"
)

var (
	rounds = flag.Int("rounds", 1, "how often to repeat each fault")
	keys   = flag.Int("keys", 0, "measure the rejoining of a catalog of this many keys")
	seed   = flag.Uint64("seed", 1, "for the random faults")
)

type fault struct {
	name     string
	do, undo func(*cluster, ...int)
}

func faults() []fault {
	return []fault{
		{"kill", (*cluster).kill, (*cluster).start},
		{"pause", (*cluster).pause, (*cluster).resume},
		{"cut", (*cluster).cut, (*cluster).heal},
	}
}

// The bucket is down throughout, so a rebuild could not hide a failure.
func TestOneFaultCostsNoRebuild(t *testing.T) {
	t.Parallel()
	for _, f := range faults() {
		t.Run(f.name, func(t *testing.T) {
			c := startCluster(t)
			l := c.startLoad()
			defer c.startRecordLoad().awaitAll()
			c.stopBucket()
			for round := range 2 * *rounds {
				role := []string{"leader", "follower"}[round%2]
				victim, follower, _ := c.roles()
				if role == "follower" {
					victim = follower
				}
				f.do(c, victim)
				time.Sleep(time.Second)
				stall := l.awaitWrite()
				undone := time.Now()
				f.undo(c, victim)
				c.settle()
				t.Logf("%s %s: stall %v, voting again after %v", f.name, role, max(stall, l.awaitWrite()), time.Since(undone).Round(time.Millisecond))
			}
		})
	}
}

func TestServiceReturnsWithTheMajority(t *testing.T) {
	t.Parallel()
	for _, f := range faults() {
		t.Run(f.name, func(t *testing.T) {
			c := startCluster(t)
			l := c.startLoad()
			for range *rounds {
				before := c.settle()
				leader, follower, _ := c.roles()
				f.do(c, leader, follower)
				l.expectNoWrite(t, 4*time.Second)
				undone := time.Now()
				f.undo(c, leader, follower)
				l.awaitWrite()
				t.Logf("%s two: service after %v", f.name, time.Since(undone).Round(time.Millisecond))
				if rebuilt := c.settle() > before; rebuilt != (f.name == "kill") {
					t.Errorf("rebuilt = %v", rebuilt)
				}
			}
		})
	}
}

// Plain etcd loses acknowledged writes here: the two members that lack them
// elect one of themselves.
func TestLeaderDownOneLaggingOneRolledBack(t *testing.T) {
	c := startCluster(t)
	l := c.startLoad()
	before := c.settle()
	leader, lagging, rolled := c.roles()
	disk, old := c.nodes[rolled].Dir, t.TempDir()
	c.pause(rolled)
	c.must(os.CopyFS(old, os.DirFS(disk)))
	c.resume(rolled)
	c.cut(lagging)
	for target := l.latest().count + 50; l.latest().count < target; {
		l.awaitWrite()
	}

	c.pause(leader)
	c.kill(rolled)
	c.must(errors.Join(os.RemoveAll(disk), os.Rename(old, disk)))
	c.stopBucket()
	c.heal(lagging)
	c.start(rolled)
	l.expectNoWrite(t, 4*time.Second) // only the bucket knows what they lack

	c.startBucket()
	l.awaitWrite()
	if l.latest().epoch <= before {
		t.Fatal("the old epoch went on without the writes that only its leader has")
	}
	c.resume(leader) // it still believes that it leads; the load reads from it
	c.settle()
}

func TestRebuildLooksLikeACompaction(t *testing.T) {
	c := startCluster(t)
	client, ctx := c.client(0, 1, 2), t.Context()
	before := c.settle()
	old, err := client.Get(ctx, "unused")
	c.must(err)
	watch := client.Watch(ctx, "unused", clientv3.WithRev(old.Header.Revision))

	c.kill(0, 1, 2)
	c.start(0, 1, 2)
	after := c.settle()
	if epoch, err := client.Epoch(ctx); err != nil || epoch != after || after <= before {
		t.Errorf("epoch %d, then %d; the client says %d, %v", before, after, epoch, err)
	}
	c.await("the new epoch is filled", func() bool {
		resp, err := client.Get(ctx, "rebuilt")
		return err == nil && resp.Count == 1 && string(resp.Kvs[0].Value) == fmt.Sprint(after)
	})
	if end := <-watch; !errors.Is(end.Err(), rpctypes.ErrCompacted) {
		t.Errorf("the watch ended with %v", end.Err())
	}
}

func TestLeasesAndWatchesOutliveAPausedMember(t *testing.T) {
	c := startAlone(t)
	client, ctx := c.client(0, 1, 2), t.Context()
	lease, err := client.Grant(ctx, 6)
	c.must(err)
	renewals, err := client.KeepAlive(ctx, lease.ID)
	c.must(err)
	watch := client.Watch(ctx, "news", clientv3.WithRev(lease.Revision))

	resp, err := client.MemberList(ctx)
	c.must(err)
	inUse := slices.IndexFunc(resp.Members, func(m *pb.Member) bool { return m.ID == resp.Header.MemberId })
	c.pause(slices.IndexFunc(c.nodes[:], func(n *node) bool {
		return strings.HasSuffix(resp.Members[inUse].PeerURLs[0], "@"+n.Members[n.Name])
	}))
	c.await("a write succeeds", func() bool { _, err := client.Put(ctx, "news", "x"); return err == nil })
	if len((<-watch).Events) == 0 {
		t.Error("the watch ended")
	}
	for range 3 {
		if <-renewals == nil {
			t.Fatal("the lease was lost")
		}
	}
}

// A learner that comes late is sent a copy of the database instead of the log.
func TestRejoinFromASnapshotOverTLS(t *testing.T) {
	c := startCluster(t, func(s *settings) { s.Network.InternalTLS, s.Network.ClusterSecret = true, strings.Repeat("s", 16) })
	client, ctx := c.client(0, 1), t.Context()
	done := make(chan error)
	for w := range 50 {
		go func() {
			for i := 0; i < 110 && ctx.Err() == nil; {
				if _, err := client.Put(ctx, fmt.Sprint("key/", w, "/", i), "x"); err == nil {
					i++
				}
			}
			done <- ctx.Err()
		}()
	}
	for range 50 {
		c.must(<-done)
	}
	c.stopBucket()
	c.kill(2)
	c.start(2)
	c.settle()
	resp, err := c.client(2).Get(ctx, "key/", clientv3.WithPrefix(), clientv3.WithCountOnly(), clientv3.WithSerializable())
	if err != nil || resp.Count != 5500 {
		t.Errorf("the rejoined member holds %v, %v", resp, err)
	}

	trusting := c.caller.ClientTLS()
	trusting.Certificates = nil
	for name, cfg := range map[string]memberclient.Config{"plain": {}, "anonymous": {TLS: trusting}} {
		cfg.Endpoints = []string{net.JoinHostPort(c.nodes[0].Network.SourceAddress, clientPort[1:])}
		stranger, err := memberclient.New(cfg)
		c.must(err)
		brief, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
		if _, err := stranger.Epoch(brief); err == nil {
			t.Errorf("a %s client was served", name)
		}
		cancel()
		stranger.Close()
	}
}

// A measurement, and so not part of the suite.
func TestRejoinOfALargeCatalog(t *testing.T) {
	if *keys == 0 {
		t.Skip("pass -keys=2000000 -v")
	}
	c := startCluster(t, func(s *settings) { s.Quota = 8 << 30 })
	client, value := c.client(0, 1, 2), strings.Repeat("x", 150)
	for i := 0; i < *keys; i += 1000 {
		var puts []clientv3.Op
		for j := range 1000 {
			puts = append(puts, clientv3.OpPut(fmt.Sprintf("pipeline/run-%06d/sample-%06d.bam", i, j), value))
		}
		c.await("a write succeeds", func() bool { _, err := client.Txn(t.Context()).Then(puts...).Commit(); return err == nil })
	}
	status, err := client.Status(t.Context(), "")
	c.must(err)
	l := c.startLoad()
	c.stopBucket()
	for range *rounds {
		_, follower, _ := c.roles()
		c.kill(follower)
		began := time.Now()
		c.start(follower)
		c.settle()
		t.Logf("%d MB: voting again after %v, stall %v", status.DbSize/1e6, time.Since(began).Round(time.Millisecond), l.awaitWrite())
	}
}

// History alone is dropped before it reaches the quota, so this fills etcd with keys, and then deletes them.
func TestHistoryCannotFillTheQuotaForGood(t *testing.T) {
	c := startCluster(t, smallQuota)
	client, value := c.client(0, 1, 2), strings.Repeat("x", 256<<10)
	c.await("writes are refused", func() bool {
		_, err := client.Put(t.Context(), fmt.Sprint("key", rand.Uint64()), value)
		return errors.Is(err, rpctypes.ErrNoSpace)
	})
	c.await("the keys are history", func() bool { _, err := client.Delete(t.Context(), "key", clientv3.WithPrefix()); return err == nil })
	for range 64 { // twice the quota
		c.await("writes are taken again", func() bool { _, err := client.Put(t.Context(), "key", value); return err == nil })
	}
}

// Faults overlap, and come fast enough to hit members while they join or found.
func TestRandomFaultsNeverWedge(t *testing.T) {
	c := startCluster(t)
	l := c.startLoad()
	defer c.startRecordLoad().awaitAll()
	random := rand.New(rand.NewPCG(*seed, 0))
	bucket := fault{"bucket", func(c *cluster, _ ...int) { c.stopBucket() }, func(c *cluster, _ ...int) { c.startBucket() }}
	for range *rounds {
		var active [4]*fault // the last is the bucket's
		for range 30 {
			i := random.IntN(len(active))
			if active[i] != nil {
				active[i].undo(c, i)
				active[i] = nil
			} else if random.IntN(3) > 0 {
				if active[i] = &bucket; i < len(c.nodes) {
					active[i] = &faults()[max(0, random.IntN(4)-1)]
				}
				active[i].do(c, i)
			}
			time.Sleep(time.Duration(random.ExpFloat64() * float64(400*time.Millisecond)))
		}
		undone := time.Now()
		for i, f := range active {
			if f != nil {
				f.undo(c, i)
			}
		}
		l.awaitWrite()
		service := time.Since(undone)
		epoch := c.settle()
		t.Logf("seed %d: service after %v, all voting after %v, epoch %d", *seed, service.Round(time.Millisecond), time.Since(undone).Round(time.Millisecond), epoch)
	}
}

func TestALoneMemberSaysWhomItWaitsFor(t *testing.T) {
	c := startCluster(t)
	c.kill(0, 1, 2)
	before, err := os.ReadFile(c.log.Name())
	c.must(err)
	c.start(0)
	c.await("it names both others", func() bool {
		text, err := os.ReadFile(c.log.Name())
		c.must(err)
		since := string(text[len(before):])
		return strings.Contains(since, "member=m0 other=m1 error=") && strings.Contains(since, "member=m0 other=m2 error=")
	})
}

// Two such trips take longer than a step was once given.
func TestMembersFoundAnEpochAtASlowBucket(t *testing.T) {
	c := startCluster(t, func(s *settings) { s.Trip = 1600 * time.Millisecond })
	c.await("a member has read the store's id", func() bool { return c.status(0).Store.ID != "" })
}
