package gateway

// This file finds out whether the gateway can use the bucket, and if not, whether it is alone in that.
//
// The two cases call for opposite answers. A gateway that alone has lost the bucket fails
// requests that others would serve, so it must turn agents and DNS away. When all have lost
// it, they must all stay ready, because what is in memory can still be read. So a gateway
// whose probe fails asks the others to probe too, and is unready only if one of them succeeds.
//
// A wrong verdict costs time, never an answer: an unready gateway still serves whoever comes.
// See journal/gateway-without-bucket.md.

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/base/sleep"
	"mayfly/internal/cluster/membership"
	"mayfly/internal/cluster/rpc"
)

// See journal/gateway-without-bucket.md for reachPeriod.
const (
	reachPeriod = time.Second
	// reachTimeout leaves room for a probe's requests to be retried and hedged.
	reachTimeout = 1500 * time.Millisecond

	// vanishAfter is how many checks in a row find no write answered, no read of the log, or no write of a segment, before other answers stop counting as proof.
	vanishAfter = 3
	// noticeTime is long enough for every gateway to notice an outage, and to say so in the roster.
	noticeTime = 7 * time.Second

	askProbe rpc.Method[probeRequest, struct{}] = "ProbeBucket"
)

type probeRequest struct {
	Segment bool  // the asking gateway can store no segment, so the other must try that too
	Size    int64 // of that segment, if smaller ones can be stored
}

// bucketWatch watches one gateway's way to the bucket.
type bucketWatch struct {
	bucket   backing.Bucket
	evidence func() backing.Evidence
	// strayServer fails if a server beyond the first does not hold the store. Probes reach only one of them.
	strayServer func(context.Context) error
	// othersCan reports whether another gateway can use the bucket now.
	othersCan func(context.Context) bool
	logger    *slog.Logger

	seen backing.Evidence // at the start of the last check
	// Other answers do not show that these get through.
	writes, logReads, segments silence
	loss                       atomic.Pointer[bucketLoss]
	// onlySegments means that the current check has found nothing else wrong. It is for othersCan.
	onlySegments bool
	// largeRejected counts the checks in a row before which a large segment, or a probe of its size, was rejected.
	largeRejected int
	// failedSize is that size, if the current check has found that only large segments fail. It is for othersCan too.
	failedSize int64
	// failedForPeer is when this gateway could not store the segment that another asked for. It is nil after a success.
	failedForPeer atomic.Pointer[time.Time]
}

// silence counts the checks since a request of some kind began, while none has been answered.
type silence int

func (s *silence) note(earlier, now backing.Tally) {
	if now.Answered > earlier.Answered {
		*s = 0
	} else if *s > 0 || now.Begun > earlier.Begun {
		*s++
	}
}

// bucketLoss is why a gateway cannot use the bucket.
type bucketLoss struct {
	cause error
	alone bool // another gateway can
	since time.Time
}

func (r *bucketWatch) check(ctx context.Context) {
	var loss *bucketLoss
	err := r.probe(ctx)
	r.onlySegments = err == nil
	if r.onlySegments {
		err = r.probeSegments(ctx)
	}
	r.failedSize = 0
	if err == nil {
		err = r.probeLargeSegments(ctx)
	}
	if err != nil {
		loss = &bucketLoss{cause: err, alone: r.othersCan(ctx), since: time.Now()}
		if before := r.loss.Load(); before != nil {
			loss.since = before.since
		}
	}
	if ctx.Err() != nil {
		return
	}
	before := r.loss.Swap(loss)
	switch {
	case loss == nil && before != nil:
		r.logger.Info("this gateway can use the bucket again")
	case loss != nil && (before == nil || before.alone != loss.alone):
		r.logger.Warn("this gateway cannot use the bucket", "others_can", loss.alone, "error", loss.cause)
	}
}

