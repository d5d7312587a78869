package admission

import (
	"slices"
	"time"
)

// See journal/admission-control.md for horizon, calmHeadroom and slowHeadroom. slowFor is a round number that was not
// measured.
const (
	// horizon is the queue that the limit allows at the bucket. A longer one adds
	// no throughput. A shorter one would take slow connections for a full bucket.
	horizon = 2 * time.Second
	// The limit is this much wider than what the bucket has shown it can take.
	calmHeadroom = 96 << 20
	slowHeadroom = 20 << 20
	// slowFor is how long a slow upload is remembered.
	slowFor = 5 * time.Second
)

// uploadLimiter follows the bucket's speed. The limit is what the bucket took in the last
// round of uploads, and some headroom: so it widens with every quick round, and
// narrows as soon as one is overdue, without waiting for a slow upload to end.
type uploadLimiter struct {
	started   []time.Time   // of the uploads under way, oldest first
	recent    []delivery    // within the round, oldest first
	delivered int64         // their sum
	round     time.Duration // somewhat more than uploads take of late, up to the horizon
	slowUntil time.Time
}

type delivery struct {
	at   time.Time
	size int64
}

func (w *uploadLimiter) start(now time.Time) { w.started = append(w.started, now) }

// end notes that the upload which began then has delivered so many bytes.
func (w *uploadLimiter) end(now, began time.Time, size int64) {
	i := slices.Index(w.started, began)
	w.started = slices.Delete(w.started, i, i+1)
	if size == 0 {
		return
	}
	took := now.Sub(began)
	if took > horizon { // slow uploads end in a crowd, which is no sign of speed
		size = int64(float64(size) * horizon.Seconds() / took.Seconds())
	}
	w.recent = append(w.recent, delivery{now, size})
	w.delivered += size
	w.round = min(horizon, max(took*5/4, w.round*7/8))
	w.slowUntil = now
	if took > horizon {
		w.slowUntil = now.Add(slowFor)
	}
}

// slow reports whether uploads are queueing at the bucket.
func (w *uploadLimiter) slow(now time.Time) bool {
	return now.Before(w.slowUntil) || len(w.started) > 0 && now.Sub(w.started[0]) > horizon
}

// lagging is steadier than slow. A full bucket takes about the horizon for each
// upload, and one that just beats it does not end this.
func (w *uploadLimiter) lagging(now time.Time) bool { return w.slow(now) || w.round >= horizon }

// strained is an earlier sign than slow. With little memory, too little is in flight
// for even a very slow bucket to take long over it.
func (w *uploadLimiter) strained(now time.Time) bool { return w.slow(now) || w.round >= horizon/2 }

// keepingUp reports whether the bucket is not strained, and no upload under way suggests that it soon will be.
func (w *uploadLimiter) keepingUp(now time.Time) bool {
	return !w.strained(now) && (len(w.started) == 0 || now.Sub(w.started[0]) < horizon/2)
}

func (w *uploadLimiter) size(now time.Time) int64 {
	for len(w.recent) > 0 && now.Sub(w.recent[0].at) > w.round {
		w.delivered -= w.recent[0].size
		w.recent = w.recent[1:]
	}
	if w.slow(now) {
		return w.delivered + slowHeadroom
	}
	return w.delivered + calmHeadroom
}
