package upkeep

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/history"
)

const watchEvery = time.Second

// Watchdog finds out when commits are stuck: they fail, and no entry is applied, although
// the catalog and the bucket both answer. Waiting will probably not mend that. An outage of
// either is not this, and is reported in other ways.
//
// It costs the bucket nothing while all is well. After a request has failed, here or (as the
// catalog tells) on another gateway, it tries a commit that changes nothing. While commits are
// stuck it goes on trying, so it notices a repair even if no client writes any more.
type Watchdog struct {
	cfg       Config
	suspected atomic.Bool
	stuck     atomic.Pointer[error]
}

// NewWatchdog returns a Watchdog that looks at nothing until Run is called.
func (k *Keeper) NewWatchdog() *Watchdog { return &Watchdog{cfg: k.cfg} }

// Suspect tells the watchdog that a request has failed, perhaps at its commit.
func (w *Watchdog) Suspect() { w.suspected.Store(true) }

// Err says why commits are stuck, or is nil. It names no bucket, key or user.
func (w *Watchdog) Err() error {
	if err := w.stuck.Load(); err != nil {
		return *err
	}
	return nil
}

// Run watches until ctx ends.
func (w *Watchdog) Run(ctx context.Context) error {
	for sleep.For(ctx, watchEvery) {
		suspected := w.suspected.Swap(false)
		wasStuck := w.Err() != nil
		noted, _ := w.cfg.Catalog.StallNoted(ctx) // a catalog that does not answer has nothing to tell
		if !suspected && !wasStuck && !noted {
			continue
		}
		stuck := w.examine(ctx)
		w.stuck.Store(&stuck)
		if stuck != nil && !wasStuck {
			w.cfg.Logger.Error("no write can succeed", "error", stuck)
		}
	}
	return nil
}

// examine tries a commit, and returns an error only if it finds commits stuck.
func (w *Watchdog) examine(ctx context.Context) error {
	before, answered := w.position(ctx)
	if !answered {
		return nil
	}
	if _, err := w.cfg.Log.Commit(ctx, catalog.Collected{}); err == nil {
		return nil
	}
	after, answered := w.position(ctx)
	if !answered || after != before {
		return nil
	}
	_ = w.cfg.Catalog.NoteStall(ctx, after) // the next round notes it again
	return fmt.Errorf("commits are stuck: %s cannot be written or applied", history.Numbered(history.LogPrefix, after.Number+1))
}

// position returns the catalog's head, if both the catalog and the bucket answer.
func (w *Watchdog) position(ctx context.Context) (head catalog.Head, answered bool) {
	ctx, cancel := context.WithTimeout(ctx, history.RequestLimit)
	defer cancel()
	snapshot, err := w.cfg.Catalog.Snapshot(ctx)
	if err != nil {
		return head, false
	}
	_, err = w.cfg.Bucket.Get(ctx, history.Numbered(history.LogPrefix, snapshot.Head.Number+1))
	return snapshot.Head, err == nil || errors.Is(err, backing.ErrNotFound)
}
