package salvage_test

import (
	"testing"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// judgeIn returns the entry that a catalog's next leader would make of an op.
func judgeIn(t *testing.T, c *catalog.Catalog, op catalog.Op) catalog.Entry {
	head, err := c.Head(t.Context())
	must(t, err)
	e, _, err := c.NewJudge(head).Decide(t.Context(), []catalog.Command{{ID: catalog.NewCommandID(head.Number), Op: op}})
	must(t, err)
	must(t, e.Verdicts[0].Result.Err())
	return e
}

// Every salvage begins so, and one that loses no write keeps the open uploads.
func TestCountingAnewKeepsTheShareOfALoan(t *testing.T) {
	s, ctx := newScript(t), t.Context()
	source := s.putBytes("source")
	source.Version.Size = source.Version.Blobs[0].Size
	s.commit("source", source)
	u := s.beginUpload()
	s.commit("", catalog.BorrowParts{
		Bucket: s.bucket, Key: "k", ID: u.id, Parts: []object.Part{{Number: 1, Size: source.Version.Size, Borrowed: true}},
		From: catalog.Lender{Bucket: s.bucket, Key: "source", Blobs: stripe.NameOf(source.Version.Blobs)},
	})
	editor, err := s.catalog.Edit(ctx)
	must(t, err)
	_, err = s.catalog.Apply(ctx, editor.Head(), []catalog.Entry{judgeIn(t, s.catalog, catalog.Abort{Bucket: s.bucket, Key: "k", ID: u.id})})
	must(t, err)
	if released, err := s.catalog.Released(ctx, 0, 10); len(released) > 0 || err != nil {
		t.Errorf("the abort of a copy has released %v: %v", released, err)
	}
}

func TestARenameIsNotRepeatedAfterASalvage(t *testing.T) {
	for _, lossComesFirst := range []bool{false, true} {
		s := newScript(t)
		s.commit("tmp", s.put("tmp"))
		lost := s.commit("other", s.put("other"))
		rename := catalog.Rename{Bucket: s.bucket, Rename: object.Rename{From: "tmp", To: "final", Token: object.ClientToken{Name: 1, Request: 2}}}
		s.commit("final", rename)
		s.commit("tmp", s.put("tmp"))
		if last := s.commit("other", s.put("other")); !lossComesFirst {
			lost = last
		}
		s.mark()
		_, c := s.salvage(lost)
		e := judgeIn(t, c, rename)
		if changes, err := e.VersionChanges(); len(changes) > 0 || err != nil {
			t.Errorf("without entry %d, the repeat changes %v: %v", lost, changes, err)
		}
	}
}
