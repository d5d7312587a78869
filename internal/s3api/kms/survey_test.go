package kms_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"mayfly/internal/stripe"
)

func hundredStripes() (stripes []stripe.Stripe, segments []string) {
	for number := range 100 {
		blob := stripe.NewPart(stripe.ContentID{1}, number+1, 100, stripe.Shape{Data: 10, Rows: 64})
		stripes = append(stripes, blob.Stripe(0))
		segments = append(segments, blob.SegmentKeys()...)
	}
	return stripes, segments
}

func TestASurveyAsksAboutEachSegmentOnceAndKeepsOneOfEachKey(t *testing.T) {
	run(t, func(b *bucket) {
		stripes, segments := hundredStripes()
		for range 2 {
			b.Survey(b.t.Context(), stripe.ContentID{1}, slices.All(stripes), func(_ context.Context, segment string) (string, error) {
				b.asked.Add(1)
				time.Sleep(time.Second) // so all of them take longer than a read waits in silence
				if segment == segments[99] {
					return "old", nil
				}
				return "new", nil
			})
			samples := b.Samples(stripe.ContentID{1})
			if asked := int(b.asked.Load()); asked != len(segments) || len(samples) != 2 || !slices.Contains(samples, segments[99]) {
				b.t.Errorf("%d questions about %d segments left the samples %v", asked, len(segments), samples)
			}
		}
	})
}

func TestASurveyHardlyDelaysReadsInAnOutage(t *testing.T) {
	run(t, func(b *bucket) {
		time.Sleep(time.Hour)
		b.answer.Store(&errSilent)
		stripes, _ := hundredStripes()
		start := time.Now()
		for range 100 {
			b.Survey(b.t.Context(), stripe.ContentID{1}, slices.All(stripes), func(ctx context.Context, _ string) (string, error) {
				<-ctx.Done()
				return "", ctx.Err()
			})
			if _, err := b.read(1); err != nil {
				b.t.Fatal(err)
			}
		}
		if took := time.Since(start); took > 2500*time.Millisecond {
			b.t.Errorf("100 reads took %v", took)
		}
	})
}
