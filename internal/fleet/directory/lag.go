package directory

import (
	"math"
	"time"
)

// lagHalfLife outlasts the gaps between one burst of reads and the next. See journal/busy-links.md.
const lagHalfLife = 10 * time.Second

// lag is how long gateways that are alive have lately taken to answer a ping. On a
// busy link a ping queues behind object bytes, and an owner that is given up on for
// that sends its readers to the bucket, over the same link. It reads no clock.
type lag struct {
	worst time.Duration
	at    time.Time
}

// answered notes a ping that came back.
func (l *lag) answered(now time.Time, took time.Duration) {
	l.worst = max(l.recent(now), took)
	l.at = now
}

// stretch returns how long a ping may go unanswered, given what a calm link allows.
// A write is given no longer: when a gateway is cut off, its commit must wait as well.
func (l *lag) stretch(now time.Time, silenceLimit time.Duration) time.Duration {
	return max(silenceLimit, min(2*l.recent(now), writeSilenceLimit))
}

func (l *lag) recent(now time.Time) time.Duration {
	return time.Duration(float64(l.worst) * math.Exp2(-now.Sub(l.at).Seconds()/lagHalfLife.Seconds()))
}
