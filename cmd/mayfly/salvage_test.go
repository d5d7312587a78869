package main

import (
	"testing"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/salvage"
	"mayfly/internal/stripe"
)

func TestSalvageNamesAllThatTheSweepWillDelete(t *testing.T) {
	const lostWrites = 1500
	ctx, bucket := t.Context(), backingtest.New()
	for range lostWrites {
		blob := stripe.NewBlob(stripe.NewContentID(), 5000, stripe.Shape{Data: 10, Rows: 64})
		if err := bucket.Put(ctx, blob.SegmentKeys()[0], []byte("x")); err != nil {
			t.Fatal(err)
		}
	}
	salvaged, err := salvage.Read(ctx, bucket)
	if err != nil {
		t.Fatal(err)
	}
	if report, err := reportOn(ctx, salvaged, bucket); err != nil || len(report.Unnamed) != lostWrites {
		t.Errorf("it names %d of %d: %v", len(report.Unnamed), lostWrites, err)
	}
}
