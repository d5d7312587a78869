package kms_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/object"
	"mayfly/internal/s3api/kms"
	"mayfly/internal/stripe"
)

const trip = 50 * time.Millisecond

var errSilent = errors.New("no answer")

// bucket answers each question after a trip, with whatever it has last been told to.
type bucket struct {
	*kms.Checker
	t       *testing.T
	written time.Time
	answer  atomic.Pointer[error]
	asked   atomic.Int64
}

func run(t *testing.T, test func(*bucket)) {
	synctest.Test(t, func(t *testing.T) {
		b := &bucket{Checker: kms.New(), t: t, written: time.Now()}
		b.answer.Store(new(error))
		test(b)
		time.Sleep(time.Minute) // for the questions in the background
	})
}

func (b *bucket) read(content byte) (waited time.Duration, err error) {
	start := time.Now()
	err = b.Check(b.t.Context(), stripe.ContentID{content}, time.Since(b.written), func(ctx context.Context) error {
		b.asked.Add(1)
		time.Sleep(trip)
		answer := *b.answer.Load()
		if answer == errSilent {
			<-ctx.Done()
		}
		return answer
	})
	return time.Since(start), err
}

func (b *bucket) demand(content byte, wait time.Duration, want error) {
	b.t.Helper()
	if waited, err := b.read(content); waited != wait || err != want {
		b.t.Errorf("%v after the write, a read waits %v and gets %v", time.Since(b.written)-waited, waited, err)
	}
}

func TestReadsOfNewOrHotBytesNeverWait(t *testing.T) {
	run(t, func(b *bucket) {
		b.demand(1, 0, nil)
		if synctest.Wait(); b.asked.Load() != 0 {
			b.t.Error("the bucket was asked about what it has just stored")
		}
		for range 600 {
			time.Sleep(time.Second)
			b.demand(1, 0, nil)
		}
		if n := b.asked.Load(); n < 5 || n > 10 {
			b.t.Errorf("ten minutes of reads asked %d times", n)
		}
	})
}

func TestNoReadIsServedOnceAKeyHasBeenDisabledForTheBound(t *testing.T) {
	for _, every := range []time.Duration{time.Second, 50 * time.Second, 119 * time.Second, time.Hour} {
		run(t, func(b *bucket) {
			time.Sleep(time.Hour)
			b.demand(1, trip, nil)
			b.answer.Store(&object.ErrKeyRefused)
			for disabled := time.Now(); time.Since(disabled) < 3*kms.Bound; {
				time.Sleep(every)
				if _, err := b.read(1); time.Since(disabled) >= kms.Bound && err != object.ErrKeyRefused {
					b.t.Fatalf("%v after the key was disabled, a read gets %v", time.Since(disabled), err)
				}
			}
			b.answer.Store(new(error))
			time.Sleep(3 * time.Second)
			b.demand(1, trip, nil)
		})
	}
}

func TestInAnOutageTheBucketsLastAnswerStands(t *testing.T) {
	for failure, wait := range map[error]time.Duration{errSilent: 2 * time.Second, errors.New("500"): trip} {
		run(t, func(b *bucket) {
			time.Sleep(time.Hour)
			b.answer.Store(&object.ErrKeyRefused)
			b.demand(1, trip, object.ErrKeyRefused)
			b.answer.Store(&failure)
			for range 3 {
				time.Sleep(time.Hour)
				b.demand(2, wait, nil)
				b.demand(2, 0, nil)
				time.Sleep(time.Hour)
				b.demand(1, wait, object.ErrKeyRefused)
			}
		})
	}
}

func TestOneSilentObjectExcusesNoOther(t *testing.T) {
	run(t, func(b *bucket) {
		time.Sleep(time.Hour)
		b.answer.Store(&errSilent)
		b.demand(1, 2*time.Second, nil)
		b.answer.Store(&object.ErrKeyRefused)
		b.demand(2, trip, object.ErrKeyRefused)
	})
}
