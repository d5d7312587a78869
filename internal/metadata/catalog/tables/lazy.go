package tables

// Tables open a checkpoint without waiting for its files. Each starts as a sparse file of the right
// size, so that Pebble can list, link and delete it as any other. A read first fetches the parts
// that it covers, unless they are there.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"mayfly/internal/backing"
	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/checkpoint"
)

const (
	// parallelDownloads take about 600 MB/s from S3.
	parallelDownloads = 16
	// Reads fetch so many parts at once, which bounds their memory. One that has waited
	// for turnLimit fails: its caller is about to ask again, and must not find a growing queue.
	parallelFetches = 64
	turnLimit       = time.Second
	// fetchPause follows a failure, since Pebble tries a failed compaction again at once.
	fetchPause = 200 * time.Millisecond
	// A part that is known to be lost fails its readers after only lostPause, since all commits wait for the judge's reads.
	// Compactions are then held back by compactionPause for each table that they begin.
	lostPause       = 2 * time.Millisecond
	compactionPause = time.Second
	// Pebble may begin a compaction as it opens, and then waits for its end, which would take a download of all its tables.
	// So a fetch fails if Pebble has not opened within openLimit. The compaction is tried again afterwards.
	openLimit = 100 * time.Millisecond
)

// errNotFetched fails one read. The disk is sound, so the tables go on.
var errNotFetched = errors.New("a part of the checkpoint could not be fetched")

var errNoTurn = fmt.Errorf("%w: too many others are being fetched", errNotFetched)

var errOpening = fmt.Errorf("%w: the tables are still being opened", errNotFetched)

// lazyFS is a file system in which the tables of a checkpoint appear whole.
type lazyFS struct {
	vfs.FS
	alive   context.Context
	bucket  backing.Bucket
	tables  map[string]*lazyTable // by name
	fetches singleflight.Group
	turns   chan struct{} // holds a value for each fetch under way
	opened  chan struct{} // is closed once Pebble has opened the checkpoint
	// recent, if set, holds the parts that were read last, and the files stay empty.
	recent *lru.Cache[string, []byte]
	// missing is the bytes that Download has yet to see to.
	missing atomic.Int64
	failing atomic.Bool // the last fetch
}

type lazyTable struct {
	checkpoint.Table
	onDisk []atomic.Bool // by part
	// lost has the reason for each part of which the bucket has no sound copy. Only Download asks for those again.
	lost []atomic.Pointer[error]
}

// lay fills the new directory dir with a checkpoint's small files, and a sparse file for each table.
func (fs *lazyFS) lay(dir string, m checkpoint.Manifest) error {
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	for name, data := range m.Files {
		if err := writeFile(fs, filepath.Join(dir, filepath.Base(name)), data); err != nil {
			return err
		}
	}
	fs.tables = map[string]*lazyTable{}
	for _, t := range m.Tables {
		path := filepath.Join(dir, filepath.Base(t.Name))
		err := writeFile(fs, path, nil)
		if err == nil && fs.recent == nil {
			err = os.Truncate(path, t.Size)
		}
		if err != nil {
			return err
		}
		fs.tables[t.Name] = &lazyTable{t, make([]atomic.Bool, len(t.CRCs)), make([]atomic.Pointer[error], len(t.CRCs))}
		fs.missing.Add(t.Size)
	}
	return nil
}

func writeFile(fs vfs.FS, path string, data []byte) error {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, 0) // Write may scramble its argument
	return errors.Join(err, file.Close())
}

// Open knows a table by its name alone, so a link to it in another directory is filled too.
func (fs *lazyFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	if table := fs.tables[filepath.Base(path)]; table != nil && err == nil {
		return &lazyFile{file, fs, table, path}, nil
	}
	return file, err
}

// Create holds a compaction back while a part is lost, since it may well be one that fails again and again.
func (fs *lazyFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == "pebble-compaction" && len(fs.losses()) > 0 {
		sleep.For(fs.alive, compactionPause)
	}
	return fs.FS.Create(path, category)
}

// lazyFile may be read only with ReadAt, as Pebble reads tables.
type lazyFile struct {
	vfs.File
	fs    *lazyFS
	table *lazyTable
	path  string
}

func (f *lazyFile) Read([]byte) (int, error) { return 0, errors.ErrUnsupported }

// Stat gives the table's size also where its file stays empty.
func (f *lazyFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	return sizedInfo{info, f.table.Size}, err
}

type sizedInfo struct {
	vfs.FileInfo
	size int64
}

func (i sizedInfo) Size() int64 { return i.size }

func (f *lazyFile) ReadAt(p []byte, offset int64) (n int, err error) {
	if f.fs.recent != nil {
		return f.readFromMemory(p, offset)
	}
	end := min(offset+int64(len(p)), f.table.Size)
	for part := offset / checkpoint.PartSize; part*checkpoint.PartSize < end; part++ {
		if f.table.lost[part].Load() != nil {
			sleep.For(f.fs.alive, lostPause)
		}
		// The part may be back by now, and Pebble gives this answer to all who have since come to open the table.
		if loss := f.table.lost[part].Load(); loss != nil {
			return 0, *loss
		}
		if err := f.fs.fill(f.path, f.table, int(part)); err != nil {
			return 0, err
		}
	}
	return f.File.ReadAt(p, offset)
}

