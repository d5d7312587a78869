// Package bucketwatch finds out whether a gateway can use the bucket, and if not, whether it is alone in that.
//
// The two cases call for opposite answers. A gateway that alone has lost the bucket fails
// requests that others would serve, so it must turn agents and DNS away. When all have lost
// it, they must all stay ready, because what is in memory can still be read. So a gateway
// whose probe fails asks the others to probe too, and is unready only if one of them succeeds.
//
// A wrong verdict costs time, never an answer: an unready gateway still serves whoever comes.
// See journal/gateway-without-bucket.md.
package bucketwatch

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/cluster/membership"
)

const (
	// Interval is how often to call Check. See journal/gateway-without-bucket.md.
	Interval = time.Second
	// ProbeTimeout leaves room for a probe's requests to be retried and hedged.
	ProbeTimeout = 1500 * time.Millisecond

	// vanishAfter is how many checks in a row find no write answered, no read of the log, or no write of a segment, before other answers stop counting as proof.
	vanishAfter = 3
	// speedEvery is how many checks in a row find a large segment open and none stored, for each probe of the bucket's speed.
	// Those probes take 3 % of a bucket of 1 MB/s.
	speedEvery = 8
	// They are needed only while no hedge rescues an upload that hangs, which is for unhedgedFor after one ran out of time.
	unhedgedFor = 40 * time.Second
	// noticeTime is long enough for every gateway to notice an outage, and to say so in the roster.
	noticeTime = 7 * time.Second
)

// ProbeRequest asks another gateway to try what this one has failed at.
type ProbeRequest struct {
	Segment bool  // the asking gateway can store no segment, so the other must try that too
	Size    int64 // of that segment, if smaller ones can be stored
}

// Watch watches one gateway's way to the bucket.
type Watch struct {
	Bucket   backing.Bucket
	Evidence func() backing.Evidence
	// StrayServer fails if a server beyond the first does not hold the store. Probes reach only one of them.
	StrayServer func(context.Context) error
	// OthersCan reports whether another gateway can use the bucket now.
	OthersCan func(context.Context, ProbeRequest) bool
	Logger    *slog.Logger

	seen backing.Evidence // at the start of the last check
	// Other answers do not show that these get through.
	writes, logReads, segments silence
	throttled                  silence // like segments, but an answer that asks to slow down does not end it
	loss                       atomic.Pointer[Loss]
	// noneStored counts the checks in a row at which large segments were open, and none had been stored since the last.
	noneStored int
	// largeRejected counts the checks in a row before which a large segment, or a probe of its size, was rejected.
	largeRejected int
	// failedSize is that size, if the current check has found that only large segments fail.
	failedSize int64
	// failedForPeer is when this gateway could not store the segment that another asked for. It is nil after a success.
	failedForPeer atomic.Pointer[time.Time]
	// unheardAt is the count of answers at which Listen last found that the bucket answers only others.
	unheardAt atomic.Pointer[uint64]
}

// silence counts the checks since a request of some kind began, while none has been answered.
type silence int

func (s *silence) note(earlier, now backing.Tally) {
	s.noteEnd(now.Answered > earlier.Answered, earlier, now)
}

func (s *silence) noteEnd(ended bool, earlier, now backing.Tally) {
	if ended {
		*s = 0
	} else if *s > 0 || now.Begun > earlier.Begun {
		*s++
	}
}

// Loss is why a gateway cannot use the bucket.
type Loss struct {
	Cause error
	Alone bool // another gateway can
	since time.Time
}

// Loss returns what the last Check found, or nil if the gateway can use the bucket.
func (w *Watch) Loss() *Loss { return w.loss.Load() }

// Check probes the bucket if the evidence calls for that, and updates Loss. Calls must not overlap.
func (w *Watch) Check(ctx context.Context) {
	var loss *Loss
	err := w.probe(ctx)
	onlySegments := err == nil
	if onlySegments {
		err = w.probeSegments(ctx)
	}
	w.failedSize = 0
	if err == nil {
		err = w.probeLargeSegments(ctx)
	}
	if err == nil {
		w.probeSpeed(ctx)
	}
	if err != nil {
		loss = &Loss{Cause: err, Alone: w.OthersCan(ctx, ProbeRequest{Segment: onlySegments, Size: w.failedSize}), since: time.Now()}
	} else if w.isThrottledAlone(ctx) {
		loss = &Loss{Cause: backing.ErrThrottled, Alone: true, since: time.Now()}
	}
	if before := w.loss.Load(); before != nil && loss != nil {
		loss.since = before.since
	}
	if ctx.Err() != nil {
		return
	}
	before := w.loss.Swap(loss)
	switch {
	case loss == nil && before != nil:
		w.Logger.Info("this gateway can use the bucket again")
	case loss != nil && (before == nil || before.Alone != loss.Alone):
		w.Logger.Warn("this gateway cannot use the bucket", "others_can", loss.Alone, "error", loss.Cause)
	}
}

