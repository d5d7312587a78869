//go:build linux

package member_test

import (
	"strings"
	"testing"
)

// peerURL returns the URL under which a member is listed. A joining etcd finds its id by that.
func (c *cluster) peerURL(i int) (url string) {
	client, n := c.client(i), c.nodes[i]
	c.await("the member is listed", func() bool {
		list, err := client.MemberList(c.t.Context())
		if err != nil {
			return false
		}
		for _, m := range list.Members {
			if strings.HasSuffix(m.PeerURLs[0], n.Members[n.Name]) {
				url = m.PeerURLs[0]
			}
		}
		return url != ""
	})
	return url
}

func TestARestartedMemberHasAURLThatNoLaggingPeerStillLists(t *testing.T) {
	c := startCluster(t)
	for range 2 { // a founder is replaced, and then a joiner
		before := c.peerURL(2)
		c.kill(2)
		c.start(2)
		c.settle()
		if c.peerURL(2) == before {
			t.Errorf("it came back as %s, and could be handed its dead identity", before)
		}
	}
}
