package sandbox

import "time"

const (
	burst = 256 << 10
	// quantum is the most that one socket moves in a turn. The rest of the burst is what
	// absorbs a late timer: 1.7 ms at 75 MB/s.
	quantum = 128 << 10
)

// link is the cap on one direction of a card.
type link interface {
	// take waits until n bytes, a quantum at most, may pass.
	take(n int)
}

// bucket is a token bucket that serves its waiters in order. Unlike rate.Limiter it reserves
// nothing ahead: reservations that fell due during a freeze would all go out at the thaw.
type bucket struct {
	rate   float64 // bytes a second
	depth  float64
	turn   chan struct{} // a first-come, first-served lock on the fields below
	tokens float64
	filled time.Time
	sleep  func(time.Duration)
}

func newBucket(rate, depth float64, sleep func(time.Duration)) *bucket {
	return &bucket{rate: rate, depth: depth, turn: make(chan struct{}, 1), tokens: depth, filled: time.Now(), sleep: sleep}
}

func (b *bucket) take(n int) {
	b.turn <- struct{}{}
	defer func() { <-b.turn }()
	b.takeInTurn(n)
}

func (b *bucket) takeInTurn(n int) {
	for {
		now := time.Now()
		b.tokens = min(b.depth, b.tokens+now.Sub(b.filled).Seconds()*b.rate)
		b.filled = now
		missing := float64(n) - b.tokens
		if missing <= 0 {
			b.tokens -= float64(n)
			return
		}
		b.sleep(time.Duration(missing/b.rate*float64(time.Second)) + 1)
	}
}
