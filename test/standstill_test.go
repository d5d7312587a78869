package test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/metadata/member/memberclient"
	"mayfly/internal/object"
	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/labtest"
)

// bytesRead returns how much a process has read so far, from sockets and files.
func bytesRead(t *testing.T, pid int) (n int) {
	t.Helper()
	counters, err := os.ReadFile(fmt.Sprintf("/proc/%d/io", pid))
	must(t, err)
	_, err = fmt.Sscanf(string(counters), "rchar: %d", &n)
	must(t, err)
	return n
}

// Without the fix about every other pause ends in a flood, of 100 to 1,000 times what was missed.
func TestAMemberThatWasPausedIsNotFlooded(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, "--max-instances=0")
	gateway(c, 0).makeBucket(t)
	for i := range c.Etcd {
		follower := fmt.Sprint("catalog-", i)
		if follower == leader(t, c) {
			continue
		}
		pid := pids(t, c)[follower]
		inject(t, c, labapi.Fault{Role: labapi.RoleCatalog, Action: labapi.Pause, Names: []string{follower}})
		missed := fillSockets(t, gateway(c, 0))
		before := bytesRead(t, pid)
		must(t, c.API.Heal(t.Context()))
		awaitAnswer(t, c.Etcd[i])
		got := bytesRead(t, pid) - before
		t.Logf("it had missed %d bytes, and was sent %d", missed, got)
		if got > 100*missed {
			t.Fatal("that is a flood")
		}
	}
}

// fillSockets writes enough to fill one of a paused member's connections, so that the leader hangs up on that and
// entries are lost. Then its lookups leave heartbeats in the other, until just before the member would give that up.
func fillSockets(t *testing.T, e endpoint) (written int) {
	t.Helper()
	const writers, each = 64, 8
	end := time.Now().Add(4700 * time.Millisecond)
	data := randomBytes(object.MaxInline)
	var writes errgroup.Group
	for w := range writers {
		writes.Go(func() (err error) {
			for i := 0; i < each && err == nil; i++ {
				err = e.put(t.Context(), fmt.Sprint(w, "/", i), data)
			}
			return err
		})
	}
	must(t, writes.Wait())
	for time.Now().Before(end) {
		must(t, e.holds(t.Context(), "0/0", data))
	}
	return writers * each * len(data)
}

// awaitAnswer returns once the member has caught up far enough to answer a lookup.
func awaitAnswer(t *testing.T, member string) {
	t.Helper()
	etcd, err := memberclient.New(memberclient.Config{Endpoints: []string{member}})
	must(t, err)
	defer etcd.Close()
	_, err = etcd.Epoch(within(t, patience))
	must(t, err)
}
