package agent

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAnAgentStopsAskingForSourcesOnlyIfItHasReachedNoneLately(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s backoff
		s.note(false)
		for _, want := range []bool{false, true} {
			for range 20 {
				s.note(true)
			}
			if s.lasts() != want {
				t.Errorf("after 20 failed dials, it lasts: %v", !want)
			}
			time.Sleep(firstBackoff)
		}
		if s.lasts() {
			t.Error("it never tries again")
		}
	})
}
