package s3api

import "testing"

func TestALagIsDoubtedAnewAfterEachChangeOnAConnectionThatWasOnTime(t *testing.T) {
	l := lag{}.after(1000, 1000).after(1001, 1011)
	for signed := int64(1030); signed <= 1052; signed += 2 {
		l = l.after(signed, signed+5)
		if got, want := l.isClocks(signed), signed == 1052; got != want {
			t.Errorf("after %d s of the same lag, taken for a clock's: %v", signed-1030, got)
		}
	}
}
