package tier

import (
	"context"
	"slices"
	"sync"
	"time"
)

// lane keeps long reads from crowding out short ones. Left alone, one read of 2 GB
// in ten ranges takes all the processor and link that a gateway has, and sets the
// p99 of everyone else. So their fetches wait, earliest due first, while too many bytes are
// being fetched. They wait before waking anyone, so the wait is not billed.
//
// A second long read makes the lane twice as wide, and a third does not. Two meet
// too seldom to set a p99, and would otherwise each take twice as long.
type lane struct {
	width int64 // for one read

	mu          sync.Mutex
	bulk, short int64 // being fetched
	earned      int64 // the width that the reads under way bring
	waiting     []*turn
}

type turn struct {
	size    int64
	due     time.Time
	granted chan struct{}
}

// open counts a long stream until it is closed. One that is a tenth of its object is
// taken for a tenth of a read.
func (l *lane) open(length, objectSize int64) (close func()) {
	share := int64(float64(l.width) * float64(length) / float64(objectSize))
	l.update(func() { l.earned += share })
	return func() { l.update(func() { l.earned -= share }) }
}

// enter waits for a fetch's turn, or for ctx to end. leave must be called in either case,
// and may be called more than once.
func (l *lane) enter(ctx context.Context, size int64, bulk bool, due time.Time) (leave func()) {
	if !bulk {
		l.update(func() { l.short += size })
		return sync.OnceFunc(func() { l.update(func() { l.short -= size }) })
	}
	t := &turn{size: size, due: due, granted: make(chan struct{})}
	l.update(func() {
		at := len(l.waiting)
		for at > 0 && l.waiting[at-1].due.After(due) {
			at--
		}
		l.waiting = slices.Insert(l.waiting, at, t)
	})
	select {
	case <-t.granted:
	case <-ctx.Done():
	}
	return sync.OnceFunc(func() {
		l.update(func() {
			if i := slices.Index(l.waiting, t); i >= 0 {
				l.waiting = slices.Delete(l.waiting, i, i+1)
			} else {
				l.bulk -= size
			}
		})
	})
}

func (l *lane) update(change func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change()
	width := min(max(l.width, l.earned), 2*l.width)
	// Short reads can take half of one width at most, so that long ones always move.
	for len(l.waiting) > 0 && (l.bulk == 0 || l.bulk+min(l.short, l.width/2)+l.waiting[0].size <= width) {
		l.bulk += l.waiting[0].size
		close(l.waiting[0].granted)
		l.waiting = l.waiting[1:]
	}
}
