package payload

import (
	"hash"
	"sync"
	"sync/atomic"

	"mayfly/internal/base/fair"
	"mayfly/internal/base/turns"
	"mayfly/internal/s3api/hashlanes"
)

const (
	blockSize = hashlanes.BlockSize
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

// NewPlaces returns room for as many bodies as so many bytes can give blocks of their own.
func NewPlaces(bytes int64) Headroom { return make(Headroom, bytes/((ownBlocks+1)*blockSize)) }

// Lanes is where the bodies of one server are hashed together.
type Lanes struct {
	cores *turns.Line
	pools [hashlanes.Algorithms]hashlanes.Pool
}

// NewLanes returns lanes whose hashing takes turns in cores, which may be nil.
func NewLanes(cores *turns.Line) *Lanes {
	l := &Lanes{cores: cores}
	for algorithm := range hashlanes.Algorithms {
		l.pools[algorithm] = hashlanes.Pool{Algorithm: algorithm, Cores: cores}
	}
	return l
}

// block has no pointer, or the garbage collector would scan all of it.
type block struct {
	bytes [blockSize]byte
	users atomic.Int32
}

var blockPool = sync.Pool{New: func() any { return new(block) }}

// hashes feeds one stream to several hashes, each on another goroutine than the receiver's.
// MD5 alone runs at about 0.7 GB/s; in line, its time would be added to that of
// receiving, coding and every other hash. The price is one copy of the bytes.
// An upload that is waiting for its turn holds one block at most.
type hashes struct {
	all   [hashlanes.Algorithms]hash.Hash // nil for those that are not wanted
	lanes *Lanes                          // if nil, the body is hashed in line
	user  fair.User

	streams     []*hashlanes.Stream
	unhashed    chan struct{} // bounds the blocks that are queued for any hash
	own, shared Headroom      // own is made for the first full block, and shared may be nil
	// places, if set, bounds the bodies that have blocks. One that finds no place is hashed in line.
	places         Headroom
	placed, inLine bool
	running        sync.WaitGroup
	current        *block
	filled         int
}

// want returns the body's hash of an algorithm, so that none is computed twice.
func (h *hashes) want(algorithm hashlanes.Algorithm, fresh func() hash.Hash) hash.Hash {
	if h.all[algorithm] == nil {
		h.all[algorithm] = fresh()
	}
	return h.all[algorithm]
}

func (h *hashes) write(p []byte) {
	if h.lanes == nil {
		h.hashNow(p)
		return
	}
	if h.places != nil && !h.placed && !h.inLine {
		h.takePlace()
	}
	if h.inLine {
		h.lanes.cores.DoFor(h.user, turns.Coding, len(p), func() { h.hashNow(p) })
		return
	}
	for len(p) > 0 {
		if h.current == nil {
			h.current = blockPool.Get().(*block)
			h.filled = 0
		}
		n := copy(h.current.bytes[h.filled:], p)
		h.filled += n
		p = p[n:]
		if h.filled == blockSize {
			h.handOver()
		}
	}
}

func (h *hashes) takePlace() {
	select {
	case h.places <- struct{}{}:
		h.placed = true
	default:
		h.inLine = true
	}
}

func (h *hashes) hashNow(p []byte) {
	for _, one := range h.all {
		if one != nil {
			one.Write(p)
		}
	}
}

func (h *hashes) handOver() {
	if h.own == nil {
		h.start()
	}
	b := h.current
	h.current = nil
	h.unhashed <- struct{}{}
	room := h.takeRoom()
	b.users.Store(int32(len(h.streams)))
	h.running.Add(1)
	for _, stream := range h.streams {
		stream.Add(&b.bytes, func() { h.release(b, room) })
	}
}

// release ends one hash's use of a block, which that room counts.
func (h *hashes) release(b *block, room Headroom) {
	left := b.users.Add(-1)
	if left == 0 {
		<-room
		<-h.unhashed
		blockPool.Put(b)
		h.running.Done()
	}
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
	h.unhashed = make(chan struct{}, maxQueued)
	for algorithm, one := range h.all {
		if one != nil {
			h.streams = append(h.streams, h.lanes.pools[algorithm].NewStream(one, h.user))
		}
	}
}

// finish returns once every hash has seen every byte. It may be called again.
func (h *hashes) finish() {
	h.running.Wait()
	if h.current != nil {
		h.hashNow(h.current.bytes[:h.filled])
		blockPool.Put(h.current)
		h.current = nil
	}
	if h.placed {
		h.placed = false
		<-h.places
	}
}
