// Package buffer moves large byte slices cheaply: it recycles them, and writes
// many at once.
package buffer

import (
	"math/bits"
	"sync"
	"time"
)

const (
	smallest = 12 // log2 of the smallest class
	steps    = 2  // log2 of the classes between one power of two and the next
	// keep is how long a slice may lie unused before it goes to the collector.
	keep = 20 * time.Second
)

// Pool recycles slices by size class. Fresh memory costs a page fault every
// 4 KiB, which is more than filling it does, and a sync.Pool would drop its
// slices between one large read and the next. The zero value keeps nothing.
type Pool struct {
	// Limit is the most bytes that lie unused. Set it before the first use.
	Limit int64

	mu       sync.Mutex
	classes  [(32 - smallest) << steps]shelf
	reserve  reserve
	idle     int64
	withheld int64 // of Limit, by Fit
	trimming bool
}

// shelf is a stack, so that the slice likeliest to be in a cache comes first.
type shelf struct {
	slices [][]byte
	unused int // how many at the bottom have lain there since the last trim
}

// Get returns a slice of length n with arbitrary contents.
func (p *Pool) Get(n int) []byte {
	index, size := class(n)
	p.mu.Lock()
	s := &p.classes[index]
	if len(s.slices) == 0 {
		p.giveWay(size)
		reserved := p.reserve.take(size)
		p.mu.Unlock()
		if reserved != nil {
			return reserved[:n]
		}
		return make([]byte, n, size)
	}
	b := p.pop(s)
	p.mu.Unlock()
	return b[:n]
}

func (p *Pool) pop(s *shelf) []byte {
	b := popLast(&s.slices)
	s.unused = min(s.unused, len(s.slices))
	p.idle -= int64(cap(b))
	return b
}

// popLast leaves no reference behind, so that the collector can free the slice.
func popLast(slices *[][]byte) []byte {
	last := len(*slices) - 1
	b := (*slices)[last]
	(*slices)[last] = nil
	*slices = (*slices)[:last]
	return b
}

// giveWay drops idle slices as others are made, so that a change in the sizes
// wanted does not add one peak to another.
func (p *Pool) giveWay(size int) {
	p.drop(size, p.Limit/4)
}

// Idle is the bytes that lie unused, with the reserve.
func (p *Pool) Idle() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.idle + p.reserve.bytes()
}

// Fit keeps Idle within room until the next call. What is too much is left to the collector, the reserve first.
func (p *Pool) Fit(room int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.withheld = max(0, p.Limit-room)
	p.reserve.shrink(int(max(0, p.reserve.left+p.idle-room)))
	p.drop(int(p.idle-room), 0)
}

// drop forgets size bytes of idle slices, the largest first, unless no more than floor are idle.
func (p *Pool) drop(size int, floor int64) {
	for i := len(p.classes) - 1; i >= 0 && size > 0 && p.idle > floor; i-- {
		for s := &p.classes[i]; len(s.slices) > 0 && size > 0; {
			size -= cap(p.pop(s))
		}
	}
}

// Put takes back slices that came from Get. It ignores nil ones.
func (p *Pool) Put(slices ...[]byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, b := range slices {
		if index, size := class(cap(b)); size == cap(b) && p.idle+int64(size) <= p.Limit-p.withheld {
			p.classes[index].slices = append(p.classes[index].slices, b)
			p.idle += int64(size)
		}
	}
	if !p.trimming && p.idle > 0 {
		p.trimming = true
		time.AfterFunc(keep, p.trim)
	}
}

func (p *Pool) trim() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i := range p.classes {
		s := &p.classes[i]
		for _, b := range s.slices[:s.unused] {
			p.idle -= int64(cap(b))
		}
		s.slices = append([][]byte(nil), s.slices[s.unused:]...)
		s.unused = len(s.slices)
	}
	p.trimming = p.idle > 0
	if p.trimming {
		time.AfterFunc(keep, p.trim)
	}
}

// class rounds a size up. Each class has a little to spare over its round number,
// for checksums.
func class(n int) (index, size int) {
	const spare = 256
	last := max(n-spare, 1<<smallest+1) - 1
	shift := bits.Len(uint(last)) - 1 - steps
	step := last >> shift
	return (shift+steps-smallest)<<steps + step - 1<<steps, (step+1)<<shift + spare
}
