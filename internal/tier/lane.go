package tier

import (
	"context"
	"slices"
	"sync"
	"time"

	"mayfly/internal/stripe"
	"mayfly/internal/trial"
)

// lane keeps long reads from crowding out short ones. Left alone, one read of 2 GB
// in ten ranges takes all the processor and link that a gateway has, and sets the
// p99 of everyone else. So their fetches wait, in order, while too many bytes are
// being fetched. They wait before waking anyone, so the wait is not billed.
//
// One object may have the lane's width, and all of them together twice that.
type lane struct {
	width int64

	mu          sync.Mutex
	bulk, short int64 // being fetched
	byContent   map[stripe.ContentID]int64
	waiting     []*turn
	answer      time.Duration // a moving average of how long instances take
}

type turn struct {
	content stripe.ContentID
	size    int64
	granted chan struct{}
}

func newLane(width int64) *lane { return &lane{width: width, byContent: map[stripe.ContentID]int64{}} }

func (l *lane) answered(took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.answer += (min(took, 30*time.Millisecond) - l.answer) / 256
}

// enter waits for a fetch's turn. leave may be called more than once, and must be
// called even after an error.
func (l *lane) enter(ctx context.Context, content stripe.ContentID, size int64, bulk bool) (leave func(), err error) {
	if !bulk {
		l.update(func() { l.short += size })
		return sync.OnceFunc(func() { l.update(func() { l.short -= size }) }), nil
	}
	t := &turn{content: content, size: size, granted: make(chan struct{})}
	l.update(func() { l.waiting = append(l.waiting, t) })
	select {
	case <-t.granted:
	case <-ctx.Done():
	}
	return sync.OnceFunc(func() {
		l.update(func() {
			if i := slices.Index(l.waiting, t); i >= 0 {
				l.waiting = slices.Delete(l.waiting, i, i+1)
			} else {
				l.use(content, -size)
			}
		})
	}), ctx.Err()
}

func (l *lane) use(content stripe.ContentID, bytes int64) {
	l.bulk += bytes
	if l.byContent[content] += bytes; l.byContent[content] == 0 {
		delete(l.byContent, content)
	}
}

func (l *lane) update(change func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change()
	total := 2 * l.width
	if trial.On("adaptive") && l.answer > 4*time.Millisecond {
		r := float64(4*time.Millisecond) / float64(l.answer)
		total = int64(float64(total) * max(r*r, 0.25))
	}
	if trial.On("onelane") {
		total = l.width
	}
	// Short reads can take half a width at most, so that long ones always move.
	short, full := min(l.short, l.width/2), false
	l.waiting = slices.DeleteFunc(l.waiting, func(t *turn) bool {
		full = full || l.bulk > 0 && l.bulk+short+t.size > total
		if own := l.byContent[t.content]; full || own > 0 && own+short+t.size > l.width {
			return false
		}
		l.use(t.content, t.size)
		close(t.granted)
		return true
	})
}
