package trace

import (
	"testing"
	"time"
)

func TestAWaitIsChargedToThePhasesThatItOverlaps(t *testing.T) {
	const ms = time.Millisecond
	at := func(n time.Duration) time.Time { return time.Unix(1, 0).Add(n * ms) }
	var fetch Timeline
	fetch.Enter(Locate, at(10))
	fetch.Enter(Wake, at(12))
	fetch.Enter(Transfer, at(30))
	fetch.Enter(Transfer, at(45))

	for _, c := range []struct {
		from, to time.Duration
		want     Trace
	}{
		{4, 50, Trace{Queue: 6 * ms, Locate: 2 * ms, Wake: 18 * ms, Transfer: 20 * ms}},
		{20, 35, Trace{Wake: 10 * ms, Transfer: 5 * ms}},
		{0, 5, Trace{Queue: 5 * ms}},
	} {
		var got Read
		got.Waited(&fetch, at(c.from), at(c.to))
		if got.Waits != c.want {
			t.Errorf("from %d to %d ms: got %v, want %v", c.from, c.to, got.Waits, c.want)
		}
	}
}
