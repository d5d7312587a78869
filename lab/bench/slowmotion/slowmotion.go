// Package slowmotion tells the lab how slowly this program's clocks run.
//
// `make build SLOW=N` makes every clock of the Go runtime N times slower. Delays, bandwidths and
// offered load then shrink alike, so one core stands for N, and reported times need no conversion.
// The kernel's clocks are not slowed, so whatever sets a rate or a timer there must apply Factor.
package slowmotion

import (
	"time"

	"golang.org/x/sys/unix"
)

// Factor is how many real seconds one of this program's seconds takes. The overlay replaces it.
const Factor = 1

// RealNow returns the time on the machine's own clock.
func RealNow() time.Time {
	var now unix.Timeval
	_ = unix.Gettimeofday(&now) // fails only on a bad pointer
	return time.Unix(now.Unix())
}

// FromReal returns what this program's clock will show when the machine's shows t.
func FromReal(t time.Time) time.Time {
	return time.Now().Add(t.Sub(RealNow()) / Factor)
}
