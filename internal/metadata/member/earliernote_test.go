//go:build linux

package member_test

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/remotekv"
	"mayfly/internal/metadata/identity/lineage"
)

func TestWritesGoOnBesideAMemberWithAnEarlierNoteAndNoBucket(t *testing.T) {
	c := startCluster(t)
	leader, joiner, third := c.roles()
	records, head := catalog.New(remotekv.New(c.client(leader, joiner))), catalog.Head{Ready: true, Opening: catalog.Opening{Nonce: 1}}
	acknowledged := func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		from, err := records.Head(ctx)
		head.Number = from.Number + 1
		return err == nil && records.Move(ctx, from, head) == nil
	}
	c.await("an entry is acknowledged", acknowledged)
	var note *lineage.Note
	c.await("the member and the leader have notes", func() bool {
		note = c.status(joiner).Note
		return note != nil && c.status(leader).Note != nil // the two others may have been enough for that entry
	})
	c.kill(joiner)
	notebook := lineage.NewNotebook(c.nodes[joiner].Dir)
	c.must(notebook.Open(note.Member, slog.New(slog.DiscardHandler)))
	notebook.See(catalog.Head{Ready: true, Opening: catalog.Opening{Nonce: 2}}, &lineage.Successor{Blank: *note, GivenUp: true})
	c.must(notebook.Close())

	c.stopBucket()
	c.start(joiner)
	c.settle()
	c.kill(third)
	failure := errors.New("two members vote, and no entry is acknowledged without the bucket")
	for began := time.Now(); failure != nil && time.Since(began) < 3*time.Second; time.Sleep(10 * time.Millisecond) {
		if acknowledged() {
			failure = nil
		}
	}
	c.startBucket()
	c.await("an entry is acknowledged with the bucket", acknowledged)
	c.must(failure)
}
