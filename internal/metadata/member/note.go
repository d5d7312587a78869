package member

// Each member keeps a note of the last entry that it saw applied, by which package lineage knows a bucket with another
// history. The members tell each other their notes, and one is enough:
//
//   - No epoch is founded in a bucket that lacks the store of a note.
//   - A rebuild does not end unless the bucket extends each note (see Notes).
//   - A member that comes too late for that, and finds a catalog serving without its entry, exits.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/identity"
	"mayfly/internal/metadata/identity/lineage"
	"mayfly/internal/metadata/recovery/rebuild"
)

const (
	noteEvery = 500 * time.Millisecond
	// restoresEvery is how soon the notes count again after a restore was recorded beside a catalog that serves.
	restoresEvery = time.Minute
)

func rollbackError(n lineage.Note, fact string) error {
	return fmt.Errorf("member %s has seen store %s up to entry %d, but %s: put the right bucket back, or see mayfly restore --help",
		n.Member, n.Store, n.Number, fact)
}

// hearNotes remembers the others' notes, so that a rebuild does not get past one while its member is silent.
func (m *Member) hearNotes(others []Status) {
	for _, s := range others {
		m.heardNotes.Store(s.Name, s.Note)
	}
}

// notesWith returns the notes of this member and its peers, the furthest first.
func (m *Member) notesWith(own *lineage.Note) []lineage.Note {
	notes := own.Each()
	m.heardNotes.Range(func(_, n any) bool {
		notes = append(notes, n.(*lineage.Note).Each()...)
		return true
	})
	slices.SortFunc(notes, func(a, b lineage.Note) int {
		return cmp.Or(cmp.Compare(b.Number, a.Number), cmp.Compare(a.Member, b.Member))
	})
	return notes
}

func (m *Member) restores(epochs identity.Epochs) lineage.Restores {
	return lineage.Restores{Bucket: m.bucket(), Listed: epochs.Restores, Majority: quorum(len(m.cfg.Members))}
}

// checkNotedStore fails unless every note is of the store that the bucket holds.
func (m *Member) checkNotedStore(notes []lineage.Note, id string) error {
	for _, n := range notes {
		if n.Store != id {
			found := m.cfg.Store
			found.ID = id
			return rollbackError(n, fmt.Sprintf("it is not in %v", found))
		}
	}
	return nil
}

// Notes returns what the members have noted of the store's history. Config.Rebuild must reach each of these entries.
func (m *Member) Notes(ctx context.Context) ([]rebuild.Noted, error) {
	l := m.incarnation.Load()
	s := l.running()
	if s == nil {
		return nil, errStopped
	}
	epochs, err := m.readEpochs(ctx)
	if err != nil {
		return nil, err
	}
	r, err := l.review(ctx, s, epochs, epochs.Last.Store)
	if err != nil {
		return nil, err
	}
	return r.noted, m.checkNotedStore(r.inForce, epochs.Last.Store)
}

// review is how a bucket compares with the members' notes.
type review struct {
	inForce []lineage.Note
	noted   []rebuild.Noted // of the same notes
	member  string          // that has made it
	head    catalog.Head    // as it was afterwards
}

