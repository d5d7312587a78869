package admission

import (
	"slices"
	"time"
)

// See journal/admission-control.md for horizon, calmHeadroom and slowHeadroom.
const (
	// horizon is the queue that the limit allows at the bucket. A longer one adds
	// no throughput. A shorter one would take slow connections for a full bucket.
	horizon = 2 * time.Second
	// The limit is this much wider than what the bucket has shown it can take.
	calmHeadroom = 96 << 20
	slowHeadroom = 20 << 20
	// All gateways together have no more headroom than so many would have. What they have in flight when
	// the bucket falls to 20 MB/s then arrives before their clients give up.
	headroomsInAll = 3
	// leastHeadroom lets small uploads pass each other, however many gateways there are.
	leastHeadroom = 4 << 20
	// slowFor is the least time for which a slow upload is remembered.
	slowFor = 5 * time.Second
	// A bucket that has not shown its speed for knownFor gets slowHeadroom, until it has. What has been sent cannot be taken
	// back, and a very slow bucket would finish none of calmHeadroom in time.
	knownFor = time.Minute
)

// uploadLimiter follows the bucket's speed. The limit is what the bucket took in the last
// round of uploads, and some headroom: so it widens with every quick round, and
// narrows as soon as one is overdue, without waiting for a slow upload to end.
type uploadLimiter struct {
	gateways  int           // that share the bucket
	started   []upload      // those under way, oldest first, unless they are known to hang
	recent    []upload      // within the round, oldest first
	delivered int64         // their sum
	round     time.Duration // somewhat more than uploads take of late, up to the horizon
	slowUntil time.Time
	measured  time.Time
	// swampedUntil is set by an upload that ran out of time. The bucket still works on such bytes, and
	// may never catch up if it is sent slowHeadroom more each time. See journal/bugs/swamped-bucket-never-catches-up.md.
	swampedUntil time.Time
}

// upload is one that began at that time, or that ended then.
type upload struct {
	at   time.Time
	size int64
}

func (w *uploadLimiter) start(now time.Time, size int64) {
	w.started = append(w.started, upload{now, size})
}

// end notes that an upload is over, and whether the bucket took it.
func (w *uploadLimiter) end(now time.Time, u upload, taken bool) {
	i := slices.Index(w.started, u)
	if i < 0 {
		return // it hung by itself, which says nothing of the bucket
	}
	w.started = slices.Delete(w.started, i, i+1)
	took := now.Sub(u.at)
	if took > horizon {
		// One that failed counts too. If all that was in flight ran out of time together, the
		// bucket would otherwise seem idle, and be sent as much again.
		w.slowUntil = now.Add(max(slowFor, took))
	} else if taken {
		w.noteQuick(now, u)
	}
	if taken {
		w.deliver(now, u.size, took)
	} else if took > maxStall/2 {
		w.swampedUntil = now.Add(maxStall)
	}
	if w.delivered >= leastHeadroom/2 || took > horizon { // a few small uploads are quick at any bucket
		w.measured = now
	}
}

// noteQuick ends the memory of slow uploads. It also stops counting those that are overdue, and
// that this one has passed though it is of like size: they hang, and the bucket is not slow.
func (w *uploadLimiter) noteQuick(now time.Time, quick upload) {
	w.slowUntil = now
	if now.Sub(quick.at) < horizon/4 {
		w.swampedUntil = now
		w.started = slices.DeleteFunc(w.started, func(u upload) bool { return now.Sub(u.at) > horizon && u.size <= 2*quick.size })
	}
}

func (w *uploadLimiter) deliver(now time.Time, size int64, took time.Duration) {
	if took > horizon { // slow uploads end in a crowd, which is no sign of speed
		size = int64(float64(size) * horizon.Seconds() / took.Seconds())
	}
	w.recent = append(w.recent, upload{now, size})
	w.delivered += size
	w.round = min(horizon, max(took*5/4, w.round*7/8))
}

// slow reports whether uploads are queueing at the bucket.
func (w *uploadLimiter) slow(now time.Time) bool {
	return now.Before(w.slowUntil) || len(w.started) > 0 && now.Sub(w.started[0].at) > horizon
}

// lagging is steadier than slow. A full bucket takes about the horizon for each
// upload, and one that just beats it does not end this.
func (w *uploadLimiter) lagging(now time.Time) bool { return w.slow(now) || w.round >= horizon }

// strained is an earlier sign than slow. With little memory, too little is in flight
// for even a very slow bucket to take long over it.
func (w *uploadLimiter) strained(now time.Time) bool { return w.slow(now) || w.round >= horizon/2 }

// keepingUp reports whether the bucket is not strained, and no upload under way suggests that it soon will be.
func (w *uploadLimiter) keepingUp(now time.Time) bool {
	return !w.strained(now) && (len(w.started) == 0 || now.Sub(w.started[0].at) < horizon/2)
}

// forNow is how much of a limit may be sent before more is known of the bucket.
func (w *uploadLimiter) forNow(now time.Time, limit int64) int64 {
	if now.Sub(w.measured) > knownFor {
		return min(limit, w.shareOf(slowHeadroom))
	}
	return limit
}

func (w *uploadLimiter) shareOf(headroom int64) int64 {
	return max(leastHeadroom, headroom*headroomsInAll/int64(max(headroomsInAll, w.gateways)))
}

func (w *uploadLimiter) size(now time.Time) int64 {
	for len(w.recent) > 0 && now.Sub(w.recent[0].at) > w.round {
		w.delivered -= w.recent[0].size
		w.recent = w.recent[1:]
	}
	headroom := int64(calmHeadroom)
	if w.slow(now) {
		headroom = slowHeadroom
	}
	if now.Before(w.swampedUntil) {
		headroom = leastHeadroom
	}
	return w.delivered + w.shareOf(headroom)
}
