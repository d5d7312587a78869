package doctor

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"mayfly/internal/admin/health"
	"mayfly/internal/base/sleep"
	"mayfly/internal/fleet"
	"mayfly/internal/fleet/link"
	"mayfly/internal/fleet/wire"
	"mayfly/internal/stripe"
)

// journal/health.md has the reasons for these constants.
const (
	// freeze is how long instances are left asleep. It also refills their allowance of calls.
	freeze = 2 * time.Second
	// leastUrgent lets every client's bytes leave an instance before ours.
	leastUrgent = time.Minute
	// instancesTried is how many are measured in turn, in case some are busy.
	instancesTried = 3
	// bandwidthRepeats is how many times over a chunk is fetched at once.
	bandwidthRepeats = 8
	// A function sends its first 300 MiB in a burst of a quarter of a second, and then a portion each 100 ms.
	// So its bandwidth is timed only after burstOver, and for long enough to hold several portions.
	burstOver    = 500 * time.Millisecond
	sustainedFor = 500 * time.Millisecond

	// A function that takes mostCalls in a row has no limit that matters.
	mostCalls = 40
	// limitedFor is how long a function is kept at its limit. A gateway gives an instance up for
	// silent only after longer than that.
	limitedFor = time.Second
	callPause  = 20 * time.Millisecond
)

func (s sample) measure(ctx context.Context, hub *link.Hub, p *health.Platform) {
	idle := s.measureFreeze(ctx, hub, p)
	for _, h := range s.Holders[:min(len(s.Holders), instancesTried)] {
		p.Bandwidth = max(p.Bandwidth, s.sustainedBandwidth(ctx, hub, h))
	}
	for i := 0; i < min(len(idle), instancesTried) && p.Calls == nil; i++ {
		p.Calls = measureCalls(ctx, hub, idle[len(idle)-1-i])
	}
}

// sustainedBandwidth returns the bytes a second that a holder sends once its burst is over, or 0 if it fails.
func (s sample) sustainedBandwidth(ctx context.Context, hub *link.Hub, h fleet.Holder) (rate float64) {
	ctx, cancel := context.WithTimeout(ctx, burstOver+sustainedFor+2*readTimeout)
	defer cancel()
	session, err := hub.WakeUnhurried(ctx, h.Instance)
	if err != nil {
		return 0
	}
	defer session.Close()
	for _, phase := range []time.Duration{burstOver, sustainedFor} {
		began, sent := time.Now(), 0.0
		for time.Since(began) < phase {
			if s.ask(ctx, hub, session, h, s.Stripe.Rows(), bandwidthRepeats) != nil {
				return 0
			}
			sent += float64(bandwidthRepeats * s.Stripe.ChunkSize())
		}
		rate = sent / time.Since(began).Seconds()
	}
	return rate
}

// measureFreeze leaves the holders to be frozen, and then wakes them all at once, as a read does.
// It returns the slots of those that nobody else had woken.
func (s sample) measureFreeze(ctx context.Context, hub *link.Hub, p *health.Platform) (idle []wire.Slot) {
	before := s.wakeAll(ctx, hub)
	sleep.For(ctx, freeze)
	var ms []float64
	for i, after := range s.wakeAll(ctx, hub) {
		if after.took == 0 || before[i].socket == "" {
			continue
		}
		idle = append(idle, s.Holders[i].Instance.Slot)
		ms = append(ms, after.took.Seconds()*1000)
		if after.socket == before[i].socket {
			p.SocketsKept++
		}
	}
	p.WakeUps = len(ms)
	if len(ms) > 0 {
		slices.Sort(ms)
		p.MedianWakeUpMs = ms[len(ms)/2]
		p.WorstWakeUpMs = ms[len(ms)-1]
	}
	return idle
}

// wakeUp is zero for an instance that did not answer.
type wakeUp struct {
	took   time.Duration
	socket string
}

func (s sample) wakeAll(ctx context.Context, hub *link.Hub) []wakeUp {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	wakeUps := make([]wakeUp, len(s.Holders))
	var waking sync.WaitGroup
	for i, h := range s.Holders {
		waking.Go(func() {
			if session, took, err := hub.TimeWake(ctx, h.Instance); err == nil {
				wakeUps[i] = wakeUp{took, session.Socket()}
				session.Close()
			}
		})
	}
	waking.Wait()
	return wakeUps
}

// readRow wakes a holder, and checks the first row of its chunk.
func (s sample) readRow(ctx context.Context, hub *link.Hub, h fleet.Holder) error {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	session, err := hub.WakeUnhurried(ctx, h.Instance)
	if err != nil {
		return err
	}
	defer session.Close()
	return s.ask(ctx, hub, session, h, 1, 1)
}

// ask requests a holder's first rows several times at once, and checks what comes.
func (s sample) ask(ctx context.Context, hub *link.Hub, session *link.Session, h fleet.Holder, rows, repeats int) (err error) {
	chunk := stripe.Chunk{Stripe: s.Stripe, Column: h.Column}
	span := stripe.Span{Stripe: s.Stripe, To: rows}
	_, length := span.InChunk()
	outcomes := make(chan error, repeats)
	for range repeats {
		session.Get(wire.Range{Chunk: chunk.ID(), Length: length, Slack: leastUrgent}, func(body []byte, err error) {
			if err == nil && !chunk.IsParity() && !span.Verify(int(h.Column), body) {
				err = errors.New("instance sent wrong bytes")
			}
			hub.Buffers().Put(body)
			outcomes <- err
		})
	}
	for i := 0; i < repeats && err == nil; i++ {
		select {
		case err = <-outcomes:
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

// measureCalls calls one function as fast as it answers. It gives way, and returns nil, as soon
// as it finds the function busy for somebody else.
func measureCalls(ctx context.Context, hub *link.Hub, slot wire.Slot) *health.CallLimit {
	sleep.For(ctx, 2*wire.CallInterval) // our own last call must have ended
	ctx, cancel := context.WithTimeout(ctx, 2*readTimeout)
	defer cancel()
	var (
		limit     health.CallLimit
		refusedAt time.Time
		later     int // calls taken since then
	)
	for limit.Burst < mostCalls && (!limit.Limited || time.Since(refusedAt) < limitedFor) {
		switch err := hub.InvokeEmpty(ctx, slot); {
		case err == nil && limit.Limited:
			later++
		case err == nil:
			limit.Burst++
		case errors.Is(err, link.ErrTooSoon), errors.Is(err, link.ErrRateLimited):
			if !limit.Limited {
				limit.Limited = true
				refusedAt = time.Now()
			}
			sleep.For(ctx, callPause)
		default:
			return nil
		}
	}
	if limit.Limited {
		limit.Rate = float64(later) / time.Since(refusedAt).Seconds()
	}
	return &limit
}
