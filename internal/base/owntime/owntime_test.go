package owntime

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/base/owntime/pausetest"
)

func TestInAProcessThatKeepsUpATimerIsLikeAnyOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		fired := make(chan time.Duration, 3)
		timer := NewTimer(func() { fired <- time.Since(start) })
		if timer.Stop() {
			t.Error("a new timer was running")
		}
		timer.Reset(time.Second)
		time.Sleep(900 * time.Millisecond)
		timer.Reset(1001 * time.Millisecond)
		if at := <-fired; at != 1901*time.Millisecond || timer.Stop() {
			t.Errorf("it fired after %v, or is still running", at)
		}
		timer.Reset(time.Second)
		time.Sleep(999 * time.Millisecond)
		stopped := timer.Stop()
		time.Sleep(time.Hour)
		if !stopped || len(fired) > 0 {
			t.Errorf("Stop gave %v, and it has fired %d times since", stopped, len(fired))
		}
	})
}

func TestAContextSaysWhyItHasEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		passed, stop := WithTimeout(t.Context(), time.Second)
		defer stop()
		left, leave := WithTimeout(t.Context(), time.Second)
		leave()
		time.Sleep(2 * time.Second)
		if passed.Err() != context.DeadlineExceeded || left.Err() != context.Canceled {
			t.Errorf("the one whose limit passed has %v, and the one that was left has %v", passed.Err(), left.Err())
		}
	})
}

func TestAProcessThatIsAlwaysLateWaitsLongerButNotForEver(t *testing.T) {
	const limit = 3200 * time.Millisecond
	for late, want := range map[time.Duration]int{0: 16, time.Millisecond: 16, 100 * time.Millisecond: 16, 300 * time.Millisecond: 64, time.Hour: 64} {
		taken := 0
		for left := limit; left > 0; left -= counted(limit/steps, late, limit) {
			taken++
		}
		if taken != want {
			t.Errorf("if each step is %v late, it takes %d, and not %d", late, taken, want)
		}
	}
}

func TestAPauseDoesNotUseUpALimit(t *testing.T) {
	pausetest.InOwnProcess(t, func() {
		const limit, pause = time.Second, 1500 * time.Millisecond
		start := time.Now()
		ctx, stop := WithTimeout(t.Context(), limit)
		defer stop()
		if err := pausetest.Pause(pause); err != nil {
			t.Fatal(err)
		}
		ranAtMost := time.Since(start) - pause
		resumed := time.Now()
		<-ctx.Done()
		if ran := ranAtMost + time.Since(resumed); ran < limit-limit/steps {
			t.Errorf("it ended when the process had run for %v", ran)
		}
	})
}
