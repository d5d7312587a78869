package backup

// This file decides how many segments are under way at once. A bucket's bandwidth is shared between connections, so a backup
// with a thousand would leave a gateway's few next to nothing. See journal/bugs/backup-starves-writes.md.

import (
	"cmp"
	"context"
	"math/bits"
	"sync"
	"time"
)

const (
	fewestCopies = 2
	// Copies of one size are held up if they take over briskCopy on average, and over twice as long as at their best. A bucket
	// that is merely far away or uneven, or that limits each connection, is no slower for more copies, and so gets them.
	briskCopy = time.Second
	averaged  = 8 // copies, roughly
)

// window widens by one for each copy that ends briskly, and narrows by one for each that ends while they are held up.
type window struct {
	ended chan struct{} // for the one goroutine that begins copies

	mu            sync.Mutex
	width, copies int
	bytes         int64
	times         [64]times // by the bits of a size
}

// times has a running average of how long copies take, and the least that it has been.
type times struct{ usual, best time.Duration }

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
	t := &w.times[bits.Len64(uint64(size))]
	t.usual = cmp.Or(t.usual, took)
	t.usual += (took - t.usual) / averaged
	if t.best == 0 || t.usual < t.best || w.width == fewestCopies { // so few hold nobody up, so the bucket has changed
		t.best = t.usual
	}
	switch limit := max(briskCopy, 2*t.best); {
	case t.usual > limit:
		w.width--
	case took <= limit*2/3 && 2*w.copies > w.width: // it doubles in a round, so it must stop early. If half is unused, nothing is learnt.
		w.width = min(w.width+1, parallelCopies)
	}
	w.copies--
	w.bytes -= size
	select {
	case w.ended <- struct{}{}:
	default:
	}
}
