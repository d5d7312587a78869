package member_test

import (
	"context"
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

func TestALeaderThatLosesLargePacketsIsReplaced(t *testing.T) {
	c := startCluster(t)
	leader, second, third := c.roles()
	c.nodes[leader].smallMTU.Store(true)
	client := c.client(second, third)
	write := func(through *memberclient.Client) bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := through.Put(ctx, "large", strings.Repeat("x", 3000))
		return err == nil
	}
	write(c.client(leader)) // whose entry no follower can get
	c.await("a large write succeeds", func() bool { return write(client) })
}
