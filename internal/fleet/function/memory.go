package function

import (
	"container/list"
	"math/bits"
	"sync"
	"syscall"

	"mayfly/internal/base/buffer"
	"mayfly/internal/fleet/wire"
	"mayfly/internal/stripe"
)

// smallPages is how much of the mapping has no huge pages, so that an instance with a few small chunks stays small.
const smallPages = 4 << 20

// memory holds chunks in one fixed mapping outside the Go heap, so that no
// pattern of puts, and no lag of the collector, can pass the instance's size.
// The slot's owner decides what to drop; if its orders get lost, the least
// recently used chunk goes.
type memory struct {
	arena []byte

	mu     sync.Mutex
	taken  []uint64 // one bit for each block
	free   int
	chunks map[stripe.ChunkID]*entry
	byUse  list.List // of *entry, most recently used first
}

// entry is a chunk and its blocks. They are reused once the last user lets go.
type entry struct {
	chunk  stripe.Chunk
	seal   wire.Seal // of the bytes in its blocks
	blocks []int32
	users  int
	place  *list.Element
}

func newMemory(capacity int64) (*memory, error) {
	blocks := int(capacity / wire.BlockSize)
	arena, err := syscall.Mmap(-1, 0, blocks*wire.BlockSize,
		syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE|syscall.MAP_NORESERVE)
	if err != nil {
		return nil, err
	}
	buffer.UseHugePages(arena[min(len(arena), smallPages):])
	return &memory{arena: arena, taken: make([]uint64, blocks/64+1), free: blocks, chunks: map[stripe.ChunkID]*entry{}}, nil
}

// reserve makes room for a chunk, or returns nil. The caller fills it, may keep
// it, and must release it.
func (m *memory) reserve(c stripe.Chunk) *entry {
	need := int(wire.Footprint(c.Stripe.ChunkSize()) / wire.BlockSize)
	m.mu.Lock()
	defer m.mu.Unlock()
	for m.free < need {
		if m.byUse.Len() == 0 {
			return nil
		}
		m.remove(m.byUse.Back().Value.(*entry).chunk.ID())
	}
	// Lowest blocks first: chunks stay mostly contiguous, and untouched pages
	// stay unmapped.
	e := &entry{chunk: c, users: 1, blocks: make([]int32, 0, need)}
	for word := 0; len(e.blocks) < need; {
		bit := bits.TrailingZeros64(^m.taken[word])
		if bit == 64 {
			word++
			continue
		}
		m.taken[word] |= 1 << bit
		e.blocks = append(e.blocks, int32(word*64+bit))
	}
	m.free -= need
	return e
}

// keep makes a filled entry visible.
func (m *memory) keep(e *entry) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.remove(e.chunk.ID())
	e.users++
	e.place = m.byUse.PushFront(e)
	m.chunks[e.chunk.ID()] = e
}

// find returns a chunk that the caller must release, or nil.
func (m *memory) find(id stripe.ChunkID) *entry {
	m.mu.Lock()
	defer m.mu.Unlock()
	e := m.chunks[id]
	if e != nil {
		e.users++
		m.byUse.MoveToFront(e.place)
	}
	return e
}

func (m *memory) release(e *entry) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.unref(e)
}

func (m *memory) drop(ids []stripe.ChunkID) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, id := range ids {
		m.remove(id)
	}
}

// inventory encodes every chunk held.
func (m *memory) inventory() (b []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, e := range m.chunks {
		b = wire.AppendChunk(b, e.chunk)
	}
	return b
}

// slices returns the memory of a range of an entry, in as few runs as it can.
func (m *memory) slices(e *entry, offset, length int) (runs [][]byte) {
	for length > 0 {
		i := offset / wire.BlockSize
		start := int(e.blocks[i])*wire.BlockSize + offset%wire.BlockSize
		n := wire.BlockSize - offset%wire.BlockSize
		for ; n < length && e.blocks[i+1] == e.blocks[i]+1; i++ {
			n += wire.BlockSize
		}
		n = min(n, length)
		runs = append(runs, m.arena[start:start+n])
		offset += n
		length -= n
	}
	return runs
}

func (m *memory) remove(id stripe.ChunkID) {
	if e := m.chunks[id]; e != nil {
		delete(m.chunks, id)
		m.byUse.Remove(e.place)
		m.unref(e)
	}
}

func (m *memory) unref(e *entry) {
	e.users--
	if e.users > 0 {
		return
	}
	for _, b := range e.blocks {
		m.taken[b/64] &^= 1 << (b % 64)
	}
	m.free += len(e.blocks)
}
