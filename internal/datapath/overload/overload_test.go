package overload

import (
	"testing"
	"time"
)

// gateway does one second of work each second, in order of arrival.
type gateway struct {
	judge   Judge
	backlog time.Duration
}

type outcome struct{ done, refused, longestWait time.Duration }

// offer brings so many times the work that the gateway can do.
func (g *gateway) offer(times float64, length time.Duration) (o outcome) {
	for range length / Period {
		work := time.Duration(times * float64(Period))
		if g.judge.Refuses(false) {
			o.refused += work
		} else {
			g.backlog += work
			o.longestWait = max(o.longestWait, g.backlog)
		}
		done := min(g.backlog, Period)
		o.done += done
		g.backlog -= done
		g.judge.Note(g.backlog)
	}
	return o
}

func TestBurstsAreNeverRefused(t *testing.T) {
	var g gateway
	for range 10 {
		if burst, rest := g.offer(6, 400*time.Millisecond), g.offer(0.5, 6*time.Second); burst.refused+rest.refused > 0 || burst.longestWait < 2*time.Second {
			t.Fatalf("a burst gave %+v, and the time after it %+v", burst, rest)
		}
	}
}

func TestALastingOverloadIsShedWithoutLosingThroughput(t *testing.T) {
	for _, times := range []float64{1.5, 3, 10} {
		var g gateway
		g.offer(times, time.Minute)
		if o := g.offer(times, time.Minute); o.done < time.Minute || o.longestWait > longWait {
			t.Errorf("at %v times: %+v", times, o)
		}
		g.offer(0.5, 10*time.Second)
		if o := g.offer(6, 400*time.Millisecond); o.refused > 0 {
			t.Errorf("10 s after %v times, a burst is still refused", times)
		}
	}
}

func TestWhatHasBegunIsRefusedLast(t *testing.T) {
	var j Judge
	for range longFor / Period {
		j.Note(2 * time.Second)
	}
	if !j.Refuses(false) || j.Refuses(true) {
		t.Error("after waits of 2 s, only new transfers should be refused")
	}
	j.Note(4 * time.Second)
	if !j.Refuses(true) {
		t.Error("a flood of ranges or parts is never refused")
	}
}

func TestALineOfKnownLengthIsToppedUpWhileItsOldestHasWaitedLong(t *testing.T) {
	var j Judge
	if j.RefusesBehind(time.Minute, false) {
		t.Error("a burst is refused")
	}
	for range longFor / Period {
		j.Note(5 * time.Second)
	}
	if j.RefusesBehind(targetWait, false) || !j.RefusesBehind(time.Second, false) || j.RefusesBehind(time.Second, true) {
		t.Error("the oldest wait decides, and not the line")
	}
}

// These are the least and the longest waits of each half second, on a gateway behind agents at 1.5 times its link.
func TestAnOverloadIsNoticedThoughItsWaitsSwingAroundASecond(t *testing.T) {
	var j Judge
	for _, ms := range []time.Duration{1027, 652, 1275, 580, 801, 807, 1139, 1414, 727, 696, 806, 823, 1274, 1297, 1454, 696, 846, 819, 1120} {
		for range 250 * time.Millisecond / Period {
			j.Note(ms * time.Millisecond)
		}
	}
	if !j.Refuses(false) {
		t.Error("nothing is refused after almost 5 s")
	}
}

func TestWaitsThatSwingAroundTheTargetAreNoOverload(t *testing.T) {
	var j Judge
	for range time.Minute / Period {
		j.Note(100 * time.Millisecond)
		j.Note(900 * time.Millisecond)
	}
	if j.Refuses(false) {
		t.Error("a client that merely keeps the link full is refused")
	}
}
