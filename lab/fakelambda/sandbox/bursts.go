package sandbox

// This file is Lambda's network as Bodner et al. measured it (arXiv 2501.07771, section 4.2), for the profile bursts.

import (
	"sync/atomic"
	"time"
)

const (
	// Each way, a new instance can move firstCredit at peakRate. A rest restores up to restedCredit.
	firstCredit  = 300 << 20
	restedCredit = firstCredit / 2
	peakRate     = 1.2 * (1 << 30)
	// peakBurst absorbs a late timer: 0.8 ms at peakRate.
	peakBurst = 1 << 20
	// A ration comes at the end of each period, and nothing comes in between.
	ration       = 7.5 * (1 << 20)
	rationPeriod = 100 * time.Millisecond
	// vpcSlack is how far the functions of a zone may run ahead of their common limit.
	vpcSlack = 2 * time.Millisecond
)

// credit is what one direction of a card may still move at the peak rate.
type credit struct {
	bytes    float64
	rationed time.Time // when the last ration came
}

// spend takes n bytes and returns 0, or returns how long it is until the next ration.
func (c *credit) spend(now time.Time, n int) time.Duration {
	rations := now.Sub(c.rationed) / rationPeriod
	c.rationed = c.rationed.Add(rations * rationPeriod)
	c.bytes = max(c.bytes, min(restedCredit, c.bytes+float64(rations)*ration))
	if c.bytes < float64(n) {
		return c.rationed.Add(rationPeriod).Sub(now)
	}
	c.bytes -= float64(n)
	return 0
}

// vpc is the limit that all the functions of a zone share, both ways together.
type vpc struct {
	rate float64 // bytes a second
	// free is when all that has been reserved will have passed, in Unix nanoseconds. Other processes share it.
	free *atomic.Int64
}

// reserve returns how long n bytes must wait for their turn.
func (v vpc) reserve(now time.Time, n int) time.Duration {
	for {
		free := v.free.Load()
		next := max(free, now.UnixNano()) + int64(float64(n)/v.rate*float64(time.Second))
		if v.free.CompareAndSwap(free, next) {
			return time.Duration(next-now.UnixNano()) - vpcSlack
		}
	}
}

// burstyLink is one direction of a card in the profile bursts.
type burstyLink struct {
	peak   *bucket // its turn also guards credit
	credit credit
	vpc    vpc
}

func newBurstyLink(shared vpc, sleep func(time.Duration)) *burstyLink {
	return &burstyLink{peak: newBucket(peakRate, peakBurst, sleep), credit: credit{firstCredit, time.Now()}, vpc: shared}
}

func (l *burstyLink) take(n int) {
	l.peak.turn <- struct{}{}
	defer func() { <-l.peak.turn }()
	for wait := l.credit.spend(time.Now(), n); wait > 0; wait = l.credit.spend(time.Now(), n) {
		l.peak.sleep(wait)
	}
	if wait := l.vpc.reserve(time.Now(), n); wait > 0 {
		l.peak.sleep(wait)
	}
	l.peak.takeInTurn(n)
}
