package main

import (
	"errors"
	"fmt"
	"log/slog"
	"testing"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/identity"
	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
	"mayfly/internal/stripe"
)

func TestASmallStoreWithoutLabelsShowsThatItHasASecondServer(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, count := range []int{1, 2} {
		ctx, r := t.Context(), storetest.New(t)
		servers := backing.Spread([]backing.Bucket{r.Backing, backingtest.New()}[:count]...)
		must(r.CreateBucket(ctx, object.Bucket{BucketRef: object.BucketRef{Name: "b"}}))
		b, err := r.Bucket(ctx, "b")
		must(err)
		for n := range 20 {
			blob := stripe.NewBlob(stripe.ContentID{byte(n)}, 5000, stripe.Shape{Data: 10, Rows: 64})
			blob.Attempt = 1 // so that each run deals them alike
			must(servers.Put(ctx, blob.SegmentKeys()[0]))
			_, err := r.CommitLog.Commit(ctx, catalog.Put{Bucket: b.BucketRef, Version: object.Version{Key: fmt.Sprint(n), Content: blob.Content, Blobs: []stripe.Blob{blob}}})
			must(err)
			if count == 1 { // however few segments it has, a server that is really alone passes
				must(awaitLoneServerCheck(ctx, r.Backing, slog.Default()))
			}
		}
		must(identity.CheckServers(ctx, r.Backing, "ID")) // which cannot tell
		if err := awaitLoneServerCheck(ctx, r.Backing, slog.Default()); errors.Is(err, identity.ErrMismatch) != (count > 1) {
			t.Errorf("a store on %d servers is given the first: %v", count, err)
		}
		must(identity.NoteServers(ctx, r.Backing, 1)) // the operator knows better
		must(awaitLoneServerCheck(ctx, r.Backing, slog.Default()))
	}
}
