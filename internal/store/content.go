package store

import (
	"time"

	"mayfly/internal/stripe"
)

// newContent returns the id for a user's PUT or upload. Its minute tells the sweep where to look for what a failed write has left.
func newContent(user string) stripe.ContentID {
	return stripe.NewContentID().In(stripe.MinuteAt(time.Now())).WrittenBy(user)
}
