package disk

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

const (
	maxInline = 8 << 10 // smaller bodies live in the index, which saves two syncs
	maxSyncs  = 64      // each holds a thread
	maxSpares = 8192
	writeBack = 1 << 20 // start writing this often, so that the last sync has little to do
)

// Piece is one uploaded body: a file, or a few bytes kept in the index.
type Piece struct {
	Size int64
	File string `json:",omitempty"`
	Data []byte `json:",omitempty"`
}

// files owns the folder of bodies.
type files struct {
	dir        *os.File
	boot       string // starts the name of every file made since Open
	made       atomic.Int64
	background sync.WaitGroup
	syncs      chan struct{}
	// spares names emptied files, to use again: ext4 can be very slow to find a free inode
	// among thousands that were freed in the last seconds.
	spares chan string
	// naming is held to create a file. The kernel has such a lock too, but threads spin on it.
	naming sync.Mutex
	// dirSyncs orders the folder's syncs. The last covered the files up to number dirSynced.
	dirSyncs  sync.Mutex
	dirSynced int64

	// lookups is held for reading from finding a record until it is pinned, so whoever has
	// held it for writing knows that every reader of a dropped record shows in pins.
	lookups sync.RWMutex
	mu      sync.Mutex
	pins    map[string]*pin // by the object's first file
}

type pin struct {
	readers int
	dropped bool
}

func openFiles(path string) (*files, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	dir, err := os.Open(path)
	return &files{
		dir: dir, boot: rand.Text()[:10] + "-", pins: map[string]*pin{},
		syncs: make(chan struct{}, maxSyncs), spares: make(chan string, maxSpares),
	}, err
}

func (f *files) close() error {
	f.background.Wait()
	return f.dir.Close()
}

func (f *files) path(name string) string { return filepath.Join(f.dir.Name(), name) }

