package backing_test

import (
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/base/sleep"
	"mayfly/internal/object"
)

const ms = time.Millisecond

// timedBucket answers each request after a wait, on a synctest bubble's clock.
type timedBucket struct {
	backing.Bucket
	requests, running, open atomic.Int64

	mu   sync.Mutex
	dice *rand.Rand
	wait func(dice *rand.Rand) time.Duration
}

func usual(dice *rand.Rand) time.Duration { return 30*ms + time.Duration(dice.Int64N(int64(50*ms))) }

// rough is the lab's profile of that name.
func rough(dice *rand.Rand) time.Duration {
	if dice.IntN(100) > 0 {
		return usual(dice)
	}
	return usual(dice) + 200*ms + time.Duration(dice.Int64N(int64(800*ms)))
}

func newTimedBucket(wait func(*rand.Rand) time.Duration) *timedBucket {
	return &timedBucket{dice: rand.New(rand.NewPCG(1, 1)), wait: wait}
}

func (b *timedBucket) Put(ctx context.Context, _ string, required object.Encryption, _ ...[]byte) error {
	b.requests.Add(1)
	b.running.Add(1)
	defer b.running.Add(-1)
	b.mu.Lock()
	wait := b.wait(b.dice)
	b.mu.Unlock()
	sleep.For(ctx, wait)
	return ctx.Err()
}

func (b *timedBucket) GetRange(ctx context.Context, key string, _, _ int64) (io.ReadCloser, error) {
	if err := b.Put(ctx, key, backing.AnyEncryption); err != nil {
		return nil, err
	}
	b.open.Add(1)
	return timedBody{strings.NewReader("bytes"), ctx, b}, nil
}

type timedBody struct {
	io.Reader
	ctx    context.Context
	bucket *timedBucket
}

// Close fails if the request was cancelled under its reader.
func (b timedBody) Close() error {
	b.bucket.open.Add(-1)
	return b.ctx.Err()
}

func readRange(ctx context.Context, b backing.Bucket) error {
	body, err := b.GetRange(ctx, "key", 0, 5)
	if err != nil {
		return err
	}
	return body.Close()
}

func putSegment(ctx context.Context, b backing.Bucket) error {
	return b.Put(ctx, "key", backing.AnyEncryption, []byte("x"))
}

// stripes makes ten requests at once, again and again, and returns the sorted waits for the last of each ten.
func stripes(t *testing.T, b backing.Bucket, n int, request func(context.Context, backing.Bucket) error) (waits []time.Duration) {
	for range n {
		start := time.Now()
		var group errgroup.Group
		for range 10 {
			group.Go(func() error { return request(t.Context(), b) })
		}
		if err := group.Wait(); err != nil {
			t.Fatal(err)
		}
		waits = append(waits, time.Since(start))
	}
	slices.Sort(waits)
	return waits
}

func TestHedgedFakeConforms(t *testing.T) {
	backingtest.Conformance(t, backing.WithHedging(backingtest.New().Serve(t)))
}

func TestHedgingCutsTheTailForFewRequests(t *testing.T) {
	hanging := func(dice *rand.Rand) time.Duration {
		if dice.IntN(50) == 0 {
			return time.Hour
		}
		return usual(dice)
	}
	for name, c := range map[string]struct {
		wait    func(*rand.Rand) time.Duration
		request func(context.Context, backing.Bucket) error
		p99     time.Duration
		extra   int64 // of 10,000
	}{
		"usual reads":   {usual, readRange, 80 * ms, 10},
		"rough reads":   {rough, readRange, 180 * ms, 150},
		"rough writes":  {rough, putSegment, 180 * ms, 150},
		"hanging reads": {hanging, readRange, 380 * ms, 300},
	} {
		synctest.Test(t, func(t *testing.T) {
			plain, timed := newTimedBucket(c.wait), newTimedBucket(c.wait)
			before := stripes(t, plain, 1000, c.request)[990]
			after := stripes(t, backing.WithHedging(timed), 1000, c.request)[990]
			extra := timed.requests.Load() - 10_000
			t.Logf("%s: p99 %v without hedging, %v with it, for %d more requests", name, before, after, extra)
			if after > c.p99 || extra > c.extra {
				t.Errorf("%s: want at most %v and %d", name, c.p99, c.extra)
			}
			if timed.running.Load() != 0 || timed.open.Load() != 0 {
				t.Errorf("%s: %d requests still run, and %d bodies are open", name, timed.running.Load(), timed.open.Load())
			}
		})
	}
}

