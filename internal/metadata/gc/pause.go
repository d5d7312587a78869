package gc

// When an old state of the store comes back, its lifecycle rules come with it, and its objects have aged meanwhile. The bucket
// may hold their only copy, and a rule that was too wide may be the very reason for the restore. So no rule runs there
// until the operator says so. See journal/lifecycle-pause.md.
//
// A pause is an object in the bucket, and so outlasts restarts, checkpoints and rebuilds. It is stored before the catalog opens.
// Each has a name of its own, so a resume that arrives late cannot end a later one.

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"sync"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/object"
)

const pausePrefix = "epochs/-lifecycle-paused-"

// PauseLifecycle keeps every lifecycle rule from running, from the catalog's next opening until Collector.ResumeLifecycle.
func PauseLifecycle(ctx context.Context, bucket backing.Bucket) error {
	note := "An earlier state of this store has come back, so its lifecycle rules are paused. See mayfly lifecycle --help.\n"
	return bucket.Put(ctx, pausePrefix+rand.Text(), backing.AnyEncryption, []byte(note))
}

// PauseLifecycleOfBackup is for members that are about to rebuild from a bucket of this format. If it has a
// checkpoint, and yet no rebuild has ever noted a start, it is a backup, whichever release has written it.
func PauseLifecycleOfBackup(ctx context.Context, bucket backing.Bucket) error {
	starts, err := history.ListNumbers(ctx, bucket, history.StartPrefix, 1)
	if err != nil || len(starts) > 0 {
		return err
	}
	if key, err := history.NewestKey(ctx, bucket); err != nil || key == "" {
		return err
	}
	return PauseLifecycle(ctx, bucket)
}

// listPauses does not believe an empty server, or a copy of the backup that nobody has opened.
func listPauses(ctx context.Context, bucket backing.Bucket) (keys []string, err error) {
	if _, opened, err := backing.First(ctx, bucket, history.StartPrefix); !opened {
		return nil, cmp.Or(err, errors.New("this gateway finds no opened store in its bucket"))
	}
	err = backing.Walk(ctx, bucket, pausePrefix, "", func(e backing.Entry) error {
		keys = append(keys, e.Key)
		return nil
	})
	return keys, err
}

// Lifecycle says whether the store's lifecycle rules run, and which there are.
type Lifecycle struct {
	Paused bool         `json:"paused"`
	Rules  []BucketRule `json:"rules"`
}

// BucketRule is an enabled rule that deletes something.
type BucketRule struct {
	Bucket string `json:"bucket"`
	// Rule is in S3's XML.
	Rule string `json:"rule"`
}

// pauseWatch is what the collector last saw of the pause.
type pauseWatch struct {
	mu sync.Mutex
	// runsIn is an opening of the catalog that was found to have no pause. None can begin before the next.
	runsIn *catalog.Opening
	paused bool
	rules  int // that the pause holds back
}

func (w *pauseWatch) runs(o catalog.Opening) bool { return w.runsIn != nil && *w.runsIn == o }

// Lifecycle asks the bucket and the catalog.
func (c *Collector) Lifecycle(ctx context.Context) (l Lifecycle, _ error) {
	snapshot, err := c.cfg.Catalog.Snapshot(ctx)
	if err != nil {
		return l, err
	}
	pauses, err := listPauses(ctx, c.cfg.Bucket)
	if err != nil {
		return l, err
	}
	l = Lifecycle{Paused: len(pauses) > 0, Rules: []BucketRule{}}
	err = snapshot.Buckets(ctx, func(b object.Bucket) error {
		for _, r := range b.Lifecycle {
			if deletes := r.ExpireAfterDays > 0 || !r.ExpireOn.IsZero() || r.AbortAfterDays > 0; deletes && !r.Disabled {
				l.Rules = append(l.Rules, BucketRule{b.Name, r.Source})
			}
		}
		return nil
	})
	return l, err
}

// ResumeLifecycle ends the pause, if there is one.
func (c *Collector) ResumeLifecycle(ctx context.Context) error {
	if _, err := c.cfg.Catalog.Snapshot(ctx); err != nil { // nobody can have seen the rules of a store that has yet to open
		return err
	}
	pauses, err := listPauses(ctx, c.cfg.Bucket)
	if err != nil || len(pauses) == 0 {
		return err
	}
	if err := c.cfg.Bucket.Delete(ctx, pauses...); err != nil {
		return err
	}
	c.pause.mu.Lock()
	defer c.pause.mu.Unlock()
	c.pause.paused = false
	return nil
}

// LifecyclePause returns what the last look has found, on the gateway that collects.
func (c *Collector) LifecyclePause() (paused bool, rules int) {
	if !c.cfg.Upkeep.Leads() {
		return false, 0
	}
	c.pause.mu.Lock()
	defer c.pause.mu.Unlock()
	return c.pause.paused, c.pause.rules
}

// watchPause keeps LifecyclePause fresh. A pause that holds no rule back may last for months, and is left to the rarer looks of expire.
func (c *Collector) watchPause(ctx context.Context) error {
	if paused, rules := c.LifecyclePause(); paused && rules == 0 {
		return nil
	}
	snapshot, err := c.cfg.Catalog.Snapshot(ctx)
	if err == nil {
		_, err = c.isPaused(ctx, snapshot.Head.Opening)
	}
	return err
}

// isPaused asks the bucket only until it has found no pause in this opening of the catalog.
func (c *Collector) isPaused(ctx context.Context, opening catalog.Opening) (bool, error) {
	c.pause.mu.Lock()
	runs := c.pause.runs(opening)
	c.pause.mu.Unlock()
	if runs {
		return false, nil
	}
	l, err := c.Lifecycle(ctx)
	if err != nil {
		return true, err
	}
	c.pause.mu.Lock()
	defer c.pause.mu.Unlock()
	if c.pause.runs(opening) { // a later look has overtaken this one
		return false, nil
	}
	c.pause.paused = l.Paused
	c.pause.rules = len(l.Rules)
	if !l.Paused {
		c.pause.runsIn = &opening
	}
	return l.Paused, nil
}
