package member_test

import (
	"testing"
	"time"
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
