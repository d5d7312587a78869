package rebuild

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/commitlog/history"
)

// Replay asks for hundreds of entries at once. A bucket that serves its requests in turn answers most of them late, although
// none is lost. Sending those again would only lengthen its queue, until all ran out of time.
// See journal/bugs/replay-swamps-a-slow-bucket.md.

const (
	// Replay fetches this many entries at once, starting small for the usual short tail.
	firstReplayBatch = 4
	maxReplayBatch   = 256
	// batchTime leaves the last request of a batch most of its time limit.
	batchTime = history.RequestLimit / 3
	// quietAfter is how long a bucket must have answered nothing to show that it has no queue.
	quietAfter = history.MaxHedgeDelay / 2
)

// nextBatch grows quickly, but not beyond what the bucket serves in batchTime.
func nextBatch(last int, took time.Duration) int {
	fitting := int(time.Duration(last) * batchTime / max(took, 1))
	return min(4*last, max(fitting, 4*firstReplayBatch), maxReplayBatch)
}

// ReadPairs reads any entries with their copies, at the pace of a replay. The log is known to have been applied up to the last number.
func ReadPairs(ctx context.Context, bucket backing.Bucket, numbers []uint64, applied uint64) ([]history.Pair, error) {
	pairs := make([]history.Pair, len(numbers))
	for done, batch := 0, firstReplayBatch; done < len(numbers); {
		began, paced := time.Now(), newHedgeLimiter(bucket)
		var reads errgroup.Group
		for i := done; i < min(done+batch, len(numbers)); i++ {
			reads.Go(func() error {
				return backing.RetryLong(ctx, func() (err error) { // no caller tries again, as a member does
					pairs[i], err = history.ReadPair(ctx, paced, numbers[i], applied)
					return err
				})
			})
		}
		if err := reads.Wait(); err != nil {
			return nil, err
		}
		done += batch
		batch = nextBatch(batch, time.Since(began))
	}
	return pairs, nil
}

// hedgeLimiter is a bucket that holds back a second GET of a key for as long as other GETs are being answered.
type hedgeLimiter struct {
	backing.Bucket
	asked   sync.Map // the keys whose GETs are under way
	quietAt atomic.Pointer[time.Time]
}

func newHedgeLimiter(bucket backing.Bucket) *hedgeLimiter {
	p := &hedgeLimiter{Bucket: bucket}
	p.noteAnswer(time.Now())
	return p
}

// noteAnswer allows for a silence as long as the request took. A guard passes answers on in bursts, after a check that waits in the same queue.
func (p *hedgeLimiter) noteAnswer(asked time.Time) {
	p.quietAt.Store(new(time.Now().Add(max(quietAfter, min(time.Since(asked), batchTime)))))
}

func (p *hedgeLimiter) Get(ctx context.Context, key string) ([]byte, error) {
	if _, again := p.asked.LoadOrStore(key, true); !again {
		defer p.asked.Delete(key)
		defer p.noteAnswer(time.Now())
		return p.Bucket.Get(ctx, key)
	}
	for time.Now().Before(*p.quietAt.Load()) {
		if !sleep.For(ctx, quietAfter) {
			return nil, ctx.Err()
		}
	}
	return p.Bucket.Get(ctx, key)
}
