package bucketwatch

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/base/sleep"
)

// silentReads also leaves every read unanswered.
type silentReads struct{ slowSegments }

func (silentReads) Get(ctx context.Context, _ string) ([]byte, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestAgentsAreSoonToldOfABucketThatAnswersOnlyOthers(t *testing.T) {
	slow := slowSegments{backingtest.New()}
	for name, c := range map[string]struct {
		bucket          backing.Bucket
		othersCan, told bool
	}{
		"silent for this gateway": {silentReads{slow}, true, true},
		"silent for all":          {silentReads{slow}, false, false},
		"one slow upload":         {slow, true, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			watched := backing.WithWatching(c.bucket)
			w := newWatch(nil, c.othersCan)
			w.Bucket, w.Evidence = watched, watched.Evidence
			go w.Listen(t.Context())
			go watched.Put(t.Context(), "00/segment", backing.AnyEncryption)
			time.Sleep(1300 * time.Millisecond)
			if w.Unheard() != c.told || w.Loss() != nil {
				t.Errorf("%s: unheard is %v, and the loss %+v", name, w.Unheard(), w.Loss())
			}
			time.Sleep(3 * time.Second)
			if w.Unheard() {
				t.Errorf("%s: the bucket has answered, and agents are still turned away", name)
			}
		})
	}
}

func TestAgentsComeBackOnceNoGatewayHasTheBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		watched := backing.WithWatching(silentReads{slowSegments{backingtest.New()}})
		w := newWatch(nil, true)
		var allLost atomic.Bool
		w.Bucket, w.Evidence = watched, watched.Evidence
		w.OthersCan = func(context.Context, ProbeRequest) bool { return !allLost.Load() }
		go w.Listen(t.Context())
		go watched.Get(t.Context(), "key")
		time.Sleep(2 * time.Second)
		warned := w.Unheard()
		allLost.Store(true)
		w.Check(t.Context())
		if !warned || w.Loss() == nil || w.Unheard() {
			t.Errorf("unheard was %v, and is %v with the loss %+v", warned, w.Unheard(), w.Loss())
		}
	})
}

// The 3 s must also hold the write's time before the cut, the agent's next probe, and the whole write again.
func TestAgentsAreToldWithin900MillisecondsOfTheLastAnswer(t *testing.T) {
	const peersProbe = 300 * time.Millisecond // three trips to the bucket
	for phase := time.Duration(0); phase < backing.LateAfter; phase += 10 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			watched := backing.WithWatching(silentReads{slowSegments{backingtest.New()}})
			w := newWatch(nil, true)
			w.Bucket, w.Evidence = watched, watched.Evidence
			w.OthersCan = func(ctx context.Context, _ ProbeRequest) bool { return sleep.For(ctx, peersProbe) }
			go w.Listen(t.Context())
			time.Sleep(phase)
			go watched.Get(t.Context(), "key")
			time.Sleep(900 * time.Millisecond)
			if !w.Unheard() {
				t.Errorf("agents are not told yet of a cut at %v", phase)
			}
		})
	}
}
