package member_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"mayfly/internal/metadata/member/memberclient"
)

// One quick election is proof enough, and a busy machine may spoil several.
func TestADeadLeaderIsReplacedBeforeRaftWouldMissIt(t *testing.T) {
	const soonestByTimeout = 500 * time.Millisecond
	c := startCluster(t)
	var took []time.Duration
	for range 12 {
		c.settle()
		leader, second, third := c.roles()
		began := time.Now()
		c.kill(leader)
		c.await("a new leader", func() bool { return c.leads(second) || c.leads(third) })
		took = append(took, time.Since(began))
		if took[len(took)-1] < soonestByTimeout {
			t.Log(took)
			return
		}
		c.start(leader)
	}
	t.Errorf("the elections took %v", took)
}

// No large write goes through a follower until there is a new leader. It would share a stream with the answers to heartbeats, and raft itself would notice.
func TestALeaderThatLosesLargePacketsIsReplaced(t *testing.T) {
	for _, hasEntry := range []bool{false, true} {
		t.Run(fmt.Sprint("with an entry: ", hasEntry), func(t *testing.T) {
			c := startCluster(t)
			leader, second, third := c.roles()
			c.nodes[leader].smallMTU.Store(true)
			write := func(through *memberclient.Client) bool {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				_, err := through.Put(ctx, "large", strings.Repeat("x", 3000))
				return err == nil
			}
			if hasEntry {
				write(c.client(leader))
			}
			c.await("another leads", func() bool { return c.leads(second) || c.leads(third) })
			followers := c.client(second, third)
			c.await("a large write succeeds", func() bool { return write(followers) })
		})
	}
}
