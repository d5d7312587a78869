// Package spool keeps bytes on a gateway's scratch disk while a slow client sends or
// takes them, so that the client holds little memory however long it needs.
//
// It guarantees that a Buffer gives back exactly the bytes that were written to it, or
// an error; that a Buffer uses one block of memory; that all Buffers together use a
// bounded amount of disk, and write to it only a few at a time; that nobody waits long for a disk that hangs;
// and that nothing is left on the disk when the process ends.
// Nothing here is durable. See journal/slow-clients.md.
package spool

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"os"
	"sync/atomic"
	"time"

	"mayfly/internal/base/turns"
)

// BlockSize is the most memory that a Buffer uses, and the unit of its checksums.
const BlockSize = 64 << 10

// failureTTL is how long HasRoom remembers a failure.
const failureTTL = 10 * time.Second

// ErrFailed means that the scratch disk is full, broken or hung. It is never the client's fault.
var ErrFailed = errors.New("the scratch disk failed")

// Disk is a directory for Buffers. It is safe for concurrent use. The zero value has
// no room, so its Buffers hold one block at most.
type Disk struct {
	Dir   string // the system's directory for temporary files, if empty
	Limit int64  // in bytes

	writers  turns.Line
	closers  turns.Line
	hung     atomic.Int64 // calls that were given up, and have not ended
	used     atomic.Int64
	failures atomic.Int64
	failedAt atomic.Int64 // the last failure, in Unix nanoseconds
}

// Stats is a disk's state.
type Stats struct {
	UsedBytes int64
	Failures  int64 // errors that wrapped ErrFailed
}

// Stats returns the state now.
func (d *Disk) Stats() Stats {
	return Stats{UsedBytes: d.used.Load(), Failures: d.failures.Load()}
}

// HasRoom reports whether a new Buffer can expect to be stored: the disk is not near its
// limit, and has not failed lately.
func (d *Disk) HasRoom() bool {
	failedLately := time.Since(time.Unix(0, d.failedAt.Load())) < failureTTL
	return d.used.Load() < d.Limit-d.Limit/8 && !failedLately && d.hung.Load() == 0
}

// Check reports whether files can be made and written in the directory. If not, HasRoom is false for a while.
func (d *Disk) Check() error {
	err := d.call(func() error {
		file, err := d.create()
		if err != nil {
			return err
		}
		_, err = file.Write([]byte{0})
		return errors.Join(err, file.Close())
	})
	if err != nil {
		return d.failure(err)
	}
	return nil
}

