package clientconn

import (
	"errors"
	"testing"

	"mayfly/internal/base/knownissue"
)

func TestALagIsDoubtedAnewAfterEachChangeOnAConnectionThatWasOnTime(t *testing.T) {
	l := Lag{}.After(1000, 1000).After(1001, 1011)
	for signed := int64(1030); signed <= 1052; signed += 2 {
		l = l.After(signed, signed+5)
		if got, want := l.IsClockSkew(signed), signed == 1052; got != want {
			t.Errorf("after %d s of the same lag, taken for a clock's: %v", signed-1030, got)
		}
	}
}

func TestLateWritesAreNotTakenForAClocksAfterPrompterOnes(t *testing.T) {
	for name, tc := range map[string]struct {
		lags   []int64 // of writes that are signed 2 s apart
		clocks bool    // the verdict on the last
	}{
		"one, after a slow first write and prompt ones": {lags: []int64{2, 1, 1, 2}},
		"two, after a slow first write and prompt ones": {lags: []int64{2, 1, 1, 8, 8}},
		"two from a fast clock":                         {lags: []int64{-3, -3, 9, 9}},
		"two from a slow clock":                         {lags: []int64{3, 3, 11, 11}},
		"two behind a growing queue":                    {lags: []int64{3, 3, 5, 7, 9, 9}},
		"a slow clock":                                  {lags: []int64{60, 61}, clocks: true},
		"a slow clock whose first write was held up":    {lags: []int64{70, 60, 60}, clocks: true},
		"a slow clock with a slight delay":              {lags: []int64{60, 62, 60, 60}, clocks: true},
	} {
		var l Lag
		signed := int64(1000)
		for _, seconds := range tc.lags {
			signed += 2
			l = l.After(signed, signed+seconds)
		}
		if got := l.IsClockSkew(signed); got != tc.clocks {
			t.Errorf("%s: taken for a clock's: %v", name, got)
		}
	}
}

func TestAClockThatIsUnderTwoSecondsBehindProvesItself(t *testing.T) {
	var l Lag
	const last = 1099
	for signed := int64(1000); signed <= last; signed++ {
		l = l.After(signed, signed+1+signed%2)
	}
	var failure error
	if !l.IsClockSkew(last) {
		failure = errors.New("after 100 s, every other write still counts as late")
	}
	knownissue.Expect(t, "bugs/slightly-slow-clock-is-refused.md", failure)
}
