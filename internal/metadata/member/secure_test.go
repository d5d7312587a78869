//go:build linux

package member_test

import (
	"context"
	"os"
	"testing"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/metadata/catalog/remotekv"
	"mayfly/internal/metadata/catalog/replica"
	"mayfly/internal/metadata/identity/lineage"
	"mayfly/internal/object"
)

func TestAMemberThatHasJoinedWithoutTheBucketNotesWhatItIsCountedFor(t *testing.T) {
	c := startCluster(t)
	leader, joiner, third := c.roles()
	records, head := catalog.New(remotekv.New(c.client(leader))), catalog.Head{Ready: true, Opening: catalog.Opening{Nonce: 1}}
	c.must(records.Move(t.Context(), catalog.Head{}, head))
	c.await("the leader has a note", func() bool { return c.status(leader).Note != nil })
	c.stopBucket()
	c.kill(joiner)
	c.must(os.RemoveAll(c.nodes[joiner].Dir))
	c.start(joiner)
	c.settle()
	c.kill(third)
	c.await("an entry is acknowledged", func() bool {
		from, err := records.Head(t.Context())
		head.Number = from.Number + 1
		return err == nil && records.Move(t.Context(), from, head) == nil
	})
	c.await("it has noted that", func() bool {
		n := c.status(joiner).Note
		return n != nil && n.Number == head.Number
	})
}

// While a file of this suffix is beside a member's directory, the syncs of its note hang.
const hungSuffix = ".hung"

func hangSyncsOnDemand(b *lineage.Notebook, dir string) {
	syncFile := b.SyncFile
	b.SyncFile = func(f *os.File) error {
		for {
			if _, err := os.Stat(dir + hungSuffix); err != nil {
				return syncFile(f)
			}
			time.Sleep(10 * time.Millisecond)
		}
	}
}

func TestAnEntryIsAcknowledgedWhileOneMembersSyncHangsButNotTwo(t *testing.T) {
	c := startCluster(t)
	records := catalog.New(remotekv.New(c.client(0, 1, 2)))
	acknowledgedWithin := func(limit time.Duration) bool {
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		defer cancel()
		from, err := records.Head(ctx)
		to := catalog.Head{Ready: true, Opening: catalog.Opening{Nonce: 1}, Position: catalog.Position{Number: from.Number + 1}}
		return err == nil && records.Move(ctx, from, to) == nil
	}
	acknowledged := func() bool { return acknowledgedWithin(patience / 6) }
	c.await("an entry is acknowledged", acknowledged)
	for i, first := range c.nodes {
		second := c.nodes[(i+1)%len(c.nodes)]
		c.must(os.WriteFile(first.Dir+hungSuffix, nil, 0o600))
		c.await("an entry is acknowledged without "+first.Name, acknowledged)
		c.must(os.WriteFile(second.Dir+hungSuffix, nil, 0o600))
		if acknowledgedWithin(time.Second) {
			t.Errorf("an entry is acknowledged that neither %s nor %s has synced", first.Name, second.Name)
		}
		c.must(os.Remove(first.Dir + hungSuffix))
	}
}

type neverSecure struct{ catalog.KV }

func (neverSecure) Secure(context.Context, catalog.Head) error { return object.ErrUnavailable }

var _ catalog.Securer = (*replica.Replica)(nil)

func TestNoReceiptIsGivenBeforeItsEntryIsSecure(t *testing.T) {
	ctx, kv, head := t.Context(), memkv.New(), catalog.Head{Epoch: 1, Ready: true}
	c, command := catalog.New(kv), catalog.Command{ID: catalog.NewCommandID(0), Op: catalog.Collected{}}
	if err := c.Move(ctx, catalog.Head{}, head); err != nil {
		t.Fatal(err)
	}
	entry, _, err := c.NewJudge(head).Decide(ctx, []catalog.Command{command})
	if err == nil {
		_, err = c.Apply(ctx, head, []catalog.Entry{entry})
	}
	given, _, _ := c.Receipts(ctx, []catalog.CommandID{command.ID})
	early, _, refusal := catalog.New(neverSecure{kv}).Receipts(ctx, []catalog.CommandID{command.ID})
	if err != nil || len(given) != 1 || len(early) != 0 || refusal == nil {
		t.Errorf("of %d receipts (%v), %d are given without a sync (%v)", len(given), err, len(early), refusal)
	}
}
