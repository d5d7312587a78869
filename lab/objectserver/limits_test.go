package objectserver

import (
	"testing"
	"time"
)

func TestARequestThatWasOvertakenIsNoBurst(t *testing.T) {
	l, start := newLimits(false), time.Now()
	for _, arrived := range []time.Duration{2 * requestBurst, 0} {
		if !l.admit(start.Add(arrived), "bucket", []string{"prefix/key"}, false, 1) {
			t.Errorf("one of only two requests was refused, which arrived after %v", arrived)
		}
	}
}
