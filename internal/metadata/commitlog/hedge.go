package commitlog

import (
	"context"
	"time"

	"mayfly/internal/backing"
)

// Entries are applied in order, so one slow request to the bucket delays every commit
// behind it. A request that is late is therefore hedged: it is sent again beside the first
// try, and the first answer counts.
//
// The constants are weighed in journal/log-hedge.md.
const (
	// The delay starts at firstHedgeDelay, and stays between the other two.
	firstHedgeDelay = 100 * time.Millisecond
	minHedgeDelay   = 10 * time.Millisecond
	maxHedgeDelay   = 250 * time.Millisecond

	requestLimit = 5 * time.Second
)

// hedgeDelay is how long an entry's first try has to itself. It follows the bucket's speed, so
// that about one entry in twenty is sent twice, which is the hedge's price.
func hedgeDelay(entries *backing.Latencies) time.Duration {
	usual, known := entries.Usual()
	if !known {
		return firstHedgeDelay
	}
	return min(max(usual, minHedgeDelay), maxHedgeDelay)
}

// readHedgeDelay is hedgeDelay for the reads that a commit waits for. It is a quarter longer, so that
// a bucket without slow requests is asked nothing twice.
func readHedgeDelay(reads *backing.Latencies) time.Duration {
	return min(hedgeDelay(reads)*5/4, maxHedgeDelay)
}

// insist is backing.Insist, for requestLimit at most.
func insist[T any](ctx context.Context, delay time.Duration, request func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, requestLimit)
	defer cancel()
	return backing.Insist(ctx, delay, request)
}

// insistent is a bucket whose listings are hedged, for those on which every request waits.
type insistent struct{ backing.Bucket }

func (b insistent) List(ctx context.Context, prefix, after string) (backing.Page, error) {
	return insist(ctx, maxHedgeDelay, func(ctx context.Context) (backing.Page, error) { return b.Bucket.List(ctx, prefix, after) })
}
