package backing_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
)

// asAGatewayHasIt wraps a bucket as each gateway does.
func asAGatewayHasIt(b backing.Bucket) backing.Bucket { return backing.WithRetry(backing.WithTurns(b)) }

// rateLimited returns a bucket that answers in 50 ms, and refuses what is beyond so many requests a second.
func rateLimited(t *testing.T, perSecond int) *backingtest.Fake {
	return rateLimitedAfter(t, perSecond, func() time.Duration { return 50 * time.Millisecond })
}

func rateLimitedAfter(t *testing.T, perSecond int, latency func() time.Duration) *backingtest.Fake {
	fake, limit := backingtest.New(), rate.NewLimiter(rate.Limit(perSecond), perSecond/10)
	if err := fake.Put(t.Context(), "00/segment", backing.AnyEncryption, []byte("x")); err != nil {
		t.Fatal(err)
	}
	fake.SetHook(func(backingtest.Call) backingtest.Fault {
		defer time.Sleep(latency())
		if limit.Allow() {
			return backingtest.None
		}
		return backingtest.Throttle
	})
	return fake
}

func readSegment(ctx context.Context, b backing.Bucket) error {
	body, err := b.GetRange(ctx, "00/segment", 0, 1)
	if err != nil {
		return err
	}
	defer body.Close()
	_, err = io.ReadAll(body)
	return err
}

func TestNoReadFailsAtTheRateLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const reads, perSecond = 3000, 200
		fake, began := rateLimited(t, perSecond), time.Now()
		gateways := []backing.Bucket{asAGatewayHasIt(fake), asAGatewayHasIt(fake)}
		var failed atomic.Int64
		var all sync.WaitGroup
		for i := range reads {
			all.Go(func() {
				if readSegment(t.Context(), gateways[i%2]) != nil {
					failed.Add(1)
				}
			})
		}
		all.Wait()
		if took := time.Since(began); failed.Load() > 0 || took > reads/perSecond*time.Second*5/4 {
			t.Errorf("%d reads failed, and they took %v", failed.Load(), took)
		}
	})
}

func TestSegmentsLeaveRoomForTheLogAtTheRateLimit(t *testing.T) {
	for _, gateways := range []int{2, 8} {
		synctest.Test(t, func(t *testing.T) {
			const perSecond, length = 100, 20 * time.Second
			// With one exact latency, a writer that has been served comes back just as another request
			// becomes free. The writers can then fall into step with the limit, and leave none to anybody else.
			fake := rateLimitedAfter(t, perSecond, func() time.Duration { return 30*time.Millisecond + rand.N(40*time.Millisecond) })
			writing, stop := context.WithTimeout(t.Context(), length)
			defer stop()
			var stored atomic.Int64
			var writers sync.WaitGroup
			for range gateways {
				gateway := asAGatewayHasIt(fake)
				for range 1000 / gateways {
					writers.Go(func() {
						for writing.Err() == nil {
							if gateway.Put(writing, "00/segment", backing.AnyEncryption) == nil {
								stored.Add(1)
							}
						}
					})
				}
			}
			entries := 0
			for ; writing.Err() == nil; entries++ {
				time.Sleep(100 * time.Millisecond)
				if err := backing.WithRetry(fake).Create(t.Context(), fmt.Sprint("log/", entries)); err != nil {
					t.Errorf("with %d gateways: %v", gateways, err)
				}
			}
			writers.Wait()
			if entries < 40 || stored.Load() < perSecond*int64(length/time.Second)*8/10 {
				t.Errorf("%d gateways stored %d segments, beside %d entries", gateways, stored.Load(), entries)
			}
		})
	}
}

func TestABucketThatOnlyThrottlesIsGivenUpInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fake, began := backingtest.New(), time.Now()
		fake.SetHook(func(backingtest.Call) backingtest.Fault { return backingtest.Throttle })
		err := asAGatewayHasIt(fake).Put(t.Context(), "00/segment", backing.AnyEncryption)
		if took := time.Since(began); !errors.Is(err, backing.ErrThrottled) || took > 25*time.Second {
			t.Errorf("%v after %v", err, took)
		}
	})
}

