package backing

import (
	"context"
	"io"
	"runtime"
	"time"

	"mayfly/internal/base/turns"
)

// See journal/slow-clients.md for openingPerCore. maxRangeWait is a round number that was not measured.
const (
	// openingPerCore ranged GETs, of 40 ms each, are about as many as a core can serve.
	openingPerCore = 32
	// maxRangeWait keeps requests that hang from holding up the rest for long.
	maxRangeWait = 2 * time.Second
)

// WithRangesInTurn bounds the ranged GETs that wait for their answers at one time.
//
// When a gateway's cores are full, its instances seem late, so it asks the bucket as well. With a
// crowd of readers that is thousands of requests and new connections, which fill the cores further.
// A request that waits here costs nothing, and is cancelled if the instances answer meanwhile.
// See journal/slow-clients.md.
func WithRangesInTurn(b Bucket) Bucket {
	return rangesInTurn{b, &turns.Line{Width: openingPerCore * runtime.GOMAXPROCS(0)}}
}

type rangesInTurn struct {
	Bucket
	opening *turns.Line
}

func (r rangesInTurn) GetRange(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	waiting, cancel := context.WithTimeout(ctx, maxRangeWait)
	defer cancel()
	hasTurn := r.opening.EnterUnless(waiting.Done(), length)
	if hasTurn {
		defer r.opening.Leave()
	} else if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	return r.Bucket.GetRange(ctx, key, offset, length)
}
