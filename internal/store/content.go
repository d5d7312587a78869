package store

import (
	"context"
	"time"

	"mayfly/internal/base/fair"
	"mayfly/internal/stripe"
)

// newContent returns the id for a user's PUT or upload. Its minute tells the sweep where to look for what a failed write has left.
func newContent(ctx context.Context) stripe.ContentID {
	return stripe.NewContentID().In(stripe.MinuteAt(time.Now())).WrittenBy(fair.UserOf(ctx).Name)
}