// review compares the bucket, which holds that store, with the notes. Unless this member's objects, it lets that follow the catalog.
func (l *incarnation) review(ctx context.Context, s *server, epochs identity.Epochs, store string) (r review, err error) {
	m := l.member
	m.pollPeers(ctx)
	own := m.notebook.Note()
	notes, restores := m.notesWith(own), m.restores(epochs)
	if restores.Founders, err = identity.FoundersOf(ctx, m.bucket(), l.epoch); err != nil {
		return r, err
	}
	if r.inForce, err = restores.Use(ctx, notes); err != nil {
		return r, err
	}
	blank := lineage.Note{Member: m.cfg.Name, Store: store, Epoch: l.epoch, Founders: restores.Founders, Restores: restores.Known(notes)}
	unvouched, err := lineage.Unvouched(ctx, m.bucket(), r.inForce, restores.Majority)
	if err != nil {
		return r, err
	}
	var requests errgroup.Group
	r.noted = make([]rebuild.Noted, len(r.inForce))
	for i, n := range r.inForce {
		requests.Go(func() error {
			// Where this epoch goes on is compared with the notes by its rebuild, and by objection.
			parting, err := n.Parting(ctx, m.bucket(), min(epochs.Opened, max(n.Epoch, l.epoch-1)))
			r.noted[i] = rebuild.Noted{Member: n.Member, Number: n.Number, Hash: n.Hash, Parting: cmp.Or(parting, unvouched), Claims: n.Claims.Intents}
			return err
		})
	}
	if err := requests.Wait(); err != nil {
		return r, err
	}
	// This read shows that the catalog was alive after the restores were listed. Without it, a member that was paused
	// would note a history that has been given up since, along with the very restore that should void the note.
	if r.head, err = catalog.New(s.records).Head(ctx); err != nil {
		return r, err
	}
	r.member = m.cfg.Name
	if r.objection(store) == nil {
		isOwn := func(n lineage.Note) bool { return n.Member == r.member && own != nil && n.Opening == own.Opening }
		l.successor.Store(&lineage.Successor{Blank: blank, GivenUp: !slices.ContainsFunc(r.inForce, isOwn)})
		l.see(r.head)
	}
	return r, nil
}

// objection is that of this member's notes to a catalog of the store, if it has one.
func (r review) objection(store string) error {
	for i, n := range r.inForce {
		switch parting := r.noted[i].Parting; {
		case n.Member != r.member, n.Opening == r.head.Opening:
		case n.Store != store, r.head.Ready && n.LackedBy(r.head.Opening):
			return rollbackError(n, fmt.Sprintf("the other members serve store %s as it was at entry %d", store, r.head.Opening.Number))
		case parting != "":
			return rollbackError(n, "the other members serve a bucket with another history, for "+parting)
		}
	}
	return nil
}

// see is called before a head is acknowledged or read.
func (l *incarnation) see(head catalog.Head) { l.member.notebook.See(head, l.successor.Load()) }

// keepNote reviews the bucket as soon as this member votes, again when the catalog serves, and then whenever a restore is recorded.
func (l *incarnation) keepNote(ctx context.Context, s *server) {
	client := s.localClient()
	defer client.Close()
	store, known := awaitStore(ctx, client)
	var reviewed *identity.Epochs // beside the catalog that serves
	for pause := noteEvery; known; known = sleep.For(ctx, pause) {
		pause = noteEvery
		// The head comes first, so that the listing has any restore that let the catalog open.
		head, err := catalog.New(s.records).Head(ctx)
		if err != nil || !head.Ready && l.successor.Load() != nil {
			continue
		}
		epochs, err := identity.ListEpochs(ctx, l.member.bucket())
		if err == nil && (reviewed == nil || !slices.Equal(epochs.Restores, reviewed.Restores)) {
			err = l.reviewAsVoter(ctx, s, epochs, store.ID, head.Ready)
		}
		if err == nil && head.Ready {
			reviewed = &epochs
			pause = restoresEvery
			_ = l.member.restores(epochs).DropCalledOff(ctx, head) // or else in the next round
		}
	}
}

func (l *incarnation) reviewAsVoter(ctx context.Context, s *server, epochs identity.Epochs, store string, serves bool) error {
	r, err := l.review(ctx, s, epochs, store)
	if err != nil || !serves {
		return err
	}
	if objection := r.objection(store); objection != nil {
		l.member.fail(objection)
		return objection
	}
	l.member.heardNotes.Clear() // this member's own note now stands for them
	return nil
}

// saveNotes saves the note now and then, and at once when it passes to another catalog.
func (m *Member) saveNotes(ctx context.Context) {
	for failing := false; ctx.Err() == nil; {
		select {
		case <-m.notebook.Begun:
		case <-time.After(noteEvery):
		case <-ctx.Done():
		}
		err := m.notebook.Save()
		if err != nil && !failing {
			m.cfg.Logger.Warn("cannot note the store's history", "error", err)
		}
		if failing = err != nil; failing {
			sleep.For(ctx, noteEvery)
		}
	}
}
