package pool

import (
	"math"
	"time"

	"mayfly/internal/fleet/wire"
)

// See journal/window-policy.md for ratePerInstance.
const (
	// ratePerInstance is the traffic, in bytes a second, that earns one more young
	// instance: a twelfth of what one can move. A sleeping instance costs next to
	// nothing, and a read that queues behind another costs the tail.
	ratePerInstance = 6e6
	// rateMemory is the time over which traffic is averaged.
	rateMemory = 2 * time.Second
	// coldStart is how long an adoption is worth waiting for.
	coldStart = 1500 * time.Millisecond
	// maxAdoptions bounds the adoptions under way.
	maxAdoptions = 64
)

// demand measures the traffic that the shard is asked to carry.
type demand struct {
	rate           float64 // bytes a second, as of lastUse
	peak, lastPeak float64 // in this span and the one before
	lastUse        time.Duration
}

// want counts bytes that a user read or wrote.
func (p *Pool) want(bytes int64) {
	d := &p.demand
	d.rate = d.rate*math.Exp(-float64(p.now-d.lastUse)/float64(rateMemory)) + float64(bytes)/rateMemory.Seconds()
	d.peak = max(d.peak, d.rate)
	d.lastUse = p.now
}

// width is the number of young instances with room that the shard should have.
func (p *Pool) width() int {
	peak := max(p.demand.peak, p.demand.lastPeak)
	// Losses raise the peak too, but they must not keep an empty pool that nobody uses.
	unused := peak == 0 || p.now-p.demand.lastUse >= 2*p.cfg.Span
	empty := len(p.stripes) == p.queues[ghosts].len
	if unused && empty {
		return 0
	}
	return min(p.cfg.Slots, max(p.cfg.BaseWidth, int(peak/ratePerInstance)))
}

// resize brings the young instances up to the width, and the pool up to its floor.
// An instance stops counting well before it is full, so its successor is ready in
// time. Old instances with room are taken back before new ones are started.
func (p *Pool) resize() {
	if p.deposed {
		return
	}
	var total, roomy, young, adopting int
	for i := range p.slots {
		switch s := &p.slots[i]; {
		case s.instance != nil:
			total++
			if s.instance.young {
				young++
			}
			if s.instance.young && s.instance.hasSpareRoom() {
				roomy++
			}
		case s.busy && s.retry.failures == 0:
			adopting++
		}
	}
	short := p.width() - roomy - adopting
	for in := range p.instances {
		if short <= 0 && young >= p.cfg.Floor {
			break
		}
		if !in.young && !in.retiring && in.room() >= in.capacity/2 {
			in.young = true
			young++
			short--
		}
	}
	p.grow(min(max(short, p.cfg.Floor-total-adopting), maxAdoptions-adopting))
}

func (p *Pool) grow(n int) {
	if n > 0 && p.platform.failures > 0 {
		// One call now and then is enough to learn that the platform is back.
		if p.now < p.platform.until {
			return
		}
		n = 1
		p.platform.until = p.now + time.Second
	}
	for i := 0; i < len(p.slots) && n > 0; i++ {
		if p.slots[i].free(p.now) {
			n--
			p.adopt(i)
		}
	}
}

func (p *Pool) adopt(index int) {
	s := &p.slots[index]
	s.busy = true
	s.since = p.now
	p.do(Action{Kind: Adopt, Instance: wire.Instance{Slot: wire.NewSlot(p.cfg.Shard, index), Generation: p.nextGeneration()}})
}

// growing reports whether instances are expected in a moment.
func (p *Pool) growing() bool {
	return p.starting() > 0 || p.platform.failures == 0 && p.Inheriting()
}

// starting counts the adoptions that should end in a moment.
func (p *Pool) starting() (n int) {
	if p.platform.failures > 0 {
		return 0
	}
	for i := range p.slots {
		if s := &p.slots[i]; s.busy && s.retry.failures == 0 && p.now < s.since+coldStart {
			n++
		}
	}
	return n
}

// canGrow reports whether the pool is below its cap, on a platform that works.
func (p *Pool) canGrow() bool {
	if p.platform.failures > 0 {
		return false
	}
	for i := range p.slots {
		if s := &p.slots[i]; s.instance == nil && s.retry.failures == 0 && !s.busy {
			return true
		}
	}
	return false
}

func (p *Pool) count() (n int) {
	for range p.instances {
		n++
	}
	return n
}