// create returns an empty file, and its number if its name is not durable yet.
func (f *files) create() (file *os.File, number int64, err error) {
	select {
	case name := <-f.spares:
		file, err = os.OpenFile(f.path(name), os.O_WRONLY, 0)
		return file, 0, err
	default:
	}
	f.naming.Lock()
	defer f.naming.Unlock()
	number = f.made.Load() + 1
	file, err = os.OpenFile(f.path(f.boot+strconv.FormatInt(number, 10)), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	f.made.Store(number)
	return file, number, err
}

// sync makes a file and its name durable. One sync of the folder serves all the files before it.
func (f *files) sync(file *os.File, number int64) error {
	f.syncs <- struct{}{}
	err := file.Sync()
	<-f.syncs
	if err != nil || number == 0 {
		return err
	}
	f.dirSyncs.Lock()
	defer f.dirSyncs.Unlock()
	if made := f.made.Load(); number > f.dirSynced {
		if err = f.dir.Sync(); err == nil {
			f.dirSynced = made
		}
	}
	return err
}

// bodyName tells a body from whatever else somebody keeps in the folder.
var bodyName = regexp.MustCompile(`^[A-Z2-7]{10}-[0-9]+$`)

// sweep removes the files of earlier boots that are not named.
func (f *files) sweep(named map[string]bool) {
	entries, _ := os.ReadDir(f.dir.Name()) // what is missed now is swept at the next boot
	for _, entry := range entries {
		if name := entry.Name(); bodyName.MatchString(name) && !named[name] && !strings.HasPrefix(name, f.boot) {
			os.Remove(f.path(name))
		}
	}
}

// pinName identifies an object's files. Only a last piece can be inline, so an object whose
// first piece has no file has none.
func pinName(o Object) string {
	if len(o.Pieces) == 0 {
		return ""
	}
	return o.Pieces[0].File
}

func (f *files) pin(o Object) {
	f.mu.Lock()
	defer f.mu.Unlock()
	name := pinName(o)
	if f.pins[name] == nil {
		f.pins[name] = &pin{}
	}
	f.pins[name].readers++
}

func (f *files) unpin(o Object) {
	f.mu.Lock()
	defer f.mu.Unlock()
	p := f.pins[pinName(o)]
	p.readers--
	if p.readers > 0 {
		return
	}
	delete(f.pins, pinName(o))
	if p.dropped {
		f.recycleSoon([]Object{o})
	}
}

// drop frees the files of records that have left the index, once nobody reads them.
func (f *files) drop(dropped []Object) {
	// Each turn at the lock holds up all readers, and a small object that is overwritten has no file.
	if !slices.ContainsFunc(dropped, func(o Object) bool { return pinName(o) != "" }) {
		return
	}
	f.lookups.Lock()
	defer f.lookups.Unlock()
	f.mu.Lock()
	defer f.mu.Unlock()
	var unread []Object
	for _, o := range dropped {
		if p := f.pins[pinName(o)]; p != nil {
			p.dropped = true
		} else {
			unread = append(unread, o)
		}
	}
	f.recycleSoon(unread)
}

func (f *files) recycleSoon(objects []Object) {
	f.background.Go(func() {
		for _, o := range objects {
			for _, piece := range o.Pieces {
				f.recycle(piece)
			}
		}
	})
}

func (f *files) recycle(piece Piece) {
	if piece.File != "" && os.Truncate(f.path(piece.File), 0) == nil {
		select {
		case f.spares <- piece.File:
			return
		default:
		}
	}
	f.remove(piece)
}

func (f *files) remove(piece Piece) {
	if piece.File != "" {
		os.Remove(f.path(piece.File)) // on failure the next boot sweeps it
	}
}

// Draft receives a body. Call Finish or Discard.
type Draft struct {
	files   *files
	piece   Piece
	file    *os.File
	number  int64
	flushed int64
}

// NewDraft starts a body of the given size.
func (d *Disk) NewDraft(size int64) (*Draft, error) {
	draft := &Draft{files: d.files}
	if size <= maxInline {
		return draft, nil
	}
	var err error
	if draft.file, draft.number, err = d.files.create(); err != nil {
		return nil, err
	}
	draft.piece.File = filepath.Base(draft.file.Name())
	return draft, nil
}

// Write implements io.Writer.
func (d *Draft) Write(p []byte) (int, error) {
	d.piece.Size += int64(len(p))
	if d.file == nil {
		d.piece.Data = append(d.piece.Data, p...)
		return len(p), nil
	}
	n, err := d.file.Write(p)
	if whole := d.piece.Size / writeBack * writeBack; whole > d.flushed {
		// Only a hint: Finish's sync is what counts.
		_ = unix.SyncFileRange(int(d.file.Fd()), d.flushed, whole-d.flushed, unix.SYNC_FILE_RANGE_WRITE)
		d.flushed = whole
	}
	return n, err
}

// Finish makes the body durable. The piece must then go to Put or PutPart.
func (d *Draft) Finish() (Piece, error) {
	if d.file == nil {
		return d.piece, nil
	}
	err := errors.Join(d.files.sync(d.file, d.number), d.file.Close())
	if err != nil {
		d.files.remove(d.piece)
	}
	return d.piece, err
}

// Discard forgets the body.
func (d *Draft) Discard() {
	if d.file != nil {
		d.file.Close()
		d.files.remove(d.piece)
	}
}

// Reading is an object held open. It must be closed.
type Reading struct {
	Object
	files *files
}

// Close lets the object's files go.
func (r *Reading) Close() { r.files.unpin(r.Object) }

// Each calls send for every run of bytes in the range, in order. A run's source is a plain
// file, set at the run's first byte, so that the kernel can send it without a copy.
func (r *Reading) Each(offset, length int64, send func(source io.Reader, n int64) error) error {
	for _, piece := range r.Pieces {
		if n := min(length, piece.Size-offset); n > 0 {
			if err := r.sendPiece(piece, offset, n, send); err != nil {
				return err
			}
			length -= n
		}
		offset = max(0, offset-piece.Size)
	}
	return nil
}

func (r *Reading) sendPiece(piece Piece, offset, n int64, send func(io.Reader, int64) error) error {
	if piece.File == "" {
		return send(bytes.NewReader(piece.Data[offset:]), n)
	}
	file, err := os.Open(r.files.path(piece.File))
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := file.Seek(offset, io.SeekStart); err != nil {
		return err
	}
	return send(file, n)
}
