package history

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
)

// startSuffix names the epoch. The starts of earlier releases lack it.
const startSuffix = ".%d"

// Start says that a rebuild has found a number to be the log's first free one. It is never deleted.
type Start struct {
	Number uint64
	// Epoch is the rebuilt catalog's, or 0 if it was not noted.
	Epoch uint64
	// Noted is the bucket's date for it.
	Noted time.Time
}

// Write stores the start under two keys. The one that has only the number is the one that truncation goes by.
func (s Start) Write(ctx context.Context, bucket backing.Bucket) error {
	var requests errgroup.Group
	for _, suffix := range []string{"", s.suffix()} {
		requests.Go(func() error { return Create(ctx, bucket, Numbered(StartPrefix, s.Number)+suffix, nil, MaxHedgeDelay) })
	}
	return requests.Wait()
}

func (s Start) suffix() string { return fmt.Sprintf(startSuffix, s.Epoch) }

// ListStarts returns one for each key.
func ListStarts(ctx context.Context, bucket backing.Bucket) (starts []Start, err error) {
	err = backing.Walk(ctx, bucket, StartPrefix, "", func(e backing.Entry) error {
		number, suffix, ok := cutNumber(e.Key, StartPrefix)
		s := Start{Number: number, Noted: e.Modified}
		_, _ = fmt.Sscanf(suffix, startSuffix, &s.Epoch) // the comparison tells
		if ok && (suffix == "" || suffix == s.suffix()) {
			starts = append(starts, s)
		}
		return nil
	})
	return starts, err
}
