package member

import (
	"os"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
)

// A member refuses new objects long before its disk is full, but another program may fill the rest. No checkpoint
// can be saved then, and deletes pile up in memory. So once the reserve is being used up, the member
// takes a quarter of it as a file, and gives that back when nothing else is left. See journal/runs/catalog-at-size.md.

// ballast is that file.
type ballast struct {
	path string
	size int64 // 0 while there is none
}

// adjust is told what is free on the disk, and what should be.
func (b *ballast) adjust(free, reserve int64) {
	size := reserve / 4
	switch {
	case b.size > 0 && (free < size/64 || free+b.size >= reserve):
		b.drop()
	case b.size == 0 && free < reserve && free > size*3/2: // and so not just after it was given back
		b.take(size)
	}
}

func (b *ballast) take(size int64) {
	file, err := os.Create(b.path)
	if err != nil {
		return // the next measurement tries again
	}
	defer file.Close()
	b.size = size
	if fileutil.Preallocate(file, size, true) != nil {
		b.drop()
	}
}

func (b *ballast) drop() {
	_ = os.Remove(b.path) // or else it goes with etcd's directory
	b.size = 0
}
