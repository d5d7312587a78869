package diskcache

// This file is the cache's form on disk. It is no stored format: a release that changes it takes a new folder.
//
// A run's file is named CONTENT-OBJECT-OFFSET-RANDOM. The last part keeps the removal of a run from taking its
// successor. The file holds cells of 16 KiB, each followed by a hash of 8 bytes. Only the
// last cell may be shorter, so the file's size tells the run's. The owner's execute bit marks a run that was read again.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"
)

const (
	cellSize   = 16 << 10
	hashSize   = 8
	storedCell = cellSize + hashSize
	// A call of the disk moves at most so many bytes of an object.
	longestCall = 16 * cellSize
	longestRun  = 8 << 20

	readOnce  fs.FileMode = 0o600
	readAgain fs.FileMode = 0o700
)

var errDamaged = errors.New("its bytes do not match their hash")

// Name names an object's bytes, as a gateway does.
type Name struct {
	// Content is what an eviction names.
	Content uint64
	Object  string
}

// runName names a run.
type runName struct {
	Name
	from int64
}

var runsFile = regexp.MustCompile(`^([0-9a-f]{16})-([0-9a-f]{32})-(0|[1-9][0-9]{0,17})-([0-9a-f]{8})$`)

// fileName names the file of a run.
type fileName struct {
	runName
	random uint32
}

func (n fileName) file() string {
	return fmt.Sprintf("%016x-%s-%d-%08x", n.Content, n.Object, n.from, n.random)
}

// parseFile reports false for a file that is not the cache's, which must be left alone.
func parseFile(file string) (n fileName, ok bool) {
	fields := runsFile.FindStringSubmatch(file)
	if fields == nil {
		return n, false
	}
	n.Content, _ = strconv.ParseUint(fields[1], 16, 64) // the pattern admits only numbers that fit
	n.Object = fields[2]
	n.from, _ = strconv.ParseInt(fields[3], 10, 64)
	random, _ := strconv.ParseUint(fields[4], 16, 32)
	n.random = uint32(random)
	return n, true
}

// storedSize is the size of the file that holds so many bytes, and heldSize is its inverse.
func storedSize(bytes int64) int64 { return bytes + (bytes+cellSize-1)/cellSize*hashSize }

func heldSize(stored int64) int64 {
	return stored/storedCell*cellSize + max(0, stored%storedCell-hashSize)
}

func hashOf(n Name, offset int64, cell []byte) uint64 {
	return xxh3.HashSeed(cell, xxh3.HashStringSeed(n.Object, uint64(offset)))
}

// spread copies bytes into a buffer as cells, and leaves room for their hashes.
func spread(buffer, bytes []byte) []byte {
	for i := 0; i*cellSize < len(bytes); i++ {
		copy(buffer[i*storedCell:][:cellSize], bytes[i*cellSize:])
	}
	return buffer[:storedSize(int64(len(bytes)))]
}

// eachCell passes on the cells that begin at an offset of an object, each with the place of its hash.
func eachCell(cells []byte, offset int64, visit func(offset int64, cell, hash []byte)) {
	for ; len(cells) > 0; offset += cellSize {
		end := min(len(cells), storedCell)
		visit(offset, cells[:end-hashSize], cells[end-hashSize:end])
		cells = cells[end:]
	}
}

func seal(n Name, offset int64, cells []byte) {
	eachCell(cells, offset, func(offset int64, cell, hash []byte) { binary.LittleEndian.PutUint64(hash, hashOf(n, offset, cell)) })
}

func verify(n Name, offset int64, cells []byte) (err error) {
	eachCell(cells, offset, func(offset int64, cell, hash []byte) {
		if binary.LittleEndian.Uint64(hash) != hashOf(n, offset, cell) {
			err = errDamaged
		}
	})
	return err
}

// disk is the cache's folder. Any of its calls may hang.
type disk interface {
	// list creates the folder if need be, and returns the names of its files.
	list() ([]string, error)
	// describe returns the runs among those files.
	describe(files []string) []*run
	// readAt fails with errDamaged if the file is too short.
	readAt(file string, p []byte, offset int64) error
	writeAt(file string, p []byte, offset int64, mode fs.FileMode) error
	// markRead records for a successor that a run has been read again.
	markRead(file string) error
	remove(file string) error
	// probe shows whether the disk takes bytes.
	probe() error
}

// folder is the cache's own, inside the one that the operator names.
type folder string

func folderIn(dir string) folder { return folder(filepath.Join(dir, "mayfly-blocks-1")) }

func (f folder) path(file string) string { return filepath.Join(string(f), file) }

func (f folder) list() ([]string, error) {
	if err := os.MkdirAll(string(f), 0o700); err != nil {
		return nil, err
	}
	dir, err := os.OpenFile(string(f), os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_DIRECTORY, 0)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	info, err := dir.Stat()
	if err != nil {
		return nil, err
	}
	if int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() { // that user could read the files, and forge others
		return nil, fmt.Errorf("%s belongs to another user: %w", f, fs.ErrPermission)
	}
	if info.Mode().Perm() != 0o700 {
		if err := dir.Chmod(0o700); err != nil {
			return nil, err
		}
	}
	return dir.Readdirnames(-1)
}

func (f folder) describe(files []string) (runs []*run) {
	for _, file := range files {
		name, ours := parseFile(file)
		if !ours {
			continue
		}
		if info, err := os.Lstat(f.path(file)); err == nil && info.Mode().IsRegular() {
			reused := info.Mode().Perm()&^readOnce&readAgain != 0
			at := info.ModTime()
			runs = append(runs, &run{fileName: name, size: heldSize(info.Size()), reused: reused, stored: at, firstRead: at, used: at})
		}
	}
	return runs
}

func (f folder) readAt(file string, p []byte, offset int64) error {
	in, err := os.Open(f.path(file))
	if err != nil {
		return err
	}
	defer in.Close()
	if _, err = in.ReadAt(p, offset); err == io.EOF {
		return errDamaged
	}
	return err
}

func (f folder) writeAt(file string, p []byte, offset int64, mode fs.FileMode) error {
	out, err := os.OpenFile(f.path(file), os.O_WRONLY|os.O_CREATE, mode)
	if err != nil {
		return err
	}
	_, err = out.WriteAt(p, offset)
	return errors.Join(err, out.Close())
}

func (f folder) markRead(file string) error {
	return errors.Join(os.Chmod(f.path(file), readAgain), os.Chtimes(f.path(file), time.Time{}, time.Now()))
}

func (f folder) remove(file string) error { return os.Remove(f.path(file)) }

func (f folder) probe() error {
	out, err := os.OpenFile(f.path("probe"), os.O_WRONLY|os.O_CREATE|os.O_SYNC, readOnce)
	if err != nil {
		return err
	}
	_ = f.remove("probe") // another process may have done so
	_, err = out.Write(make([]byte, longestCall))
	return errors.Join(err, out.Close())
}
