package export

// This file writes objects as files. All access goes through an os.Root, so nothing
// gets outside the folder, even if somebody plants a symbolic link in it meanwhile.

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"mayfly/internal/object"
)

// cellsPerWrite is IOV_MAX.
const cellsPerWrite = 1024

// mostUnsynced bounds the memory for folders that await a sync.
const mostUnsynced = 1 << 16

// Folder is a Target that gives each object the file DIR/KEY.
type Folder struct {
	// Overwrite lets it replace files that no export has written, or that were changed since.
	Overwrite bool
	Aside

	root *os.Root
	// partial holds the files that are being written.
	partial string
	// placing makes the look at a name, and the taking of it, one step.
	placing sync.Mutex
	// unsynced has the folders whose new names a loss of power could still take. placing guards it.
	unsynced map[string]bool
	sync     func(*os.File, error) error // syncFolder
}

// OpenFolder creates dir if need be. It removes what an unfinished export of the same source has left there.
func OpenFolder(dir, source string) (*Folder, error) {
	if err := makeDurably(dir, syncFolder); err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return nil, err
	}
	f := &Folder{root: root, unsynced: map[string]bool{}, sync: syncFolder, partial: fmt.Sprintf("%s%.8x", partialPrefix, sha256.Sum256([]byte(source)))}
	if err = root.RemoveAll(f.partial); err == nil {
		err = root.Mkdir(f.partial, 0o700)
	}
	if err != nil {
		return nil, errors.Join(err, root.Close())
	}
	return f, nil
}

const partialPrefix = ".mayfly-partial-"

// Close makes the names of finished files durable, and removes the other files.
func (f *Folder) Close() error {
	return errors.Join(f.syncFolders(), f.root.RemoveAll(f.partial), f.root.Close())
}

func (f *Folder) syncFolders() error {
	for name := range f.unsynced {
		if err := f.sync(f.root.Open(name)); err != nil {
			return err
		}
		delete(f.unsynced, name)
	}
	return nil
}

// noteUnsynced sees to it that the folders on a key's way are synced in the end. The caller holds placing.
func (f *Folder) noteUnsynced(key string) error {
	if len(f.unsynced) >= mostUnsynced {
		if err := f.syncFolders(); err != nil {
			return err
		}
	}
	for folder := path.Dir(key); !f.unsynced[folder]; folder = path.Dir(folder) {
		f.unsynced[folder] = true
	}
	return nil
}

// syncFolder takes what an Open has returned.
func syncFolder(folder *os.File, err error) error {
	if err == nil {
		err = errors.Join(folder.Sync(), folder.Close())
	}
	if errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported) { // some network file systems cannot
		return nil
	}
	return err
}

// makeDurably is os.MkdirAll, and syncs each folder that gains a name by it.
func makeDurably(dir string, sync func(*os.File, error) error) error {
	var gaining []string
	for at := filepath.Clean(dir); at != filepath.Dir(at); at = filepath.Dir(at) {
		if _, err := os.Stat(at); !errors.Is(err, fs.ErrNotExist) {
			break
		}
		gaining = append(gaining, filepath.Dir(at))
	}
	if err := os.MkdirAll(dir, 0o777); err != nil {
		return err
	}
	for _, parent := range gaining {
		if err := sync(os.Open(parent)); err != nil && !errors.Is(err, fs.ErrPermission) { // one may write where one may not read
			return err
		}
	}
	return nil
}

// dateOf is the time that a version's file gets. S3's dates end at the second, so the
// fraction is free to stand for the ETag and the key. It tells two versions of one second apart, and shows that a file has been moved.
func dateOf(v object.Version) time.Time {
	const step = 100 * time.Nanosecond // the finest that NTFS and SMB keep
	return v.Modified.Truncate(time.Second).Add(time.Duration(crc32.ChecksumIEEE([]byte(v.ETag+v.Key))) * step % time.Second)
}

// isMarker reports whether an object only stands for a folder, as those do that consoles make.
func isMarker(v object.Version) bool { return strings.HasSuffix(v.Key, "/") && v.Size == 0 }

func nameOf(v object.Version) (string, error) {
	name := v.Key
	if isMarker(v) {
		name = strings.TrimSuffix(name, "/")
	}
	if !fs.ValidPath(name) || name == "." || strings.Contains(name, "\x00") || strings.HasPrefix(name, partialPrefix) {
		return "", fmt.Errorf("%w: the key cannot be a file's name", ErrKey)
	}
	return name, nil
}

// ofName marks the errors with which a file system refuses one name.
func ofName(err error) error {
	for _, refusal := range []error{syscall.ENAMETOOLONG, syscall.ENOTDIR, syscall.EISDIR, syscall.EEXIST, syscall.EINVAL, syscall.EILSEQ} {
		if errors.Is(err, refusal) {
			return fmt.Errorf("%w: %w", ErrKey, err)
		}
	}
	return err
}

