package backup

// This file decides how many segments are under way at once. A bucket's bandwidth is shared between connections, so a backup
// with a thousand would leave a gateway's few next to nothing. See journal/bugs/backup-starves-writes.md.

import (
	"context"
	"math/bits"
	"sync"
	"time"
)

const (
	fewestCopies = 2
	// A copy is held up if it takes over briskCopy, and over twice as long as the quickest of its size. A bucket that is
	// merely far away, or that limits each connection, is no slower for more copies, and so gets them.
	briskCopy = time.Second
)

// window widens by one for each copy that ends briskly, and narrows by one for each that was held up.
type window struct {
	ended chan struct{} // for the one goroutine that begins copies

	mu            sync.Mutex
	width, copies int
	bytes         int64
	quickest      [64]time.Duration // by the bits of a size
}

func newWindow() *window { return &window{ended: make(chan struct{}, 1), width: fewestCopies} }

// enter waits for room for a copy. Call leave when that has ended.
func (w *window) enter(ctx context.Context, size int64) (leave func(), _ error) {
	for !w.take(size) {
		select {
		case <-w.ended:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	began := time.Now()
	return func() { w.leave(size, time.Since(began)) }, ctx.Err()
}

func (w *window) take(size int64) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.copies >= w.width || w.bytes+size > bytesAtOnce {
		return false
	}
	w.copies++
	w.bytes += size
	return true
}

func (w *window) leave(size int64, took time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	quickest := &w.quickest[bits.Len64(uint64(size))]
	if *quickest == 0 || took < *quickest || w.width == fewestCopies { // so few hold nobody up, so the bucket has changed
		*quickest = took
	}
	switch {
	case took > max(briskCopy, 2**quickest):
		w.width--
	case 2*w.copies > w.width: // or else it shows nothing of a wider window
		w.width = min(w.width+1, parallelCopies)
	}
	w.copies--
	w.bytes -= size
	select {
	case w.ended <- struct{}{}:
	default:
	}
}
