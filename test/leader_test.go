package test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"mayfly/internal/admin/status"
	"mayfly/internal/metadata/member/memberclient"
	"mayfly/lab/cluster/harness"
	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/labtest"
)

// leader returns the name of the member that leads the catalog.
func leader(t *testing.T, c *harness.Cluster) string {
	t.Helper()
	etcd, err := memberclient.New(memberclient.Config{Endpoints: c.Etcd})
	must(t, err)
	defer etcd.Close()
	members, err := etcd.MemberList(within(t, patience))
	must(t, err)
	view, err := etcd.Status(within(t, patience), "")
	must(t, err)
	i := slices.IndexFunc(members.Members, func(m *etcdserverpb.Member) bool { return m.ID == view.Leader })
	if i < 0 {
		t.Fatal("no member leads")
	}
	return members.Members[i].Name
}

func awaitMembersWithoutBucket(t *testing.T, c *harness.Cluster, want ...string) {
	t.Helper()
	labtest.Eventually(t, patience, func() error {
		s, err := mayfly[status.Cluster](t, c, "status")
		if err == nil && !slices.Equal(s.MembersWithoutBucket, want) {
			err = fmt.Errorf("status says that %v cannot use the bucket, want %v", s.MembersWithoutBucket, want)
		}
		return err
	})
}

func TestAMemberWithoutTheBucketDoesNotLead(t *testing.T) {
	t.Parallel()
	c, data := loaded(t, "--witnessed") // in which more rests on the leader's bucket
	e, cutOff := gateway(c, 0), leader(t, c)
	inject(t, c, labapi.Fault{Role: labapi.RoleCatalog, Action: labapi.CutBucket, Names: []string{cutOff}})
	must(t, e.put(t.Context(), "small", []byte("x")))
	if leader(t, c) == cutOff {
		t.Error("the member that is cut off still leads")
	}

	const challenge = "epochs/-challenge-TEST"
	plant(t, c, c.Backing.Bucket, challenge, nil)
	awaitMembersWithoutBucket(t, c, cutOff)
	labtest.Eventually(t, patience, func() error {
		if left := storedKeys(t, c, c.Backing.Bucket, challenge); len(left) > 0 {
			return fmt.Errorf("nobody has answered %v", left)
		}
		return nil
	})
	log, err := os.ReadFile(c.Dir + "/logs/" + cutOff + ".log")
	must(t, err)
	if !strings.Contains(string(log), "this member cannot use the bucket") {
		t.Error("its log does not say so")
	}

	// With no better member to be had, the leader stays, and reads go on.
	inject(t, c, labapi.Fault{Role: labapi.RoleCatalog, Action: labapi.CutBucket, Count: labapi.All})
	awaitMembersWithoutBucket(t, c, "catalog-0", "catalog-1", "catalog-2")
	must(t, e.holds(t.Context(), "key", data))
	logs := ""
	for i := range c.Etcd {
		log, err := os.ReadFile(fmt.Sprintf("%s/logs/catalog-%d.log", c.Dir, i))
		must(t, err)
		logs += string(log)
	}
	if n := strings.Count(logs, "hands the leadership on"); n != 1 {
		t.Errorf("the leadership was handed on %d times", n)
	}

	must(t, c.API.Heal(t.Context()))
	awaitMembersWithoutBucket(t, c)
	expectNoCrashes(t, c)
}
