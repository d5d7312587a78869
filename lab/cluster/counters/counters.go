// Package counters shares a struct of atomic integers between processes through a
// memory-mapped file. What one process adds is visible to the others at once, survives its
// SIGKILL, and can be read while it is paused or dead.
package counters

import (
	"fmt"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Open maps the file at path as a T, creating it zeroed if it is missing. T must hold only
// sync/atomic integers and booleans, or arrays and structs of them: no pointers.
func Open[T any](path string) (*T, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()

	// Every opener sets the same size, so racing openers cannot hurt each other.
	size := int(unsafe.Sizeof(*new(T)))
	if info, err := file.Stat(); err == nil && info.Size() != 0 && info.Size() != int64(size) {
		return nil, fmt.Errorf("%s is not a file of these counters, and would be overwritten: remove it, or name another", path)
	}
	if err := file.Truncate(int64(size)); err != nil {
		return nil, err
	}
	memory, err := syscall.Mmap(int(file.Fd()), 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", path, err)
	}
	return (*T)(unsafe.Pointer(unsafe.SliceData(memory))), nil
}

// New makes a zeroed T that has no disk behind it. This user's other processes can Open its path for as
// long as this one lives.
func New[T any](name string) (shared *T, path string, err error) {
	fd, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC)
	if err != nil {
		return nil, "", fmt.Errorf("create %s: %w", name, err)
	}
	path = fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), fd)
	shared, err = Open[T](path)
	return shared, path, err
}

// Close unmaps what Open returned; nothing may touch it afterwards. A process that keeps
// its counters until it exits need not call it.
func Close[T any](shared *T) error {
	return syscall.Munmap(unsafe.Slice((*byte)(unsafe.Pointer(shared)), unsafe.Sizeof(*shared)))
}
