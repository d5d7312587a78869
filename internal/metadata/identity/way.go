package identity

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"mayfly/internal/backing"
)

// Way is one node's way to the bucket. The first store that it finds there is the node's for life.
// While the address leads to none, or to another, every request fails with backing.ErrNotOurs.
type Way struct {
	// Bucket carries all of the node's requests.
	Bucket backing.Bucket
	// Bare is Bucket without its guard, for the functions of package backing that need that.
	Bare backing.Bucket

	at          Store
	exit        func(error)
	known       atomic.Pointer[sighted]
	labelled    atomic.Bool
	listsLabels atomic.Bool
}

// sighted is a store's id, and an epoch record that has it.
type sighted struct{ id, key string }

// NewWay guards the bucket that at names. If it comes to hold another store, or is not the lab's
// though the flags say so, exit is told.
// If it holds none, the node stays: were its members to restart, they would open a new store there.
func NewWay(bare backing.Bucket, at Store, exit func(error)) *Way {
	w := &Way{Bare: bare, at: at, exit: exit}
	w.Bucket = backing.WithGuard(bare, w.recognise)
	return w
}

// Trip returns how long the bucket has lately taken to answer.
func (w *Way) Trip() time.Duration { return backing.Trip(w.Bucket) }

func (w *Way) recognise(ctx context.Context, place int, server backing.Bucket) error {
	err := w.findStore(ctx, place, server)
	if errors.Is(err, backing.ErrNotTheLab) {
		w.exit(backing.ErrNotTheLab)
	}
	return err
}

func (w *Way) findStore(ctx context.Context, place int, server backing.Bucket) error {
	if place > 0 && !w.labelled.Load() {
		return nil
	}
	if place > 0 {
		return w.findLabel(ctx, place, server)
	}
	if known := w.known.Load(); known != nil {
		body, err := w.readKnown(ctx, known, server)
		if err != nil && !errors.Is(err, backing.ErrNotFound) {
			return err
		}
		var record EpochRecord
		if json.Unmarshal(body, &record) == nil && record.Store == known.id {
			return nil
		}
	}
	return w.readID(ctx, server)
}

// readKnown turns to the record's copy, for good, if the server answers for that but cannot read the record.
func (w *Way) readKnown(ctx context.Context, known *sighted, server backing.Bucket) ([]byte, error) {
	body, err := server.Get(ctx, known.key)
	if err == nil || errors.Is(err, backing.ErrNotFound) || errors.Is(err, backing.ErrStalled) || !backing.MayBeDamage(ctx, err) {
		return body, err
	}
	other := &sighted{known.id, known.key + openedSuffix}
	body, otherErr := server.Get(ctx, other.key)
	if otherErr != nil {
		return nil, err
	}
	w.known.CompareAndSwap(known, other)
	return body, nil
}

func (w *Way) readID(ctx context.Context, server backing.Bucket) error {
	known := w.known.Load()
	epochs, err := ReadEpochs(ctx, server)
	found := &sighted{epochs.Last.Store, epochs.lastKey}
	switch {
	case err != nil:
		return err
	case found.id == "" && known == nil:
		return nil // no store has been founded yet
	case found.id == "":
		return fmt.Errorf("%w: %v has nothing under %s any more: is its disk mounted?", backing.ErrNotOurs, w.named(known.id), epochPrefix)
	}
	w.known.CompareAndSwap(nil, found)
	if id := w.known.Load().id; id != found.id {
		w.exit(fmt.Errorf("%w: this node belongs to %v, but that address now leads to store %s", ErrMismatch, w.named(id), found.id))
		return fmt.Errorf("%w: it holds store %s", backing.ErrNotOurs, found.id)
	}
	w.known.Store(found)
	return nil
}

func (w *Way) named(id string) Store {
	store := w.at
	store.ID = id
	return store
}

// labelKey marks a server as one of the store's. Only the first has epoch records.
func labelKey(id string, place int) string { return fmt.Sprintf("probe/server-%s-%d", id, place) }

func (w *Way) labelKey(place int) string { return labelKey(w.known.Load().id, place) }

func (w *Way) findLabel(ctx context.Context, place int, server backing.Bucket) error {
	err := w.seeLabel(ctx, place, server)
	if errors.Is(err, backing.ErrNotFound) {
		return fmt.Errorf("%w: server %d of %v lacks %s: is its disk mounted?", backing.ErrNotOurs, place+1, w.at, w.labelKey(place))
	}
	return err
}

// seeLabel turns to listing, for good, if a server has a label but cannot read it. Its bytes mean nothing.
func (w *Way) seeLabel(ctx context.Context, place int, server backing.Bucket) error {
	key := w.labelKey(place)
	if w.listsLabels.Load() {
		return findListed(ctx, server, key)
	}
	_, err := server.Get(ctx, key)
	if err == nil || errors.Is(err, backing.ErrNotFound) || !backing.MayBeDamage(ctx, err) {
		return err
	}
	if err := findListed(ctx, server, key); err != nil {
		return err
	}
	if _, err := server.Get(ctx, key); err != nil { // or else it was a passing fault of the server
		w.listsLabels.Store(true)
	}
	return nil
}

func findListed(ctx context.Context, server backing.Bucket, key string) error {
	_, listed, err := backing.Find(ctx, server, key)
	if err == nil && !listed {
		return backing.ErrNotFound
	}
	return err
}

// Label extends the guard to every server of several. A gateway calls it once it has proved
// that they are the catalog's. The first server is labelled last, and then none is ever again.
func (w *Way) Label(ctx context.Context) error {
	servers := backing.Servers(w.Bucket)
	if len(servers) == 1 {
		return nil
	}
	err := w.seeLabel(ctx, 0, servers[0])
	if errors.Is(err, backing.ErrNotFound) {
		err = w.writeLabels(ctx, servers)
	}
	if err != nil {
		return err
	}
	w.labelled.Store(true)
	for _, server := range servers[1:] {
		// A server without its label is refused from here on. The others can still be used.
		if err := backing.CheckAgain(ctx, server); err != nil && !errors.Is(err, backing.ErrNotOurs) {
			return err
		}
	}
	return nil
}

func (w *Way) writeLabels(ctx context.Context, servers []backing.Bucket) error {
	for place := len(servers) - 1; place >= 0; place-- {
		if err := servers[place].Put(ctx, w.labelKey(place), backing.AnyEncryption, []byte("This server is part of a store.\n")); err != nil {
			return err
		}
	}
	return nil
}
