package catalog

// What the readers of a snapshot must know of its intents.

import (
	"context"

	"mayfly/internal/stripe"
)

// Undecided returns the intents that may yet be either settled or cancelled.
func (s *Snapshot) Undecided(ctx context.Context) (undecided []Intent, _ error) {
	err := visitAll(ctx, s, intentKeys, codeIntent, func(in Intent) error {
		if in.State != Resolved {
			undecided = append(undecided, in)
		}
		return nil
	})
	return undecided, err
}

// Written returns the keys of the records that the intent would write.
func (in *Intent) Written() (keys []string) {
	for _, p := range in.writes {
		keys = append(keys, p.Key)
	}
	return keys
}

// Unsettled is the intents that a snapshot shows resolved. Their records are ahead of its log, its counts and its releases.
type Unsettled []Intent

// Unsettled returns the intents that are resolved, but not yet settled in the log.
func (s *Snapshot) Unsettled(ctx context.Context) (resolved Unsettled, _ error) {
	err := visitAll(ctx, s, intentKeys, codeIntent, func(in Intent) error {
		if in.State == Resolved {
			resolved = append(resolved, in)
		}
		return nil
	})
	return resolved, err
}

// Changed returns a function that reports whether a record may differ from what the log alone makes of it.
func (u Unsettled) Changed() func(key string) bool {
	written := map[string]bool{}
	var cleared []Range
	for _, in := range u {
		written[intentKey(in.ID)] = true
		for _, p := range in.writes {
			written[p.Key] = true
		}
		cleared = append(cleared, in.clears...)
	}
	return func(key string) bool { return written[key] || within(cleared, key) }
}

// records counts the versions and parts that the head does not count yet.
func (u Unsettled) records() (more int64) {
	for _, in := range u {
		more += in.objects + in.parts
	}
	return more
}

// blobs returns those that may have left their records, and have not been released yet.
func (u Unsettled) blobs() (blobs []stripe.Blob) {
	for _, in := range u {
		blobs = append(append(blobs, in.dropped...), in.released...)
	}
	return blobs
}
