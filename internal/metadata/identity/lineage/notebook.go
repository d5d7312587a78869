package lineage

// A member keeps its note in two files:
//
//   - "history" is replaced whole and synced, in the background, so a power failure leaves the old note or the new one.
//   - "history.latest" is overwritten in place, which is quick enough for every batch. It counts only as a continuation
//     of the first: an operator who removes that, or puts an old one back, need not know of the second.
//
// The second has three slots, of which the last to be written counts. See writes slot 0 before an entry is read, so the
// end of the process loses nothing. Sync writes slots 1 and 2 in turn before an entry is acknowledged, so a power
// failure can tear only a slot on which no answer rests yet.

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/pkg/v3/ioutil"

	"mayfly/internal/metadata/catalog"
)

const (
	latestSuffix = ".latest"
	draftSuffix  = ".new"
	// slotSize keeps the slots on different pages, and holds a note that lists the claims of two catalogs, and 200 restores.
	slotSize = 64 << 10
)

// Notebook holds one member's note. It is safe for concurrent use.
type Notebook struct {
	path string
	note atomic.Pointer[Note]
	// Begun has a value once the note is of another catalog than the saved one.
	Begun chan struct{}
	// SyncFile syncs the second file. A test may put a faulty disk in its place, before Open.
	SyncFile func(*os.File) error

	saving  sync.Mutex
	mu      sync.Mutex // is held while the latest note is written, but not while one is saved
	saved   *Note
	latest  *os.File
	writes  uint64 // to latest, by any process
	failure error  // of a write to latest since the last Save

	// syncing has a value while a sync runs, and guards syncs.
	syncing chan struct{}
	syncs   int64
	changes atomic.Uint64 // of the note
	synced  atomic.Uint64 // how many of those the last sync has covered
}

// latestNote is one slot of the second file.
type latestNote struct {
	Note
	// After is the opening in the first file, when this one was written. It is zero if there was none.
	After catalog.Opening `json:"after"`
	// Write counts the writes to the file.
	Write uint64 `json:"write"`
}

// NewNotebook returns an empty notebook for a member's directory.
func NewNotebook(dir string) *Notebook {
	return &Notebook{
		path: filepath.Join(dir, "history"), saved: new(Note), Begun: make(chan struct{}, 1),
		syncing: make(chan struct{}, 1), SyncFile: fileutil.Fdatasync,
	}
}

// CheckOwn fails if a file that the notebook would overwrite holds anything but a note.
func (b *Notebook) CheckOwn() error {
	for _, path := range []string{b.path, b.path + draftSuffix, b.path + latestSuffix} {
		info, err := os.Lstat(path)
		if err != nil || info.Size() == 0 || readFile(path, new(Note)) == nil || readLatest(path).Write > 0 {
			continue
		}
		return fmt.Errorf("%s is not a member's note, and would be overwritten", path)
	}
	return nil
}

// Open takes up the note that an earlier process has left. A damaged one counts as none.
func (b *Notebook) Open(member string, logger *slog.Logger) (err error) {
	if err := readFile(b.path, b.saved); err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("this member's note of the store's history is damaged, and counts as none", "file", b.path, "error", err)
	}
	note := *b.saved
	latest := readLatest(b.path + latestSuffix)
	b.writes = latest.Write
	if latest.continues(note) {
		note = latest.Note
	}
	if note.Store != "" {
		note.Member = member
		b.note.Store(&note)
		b.changes.Add(1) // that process may not have synced it
	}
	b.latest, err = os.OpenFile(b.path+latestSuffix, os.O_WRONLY|os.O_CREATE, 0o600)
	if err == nil {
		_ = fileutil.Preallocate(b.latest, 3*slotSize, false) // so that deletes go on when the disk is full; Sync fails if it already is
	}
	return err
}

// readLatest returns the zero value if no slot is sound.
func readLatest(path string) (latest latestNote) {
	data, _ := os.ReadFile(path) // a damaged note counts as none
	for slot := range slices.Chunk(data, slotSize) {
		var l latestNote
		if parse(slot, &l) == nil && l.Write > latest.Write {
			latest = l
		}
	}
	return latest
}

func (l latestNote) continues(saved Note) bool {
	if l.Opening == saved.Opening {
		return l.Number >= saved.Number
	}
	return l.After == saved.Opening
}

// Close saves the note.
func (b *Notebook) Close() error {
	b.syncing <- struct{}{} // for good, since a sync must not meet a closed file
	return errors.Join(b.Save(), b.latest.Close())
}

// Note returns nil if there is none. It never waits for the disk.
func (b *Notebook) Note() *Note { return b.note.Load() }

// Successor is a catalog whose bucket has been found to extend the member's note, so that the note may pass on to it.
type Successor struct {
	// Blank has all that a head does not say.
	Blank Note
	// GivenUp says that a restore has voided the note instead.
	GivenUp bool
}

// See moves the note on to a head. Unless that is of the noted catalog, it must be of next, which is nil while there is none.
func (b *Notebook) See(head catalog.Head, next *Successor) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if note, moved := moveOn(b.note.Load(), head, next); moved {
		b.replace(note)
	}
}

