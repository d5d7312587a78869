//go:build linux

package etcdnode_test

import (
	"context"
	"os"
	"testing"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/metadata/catalog/remotekv"
	"mayfly/internal/metadata/catalog/replica"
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
