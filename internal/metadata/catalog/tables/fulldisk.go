package tables

// A full disk is no damage: the tables can be read, and batches wait in memory until a flush succeeds.
// Pebble tries a failed flush or compaction again by itself, but panics if it cannot write its manifest. So that waits for room.

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mayfly/internal/base/sleep"
)

// roomPause follows each write that finds the disk full, since Pebble would try again at once.
const roomPause = 200 * time.Millisecond

var errDiskFull = fmt.Errorf("the tables cannot be flushed: %w", syscall.ENOSPC)

func isFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// patientFS is the file system of some tables.
type patientFS struct {
	vfs.FS
	tables *Tables
}

// Create takes a file for vital if Pebble cannot do without it. The copies in a frozen directory are not.
func (fs patientFS) Create(path string, category vfs.DiskWriteCategory) (file vfs.File, err error) {
	dir, name := filepath.Split(path)
	vital := filepath.Clean(dir) == filepath.Clean(fs.tables.dir) && (strings.HasPrefix(name, "MANIFEST") || strings.HasPrefix(name, "marker."))
	err = fs.tables.write(vital, func() (err error) {
		file, err = fs.FS.Create(path, category)
		return err
	})
	switch {
	case err != nil:
		return nil, err
	case file == nil:
		return vfs.NewMem().Create(name, category)
	}
	return patientFile{file, fs.tables, vital}, nil
}

type patientFile struct {
	vfs.File
	tables *Tables
	vital  bool
}

func (f patientFile) Write(p []byte) (written int, _ error) {
	err := f.tables.write(f.vital, func() error {
		n, err := f.File.Write(p[written:])
		written += n
		return err
	})
	if err != nil {
		return written, err
	}
	return len(p), nil
}

// write never fails for a vital file. If waiting cannot help, it fails the tables instead.
// Nobody uses their files after that, so every write then seems to succeed, or Pebble would hold a batch back for ever.
func (t *Tables) write(vital bool, try func() error) error {
	err := try()
	for isFull(err) && t.pauseForRoom() && vital {
		err = try()
	}
	if err != nil && (vital || t.Err() != nil) {
		t.fail(err)
		return nil
	}
	return err
}

// pauseForRoom reports whether another try is of use. Tables that memory can take no more batches for are given up, so that their member leads no longer.
func (t *Tables) pauseForRoom() bool {
	t.lastFull.Store(new(time.Now()))
	if t.stalled.Load() {
		t.fail(errDiskFull)
	}
	return t.isOpen.Load() && sleep.For(t.alive, roomPause)
}

// lacksRoom reports whether writes keep finding the disk full.
func (t *Tables) lacksRoom() bool {
	last := t.lastFull.Load()
	return last != nil && time.Since(*last) < 3*roomPause
}

// flush gives up if the disk is full, so that another member saves the checkpoint.
func (t *Tables) flush() error {
	if t.lacksRoom() {
		return errDiskFull
	}
	flushed, err := t.db.AsyncFlush()
	for err == nil && !t.lacksRoom() {
		select {
		case <-flushed:
			return t.Err()
		case <-time.After(roomPause):
			err = t.Err() // Pebble would go on trying for ever
		}
	}
	return cmp.Or(err, errDiskFull)
}
