package tier

import (
	"context"
	"slices"
	"sync"
	"time"

	"mayfly/internal/stripe"
)

// warmWait is how long a committed object may wait to be readable from memory too, since its
// reader is usually next in line. See journal/what-a-write-waits-for.md.
const warmWait = 2 * time.Second

// AwaitMemory waits a little for the stripes of a content that this gateway is still
// copying to instances. It is for speed only: a stripe that is late is read from the bucket.
func (t *Tier) AwaitMemory(ctx context.Context, content stripe.ContentID) {
	ctx, cancel := context.WithTimeout(ctx, warmWait)
	defer cancel()
	for _, arrived := range t.arrivals.of(content) {
		select {
		case <-arrived:
		case <-ctx.Done():
			return
		}
	}
}

// arrivals lists the written stripes that memory does not have enough of yet. Each holds a
// pass from admission, which bounds their number.
type arrivals struct {
	mu      sync.Mutex
	pending map[stripe.ContentID][]chan struct{}
}

// expect adds a stripe until arrived is first called, which says that memory has enough of it or never will.
func (a *arrivals) expect(content stripe.ContentID) (arrived func()) {
	done := make(chan struct{})
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.pending == nil {
		a.pending = map[stripe.ContentID][]chan struct{}{}
	}
	a.pending[content] = append(a.pending[content], done)
	return sync.OnceFunc(func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.pending[content] = slices.DeleteFunc(a.pending[content], func(c chan struct{}) bool { return c == done })
		if len(a.pending[content]) == 0 {
			delete(a.pending, content)
		}
		close(done)
	})
}

func (a *arrivals) of(content stripe.ContentID) []chan struct{} {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Clone(a.pending[content])
}