// probe sends nothing while requests are being answered, and writes only after a sign of trouble.
func (w *Watch) probe(ctx context.Context) error {
	earlier := w.seen
	now := w.Evidence()
	w.seen = now
	w.writes.note(earlier.Writes, now.Writes)
	w.logReads.note(earlier.LogReads, now.LogReads)
	w.segments.note(earlier.Segments, now.Segments)
	w.throttled.noteEnd(now.Segments.Served > earlier.Segments.Served, earlier.Segments, now.Segments)
	w.noneStored++
	if now.Large.Answered > earlier.Large.Answered || now.Large.Open == 0 {
		w.noneStored = 0
	}
	w.largeRejected++
	if now.LargeRejections == earlier.LargeRejections {
		w.largeRejected = 0
	}
	err := w.StrayServer(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, ProbeTimeout)
	defer cancel()
	switch {
	case now.Rejections > earlier.Rejections || w.loss.Load() != nil || max(w.writes, w.logReads) > 1:
		err = backing.ProbeBoth(ctx, w.Bucket)
	case now.Answers == earlier.Answers:
		err = backing.ProbeRead(ctx, w.Bucket)
		w.seen.Answers = w.Evidence().Answers // or the next check would take this probe for traffic
	}
	after := w.Evidence()
	served := after.Answers > now.Answers
	if w.writes >= vanishAfter {
		served = after.Writes.Answered > now.Writes.Answered
	} else if w.logReads >= vanishAfter {
		served = after.LogReads.Answered > now.LogReads.Answered
	}
	merelySlow := served && !errors.Is(err, backing.ErrRejected)
	if merelySlow {
		return nil
	}
	return err
}

// probeSegments is for a gateway whose other requests get through.
func (w *Watch) probeSegments(ctx context.Context) error {
	if w.segments < vanishAfter {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, ProbeTimeout)
	defer cancel()
	err := backing.ProbeSegment(ctx, w.Bucket)
	if w.Evidence().Segments.Answered > w.seen.Segments.Answered {
		return nil
	}
	return err
}

// isThrottledAlone finds a front end that throttles just this gateway. A bucket at its rate limit is no loss, and
// lets some segments of every gateway through.
func (w *Watch) isThrottledAlone(ctx context.Context) bool {
	if w.throttled < vanishAfter {
		return false
	}
	noneStored := func() bool {
		ctx, cancel := context.WithTimeout(ctx, ProbeTimeout)
		defer cancel()
		_ = backing.ProbeSegment(ctx, w.Bucket) // the evidence has its outcome, and those of the clients' segments
		return w.Evidence().Segments.Served == w.seen.Segments.Served
	}
	// The others come first, or the end of a limit for all could pass for this gateway's own.
	return w.OthersCan(ctx, ProbeRequest{Segment: true}) && noneStored()
}

// probeLargeSegments finds a limit on the size of bodies. Only a rejection counts, and leads to the next probe.
// Silence may mean that the bucket has fallen behind, and large probes would then keep it from catching up.
func (w *Watch) probeLargeSegments(ctx context.Context) error {
	if w.largeRejected == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, ProbeTimeout)
	defer cancel()
	err := backing.ProbeSize(ctx, w.Bucket, w.seen.RejectedSize)
	if !errors.Is(err, backing.ErrRejected) || w.largeRejected < vanishAfter {
		return nil
	}
	w.failedSize = w.seen.RejectedSize
	return fmt.Errorf("a body of %d bytes is refused, though small ones are stored: %w", w.failedSize, err)
}

// probeSpeed tells large uploads that hang from those at a bucket that has fallen behind. Small ones pass in both cases.
func (w *Watch) probeSpeed(ctx context.Context) {
	if w.noneStored < speedEvery || time.Since(w.seen.Swamped) > unhedgedFor {
		return
	}
	w.noneStored = 0
	ctx, cancel := context.WithTimeout(ctx, ProbeTimeout)
	defer cancel()
	backing.ProbeSpeed(ctx, w.Bucket)
}

// ProbeForPeer returns nil if this gateway can do what another has failed at.
func (w *Watch) ProbeForPeer(ctx context.Context, asked ProbeRequest) error {
	if err := errors.Join(w.StrayServer(ctx), backing.ProbeBoth(ctx, w.Bucket)); err != nil || !asked.Segment {
		return err
	}
	return w.probeSegmentForPeer(ctx, asked.Size)
}

// probeSegmentForPeer takes its full time even if the peer stops waiting, or a failure would mean nothing.
func (w *Watch) probeSegmentForPeer(ctx context.Context, size int64) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), ProbeTimeout)
	defer cancel()
	err := backing.ProbeSize(ctx, w.Bucket, size)
	if err != nil {
		w.failedForPeer.Store(new(time.Now()))
	} else {
		w.failedForPeer.Store(nil)
	}
	return err
}

// InDoubt reports whether the others must not count on this gateway to have the bucket. A probe that failed for
// a peer is enough for that, but is no reason to be unready: segments may only be slow, and slow for all.
func (w *Watch) InDoubt() bool {
	failed := w.failedForPeer.Load()
	return w.loss.Load() != nil || failed != nil && time.Since(*failed) < noticeTime
}

// OthersKeepBucket reports whether the roster shows that another gateway can use the bucket. It is for a gateway that
// cannot ask them. After noticeTime they would have said so, had they lost the bucket too.
func OthersKeepBucket(loss *Loss, self string, members []membership.Gateway) bool {
	if loss == nil || time.Since(loss.since) < noticeTime {
		return false
	}
	return slices.ContainsFunc(members, func(m membership.Gateway) bool { return m.Name != self && !m.Draining && !m.NoBucket })
}
