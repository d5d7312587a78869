package connlimit

import "testing"

func TestOnlyARequestThatHasStalledLongIsDroppedForAnother(t *testing.T) {
	slow, stalled := &conn{writing: new(Silence)}, &conn{writing: new(Silence)}
	slow.writing.resume(leastSilence)
	stalled.reading.resume(2 * stalledAfter)
	l := &listener{open: map[*conn]bool{slow: true, stalled: true}}
	if loser := l.forgetStalled(); loser != stalled {
		t.Error("the stalled one was kept")
	}
	if loser := l.forgetStalled(); loser != nil {
		t.Error("another was dropped too")
	}
}
