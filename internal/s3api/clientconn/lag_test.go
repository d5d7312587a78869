package clientconn

import (
	"testing"

	"mayfly/internal/agent/protocol"
	"mayfly/internal/metadata/catalog"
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

// write takes a lag through a write of a key that another client writes all the time, and through an agent's keeping.
func (l *Lag) write(signed, seconds int64) (refused bool) {
	next := l.After(signed, signed+seconds)
	refused = seconds >= catalog.ClearlyLater && !next.IsClockSkew(signed)
	if refused {
		next = next.AfterRefusal(signed)
	}
	*l = ParseLag(next.String())
	return refused
}

func TestASlowClockIsRefusedOnceOnAConnection(t *testing.T) {
	for behind := int64(0); behind < 4000; behind += 20 { // in milliseconds, with the time on the way
		for _, gap := range []int64{70, 430, 1290} {
			var l Lag
			refusals := 0
			for now := int64(1e9); now < 1e9+100_000; now += gap {
				signed := (now - behind) / 1000
				if l.write(signed, now/1000-signed) {
					refusals++
					now += ProvingTime.Milliseconds()
				}
			}
			if refusals > 1 {
				t.Errorf("a clock that is %d ms behind, and writes each %d ms, is refused %d times", behind, gap, refusals)
			}
		}
	}
}

func TestSlightlyLateWritesAreBelievedOnlyAfterARefusalInTheirRun(t *testing.T) {
	for name, tc := range map[string]struct {
		kept    string
		lags    []int64 // of writes that are signed 2 s apart
		refused bool    // the verdict on the last
	}{
		"the first":                       {lags: []int64{1, 1, 1, 2}, refused: true},
		"the second":                      {lags: []int64{1, 2, 1, 2}},
		"after a prompt write":            {lags: []int64{0, 1, 2, 1, 2}, refused: true},
		"with a prompt write between":     {lags: []int64{1, 2, 0, 2}, refused: true},
		"after a held write":              {lags: []int64{1, 9, 2, 1, 2}, refused: true},
		"with a held write between":       {lags: []int64{1, 2, 9, 2}, refused: true},
		"one that is held longer":         {lags: []int64{1, 2, 1, 3}, refused: true},
		"after one that was held longer":  {lags: []int64{1, 3, 1, 2}, refused: true},
		"with a slight delay between":     {lags: []int64{1, 2, 3, 1, 2}},
		"after a write without an answer": {kept: protocol.MaybeOnTime, lags: []int64{1, 2, 1, 2}, refused: true},
		"20 s after a jump":               {lags: []int64{0, 1, 2, 1, 2, 1, 2, 1, 2, 1, 1, 2}, refused: true},
		"22 s after a jump":               {lags: []int64{0, 1, 2, 1, 2, 1, 2, 1, 2, 1, 2, 1, 2}},
	} {
		l := ParseLag(tc.kept)
		var refused bool
		for i, seconds := range tc.lags {
			refused = l.write(1000+2*int64(i), seconds)
		}
		if refused != tc.refused {
			t.Errorf("%s: refused: %v", name, refused)
		}
	}
}

func TestSlightlyLateWritesThatWereNotRefusedProveNoClock(t *testing.T) {
	if l := (Lag{}).After(1000, 1001).After(1002, 1004).After(1004, 1006); l.IsClockSkew(1004) {
		t.Error("a short queue is taken for a slow clock")
	}
}
