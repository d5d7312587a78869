package function

import (
	"testing"
	"time"

	"mayfly/internal/fleet/wire"
)

func TestChunkBytesGoOutOneReplyAtATimeAndEarliestDueFirst(t *testing.T) {
	o, start := newOutbox(), time.Unix(1, 0)
	a, b := newLink(nil, "a"), newLink(nil, "b")
	get := func(to *link, call uint32, due time.Duration) {
		o.push(reply{to: to, call: call, want: &wire.Range{}, due: start.Add(due)})
	}
	// takes expects a link to be given a call, or none if that is 0.
	takes := func(l *link, at time.Duration, call uint32) {
		t.Helper()
		if r, _, _ := o.take(l, start.Add(at)); r.call != call {
			t.Fatalf("link %s was given call %d, want %d", l.address, r.call, call)
		}
	}
	get(a, 1, time.Second)
	get(b, 2, 0)
	get(b, 3, 0)
	takes(a, 0, 0) // b's are due sooner
	takes(b, 0, 2)
	takes(a, 0, 0) // b is writing

	o.push(reply{to: a, call: 4, kind: wire.KindAwake})
	takes(a, 0, 4) // it carries no chunk bytes
	takes(b, 0, 3)
	takes(a, longestTurn/2, 0)
	takes(a, longestTurn, 1) // b's gateway has stopped reading

	get(b, 5, 0)
	get(a, 6, time.Second)
	o.forget(b)
	takes(a, longestTurn, 6)
}
