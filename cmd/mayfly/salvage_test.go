package main

import (
	"context"
	"errors"
	"strings"
	"testing"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/recovery/salvage"
	"mayfly/internal/stripe"
)

func TestSalvageNamesAllThatTheSweepWillDelete(t *testing.T) {
	const lostWrites = 1500
	ctx, bucket := t.Context(), backingtest.New()
	var segments []string
	for range lostWrites {
		blob := stripe.NewBlob(stripe.NewContentID(), 5000, stripe.Shape{Data: 10, Rows: 64})
		segments = append(segments, blob.SegmentKeys()[0])
		if err := bucket.Put(ctx, blob.SegmentKeys()[0], backing.AnyEncryption, []byte("x")); err != nil {
			t.Fatal(err)
		}
	}
	salvaged, err := salvage.Read(ctx, bucket)
	if err != nil {
		t.Fatal(err)
	}
	report, err := reportOn(ctx, salvaged, bucket)
	if err != nil || len(report.Unnamed) != lostWrites {
		t.Fatalf("it names %d of %d: %v", len(report.Unnamed), lostWrites, err)
	}
	var printed strings.Builder
	printSalvaged(&printed, report)
	for _, segment := range segments {
		if !strings.Contains(printed.String(), segment) {
			t.Fatalf("it does not print %s", segment)
		}
	}
}

func TestSalvageNeedsNoRecordOfACatalogThatHasLostAPart(t *testing.T) {
	unreadable := func(context.Context) (string, error) { return "", context.DeadlineExceeded }
	says := func(text string) func(context.Context) (string, error) {
		return func(context.Context) (string, error) { return text, nil }
	}
	if why, err := whyStuck(t.Context(), unreadable, says("a part")); why != "a part" || err != nil {
		t.Errorf("with a loss: %q, %v", why, err)
	}
	if _, err := whyStuck(t.Context(), unreadable, says("")); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("without a loss: %v", err)
	}
}
