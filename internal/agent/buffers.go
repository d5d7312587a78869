package agent

import (
	"sync"

	"golang.org/x/sync/semaphore"

	"mayfly/internal/agent/protocol"
)

const (
	smallBuffer = 16 << 10
	largeBuffer = protocol.Frame
)

// buffers shares out the memory for bytes in transit. Nobody waits for it: when slow
// clients hold it all, the others work in small buffers, at the cost of more system calls.
type buffers struct {
	budget *semaphore.Weighted
	large  sync.Pool // of *[largeBuffer]byte
}

func newBuffers(budget int64) *buffers {
	return &buffers{budget: semaphore.NewWeighted(budget), large: sync.Pool{New: func() any { return new([largeBuffer]byte) }}}
}

// get returns a large buffer if the budget has room, and otherwise a small one.
func (b *buffers) get() (buffer []byte, release func()) {
	if !b.budget.TryAcquire(largeBuffer) {
		return make([]byte, smallBuffer), func() {}
	}
	buffer, recycle := b.getUncounted()
	return buffer, func() {
		recycle()
		b.budget.Release(largeBuffer)
	}
}

// getUncounted returns a large buffer to a caller that has its own allowance.
func (b *buffers) getUncounted() (buffer []byte, release func()) {
	array := b.large.Get().(*[largeBuffer]byte)
	return array[:], func() { b.large.Put(array) }
}

// reserve makes room for a body that is to be held whole, if it can.
func (b *buffers) reserve(size int64) (release func(), ok bool) {
	if size <= protocol.SmallBody {
		return func() {}, true
	}
	return func() { b.budget.Release(size) }, b.budget.TryAcquire(size)
}
