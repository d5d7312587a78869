package backing

import (
	"errors"
	"testing"
	"time"
)

// A hung upload holds its turn at admission, so none of its size may get by to expose it.
func TestSmallerUploadsExposeALargeOneThatHangs(t *testing.T) {
	const stall = 4 * time.Second
	for took, want := range map[time.Duration]error{
		80 * time.Millisecond:  ErrStalled, // at that speed the large one needs a second
		600 * time.Millisecond: nil,        // and at this, eight
	} {
		p, start := &stallDetector{stall: stall}, time.Now()
		large := p.begin(start, 4<<20)
		small := p.begin(start.Add(stall), 300<<10)
		p.end(small.began.Add(took), small, true)
		if _, err := p.judge(start.Add(6*time.Second), large); !errors.Is(err, want) {
			t.Errorf("beside an upload that took %v: %v; want %v", took, err, want)
		}
	}
}

// readLate makes one read that would be answered after a delay. It returns when that ended, and how.
func readLate(p *stallDetector, start time.Time, object string, delay time.Duration, answersProbes bool) (time.Duration, error) {
	f := p.begin(start, 0)
	p.reads(f, object)
	for waited := p.stall / 8; waited < delay; waited += p.stall / 8 {
		now := start.Add(waited)
		probe, err := p.judge(now, f)
		if err != nil {
			p.end(now, f, false)
			return waited, err
		}
		if probe {
			p.end(now, p.begin(now, 0), answersProbes)
		}
	}
	p.end(start.Add(delay), f, true)
	return delay, nil
}

func TestAReadOfALateObjectGetsTwiceTheTimeWhileTheBucketShowsLife(t *testing.T) {
	const s = time.Second
	p, now := &stallDetector{stall: 4 * s}, time.Now()
	for i, read := range []struct {
		object      string
		delay, ends time.Duration
		alive       bool
	}{
		{"a", 7 * s, 4 * s, true}, {"a", 7 * s, 7 * s, true}, {"a", 7 * s, 7 * s, true},
		{"b", 7 * s, 4 * s, true},
		{"a", time.Hour, 8 * s, true}, {"a", time.Hour, 8 * s, true}, // hangs do not add up
		{"a", 3 * s, 3 * s, true}, {"a", time.Hour, 4 * s, true}, // and any answer in time ends the patience
		{"a", 3 * s, 3 * s, true}, {"a", 7 * s, 4 * s, false}, {"a", 7 * s, 4 * s, false}, {"a", 7 * s, 4 * s, false},
	} {
		took, err := readLate(p, now, read.object, read.delay, read.alive)
		if took != read.ends || (err == nil) != (read.delay == read.ends) {
			t.Errorf("read %d ended after %v with %v, and not after %v", i, took, err, read.ends)
		}
		now = now.Add(took)
	}
}

func TestAReadGetsNoMoreTimeWhileOthersAreAnsweredInTime(t *testing.T) {
	p, now := &stallDetector{stall: 4 * time.Second}, time.Now()
	took, _ := readLate(p, now, "a", time.Hour, true)
	again := p.begin(now.Add(took), 0)
	p.reads(again, "a")
	if _, err := readLate(p, again.began, "b", time.Second, true); err != nil {
		t.Fatal(err)
	}
	if _, err := p.judge(again.began.Add(p.stall), again); !errors.Is(err, ErrStalled) {
		t.Errorf("got %v", err)
	}
}
