package twin_test

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/base/sleep"
	"mayfly/internal/base/twin"
)

const ms = time.Millisecond

// bucket answers its requests after the waits, in turn.
type bucket struct {
	twin.Budget
	waits                   []time.Duration
	asked, drained, cutOffs atomic.Int64
}

type answer struct {
	body io.ReadCloser
	ctx  context.Context
}

type body struct {
	io.Reader
	bucket *bucket
}

func (b body) Close() error {
	if n, _ := b.Read(make([]byte, 1)); n == 0 {
		b.bucket.drained.Add(1)
	}
	return nil
}

func (b *bucket) ask(ctx context.Context) (answer, error) {
	return twin.Ask(ctx, &b.Budget, func(ctx context.Context) (answer, error) {
		if !sleep.For(ctx, b.waits[int(b.asked.Add(1)-1)%len(b.waits)]) {
			b.cutOffs.Add(1)
			return answer{}, context.Cause(ctx)
		}
		return answer{body{strings.NewReader("bytes"), b}, ctx}, nil
	}, func(a *answer) *io.ReadCloser { return &a.body })
}

func TestTheSoonerAnswerCountsAndTheLaterKeepsItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := &bucket{Budget: twin.Budget{Pairs: 1}, waits: []time.Duration{80 * ms, 30 * ms}}
		ctx, end := context.WithCancel(t.Context())
		began := time.Now()
		first, err := b.ask(ctx)
		if err != nil || time.Since(began) != 30*ms || first.ctx.Err() != nil {
			t.Fatalf("%v after %v", err, time.Since(began))
		}
		end()
		time.Sleep(time.Second)
		if first.ctx.Err() == nil || b.drained.Load() != 1 || b.cutOffs.Load() != 0 {
			t.Errorf("the first ended with %v; %d were read to their end, and %d cut off", first.ctx.Err(), b.drained.Load(), b.cutOffs.Load())
		}
	})
}

func TestACallerWhoLeavesEndsBoth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := &bucket{Budget: twin.Budget{Pairs: 1}, waits: []time.Duration{time.Hour}}
		left := errors.New("left")
		ctx, cancel := context.WithTimeoutCause(t.Context(), 10*ms, left)
		defer cancel()
		_, err := b.ask(ctx)
		time.Sleep(time.Second)
		if err != left || b.cutOffs.Load() != 2 {
			t.Errorf("%v, and %d were cut off", err, b.cutOffs.Load())
		}
	})
}

func TestACrowdGetsFewTwinsAndASlowBucketNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := &bucket{Budget: twin.Budget{Pairs: 4}}
		for i, step := range []struct {
			pause, wait time.Duration
			twins       int64
		}{{0, 50 * ms, 4}, {time.Second, time.Second, 4}, {time.Second, 50 * ms, 0}, {time.Minute, 50 * ms, 4}} {
			time.Sleep(step.pause)
			b.asked.Store(0)
			b.waits = []time.Duration{step.wait}
			var crowd sync.WaitGroup
			for range 100 {
				crowd.Go(func() {
					if _, err := b.ask(t.Context()); err != nil {
						t.Error(err)
					}
				})
			}
			crowd.Wait()
			synctest.Wait()
			if twins := b.asked.Load() - 100; twins != step.twins {
				t.Errorf("step %d sent %d twins", i, twins)
			}
		}
	})
}