func TestABucketThatTurnsSlowGetsFewHedges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		timed := newTimedBucket(usual)
		hedged := backing.WithHedging(timed)
		stripes(t, hedged, 100, putSegment)
		timed.requests.Store(0)
		timed.wait = func(dice *rand.Rand) time.Duration { return 50 * usual(dice) }
		stripes(t, hedged, 100, putSegment)
		if extra := timed.requests.Load() - 1000; extra > 10 {
			t.Errorf("%d hedges for 1,000 requests", extra)
		}
	})
}

func TestARefusedPutIsOfUnknownFateOnceItWasHedged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fake := backingtest.New()
		fake.SetHook(func(c backingtest.Call) backingtest.Fault {
			if c.N > 1 {
				return backingtest.LoseReply
			}
			time.Sleep(time.Second)
			return backingtest.Throttle
		})
		err := backing.WithHedging(fake).Put(t.Context(), "key", backing.AnyEncryption)
		if !backing.FateUnknown(err) || len(fake.Keys()) != 1 {
			t.Errorf("%v, with the keys %v", err, fake.Keys())
		}
	})
}

func TestCreateIsNeverHedged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fake := backingtest.New()
		fake.SetHook(backingtest.Nth(1, backingtest.Hang))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := backing.WithHedging(fake).Create(ctx, "key"); err == nil || fake.Calls() != 1 {
			t.Errorf("%v after %d calls", err, fake.Calls())
		}
	})
}

func TestASwampedBucketGetsNoHedgesForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		timed := newTimedBucket(func(*rand.Rand) time.Duration { return time.Hour })
		hedged := backing.WithHedging(timed)
		copiesOfAnUpload := func() int64 {
			ctx, cancel := context.WithTimeout(t.Context(), 27*time.Second)
			defer cancel()
			_ = hedged.Put(ctx, "key", backing.AnyEncryption, make([]byte, 1<<20)) // it runs out of time
			return timed.requests.Swap(0)
		}
		copiesOfAnUpload()
		if copies := copiesOfAnUpload(); copies != 1 {
			t.Errorf("after an upload ran out of time, the next was sent %d times", copies)
		}
		time.Sleep(time.Minute)
		if copiesOfAnUpload() == 1 {
			t.Error("a minute later there are still no hedges")
		}
	})
}

// probeLikeAGateway writes a small segment again and again until ctx ends.
func probeLikeAGateway(ctx context.Context, b backing.Bucket) {
	for sleep.For(ctx, 2500*ms) {
		probing, cancel := context.WithTimeout(ctx, 1500*ms)
		_ = b.Put(probing, "00/small", backing.AnyEncryption, make([]byte, 16<<10))
		cancel()
	}
}

func TestAHungUploadIsSentAgainOnceSmallSegmentsHaveStoppedHanging(t *testing.T) {
	for outage := 24 * time.Second; outage < 90*time.Second; outage += time.Second {
		synctest.Test(t, func(t *testing.T) {
			back := time.Now().Add(outage)
			hedged := backing.WithHedging(newTimedBucket(func(*rand.Rand) time.Duration {
				if time.Now().Before(back) {
					return time.Hour
				}
				return 50 * ms
			}))
			go probeLikeAGateway(t.Context(), hedged)
			for stored := false; !stored; {
				ctx, cancel := context.WithTimeout(t.Context(), 27*time.Second)
				stored = hedged.Put(ctx, "00/large", backing.AnyEncryption, make([]byte, 1<<20)) == nil
				cancel()
			}
			if late := time.Since(back); late > 20*time.Second {
				t.Errorf("after an outage of %v, the first upload ended %v later", outage, late)
			}
		})
	}
}

// sharedLink lets small uploads pass large ones that never end, or keeps them waiting too.
type sharedLink struct {
	backing.Bucket
	smallTakes time.Duration
	large      atomic.Int64
}

func (b *sharedLink) Put(ctx context.Context, key string, required object.Encryption, body ...[]byte) error {
	takes := b.smallTakes
	if len(body[0]) >= 1<<20 {
		b.large.Add(1)
		takes = time.Hour
	}
	sleep.For(ctx, takes)
	return ctx.Err()
}

func TestSmallSegmentsAloneGetASwampedBucketNoHedges(t *testing.T) {
	for _, smallTakes := range []time.Duration{50 * ms, 1200 * ms, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			link := &sharedLink{smallTakes: smallTakes}
			hedged := backing.WithHedging(link)
			go probeLikeAGateway(t.Context(), hedged)
			for range 2 {
				link.large.Store(0)
				ctx, cancel := context.WithTimeout(t.Context(), 27*time.Second)
				_ = hedged.Put(ctx, "00/large", backing.AnyEncryption, make([]byte, 1<<20)) // it runs out of time
				cancel()
			}
			if copies := link.large.Load(); copies != 1 {
				t.Errorf("beside small segments that take %v, an upload was sent %d times", smallTakes, copies)
			}
		})
	}
}
