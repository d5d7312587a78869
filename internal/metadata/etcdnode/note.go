package etcdnode

// A bucket that was emptied, or put back to an earlier state, looks whole. Only somebody who saw the later
// state can tell, so each member keeps one small file across its restarts: a note of the store's id,
// and of the last entry that it saw applied. The members tell each other their notes, and one is enough:
//
//   - No epoch is founded in a bucket that lacks the store of a note.
//   - A rebuild does not end before it has reached the entry of each note (see Notes).
//   - A member that comes too late for that, and finds a catalog serving without its entry, exits.
//
// A note never makes anything count as saved. It only refuses, and only for what was once in the bucket. So a
// disk that is old, empty or damaged can cost an alarm, but cannot raise a false one.
//
// The operator gives a history up by recording a restore in the bucket (identity.RecordRestore). That voids
// the notes that were written before it, also those on a disk that comes back much later.
// See journal/members-note.md.

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"go.etcd.io/etcd/pkg/v3/ioutil"

	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/identity"
)

const (
	noteEvery = 500 * time.Millisecond
	// restoresEvery is how soon the notes count again after a restore was recorded beside a catalog that serves.
	restoresEvery = time.Minute
)

// Note says that a store's log was applied up to an entry.
type Note struct {
	Member  string          `json:"member"`
	Store   string          `json:"store"`
	Number  uint64          `json:"entry"`
	Hash    catalog.Hash    `json:"hash"`
	Opening catalog.Opening `json:"opening"` // of the catalog that showed it
	// Restores are those that had been recorded by then.
	Restores []string `json:"restores,omitempty"`
}

// voidedBy reports whether one of a bucket's restores was recorded after the note was written.
func (n Note) voidedBy(restores []string) bool {
	return slices.ContainsFunc(restores, func(r string) bool { return !slices.Contains(n.Restores, r) })
}

// lackedBy reports whether the catalog that next describes was built without the noted entry.
func (n Note) lackedBy(next Note) bool {
	return n.Store != next.Store || next.Opening.Lacks(catalog.Sighting{Opening: n.Opening, Number: n.Number})
}

func (n Note) rollbackError(fact string) error {
	return fmt.Errorf("member %s has seen store %s up to entry %d, but %s: put the right bucket back, or see mayfly restore --help",
		n.Member, n.Store, n.Number, fact)
}

func (n Note) marshal() []byte {
	fields, _ := json.Marshal(n) // only numbers and strings
	return withChecksum(fields)
}

func withChecksum(fields []byte) []byte {
	return fmt.Appendf(nil, "%s\n%08x\n", fields, crc32.ChecksumIEEE(fields))
}

func parseNote(data []byte) (n Note, err error) {
	fields, _, _ := bytes.Cut(data, []byte("\n"))
	if !bytes.Equal(data, withChecksum(fields)) {
		return n, errors.New("it fails its checksum")
	}
	err = json.Unmarshal(fields, &n)
	return n, err
}

func (m *Member) notePath() string { return filepath.Join(m.cfg.Dir, "history") }

// loadNote takes up the note that an earlier process left.
func (m *Member) loadNote() {
	var n Note
	data, err := os.ReadFile(m.notePath())
	if err == nil {
		n, err = parseNote(data)
	}
	if err == nil {
		n.Member = m.cfg.Name
		m.note.Store(&n)
	} else if !errors.Is(err, fs.ErrNotExist) {
		m.cfg.Logger.Warn("this member's note of the store's history is damaged, and counts as none", "file", m.notePath(), "error", err)
	}
}

// saveNote leaves either the old note or the new one, whenever the power fails.
func (m *Member) saveNote(n Note) error {
	draft := m.notePath() + ".new"
	if err := ioutil.WriteAndSyncFile(draft, n.marshal(), 0o600); err != nil {
		return err
	}
	return os.Rename(draft, m.notePath())
}

// hearNotes remembers the others' notes, so that a rebuild does not get past one while its member is silent.
func (m *Member) hearNotes(others []Status) {
	for _, s := range others {
		m.heardNotes.Store(s.Name, s.Note)
	}
}

// notesInForce returns the notes of this member and its peers that no restore has voided, the furthest first.
func (m *Member) notesInForce(epochs identity.Epochs) (notes []Note) {
	add := func(n *Note) {
		if n != nil && !n.voidedBy(epochs.Restores) {
			notes = append(notes, *n)
		}
	}
	add(m.note.Load())
	m.heardNotes.Range(func(_, n any) bool {
		add(n.(*Note))
		return true
	})
	slices.SortFunc(notes, func(a, b Note) int { return cmp.Or(cmp.Compare(b.Number, a.Number), cmp.Compare(a.Member, b.Member)) })
	return notes
}

// checkNotedStore fails unless the bucket holds the store of every note.
func (m *Member) checkNotedStore(epochs identity.Epochs) error {
	for _, n := range m.notesInForce(epochs) {
		if n.Store != epochs.Last.Store {
			found := m.cfg.Store
			found.ID = epochs.Last.Store
			return n.rollbackError(fmt.Sprintf("it is not in %v", found))
		}
	}
	return nil
}

// Notes returns what the members have noted of the store's history. Config.Rebuild must reach each of these entries.
func (m *Member) Notes(ctx context.Context) ([]Note, error) {
	m.pollPeers(ctx)
	epochs, err := m.readEpochs(ctx)
	if err != nil {
		return nil, err
	}
	return m.notesInForce(epochs), m.checkNotedStore(epochs)
}

// keepNote follows the catalog's head for as long as this member votes.
func (l *incarnation) keepNote(ctx context.Context, s *server) {
	m := l.member
	client := s.localClient()
	defer client.Close()
	live := catalog.New(s.records)
	store, known := awaitStore(ctx, client)
	var restores []string
	var listed time.Time
	var saved []byte
	for ; known; known = sleep.For(ctx, noteEvery) {
		// The restores are read before the head. The other way round, a member that was paused in between
		// would write a note of a history that has been given up since, and that no restore voids.
		if time.Since(listed) > restoresEvery {
			if found, err := m.listRestores(ctx); err == nil {
				restores = found
				listed = time.Now()
			}
		}
		head, err := live.Head(ctx)
		if err != nil || !head.Ready || listed.IsZero() {
			continue
		}
		next := Note{Member: m.cfg.Name, Store: store.ID, Number: head.Number, Hash: head.Hash, Opening: head.Opening, Restores: restores}
		if last := m.note.Load(); last != nil && last.lackedBy(next) && !last.voidedBy(restores) {
			// The restore that let this catalog open may be younger than our listing.
			if now, err := m.listRestores(ctx); err == nil && !last.voidedBy(now) {
				m.fail(last.rollbackError(fmt.Sprintf("the other members serve %v as it was at entry %d", store, head.Opening.Number)))
			}
			listed = time.Time{}
			continue
		}
		m.note.Store(&next)
		m.heardNotes.Clear()
		if data := next.marshal(); !bytes.Equal(data, saved) {
			saved = data
			if err := m.saveNote(next); err != nil {
				l.logger.Warn("cannot note the store's history", "error", err)
			}
		}
	}
}

func (m *Member) listRestores(ctx context.Context) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	epochs, err := identity.ListEpochs(ctx, m.cfg.Bucket)
	return epochs.Restores, err
}
