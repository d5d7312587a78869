package patience

import (
	"testing"
	"time"
)

const ms = time.Millisecond

func at(second float64) time.Time {
	return time.Unix(1e9, 0).Add(time.Duration(second * float64(time.Second)))
}

func TestTheLimitFollowsTheLongestRecentDelay(t *testing.T) {
	var p Patience
	for _, step := range []struct {
		second      float64
		delay, want time.Duration
	}{
		{0, ms, 4 * time.Second}, // it has not listened for long enough
		{4.9, ms, 4 * time.Second},
		{5, ms, Least},
		{10, 100 * ms, 400 * ms},
		{10.5, ms, 400 * ms},
		{15, ms, 200 * ms},
		{20, 5 * time.Second, 200 * ms}, // a pause
		{39.9, ms, 200 * ms},
		{40, ms, Least},
	} {
		p.Note(at(step.second), step.delay)
		if got := p.Limit(at(step.second)); got != step.want {
			t.Errorf("at %v s the limit is %v, want %v", step.second, got, step.want)
		}
	}
}

func TestASilenceLastsFromTheFirstUnansweredQuestion(t *testing.T) {
	var s Silence
	s.Asked(at(0))
	s.Answered(at(0.001))
	if s.IsOverdue(at(10)) {
		t.Error("a peer that was asked nothing is overdue")
	}
	s.Asked(at(10))
	s.Asked(at(10.1))
	if s.IsOverdue(at(10.11)) || !s.IsOverdue(at(10.13)) {
		t.Errorf("the peer did not become overdue %v after the first question", Least)
	}
	s.Answered(at(10.2))
	s.Asked(at(11))
	if s.IsOverdue(at(11.7)) {
		t.Error("a peer that has just taken 200 ms is not given four times as long")
	}
}
