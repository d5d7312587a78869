// Package scratch keeps the bytes that have been written to a mount's open files, on a local disk.
//
// They may lie there for hours before they are sent, and the store would take whatever it got for the file's contents.
// So each block has a checksum in memory, and a read returns the bytes that were written or else an error.
package scratch

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"sync"
	"syscall"
)

const (
	// blockSize is what Go's HTTP client reads of a body at a time.
	blockSize = 32 << 10
	// Checksums are kept in pages, so that a file's holes take no memory.
	blocksOfAPage = 1024
)

// ErrDamaged says that the disk has changed or lost some bytes.
var ErrDamaged = errors.New("--scratch-dir has not kept the bytes that were written to it")

// sum covers the first bytes of a block. The rest are zeros.
type sum struct{ crc, length uint32 }

func (s sum) plus(p []byte) sum {
	return sum{crc32.Update(s.crc, crc32.IEEETable, p), s.length + uint32(len(p))}
}

// File has no end: it reads as zeros wherever nothing has been written. It is safe for concurrent use.
type File struct {
	disk *os.File

	mu    sync.RWMutex
	pages map[int64]*[blocksOfAPage]sum
}

func (f *File) sumOf(block int64) sum {
	if page := f.pages[block/blocksOfAPage]; page != nil {
		return page[block%blocksOfAPage]
	}
	return sum{}
}

func (f *File) setSum(block int64, s sum) {
	if f.pages[block/blocksOfAPage] == nil {
		f.pages[block/blocksOfAPage] = new([blocksOfAPage]sum)
	}
	f.pages[block/blocksOfAPage][block%blocksOfAPage] = s
}

// readBlock returns the bytes that a block's checksum covers, in buffer if that has room.
func (f *File) readBlock(block int64, buffer []byte) ([]byte, error) {
	want := f.sumOf(block)
	if len(buffer) < int(want.length) {
		buffer = make([]byte, want.length)
	}
	buffer = buffer[:want.length]
	_, err := f.disk.ReadAt(buffer, block*blockSize)
	switch {
	case err != nil && err != io.EOF:
		return nil, fmt.Errorf("--scratch-dir: %w", err)
	case err != nil || (sum{}).plus(buffer) != want:
		return nil, ErrDamaged
	}
	return buffer, nil
}

// ReadAt may be called on nil, which has only zeros.
func (f *File) ReadAt(p []byte, offset int64) (int, error) {
	if f == nil {
		clear(p)
		return len(p), nil
	}
	f.mu.RLock()
	defer f.mu.RUnlock()
	for done := 0; done < len(p); {
		at := offset + int64(done)
		within := int(at % blockSize)
		piece := p[done:min(len(p), done+blockSize-within)]
		held, err := f.readBlock(at/blockSize, piece)
		if err != nil {
			return done, err
		}
		clear(piece[copy(piece, held[min(within, len(held)):]):])
		done += len(piece)
	}
	return len(p), nil
}

// WriteAt also counts the bytes of a call that a full disk cuts short.
func (f *File) WriteAt(p []byte, offset int64) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for done := 0; done < len(p); {
		at := offset + int64(done)
		n, err := f.writeSome(at/blockSize, int(at%blockSize), p[done:])
		if done += n; err != nil {
			return done, err
		}
	}
	return len(p), nil
}

// writeSome writes to one block, and in the same call to the empty ones that follow it. The new checksums rest only on
// bytes that are known to be right.
func (f *File) writeSome(block int64, within int, p []byte) (int, error) {
	s := f.sumOf(block)
	var held []byte
	if within < int(s.length) {
		var err error
		if held, err = f.readBlock(block, nil); err != nil {
			return 0, err
		}
	}
	room := blockSize - within
	for next := block + 1; room < len(p) && f.sumOf(next).length == 0; next++ {
		room += blockSize
	}
	n, err := syscall.Pwrite(int(f.disk.Fd()), p[:min(room, len(p))], block*blockSize+int64(within))
	if err == syscall.EINTR {
		return 0, nil
	}
	if err != nil {
		return 0, fmt.Errorf("--scratch-dir: %w", err)
	}

	first := p[:min(n, blockSize-within)]
	if held == nil {
		f.setSum(block, s.plus(make([]byte, within-int(s.length))).plus(first))
	} else {
		f.setSum(block, sum{}.plus(held[:within]).plus(first).plus(held[min(within+len(first), len(held)):]))
	}
	for piece := range slices.Chunk(p[len(first):n], blockSize) {
		block++
		f.setSum(block, sum{}.plus(piece))
	}
	return n, nil
}

// Cut turns all bytes from an offset on into zeros. If it fails, nothing has changed.
func (f *File) Cut(offset int64) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	block := offset / blockSize
	var kept []byte
	if within := int(offset % blockSize); within > 0 {
		held, err := f.readBlock(block, nil)
		if err != nil {
			return err
		}
		kept = held[:min(within, len(held))]
	}
	if err := f.disk.Truncate(offset); err != nil {
		return fmt.Errorf("--scratch-dir: %w", err)
	}
	f.setSum(block, sum{}.plus(kept))
	clear(f.pages[block/blocksOfAPage][block%blocksOfAPage+1:])
	for number := range f.pages {
		if number > block/blocksOfAPage {
			delete(f.pages, number)
		}
	}
	return nil
}

// Close frees the file's room. It may be called on nil.
func (f *File) Close() {
	if f != nil {
		f.disk.Close()
	}
}
