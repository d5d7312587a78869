package directory

import (
	"testing"
	"time"
)

func TestPatienceFollowsHowSlowAnswersHaveBeen(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		pings      []time.Duration
		ago, wants time.Duration
	}{
		"no ping yet":                      {nil, 0, readSilenceLimit},
		"a calm link gives up as soon":     {[]time.Duration{ms, 30 * ms}, 0, readSilenceLimit},
		"a busy link waits":                {[]time.Duration{120 * ms}, 0, 240 * ms},
		"quick answers between bursts":     {[]time.Duration{120 * ms, ms, ms}, 0, 240 * ms},
		"never longer than a write":        {[]time.Duration{900 * ms}, 0, writeSilenceLimit},
		"the next burst is still expected": {[]time.Duration{200 * ms}, lagHalfLife, 200 * ms},
		"a minute later all is forgotten":  {[]time.Duration{pingTimeout}, time.Minute, readSilenceLimit},
	} {
		var l lag
		now := time.Unix(1, 0)
		for _, took := range c.pings {
			l.answered(now, took)
		}
		if got := l.stretch(now.Add(c.ago), readSilenceLimit); got != c.wants {
			t.Errorf("%s: %v, want %v", name, got, c.wants)
		}
	}
}
