package payload

import (
	"hash"
	"sync"
	"sync/atomic"
)

const (
	blockSize = 256 << 10
	// The receiver of a body may always be ownBlocks ahead of its slowest hash, and up to
	// maxQueued with blocks that it borrows. See journal/what-a-write-waits-for.md.
	ownBlocks = 4
	maxQueued = 32
)

// Headroom is memory that bodies borrow so as to be received faster than they are hashed. The
// bytes of a part can then leave for the bucket while its MD5 is still being computed. A body
// that finds none left is received at the speed of its hashes.
type Headroom chan struct{}

// NewHeadroom returns room for so many bytes, to be shared by any number of bodies.
func NewHeadroom(bytes int) Headroom { return make(Headroom, bytes/blockSize) }

type block struct {
	bytes [blockSize]byte
	users atomic.Int32
	room  Headroom // which counts it while it is queued
}

var blockPool = sync.Pool{New: func() any { return new(block) }}

// hashes feeds one stream to several hashes, each on a goroutine of its own.
// MD5 alone runs at about 0.7 GB/s; in line, its time would be added to that of
// receiving, coding and every other hash. The price is one copy of the bytes.
// An upload that is waiting for its turn holds one block at most.
type hashes struct {
	all         []hash.Hash
	queues      []chan *block // started by the first full block; a small body needs none
	own, shared Headroom      // shared may be nil
	running     sync.WaitGroup
	current     *block
	filled      int
}

func (h *hashes) add(one hash.Hash) hash.Hash {
	h.all = append(h.all, one)
	return one
}

func (h *hashes) write(p []byte) {
	for len(p) > 0 {
		if h.current == nil {
			h.current, h.filled = blockPool.Get().(*block), 0
		}
		n := copy(h.current.bytes[h.filled:], p)
		if h.filled, p = h.filled+n, p[n:]; h.filled == blockSize {
			h.handOver()
		}
	}
}

func (h *hashes) handOver() {
	if h.queues == nil {
		h.start()
	}
	h.current.room = h.takeRoom()
	h.current.users.Store(int32(len(h.queues)))
	for _, queue := range h.queues {
		queue <- h.current
	}
	h.current = nil
}

// takeRoom waits for room for one more block, and prefers the body's own.
func (h *hashes) takeRoom() Headroom {
	select {
	case h.own <- struct{}{}:
		return h.own
	default:
	}
	select {
	case h.own <- struct{}{}:
		return h.own
	case h.shared <- struct{}{}:
		return h.shared
	}
}

func (h *hashes) start() {
	h.own = make(Headroom, ownBlocks)
	for _, one := range h.all {
		queue := make(chan *block, maxQueued)
		h.queues = append(h.queues, queue)
		h.running.Go(func() {
			for b := range queue {
				one.Write(b.bytes[:])
				if b.users.Add(-1) == 0 {
					<-b.room
					blockPool.Put(b)
				}
			}
		})
	}
}

// finish returns once every hash has seen every byte. It may be called again.
func (h *hashes) finish() {
	for _, queue := range h.queues {
		close(queue)
	}
	h.queues = nil
	h.running.Wait()
	if h.current != nil {
		for _, one := range h.all {
			one.Write(h.current.bytes[:h.filled])
		}
		blockPool.Put(h.current)
		h.current = nil
	}
}