// create returns a file with no name, which the system frees when it is closed.
func (d *Disk) create() (*os.File, error) {
	file, err := os.CreateTemp(d.Dir, "mayfly-spool-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// Buffer is a sequence of bytes that is first written and then read, once. One that
// fits in a block never touches the disk. After an error it can only be split or closed.
// It is not safe for concurrent use.
type Buffer struct {
	// JobSize is the size of the body that the buffer is receiving. When many buffers wait to
	// write, those of like size share their turns. Leave it zero for writes that free memory.
	JobSize int64

	disk      *Disk
	blockSize int
	file      *os.File
	sums      []uint32 // of the blocks in the file, of which only the last may be short
	fileSize  int64

	block   []byte // being filled, or being read
	reading bool
	unread  []byte // the rest of the block that is being read
	loaded  int    // blocks read from the file so far
	length  int64
}

// NewBuffer returns an empty buffer. Close it when done.
func (d *Disk) NewBuffer() *Buffer { return d.NewBufferOf(BlockSize) }

// NewBufferOf is NewBuffer with a smaller block, which saves memory and takes more system calls.
func (d *Disk) NewBufferOf(blockSize int) *Buffer { return &Buffer{disk: d, blockSize: blockSize} }

// Len is the number of bytes that have been written and not yet read.
func (b *Buffer) Len() int64 { return b.length }

// Write implements io.Writer.
func (b *Buffer) Write(p []byte) (int, error) {
	if len(b.block)+len(p) <= b.blockSize {
		return b.write(p)
	}
	b.disk.writers.Enter(b.JobSize)
	defer b.disk.writers.Leave()
	return b.write(p)
}

// WriteBuffers is Write for many slices, which then wait for the disk only once.
func (b *Buffer) WriteBuffers(buffers *net.Buffers) (written int64, err error) {
	b.disk.writers.Enter(b.JobSize)
	defer b.disk.writers.Leave()
	for _, p := range *buffers {
		n, err := b.write(p)
		written += int64(n)
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

func (b *Buffer) write(p []byte) (written int, err error) {
	for written < len(p) {
		if len(b.block) == b.blockSize {
			if err := b.store(); err != nil {
				return written, err
			}
		}
		n := min(len(p)-written, b.blockSize-len(b.block))
		b.block = append(b.block, p[written:][:n]...)
		b.length += int64(n)
		written += n
	}
	return written, nil
}

// Extend makes the buffer longer by up to most bytes, and returns them. The caller must fill
// them before its next call.
func (b *Buffer) Extend(most int64) ([]byte, error) {
	if len(b.block) == b.blockSize {
		b.disk.writers.Enter(b.JobSize)
		defer b.disk.writers.Leave()
		if err := b.store(); err != nil {
			return nil, err
		}
	}
	if cap(b.block) < b.blockSize {
		b.block = append(make([]byte, 0, b.blockSize), b.block...)
	}
	from := len(b.block)
	b.block = b.block[:min(int64(b.blockSize), int64(from)+most)]
	b.length += int64(len(b.block) - from)
	return b.block[from:], nil
}

// store moves the block to the end of the file.
func (b *Buffer) store() error {
	file, block, disk := b.file, b.block, b.disk
	if file == nil {
		err := disk.call(func() (err error) {
			file, err = disk.create()
			return err
		})
		if err != nil {
			return b.disk.failure(err)
		}
		b.file = file
	}
	size := int64(len(b.block))
	b.fileSize += size
	used := b.disk.used.Add(size)
	if used > b.disk.Limit {
		return b.disk.failure(errors.New("its limit is reached"))
	}
	err := disk.call(func() error {
		_, err := file.Write(block)
		return err
	})
	if err != nil {
		return b.disk.failure(err)
	}
	b.sums = append(b.sums, checksum(b.block))
	b.block = b.block[:0]
	return nil
}

// Seal ends the writing. Reading does that too, so Seal is only for a caller that
// must know that everything was stored before it gives up its own copy.
func (b *Buffer) Seal() error {
	if b.reading {
		return nil
	}
	b.reading = true
	if b.file == nil {
		b.unread = b.block
		return nil
	}
	err := b.store()
	b.block = nil // the first read may be a long time coming
	return err
}

// Split ends the writing without using the disk, and so works even after a Write has failed. The buffer can then be read for
// the bytes that were stored. Split returns the rest of those that were written.
func (b *Buffer) Split() (unstored []byte) {
	unstored, b.block = b.block, nil
	b.length -= int64(len(unstored))
	b.reading = true
	return unstored
}

// Read implements io.Reader.
func (b *Buffer) Read(p []byte) (int, error) {
	if err := b.load(); err != nil {
		return 0, err
	}
	n := copy(p, b.unread)
	b.consume(n)
	return n, nil
}

// WriteTo implements io.WriterTo.
func (b *Buffer) WriteTo(w io.Writer) (total int64, err error) {
	for b.length > 0 {
		if err := b.load(); err != nil {
			return total, err
		}
		n, err := w.Write(b.unread)
		b.consume(n)
		total += int64(n)
		if err != nil {
			return total, err
		}
	}
	return total, nil
}

func (b *Buffer) consume(n int) {
	b.unread = b.unread[n:]
	b.length -= int64(n)
}

// load makes sure that some verified bytes are in memory, or returns io.EOF.
func (b *Buffer) load() error {
	if b.length == 0 {
		return io.EOF
	}
	if err := b.Seal(); err != nil {
		return err
	}
	if len(b.unread) > 0 {
		return nil
	}
	if b.block == nil {
		b.block = make([]byte, b.blockSize)
	}
	file, block, offset := b.file, b.block[:min(int64(b.blockSize), b.length)], int64(b.loaded)*int64(b.blockSize)
	err := b.disk.call(func() error {
		_, err := file.ReadAt(block, offset)
		return err
	})
	if err != nil {
		return b.disk.failure(err)
	}
	if checksum(block) != b.sums[b.loaded] {
		return b.disk.failure(errors.New("a block failed its checksum"))
	}
	b.unread = block
	b.loaded++
	return nil
}

// Close frees the buffer's disk and memory. It may be called more than once.
func (b *Buffer) Close() {
	if b.file != nil {
		b.disk.discard(b.file)
	}
	b.disk.used.Add(-b.fileSize)
	*b = Buffer{disk: b.disk, blockSize: b.blockSize}
}

func (d *Disk) failure(cause error) error {
	d.failures.Add(1)
	d.failedAt.Store(time.Now().UnixNano())
	return fmt.Errorf("%w: %v", ErrFailed, cause)
}

func checksum(block []byte) uint32 {
	return crc32.Checksum(block, crc32.MakeTable(crc32.Castagnoli))
}