// probe sends nothing while requests are being answered, and writes only after a sign of trouble.
func (r *bucketWatch) probe(ctx context.Context) error {
	earlier := r.seen
	now := r.evidence()
	r.seen = now
	r.writes.note(earlier.Writes, now.Writes)
	r.logReads.note(earlier.LogReads, now.LogReads)
	r.segments.note(earlier.Segments, now.Segments)
	r.largeRejected++
	if now.LargeRejections == earlier.LargeRejections {
		r.largeRejected = 0
	}
	err := r.strayServer(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	switch {
	case now.Rejections > earlier.Rejections || r.loss.Load() != nil || max(r.writes, r.logReads) > 1:
		err = backing.ProbeBoth(ctx, r.bucket)
	case now.Answers == earlier.Answers:
		err = backing.ProbeRead(ctx, r.bucket)
		r.seen.Answers = r.evidence().Answers // or the next check would take this probe for traffic
	}
	after := r.evidence()
	served := after.Answers > now.Answers
	if r.writes >= vanishAfter {
		served = after.Writes.Answered > now.Writes.Answered
	} else if r.logReads >= vanishAfter {
		served = after.LogReads.Answered > now.LogReads.Answered
	}
	merelySlow := served && !errors.Is(err, backing.ErrRejected)
	if merelySlow {
		return nil
	}
	return err
}

// probeSegments is for a gateway whose other requests get through.
func (r *bucketWatch) probeSegments(ctx context.Context) error {
	if r.segments < vanishAfter {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	err := backing.ProbeSegment(ctx, r.bucket)
	if r.evidence().Segments.Answered > r.seen.Segments.Answered {
		return nil
	}
	return err
}

// probeLargeSegments finds a limit on the size of bodies. Only a rejection counts, and leads to the next probe.
// Silence may mean that the bucket has fallen behind, and large probes would then keep it from catching up.
func (r *bucketWatch) probeLargeSegments(ctx context.Context) error {
	if r.largeRejected == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	err := backing.ProbeSize(ctx, r.bucket, r.seen.RejectedSize)
	if !errors.Is(err, backing.ErrRejected) || r.largeRejected < vanishAfter {
		return nil
	}
	r.failedSize = r.seen.RejectedSize
	return fmt.Errorf("a body of %d bytes is refused, though small ones are stored: %w", r.failedSize, err)
}

// probeSegmentForPeer takes its full time even if the peer stops waiting, or a failure would mean nothing.
func (r *bucketWatch) probeSegmentForPeer(ctx context.Context, size int64) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), reachTimeout)
	defer cancel()
	err := backing.ProbeSize(ctx, r.bucket, size)
	if err != nil {
		r.failedForPeer.Store(new(time.Now()))
	} else {
		r.failedForPeer.Store(nil)
	}
	return err
}

// inDoubt reports whether the others must not count on this gateway to have the bucket. A probe that failed for
// a peer is enough for that, but is no reason to be unready: segments may only be slow, and slow for all.
func (r *bucketWatch) inDoubt() bool {
	failed := r.failedForPeer.Load()
	return r.loss.Load() != nil || failed != nil && time.Since(*failed) < noticeTime
}

// watchBucket checks until ctx ends. Before the bucket has been vetted, the gateway is unready anyway.
func (g *gateway) watchBucket(ctx context.Context) error {
	for sleep.For(ctx, reachPeriod) {
		if g.bucket.Passed() {
			g.bucketWatch.check(ctx)
		}
		g.roster.SetNoBucket(!g.bucket.Passed() || g.bucketWatch.inDoubt())
	}
	return nil
}

func (g *gateway) probeForPeer(ctx context.Context, asked *probeRequest) (*struct{}, error) {
	err := errors.Join(g.strayServer(ctx), backing.ProbeBoth(ctx, g.bucket))
	if err == nil && asked.Segment {
		err = g.bucketWatch.probeSegmentForPeer(ctx, asked.Size)
	}
	return &struct{}{}, err
}

func (g *gateway) strayServer(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, reachTimeout/2)
	defer cancel()
	for i, server := range backing.Servers(g.way.Bucket)[1:] {
		if err := backing.CheckAgain(ctx, server); errors.Is(err, backing.ErrNotOurs) {
			return fmt.Errorf("server %d of --backing-endpoint: %w", i+2, err)
		}
	}
	return nil
}

func (g *gateway) othersReachBucket(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	for range askEach(ctx, g, g.peers(), askProbe, probeRequest{Segment: g.bucketWatch.onlySegments, Size: g.bucketWatch.failedSize}) {
		return true
	}
	return g.roster.Registered() && othersKeepBucket(g.bucketWatch.loss.Load(), g.config.Name, g.roster.Members())
}

// othersKeepBucket is for a gateway that cannot ask the others. By now they would have said so, had they lost the bucket too.
func othersKeepBucket(loss *bucketLoss, self string, members []membership.Gateway) bool {
	if loss == nil || time.Since(loss.since) < noticeTime {
		return false
	}
	return slices.ContainsFunc(members, func(m membership.Gateway) bool { return m.Name != self && !m.Draining && !m.NoBucket })
}
