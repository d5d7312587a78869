package rebuild

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"mayfly/internal/backing"
	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/commitlog/history"
)

// Replay asks for hundreds of entries at once. A bucket that serves its requests in turn answers most of them late, although
// none is lost. Sending those again would only lengthen its queue, until all ran out of time.
// Each request that a batch has more than the last also needs a new connection, and a proxy may accept only so many a second.
// See journal/bugs/replay-swamps-a-slow-bucket.md and journal/bugs/leaders-hand-a-rebuild-round.md.

const (
	// Replay fetches this many entries at once, starting small for the usual short tail.
	firstReplayBatch = 4
	maxReplayBatch   = 256
	// A batch may queue for batchTime, which leaves its last request most of its time limit. Batches grow more and more
	// slowly once they queue for growthTime.
	batchTime  = history.RequestLimit / 3
	growthTime = 250 * time.Millisecond
	// mostHedges may be under way at once, since each may need a new connection too. One that is late itself no longer counts.
	mostHedges = 16
	// quietAfter is how long a bucket must have answered nothing to show that it has no queue.
	quietAfter = history.MaxHedgeDelay / 2
)

// batches chooses how many entries to fetch at once. It does no I/O and reads no clock.
type batches struct {
	size    int
	growth  int           // by how much size has last been raised
	fastest time.Duration // of the batches so far, which stands for a trip to the bucket
}

func batchesFrom(first int) batches {
	return batches{size: first, growth: first * 3 / 4, fastest: math.MaxInt64}
}

// note sizes the next batch by how long the last one has queued. Two trips are no queue: a new connection needs the guard's check.
func (b *batches) note(took time.Duration) {
	b.fastest = min(b.fastest, took)
	queued := max(took-2*b.fastest, 1)
	b.growth = max(1, min(4*b.growth, int(time.Duration(b.growth)*growthTime/queued), maxReplayBatch))
	fitting := max(int(time.Duration(b.size)*batchTime/queued), 4*firstReplayBatch)
	b.size = min(b.size+b.growth, fitting, maxReplayBatch)
}

// ReadPairs reads any entries with their copies, at the pace of a replay. The log is known to have been applied up to the last number.
func ReadPairs(ctx context.Context, bucket backing.Bucket, numbers []uint64, applied uint64) ([]history.Pair, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	pairs := make([]history.Pair, len(numbers))
	for done, batch := 0, batchesFrom(firstReplayBatch); done < len(numbers); {
		began, paced := time.Now(), newHedgeLimiter(ctx, backing.WithRejectionsRepeated(bucket))
		var reads errgroup.Group
		for i := done; i < min(done+batch.size, len(numbers)); i++ {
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
		done += batch.size
		batch.note(time.Since(began))
	}
	return pairs, nil
}

// hedgeLimiter is a bucket that holds back a second GET of a key for as long as other GETs are being answered.
//
// It also lets a GET finish after another try has won. Cancelling would close its connection, and at a proxy
// that is slow to accept those, each batch would have to open them all again.
type hedgeLimiter struct {
	backing.Bucket
	wanted  context.Context // ends those GETs
	asked   sync.Map        // the keys whose GETs are under way
	hedges  *semaphore.Weighted
	quietAt atomic.Pointer[time.Time]
}

func newHedgeLimiter(wanted context.Context, bucket backing.Bucket) *hedgeLimiter {
	p := &hedgeLimiter{Bucket: bucket, wanted: wanted, hedges: semaphore.NewWeighted(mostHedges)}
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
		return p.finishGet(ctx, key)
	}
	for time.Now().Before(*p.quietAt.Load()) {
		if !sleep.For(ctx, quietAfter) {
			return nil, ctx.Err()
		}
	}
	if err := p.hedges.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	release := sync.OnceFunc(func() { p.hedges.Release(1) })
	defer release()
	defer time.AfterFunc(history.MaxHedgeDelay, release).Stop()
	return p.finishGet(ctx, key)
}

func (p *hedgeLimiter) finishGet(ctx context.Context, key string) ([]byte, error) {
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	ctx, cancel := context.WithTimeout(p.wanted, history.RequestLimit)
	defer cancel()
	return p.Bucket.Get(ctx, key)
}
