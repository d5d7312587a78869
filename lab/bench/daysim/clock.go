package daysim

import "time"

// clock runs events in order of time.
type clock struct {
	now time.Duration
	// Most events are due within moments. Keeping the far ones in a heap of their
	// own keeps the busy heap in the processor's cache.
	near, far eventHeap
}

type event struct {
	at  time.Duration
	run func()
}

func (c *clock) at(t time.Duration, run func()) {
	if t > c.now+time.Second {
		c.far.push(event{t, run})
	} else {
		c.near.push(event{max(t, c.now), run})
	}
}

func (c *clock) after(d time.Duration, run func()) { c.at(c.now+d, run) }

func (c *clock) runUntil(end time.Duration) {
	for {
		next := &c.near
		if len(c.near) == 0 || len(c.far) > 0 && c.far[0].at < c.near[0].at {
			next = &c.far
		}
		if len(*next) == 0 || (*next)[0].at > end {
			c.now = end
			return
		}
		e := next.pop()
		c.now = e.at
		e.run()
	}
}

// eventHeap is not a container/heap, which would allocate for each of a hundred
// million events.
type eventHeap []event

func (h *eventHeap) push(e event) {
	*h = append(*h, e)
	for s, i := *h, len(*h)-1; i > 0 && s[(i-1)/2].at > s[i].at; i = (i - 1) / 2 {
		s[i], s[(i-1)/2] = s[(i-1)/2], s[i]
	}
}

func (h *eventHeap) pop() event {
	s := *h
	first, n := s[0], len(s)-1
	s[0], s[n] = s[n], event{}
	*h = s[:n]
	for i, child := 0, 1; child < n; i, child = child, 2*child+1 {
		if child+1 < n && s[child+1].at < s[child].at {
			child++
		}
		if s[i].at <= s[child].at {
			break
		}
		s[i], s[child] = s[child], s[i]
	}
	return first
}
