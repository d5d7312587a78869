//go:build linux

package member_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// Until the election, the others take the new process for their leader. Its bucket is a copy, which alone has the token.
func TestAProcessAtTheLastLeadersAddressIsNoWitness(t *testing.T) {
	c := startCluster(t)
	leader, second, third := c.roles()
	elsewhere := filepath.Join(c.dir, "copy")
	c.must(os.CopyFS(elsewhere, os.DirFS(c.bucket())))
	c.must(folder{dir: elsewhere}.Create(t.Context(), "probe/token-new-0", []byte("token")))
	gateway := c.client(second)
	ask := func(question string) string {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		answer, _ := gateway.Witness(ctx, []byte(question)) // an error is no answer
		return string(answer)
	}
	c.await("the leader tells the time", func() bool { return ask(`{"time": true}`) != "" })

	c.kill(leader)
	c.nodes[leader].Bucket = elsewhere
	c.start(leader)
	c.await("there is a new leader", func() bool {
		if ask(`{"name": "new", "servers": 1}`) == "true" && !c.leads(leader) {
			t.Fatal("a member that does not lead answered from its own bucket")
		}
		return c.leads(second) || c.leads(third)
	})
}
