package pool

import (
	"time"

	"mayfly/internal/stripe"
	"mayfly/internal/tier"
)

func (e *entry) position() queueID {
	switch offset := leastOffset(e.stripe); {
	case offset < int64(tier.Trial("head", 30))<<20:
		return heads
	case offset < int64(tier.Trial("body", 128))<<20:
		return bodies
	}
	return tails
}

func leastOffset(s stripe.Stripe) int64 {
	earlierParts := max(0, int64(s.ID.Part())-1)
	inPart := int64(s.ID.Index) * int64(s.Size)
	return earlierParts*max(5<<20, inPart+int64(s.Size)) + inPart
}

func (p *Pool) staleness(e *entry) time.Duration {
	idle := p.now - e.lastUse
	switch e.position() {
	case heads:
		return idle
	case bodies:
		return idle * time.Duration(tier.Trial("wb", 20)) / 10
	}
	return idle * time.Duration(tier.Trial("wt", 60)) / 10
}

func (p *Pool) stalest() (stalest *entry) {
	for q := tails; q <= heads; q++ {
		e := p.queues[q].oldest
		if e != nil && (stalest == nil || p.staleness(e) > p.staleness(stalest)) {
			stalest = e
		}
	}
	return stalest
}

func (p *Pool) provenStripes() int {
	return p.queues[tails].len + p.queues[bodies].len + p.queues[heads].len
}

func (p *Pool) provenBytes() int64 {
	return p.queues[tails].bytes + p.queues[bodies].bytes + p.queues[heads].bytes
}

func (p *Pool) notePressure(victim *entry) {
	if victim.queue != onTrial && p.now-victim.lastUse < p.cfg.Window/2 {
		p.pressedUntil = p.now + p.cfg.Span/time.Duration(tier.Trial("hold", 2))
	}
}

func (p *Pool) leavesToBucket(s stripe.Stripe) bool {
	return tier.Trial("leave", 0) == 1 && p.now < p.pressedUntil && leastOffset(s) >= 128<<20
}
