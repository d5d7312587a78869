package fakes3

import (
	"path/filepath"
	"slices"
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

func TestUnderRoughOneRequestInAHundredIsSlow(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	server, err := Open(Command{Dir: dir, Panel: filepath.Join(dir, "panel"), Profile: "rough"})
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	var slow []time.Duration
	for range 100_000 {
		if wait, _ := server.draw(); wait > 80*time.Millisecond {
			slow = append(slow, wait)
		}
	}
	least, most := slices.Min(slow), slices.Max(slow)
	if len(slow) < 900 || len(slow) > 1100 || least < 230*time.Millisecond || most < time.Second || most > 1080*time.Millisecond {
		t.Errorf("%d of 100,000 requests were slow, and waited %v to %v", len(slow), least, most)
	}
}
