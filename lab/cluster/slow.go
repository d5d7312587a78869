package cluster

import (
	"slices"
	"time"
)

// slowPeriod is the cycle of a slow node: it is stopped, and then runs for its share.
const slowPeriod = 500 * time.Millisecond

// pausable is a node, as far as a slowdown knows it.
type pausable interface{ pause() (resume func()) }

// slowdown has a node run for only a share of the time. It stands for a slow machine, so it also
// holds for a process that starts later. Of overlapping shares the smallest applies. Its pauses nest
// with the node's others, so it never wakes a node that a pause fault has stopped.
//
// Only the injector calls it, so it needs no lock.
type slowdown struct {
	shares []float64
	stop   func() // ends the cycle, if shares has any
}

func (s *slowdown) add(n pausable, share float64) (undo func()) {
	s.set(n, append(s.shares, share))
	return func() {
		i := slices.Index(s.shares, share)
		s.set(n, slices.Delete(s.shares, i, i+1))
	}
}

func (s *slowdown) set(n pausable, shares []float64) {
	if len(s.shares) > 0 {
		s.stop()
	}
	s.shares = shares
	if len(shares) > 0 {
		s.stop = cycle(n, slices.Min(shares))
	}
}

// cycle returns with the node stopped, and stop returns with that undone.
func cycle(n pausable, share float64) (stop func()) {
	running := time.Duration(share * float64(slowPeriod))
	stopping, stopped := make(chan struct{}), make(chan struct{})
	wait := func(length time.Duration) (whole bool) {
		select {
		case <-stopping:
			return false
		case <-time.After(length):
			return true
		}
	}
	resume := n.pause()
	go func() {
		defer close(stopped)
		for {
			whole := wait(slowPeriod - running)
			resume()
			if !whole || !wait(running) {
				return
			}
			resume = n.pause()
		}
	}()
	return func() {
		close(stopping)
		<-stopped
	}
}
