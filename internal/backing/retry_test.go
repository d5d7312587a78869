package backing_test

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
)

func TestDecoratedFakeConforms(t *testing.T) {
	backingtest.Conformance(t, backing.WithRetry(backing.WithMetrics(backingtest.New().Serve(t), prometheus.NewRegistry())))
}

func TestPutIsRepeated(t *testing.T) {
	for _, fault := range []backingtest.Fault{backingtest.Fail, backingtest.LoseReply, backingtest.Throttle} {
		fake := backingtest.New()
		fake.SetHook(backingtest.Nth(1, fault))
		if err := backing.WithRetry(fake).Put(t.Context(), "key", backing.AnyEncryption, []byte("x")); err != nil || len(fake.Keys()) != 1 {
			t.Errorf("fault %d: %v, keys %v", fault, err, fake.Keys())
		}
	}
}

func TestCreateNeverMistakesItselfForARival(t *testing.T) {
	fake := backingtest.New()
	fake.SetHook(backingtest.Nth(1, backingtest.LoseReply))
	if err := backing.WithRetry(fake).Create(t.Context(), "key"); !backing.FateUnknown(err) || fake.Calls() != 1 {
		t.Errorf("%v after %d calls; want an unknown fate after one", err, fake.Calls())
	}
}

func TestRetriesEndAndRememberAnUnknownFate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fake := backingtest.New()
		fake.SetHook(func(c backingtest.Call) backingtest.Fault {
			if c.N == 1 {
				return backingtest.LoseReply
			}
			return backingtest.Throttle
		})
		start := time.Now()
		if err := backing.WithRetry(fake).Put(t.Context(), "key", backing.AnyEncryption); !backing.FateUnknown(err) || time.Since(start) > 10*time.Second {
			t.Errorf("%v after %v; want an unknown fate within 10 s", err, time.Since(start))
		}
	})
}

// careless accepts the condition of a Create, and ignores it.
type careless struct{ backing.Bucket }

func (c careless) Create(ctx context.Context, key string, body ...[]byte) error {
	return c.Put(ctx, key, backing.AnyEncryption, body...)
}

func TestVettingOutwaitsAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fake := backingtest.New()
		fake.SetHook(backingtest.Nth(2, backingtest.Fail))
		vetted := backing.WithVetting(fake, fake)
		if err := vetted.Vet(t.Context(), slog.New(slog.DiscardHandler)); err != nil || !vetted.Passed() || len(fake.Keys()) > 0 {
			t.Errorf("%v, passed %v, left %v", err, vetted.Passed(), fake.Keys())
		}
		if err := vetted.Create(t.Context(), "key"); err != nil {
			t.Error(err)
		}
	})
}

func TestACarelessBucketGetsNoCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fake := backingtest.New()
		vetted := backing.WithVetting(careless{fake}, fake)
		if err := vetted.Vet(t.Context(), slog.New(slog.DiscardHandler)); !errors.Is(err, backing.ErrUnconditional) {
			t.Errorf("verdict: %v", err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := vetted.Create(ctx, "key"); err == nil || len(fake.Keys()) > 0 {
			t.Errorf("Create: %v, wrote %v", err, fake.Keys())
		}
		calls := fake.Calls()
		if vetted.Put(ctx, "key", backing.AnyEncryption) == nil || vetted.Delete(ctx, "key") == nil || fake.Calls() > calls {
			t.Error("a Put or a Delete got through")
		}
	})
}

func TestALongRetryReportsARefusalThoughAnEarlierTryFailed(t *testing.T) {
	answers := []error{backingtest.ErrInjected, backing.ErrRejected}
	err := backing.RetryLong(t.Context(), func() error {
		next := answers[0]
		answers = answers[1:]
		return next
	})
	if !errors.Is(err, backing.ErrRejected) {
		t.Error(err)
	}
}
