package link

import (
	"slices"
	"testing"
	"time"
)

// invocations returns when a gateway invokes an instance that another has invoked,
// and that confirms the hold after a while.
func invocations(why purpose, confirms time.Duration) (at []time.Duration) {
	start := time.Now()
	w := newWaker(start, (&remote{socket: &socket{}}).putOff(why))
	for now := start; now.Sub(start) < confirms; {
		action, next := w.next(now, false, false)
		if now = next; action == invoke {
			at = append(at, now.Sub(start))
			w.returned(now, ErrBusy)
		}
	}
	return at
}

func TestAnInstanceThatStallsBetweenTwoRationsIsNotInvoked(t *testing.T) {
	start := time.Now()
	w := newWaker(start, 0)
	w.confirm()
	now, action := start, wait
	for action != invoke { // another gateway has it awake, and a call goes unanswered
		action, now = w.next(now, false, true)
	}
	if quiet := now.Sub(start); quiet <= 100*time.Millisecond || quiet > 150*time.Millisecond {
		t.Errorf("it is invoked after %v of quiet", quiet)
	}
}

func TestFewInvocationsAreWastedOnAnInstanceThatAnotherGatewayWakes(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		why      purpose
		confirms time.Duration
		want     []time.Duration
	}{
		"awake":                    {unhurried, ms / 2, nil},
		"awake, for a first byte":  {urgent, ms / 2, []time.Duration{0}},
		"on its way":               {unhurried, 13 * ms, []time.Duration{ms}},
		"falling asleep after all": {urgent, 20 * ms, []time.Duration{0, 16 * ms}},
	} {
		if got := invocations(c.why, c.confirms); !slices.Equal(got, c.want) {
			t.Errorf("%s: invoked at %v, not %v", name, got, c.want)
		}
	}
}