func (f *lazyFile) readFromMemory(p []byte, offset int64) (n int, err error) {
	for n < len(p) {
		at := offset + int64(n)
		if at >= f.table.Size {
			return n, io.EOF
		}
		data, err := f.fs.recall(f.table, int(at/checkpoint.PartSize))
		if err != nil {
			return n, err
		}
		n += copy(p[n:], data[at%checkpoint.PartSize:])
	}
	return n, nil
}

func (fs *lazyFS) recall(t *lazyTable, part int) ([]byte, error) {
	key := t.PartKey(part)
	if data, found := fs.recent.Get(key); found {
		return data, nil
	}
	data, err, _ := fs.fetches.Do(key, func() (any, error) {
		data, err := fs.fetch(t, part)
		if err == nil {
			fs.recent.Add(key, data)
		}
		return data, err
	})
	return data.([]byte), err
}

// fill returns once the file at path has a part.
func (fs *lazyFS) fill(path string, t *lazyTable, part int) error {
	if t.onDisk[part].Load() {
		return nil
	}
	// The file is opened first, because Pebble may delete this name while others wait for the part under another.
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err, _ = fs.fetches.Do(t.PartKey(part), func() (any, error) {
		if t.onDisk[part].Load() {
			return nil, nil
		}
		data, err := fs.fetch(t, part)
		if err == nil {
			_, err = file.WriteAt(data, int64(part)*checkpoint.PartSize)
		}
		t.onDisk[part].Store(err == nil)
		if errors.Is(err, checkpoint.ErrIncomplete) {
			err = fmt.Errorf("%w: %w", catalog.ErrUnreadable, err)
			t.lost[part].Store(&err)
		} else if err == nil {
			t.lost[part].Store(nil)
		}
		return nil, err
	})
	return errors.Join(err, file.Close())
}

func (fs *lazyFS) fetch(t *lazyTable, part int) ([]byte, error) {
	select {
	case <-fs.opened:
	case <-time.After(openLimit):
	}
	select {
	case <-fs.opened:
	default:
		return nil, errOpening
	}
	select {
	case fs.turns <- struct{}{}:
		defer func() { <-fs.turns }()
	case <-time.After(turnLimit):
		return nil, errNoTurn
	}
	data, err := t.ReadPart(fs.alive, fs.bucket, part)
	fs.failing.Store(err != nil)
	if err != nil {
		sleep.For(fs.alive, fetchPause)
		return nil, fmt.Errorf("%w: %w", errNotFetched, err)
	}
	return data, nil
}

// Download fetches all that nobody has read yet, the newest tables first, since every read passes through those.
// It insists until ctx ends, and tells trouble of the last failure in each round.
func (t *Tables) Download(ctx context.Context, trouble func(error)) {
	left := slices.Clone(t.opened.Tables)
	slices.Reverse(left)
	for len(left) > 0 && ctx.Err() == nil && t.Err() == nil {
		done := make([]bool, len(left))
		var downloads errgroup.Group
		downloads.SetLimit(parallelDownloads)
		for i := 0; i < len(left) && ctx.Err() == nil; i++ {
			downloads.Go(func() error {
				err := t.download(t.files.tables[left[i].Name])
				done[i] = err == nil
				return err
			})
		}
		if err := downloads.Wait(); err != nil && t.Err() == nil && !errors.Is(err, errNoTurn) {
			trouble(err)
			sleep.For(ctx, time.Second)
		}
		for i := range slices.Backward(done) {
			if done[i] {
				left = slices.Delete(left, i, i+1)
			}
		}
	}
}

func (t *Tables) download(table *lazyTable) (loss error) {
	for part := range table.CRCs {
		err := t.files.fill(filepath.Join(t.dir, table.Name), table, part)
		if errors.Is(err, os.ErrNotExist) && !errors.Is(err, errNotFetched) { // a compaction has replaced the table
			table.lost[part].Store(nil)
		} else if errors.Is(err, catalog.ErrUnreadable) {
			loss = err
		} else if err != nil {
			t.failUnlessFetching(err)
			return err
		}
	}
	if loss == nil {
		t.files.missing.Add(-table.Size)
	}
	return loss
}

// Losses says, by a table's prefix, why the bucket cannot give a part of it that is still needed.
func (t *Tables) Losses() map[string]error { return t.files.losses() }

func (fs *lazyFS) losses() map[string]error {
	losses := map[string]error{}
	for _, table := range fs.tables {
		for part := range table.lost {
			if loss := table.lost[part].Load(); loss != nil {
				losses[table.Prefix] = *loss
			}
		}
	}
	return losses
}

// Missing returns the bytes that are still to be downloaded, and whether the last try to fetch some has failed.
func (t *Tables) Missing() (bytes int64, failing bool) {
	bytes = t.files.missing.Load()
	return bytes, bytes > 0 && t.files.failing.Load()
}