// silent is a bucket whose GETs stall as the transport has them.
type silent struct {
	backing.Bucket
	calls *atomic.Int64
}

func (s silent) GetRange(context.Context, string, int64, int64) (io.ReadCloser, error) {
	s.calls.Add(1)
	time.Sleep(4 * time.Second)
	return nil, backing.ErrStalled
}

func TestRangesWaitForTheirTurnButNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var calls atomic.Int64
		bucket, width := asAGatewayHasIt(silent{calls: &calls}), int64(32*runtime.GOMAXPROCS(0))
		for range 2 { // the second crowd finds the window as the first did
			calls.Store(0)
			began := time.Now()
			var reads sync.WaitGroup
			read := func(ctx context.Context, want error) {
				reads.Go(func() {
					if err := readSegment(ctx, bucket); !errors.Is(err, want) {
						t.Errorf("got %v, want %v", err, want)
					}
				})
			}
			for range 20 * width {
				read(t.Context(), backing.ErrStalled)
			}
			synctest.Wait()
			unwanted, cancel := context.WithCancel(t.Context())
			read(unwanted, context.Canceled)
			synctest.Wait()
			cancel()
			time.Sleep(3 * time.Second)
			if calls.Load() != width {
				t.Errorf("while it hung, the bucket had %d calls, want %d", calls.Load(), width)
			}
			reads.Wait()
			if took := time.Since(began); took > 16*time.Second {
				t.Errorf("the last failed after %v", took)
			}
		}
	})
}

func TestUploadsThatHangLongAfterOneWasThrottledHoldUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fake := backingtest.New()
		bucket := asAGatewayHasIt(fake)
		fake.SetHook(backingtest.Nth(1, backingtest.Throttle))
		if err := bucket.Put(t.Context(), "00/segment", backing.AnyEncryption); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Minute)
		const hung = 20
		fake.SetHook(func(backingtest.Call) backingtest.Fault { return backingtest.Hang })
		for range hung {
			go bucket.Put(t.Context(), "00/hangs", backing.AnyEncryption)
		}
		synctest.Wait()
		if fake.Calls() != hung {
			t.Errorf("only %d uploads were sent", fake.Calls())
		}
	})
}

// indebted charges a batch of deletes for each key, as S3 does.
type indebted struct {
	backing.Bucket
	limit *rate.Limiter
}

func (b indebted) charge(keys int) error {
	defer time.Sleep(50 * time.Millisecond)
	if !b.limit.Allow() {
		return backing.ErrThrottled
	}
	for range keys - 1 {
		b.limit.Reserve()
	}
	return nil
}

func (b indebted) Create(context.Context, string, ...[]byte) error { return b.charge(1) }

func (b indebted) Delete(ctx context.Context, keys ...string) error {
	if err := b.charge(len(keys)); err != nil {
		return err
	}
	return b.Bucket.Delete(ctx, keys...)
}

func TestDeletesLeaveRoomForTheLogAtTheRateLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fake := backingtest.New()
		var garbage []string
		for i := range 2000 {
			garbage = append(garbage, fmt.Sprint("00/", i))
			if err := fake.Put(t.Context(), garbage[i], backing.AnyEncryption); err != nil {
				t.Fatal(err)
			}
		}
		bucket := indebted{fake, rate.NewLimiter(100, 10)}
		deleted := make(chan error, 1)
		go func() { deleted <- asAGatewayHasIt(bucket).Delete(t.Context(), garbage...) }()
		for len(deleted) == 0 {
			time.Sleep(200 * time.Millisecond)
			if err := backing.WithRetry(bucket).Create(t.Context(), "log/entry"); err != nil {
				t.Error(err)
			}
		}
		if err := <-deleted; err != nil || len(fake.Keys()) > 0 {
			t.Errorf("%d keys are left: %v", len(fake.Keys()), err)
		}
	})
}
