package buffer

import (
	"context"
	"os"
)

// reserve is slices of one class whose pages are resident before anybody needs them.
type reserve struct {
	size   int
	slices [][]byte
	// left is the most bytes that it may hold. It shrinks as the pool hands out new memory, and never grows.
	left int64
}

// Reserve touches so many bytes of memory now, as slices for Get(n), so that their first users meet no
// page faults. It takes about half a second for each GB, and the pool may be used meanwhile. Call it once.
//
// The reserve stands in for memory that the caller is about to use, and does not add to it: it also
// shrinks when slices of other sizes are made.
func (p *Pool) Reserve(ctx context.Context, n int, bytes int64) {
	_, size := class(n)
	r := &p.reserve
	p.mu.Lock()
	defer p.mu.Unlock()
	*r = reserve{size: size, left: bytes}
	for ctx.Err() == nil && r.bytes()+int64(size) <= r.left {
		p.mu.Unlock()
		b := make([]byte, size)
		for i := 0; i < size; i += os.Getpagesize() {
			b[i] = 1
		}
		p.mu.Lock()
		r.slices = append(r.slices, b)
	}
	r.shrink(0) // others may have used up the room for the last one
}

func (r *reserve) bytes() int64 { return int64(len(r.slices)) * int64(r.size) }

// take is told of every slice that the shelves cannot supply. It returns nil if it has none either.
func (r *reserve) take(size int) (b []byte) {
	if size != r.size {
		r.shrink(2 * size) // what its user keeps beside a small slice can take as much again
		return nil
	}
	if len(r.slices) > 0 {
		b = popLast(&r.slices)
	}
	r.shrink(size)
	return b
}

func (r *reserve) shrink(by int) {
	r.left = max(0, r.left-int64(by))
	for r.bytes() > r.left {
		popLast(&r.slices)
	}
}