// SeeLater keeps a note beside that of an earlier catalog, which must exist: see Note.Later.
func (b *Notebook) SeeLater(later Note) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if note := *b.note.Load(); note.Opening != later.Opening && !note.Has(later.Opening, later.Number) {
		later.Time = time.Now().UnixMilli()
		later.Claims = note.claimsOf(later.Opening)
		note.Later = &later
		b.replace(note)
	}
}

// Claim adds claims to the note of the catalog with that opening. It reports whether the notebook has such a note.
func (b *Notebook) Claim(o catalog.Opening, claims Claims) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	last := b.note.Load()
	if last == nil {
		return false
	}
	note := *last
	switch {
	case note.Opening == o:
		note.Claims = note.Claims.With(claims)
	case note.Later != nil && note.Later.Opening == o:
		note.Later = new(*note.Later)
		note.Later.Claims = note.Later.Claims.With(claims)
	default:
		return false
	}
	b.replace(note)
	return true
}

// replace needs b.mu.
func (b *Notebook) replace(note Note) {
	b.note.Store(&note)
	b.changes.Add(1)
	_ = b.writeSlot(0)
	if note.Opening != b.saved.Opening {
		select {
		case b.Begun <- struct{}{}:
		default:
		}
	}
}

func moveOn(last *Note, head catalog.Head, next *Successor) (note Note, moved bool) {
	switch {
	case !head.Ready:
		return note, false
	case last != nil && last.Opening == head.Opening:
		note = *last
		moved = head.Number > last.Number
	case next != nil && (last == nil || next.GivenUp || !last.LackedBy(head.Opening)):
		note = next.Blank
		note.Claims = last.claimsOf(head.Opening)
		moved = true
		if last.Has(head.Opening, head.Number) {
			head.Number, head.Hash = last.Later.Number, last.Later.Hash
		}
	default:
		return note, false
	}
	if moved {
		note.Opening = head.Opening
		note.Number, note.Hash = head.Number, head.Hash
		note.Time = time.Now().UnixMilli()
	}
	if last != nil && next != nil {
		note.Epoch, note.Founders = next.Blank.Epoch, next.Blank.Founders
		note.Restores = union(last.Restores, next.Blank.Restores)
		moved = moved || note.Epoch != last.Epoch || len(note.Restores) > len(last.Restores)
	}
	return note, moved
}

// writeSlot needs b.mu. Save too reports its failure.
func (b *Notebook) writeSlot(slot int64) error {
	b.writes++
	_, err := b.latest.WriteAt(marshal(latestNote{*b.note.Load(), b.saved.Opening, b.writes}), slot*slotSize)
	b.failure = cmp.Or(b.failure, err)
	return err
}

// Sync makes all that the notebook has been told outlast a power failure, or fails. Callers share one sync.
func (b *Notebook) Sync(ctx context.Context) error {
	wanted := b.changes.Load()
	if b.synced.Load() >= wanted {
		return nil
	}
	ended := make(chan error, 1)
	for turn := b.syncing; ; turn = nil {
		select {
		case turn <- struct{}{}:
			go func() { ended <- b.syncUpTo(wanted) }()
		case err := <-ended:
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// syncUpTo takes the same slot again after a failure, since the last answer rests on the other.
func (b *Notebook) syncUpTo(wanted uint64) error {
	defer func() { <-b.syncing }()
	if b.synced.Load() >= wanted {
		return nil
	}
	b.mu.Lock()
	changes := b.changes.Load()
	err := b.writeSlot(1 + b.syncs%2)
	b.mu.Unlock()
	if err == nil {
		err = b.SyncFile(b.latest)
	}
	if err == nil && b.syncs == 0 { // Open may have created the file
		err = b.syncDir()
	}
	if err != nil {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.failure = err
		return err
	}
	b.syncs++
	b.synced.Store(changes)
	return nil
}

func (b *Notebook) syncDir() error {
	dir, err := os.Open(filepath.Dir(b.path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// Save replaces the first file. It also reports if the second could not be written.
func (b *Notebook) Save() error {
	b.saving.Lock()
	defer b.saving.Unlock()
	b.mu.Lock()
	note, saved, failure := b.note.Load(), b.saved, b.failure
	b.failure = nil
	b.mu.Unlock()
	if note == nil || note == saved {
		return failure
	}
	draft := b.path + draftSuffix
	if err := ioutil.WriteAndSyncFile(draft, marshal(note), 0o600); err != nil {
		return err
	}
	if err := os.Rename(draft, b.path); err != nil {
		return err
	}
	if note.Opening != saved.Opening { // the slots are about to name this one
		failure = errors.Join(failure, b.syncDir())
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.saved = note
	_ = b.writeSlot(0)
	return failure
}

func marshal(note any) []byte {
	fields, _ := json.Marshal(note) // only numbers and strings
	return withChecksum(fields)
}

func withChecksum(fields []byte) []byte {
	return fmt.Appendf(nil, "%s\n%08x\n", fields, crc32.ChecksumIEEE(fields))
}

// parse ignores what follows the checksum, which is left of a longer note.
func parse(data []byte, note any) error {
	fields, _, _ := bytes.Cut(data, []byte("\n"))
	if !bytes.HasPrefix(data, withChecksum(fields)) {
		return errors.New("it fails its checksum")
	}
	return json.Unmarshal(fields, note)
}

func readFile(path string, note any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return parse(data, note)
}
