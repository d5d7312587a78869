package object

import (
	"errors"
	"testing"
	"time"
)

// The time of a download in that very second is the version's own date.
func TestAReplacementIsNeverKnownToBeUnmodified(t *testing.T) {
	own := time.Date(2026, 1, 1, 12, 0, 5, 0, time.UTC)
	next := Version{Modified: own.Add(800 * time.Millisecond)}
	for after, want := range map[time.Duration]error{-time.Second: nil, 0: nil, time.Second: ErrDateUncertain} {
		if err := (Condition{ModifiedSince: own.Add(after)}).Judge(&next, own.Add(time.Minute)); !errors.Is(err, want) {
			t.Errorf("a time %v after its date gets %v, want %v", after, err, want)
		}
	}
}
