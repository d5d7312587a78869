package tables

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"mayfly/internal/metadata/catalog"
)

// History is how long a state should stay readable after the next batch, and after each scan of it.
// Upkeep may list the whole log between its snapshot and its first scan.
const History = 5 * time.Minute

// ErrNotKept means that this member does not have the state at a revision. Another one may.
var ErrNotKept = errors.New("the catalog's state at that revision is no longer kept")

// view is the state after one batch.
type view struct {
	Position
	front    front
	snapshot *pebble.Snapshot
	made     time.Time
	scanned  atomic.Pointer[time.Time]
	// inMidScan says that upkeep has read one page of a range, and will be back for the next.
	inMidScan atomic.Bool
}

// views holds a snapshot for every recent batch. A listing that began on one member can
// therefore go on at another, and nobody has to say that it has ended.
type views struct {
	mu   sync.RWMutex
	kept []*view // by revision
}

func (vs *views) add(v *view) {
	v.made = time.Now()
	vs.mu.Lock()
	defer vs.mu.Unlock()
	vs.kept = append(vs.kept, v)
}

// Latest returns the position of the last batch, and the head that it left.
func (vs *views) Latest() (at Position, head []byte) {
	v := vs.latest()
	return v.Position, v.front.get(catalog.HeadKey)
}

func (vs *views) latest() *view {
	vs.mu.RLock()
	defer vs.mu.RUnlock()
	return vs.kept[len(vs.kept)-1]
}

// Oldest returns the position of the oldest state that is kept. Only what was deleted up to there can be reclaimed.
func (vs *views) Oldest() Position {
	vs.mu.RLock()
	defer vs.mu.RUnlock()
	return vs.kept[0].Position
}

// iterate holds the lock only to make the iterator, which may outlive its snapshot.
func (vs *views) iterate(ctx context.Context, revision int64, o *pebble.IterOptions) (*pebble.Iterator, *view, error) {
	vs.mu.RLock()
	defer vs.mu.RUnlock()
	v := vs.kept[len(vs.kept)-1]
	if revision != 0 {
		i, found := slices.BinarySearchFunc(vs.kept, revision, func(v *view, r int64) int { return cmp.Compare(v.Revision, r) })
		if !found {
			return nil, nil, ErrNotKept
		}
		v = vs.kept[i]
		v.scanned.Store(new(time.Now()))
	}
	records, err := v.snapshot.NewIterWithContext(ctx, o)
	return records, v, err
}

func (vs *views) forget(age time.Duration) {
	for _, v := range vs.takeOlder(age) {
		v.snapshot.Close()
	}
}

func (vs *views) takeOlder(age time.Duration) (taken []*view) {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	var spared []*view
	old := 0
	for ; old+1 < len(vs.kept) && time.Since(vs.kept[old+1].made) > age; old++ {
		v := vs.kept[old]
		if scanned := v.scanned.Load(); scanned != nil && (time.Since(*scanned) <= age || v.inMidScan.Load() && time.Since(*scanned) <= History) {
			spared = append(spared, v)
		} else {
			taken = append(taken, v)
		}
	}
	vs.kept = slices.Replace(vs.kept, 0, old, spared...)
	return taken
}

func (vs *views) closeAll() {
	for _, v := range vs.kept {
		v.snapshot.Close()
	}
}
