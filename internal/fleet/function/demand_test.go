package function

import (
	"testing"
	"time"

	"mayfly/internal/fleet/wire"
)

const ms = time.Millisecond

// loop plays a client that reads for work, pauses, and reads again, against one instance.
// Calls take 13 ms to arrive, and if limited they must be wire.CallInterval apart. It returns
// the mean wait for the instance, and the mean time awake, for each read.
func loop(work, pause time.Duration, limited bool) (wait, awake time.Duration) {
	const reads, delay = 1000, 13 * ms
	d := NewDemand()
	now := time.Date(2027, 1, 5, 0, 0, 0, 0, time.UTC)
	var admitted time.Time
	for range reads {
		if !d.awake {
			waited := time.Duration(0)
			if limited {
				waited = max(admitted.Add(wire.CallInterval).Sub(now), 0)
			}
			admitted = now.Add(waited)
			now = admitted.Add(delay)
			wait += waited + delay
			d.Invoked(now, wire.Wake{Limited: waited > 0, Waited: waited})
		}
		d.Work(now)
		now = now.Add(work)
		d.Rest(now)
		stay := max(d.StayUntil().Sub(now), 0)
		if stay < pause {
			d.Sleep(now.Add(stay))
		}
		awake += work + min(stay, pause)
		now = now.Add(pause)
	}
	return wait / reads, awake / reads
}

func TestAnInstanceStaysAwakeOnlyWhereThatPays(t *testing.T) {
	for name, c := range map[string]struct {
		work, pause time.Duration
		limited     bool
		wait, awake time.Duration // at most
	}{
		"wanted more often than it may be called": {10 * ms, 3 * ms, true, 4 * ms, 13 * ms},
		"the same, for small chunks":              {ms / 2, 4 * ms, true, 2 * ms, 5 * ms},
		"on a platform without the limit":         {10 * ms, 3 * ms, false, 13 * ms, 10 * ms},
		"wanted seldom":                           {10 * ms, 200 * ms, true, 13 * ms, 10 * ms},
		"with pauses too long to pay for":         {10 * ms, 50 * ms, true, 40 * ms, 21 * ms},
	} {
		wait, awake := loop(c.work, c.pause, c.limited)
		if wait > c.wait || awake > c.awake {
			t.Errorf("%s: each read waits %v and bills %v, want at most %v and %v", name, wait, awake, c.wait, c.awake)
		}
	}
}
