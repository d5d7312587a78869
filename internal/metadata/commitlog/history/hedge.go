package history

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
	MaxHedgeDelay   = 250 * time.Millisecond

	// RequestLimit bounds one request with all its tries.
	RequestLimit = 5 * time.Second
)

// hedgeDelay is how long an entry's first try has to itself. It follows the bucket's speed, so
// that about one entry in twenty is sent twice, which is the hedge's price.
func hedgeDelay(entries *backing.Latencies) time.Duration {
	return entries.HedgeDelay(backing.HedgeTiming{Factor: 1, Least: minHedgeDelay, Most: MaxHedgeDelay, Unknown: firstHedgeDelay})
}

// ReadHedgeDelay is hedgeDelay for the reads that a commit waits for. It is a quarter longer, so that
// a bucket without slow requests is asked nothing twice.
func ReadHedgeDelay(reads *backing.Latencies) time.Duration {
	return min(hedgeDelay(reads)*5/4, MaxHedgeDelay)
}

// Insist is backing.Insist, for RequestLimit at most.
func Insist[T any](ctx context.Context, delay time.Duration, request func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, RequestLimit)
	defer cancel()
	return backing.Insist(ctx, delay, request)
}

// Insistent is a bucket whose listings are hedged, for those on which every request waits.
type Insistent struct{ backing.Bucket }

// List implements backing.Bucket.
func (b Insistent) List(ctx context.Context, prefix, after string) (backing.Page, error) {
	return Insist(ctx, MaxHedgeDelay, func(ctx context.Context) (backing.Page, error) { return b.Bucket.List(ctx, prefix, after) })
}
