package load

import (
	"sort"
	"sync"
	"time"

	"mayfly/lab/bench/payload"
)

// object is one that the store has acknowledged.
type object struct {
	key      string
	size     int64
	content  payload.Content
	endpoint int // that it was written through
	written  time.Time
	holders  int // its readers, and its shelf
}

// shelf holds the hot objects of one class. It gives an object up only when nobody reads it.
type shelf struct {
	once       bool
	hotFor     time.Duration
	popularity []float64 // running total, from the newest; its length is the shelf's capacity

	mu      sync.Mutex
	objects []*object // oldest first
}

func newShelf(plan Plan, class Class, capacity int) *shelf {
	s := &shelf{once: plan.Once, hotFor: plan.HotFor}
	var total float64
	for rank := range capacity {
		total += plan.popularity(class, rank)
		s.popularity = append(s.popularity, total)
	}
	return s
}

// add shelves the newest object, and returns those that it pushes out, for release.
func (s *shelf) add(o *object) (out []*object) {
	s.mu.Lock()
	defer s.mu.Unlock()
	o.holders = 1
	s.objects = append(s.objects, o)
	for len(s.objects) > len(s.popularity) || s.hotFor > 0 && o.written.Sub(s.objects[0].written) > s.hotFor {
		out = append(out, s.objects[0])
		s.objects = s.objects[1:]
	}
	return out
}

// pick returns an object to read, and then to release. Luck is uniform in [0, 1).
func (s *shelf) pick(luck float64) *object {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.once {
		o := s.objects[0]
		s.objects = s.objects[1:]
		return o
	}
	n := len(s.objects)
	o := s.objects[n-1-sort.SearchFloat64s(s.popularity[:n], luck*s.popularity[n-1])]
	o.holders++
	return o
}

// release says whether that was the object's last holder.
func (s *shelf) release(o *object) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	o.holders--
	return o.holders == 0
}