// look returns what has a version's name, or nil. It fails if that, or anything on the way to it, is of the
// wrong kind. A symbolic link always is: even one that stays in the folder would make two keys share a file.
func (f *Folder) look(v object.Version) (info fs.FileInfo, _ error) {
	name, err := nameOf(v)
	if err != nil {
		return nil, err
	}
	at := ""
	for element := range strings.SplitSeq(name, "/") {
		at = path.Join(at, element)
		info, err = f.root.Lstat(at)
		wantsFolder := at != name || isMarker(v)
		switch {
		case errors.Is(err, fs.ErrNotExist):
			return nil, nil
		case err != nil:
			return nil, ofName(err)
		case info.Mode()&fs.ModeSymlink != 0:
			return nil, fmt.Errorf("%w: %q is a symbolic link", ErrKey, at)
		case wantsFolder && !info.IsDir():
			return nil, fmt.Errorf("%w: %q is a file, where the key needs a folder", ErrKey, at)
		case !wantsFolder && !info.Mode().IsRegular():
			return nil, fmt.Errorf("%w: %q is a folder or a special file", ErrKey, at)
		}
	}
	return info, nil
}

// Has implements Target.
func (f *Folder) Has(ctx context.Context, v object.Version) (bool, error) {
	info, err := f.look(v)
	if info == nil {
		return false, err
	}
	if !isMarker(v) && (info.Size() != v.Size || !f.readsAs(ctx, v)) {
		return false, nil
	}
	f.placing.Lock()
	defer f.placing.Unlock()
	return true, f.noteUnsynced(v.Key) // the export that wrote it may have been killed
}

func (f *Folder) readsAs(ctx context.Context, v object.Version) bool {
	file, err := f.root.Open(v.Key)
	if err != nil {
		return false // so it is written again
	}
	defer file.Close()
	defer context.AfterFunc(ctx, func() { file.Close() })()
	return !isOfOtherBlobs(file, v) && hasBytesOf(v, file)
}

// HasFolders implements Target.
func (*Folder) HasFolders() bool { return true }

// LeastPart implements Target.
func (*Folder) LeastPart(object.Version) int64 { return 1 }

// Create implements Target.
func (f *Folder) Create(_ context.Context, v object.Version) (Writer, error) {
	w := &fileWriter{folder: f, version: v, name: path.Join(f.partial, rand.Text())}
	var err error
	if w.replaces, err = f.look(v); w.replaces != nil && !isMarker(v) {
		w.namesKey, err = f.checkOwn(v, w.replaces)
	}
	if err != nil {
		return nil, err
	}
	w.file, err = f.root.OpenFile(w.name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	return w, err
}

type fileWriter struct {
	folder  *Folder
	version object.Version
	name    string
	file    *os.File
	// replaces is what had the name at the start, and may be replaced. It is nil if nothing had.
	replaces fs.FileInfo
	namesKey bool // as checkOwn has found
}

func (w *fileWriter) Write(_ context.Context, p Part) error {
	cells := p.Data
	for done := int64(0); done < p.Size; {
		n, err := unix.Pwritev(int(w.file.Fd()), cells[:min(len(cells), cellsPerWrite)], p.Offset+done)
		if err == unix.EINTR {
			continue
		}
		if err != nil {
			return &fs.PathError{Op: "write", Path: w.file.Name(), Err: err}
		}
		done += int64(n)
		for ; n > len(cells[0]); cells = cells[1:] {
			n -= len(cells[0])
		}
		cells[0] = cells[0][n:]
	}
	return nil
}

// Finish syncs first, or after a loss of power a file could have its name, size and date, and not its bytes.
func (w *fileWriter) Finish(context.Context) error {
	if err := w.file.Sync(); err != nil {
		return err
	}
	if err := w.folder.root.Chtimes(w.name, time.Time{}, dateOf(w.version)); err != nil {
		return err
	}
	mark(w.file, w.version)
	if err := w.file.Close(); err != nil {
		return err
	}
	return w.place()
}

func (w *fileWriter) Abort(context.Context) {
	_ = w.file.Close()               // Finish may have done so
	_ = w.folder.root.Remove(w.name) // or else Folder.Close does
}

// place gives a whole file its name.
func (w *fileWriter) place() error {
	f, v := w.folder, w.version
	f.placing.Lock()
	defer f.placing.Unlock()
	old, err := f.look(v)
	if err != nil {
		return err
	}
	if err := f.root.MkdirAll(path.Dir(v.Key), 0o777); err != nil {
		return ofName(err)
	}
	if err := f.noteUnsynced(v.Key); err != nil {
		return err
	}
	if isMarker(v) {
		return f.root.Remove(w.name)
	}
	if old != nil && f.isSpeltOtherwise(v.Key, old) {
		return fmt.Errorf("%w: this file system takes its name for that of another file", ErrKey)
	}
	if old != nil && !f.Overwrite && (w.replaces == nil || markOf(old) != markOf(w.replaces)) { // somebody has written it meanwhile
		return errOccupied
	}
	if old != nil && !f.Overwrite && !w.namesKey {
		if err := f.setAside(v.Key); err != nil {
			return err
		}
	}
	return ofName(f.root.Rename(w.name, v.Key))
}

// isSpeltOtherwise reports whether a name leads to a file only because the file system ignores case, as a Mac's does.
func (f *Folder) isSpeltOtherwise(name string, file fs.FileInfo) bool {
	for _, other := range []string{strings.ToUpper(name), strings.ToLower(name)} {
		if same, err := f.root.Lstat(other); err != nil || !os.SameFile(same, file) {
			return false
		}
	}
	for ; name != "."; name = path.Dir(name) {
		entries, _ := fs.ReadDir(f.root.FS(), path.Dir(name)) // without them the file is spared
		if !slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return e.Name() == path.Base(name) }) {
			return true
		}
	}
	return false
}
