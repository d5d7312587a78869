package member

// bbolt checks nothing that it reads from etcd's database. A flipped bit there gives a wrong value, or a panic
// that no caller can recover from. No later process reads that file, and it holds only seconds of history.
// So it is kept in memory, where a bad disk cannot touch it.

import (
	"errors"
	"io"
	"os"
	"sync"
	_ "unsafe" // for go:linkname

	bolt "go.etcd.io/bbolt"
	"golang.org/x/sys/unix"
)

// boltOptions is what etcd copies for each database that it opens. etcd has no setting that leads to bbolt's OpenFile.
// TestFlippedBitsInEtcdsFilesCostNothing fails if a new etcd no longer has this variable.
//
//go:linkname boltOptions go.etcd.io/etcd/server/v3/storage/backend.boltOpenOptions
var boltOptions *bolt.Options

var keepEtcdInMemory = sync.OnceFunc(func() { boltOptions.OpenFile = openInMemory })

// openInMemory moves the file at path into memory, if there is one: it is a leader's snapshot, or the result of defragmenting.
func openInMemory(path string, _ int, _ os.FileMode) (*os.File, error) {
	fd, err := unix.MemfdCreate("etcd", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	memory := os.NewFile(uintptr(fd), path)
	stored, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return memory, nil
	}
	if err == nil {
		_, err = io.Copy(memory, stored)
		err = errors.Join(err, stored.Close(), os.Remove(path))
	}
	if err != nil {
		return nil, errors.Join(err, memory.Close())
	}
	return memory, nil
}
