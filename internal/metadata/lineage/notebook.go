package lineage

// A member keeps its note in two files:
//
//   - "history" is replaced whole and synced, in the background, so a power failure leaves the old note or the new one.
//   - "history.latest" is overwritten in place before an entry is acknowledged or read, so the end of the process, however
//     sudden, loses nothing. It is not synced, and counts only as a continuation of the first: an operator who removes
//     that, or puts an old one back, need not know of the second.

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/pkg/v3/ioutil"

	"mayfly/internal/metadata/catalog"
)

const latestSuffix = ".latest"

// Notebook holds one member's note. It is safe for concurrent use.
type Notebook struct {
	path string
	note atomic.Pointer[Note]
	// Begun has a value once the note is of another catalog than the saved one.
	Begun chan struct{}

	saving  sync.Mutex
	mu      sync.Mutex // is held while the latest note is written, but not while one is saved
	saved   *Note
	latest  *os.File
	failure error // of the last write to latest
}

// latestNote is the content of the second file.
type latestNote struct {
	Note
	// After is the opening in the first file, when this one was written. It is zero if there was none.
	After catalog.Opening `json:"after"`
}

// NewNotebook returns an empty notebook for a member's directory.
func NewNotebook(dir string) *Notebook {
	return &Notebook{path: filepath.Join(dir, "history"), saved: new(Note), Begun: make(chan struct{}, 1)}
}

// Open takes up the note that an earlier process has left. A damaged one counts as none.
func (b *Notebook) Open(member string, logger *slog.Logger) (err error) {
	if err := readFile(b.path, b.saved); err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("this member's note of the store's history is damaged, and counts as none", "file", b.path, "error", err)
	}
	note := *b.saved
	var latest latestNote
	if readFile(b.path+latestSuffix, &latest) == nil && latest.continues(note) {
		note = latest.Note
	}
	if note.Store != "" {
		note.Member = member
		b.note.Store(&note)
	}
	b.latest, err = os.OpenFile(b.path+latestSuffix, os.O_WRONLY|os.O_CREATE, 0o600)
	return err
}

func (l latestNote) continues(saved Note) bool {
	if l.Opening == saved.Opening {
		return l.Number >= saved.Number
	}
	return l.After == saved.Opening
}

// Close saves the note.
func (b *Notebook) Close() error { return errors.Join(b.Save(), b.latest.Close()) }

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
	note, moved := moveOn(b.note.Load(), head, next)
	if !moved {
		return
	}
	b.note.Store(&note)
	_, b.failure = b.latest.WriteAt(marshal(latestNote{note, b.saved.Opening}), 0)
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
		moved = true
	default:
		return note, false
	}
	if moved {
		note.Opening = head.Opening
		note.Number, note.Hash = head.Number, head.Hash
	}
	if last != nil && next != nil {
		note.Epoch, note.Founders = next.Blank.Epoch, next.Blank.Founders
		note.Restores = union(last.Restores, next.Blank.Restores)
		moved = moved || note.Epoch != last.Epoch || len(note.Restores) > len(last.Restores)
	}
	return note, moved
}

// Save makes the note outlast a power failure. It also reports if See could not write it.
func (b *Notebook) Save() error {
	b.saving.Lock()
	defer b.saving.Unlock()
	b.mu.Lock()
	note, saved, failure := b.note.Load(), b.saved, b.failure
	b.mu.Unlock()
	if note == nil || note == saved {
		return nil
	}
	draft := b.path + ".new"
	if err := ioutil.WriteAndSyncFile(draft, marshal(note), 0o600); err != nil {
		return err
	}
	if err := os.Rename(draft, b.path); err != nil {
		return err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.saved = note
	_, b.failure = b.latest.WriteAt(marshal(latestNote{*b.note.Load(), note.Opening}), 0)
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
