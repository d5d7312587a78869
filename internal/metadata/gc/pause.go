package gc

// This file is how the collector obeys a pause of the lifecycle rules (identity/pause.go).

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/metadata/identity"
	"mayfly/internal/object"
)

// pauseUnseenFor is for how long rules may go on deleting after a look that has found no pause. `mayfly restore` can store one at any time.
const pauseUnseenFor = time.Second

var errPaused = errors.New("the lifecycle rules are paused")

// listPauses does not believe an empty server, or a copy of the backup that nobody has opened.
func listPauses(ctx context.Context, bucket backing.Bucket) (keys []string, err error) {
	if _, opened, err := backing.First(ctx, bucket, history.StartPrefix); !opened {
		return nil, cmp.Or(err, errors.New("this gateway finds no opened store in its bucket"))
	}
	err = backing.Walk(ctx, bucket, identity.PausePrefix, "", func(e backing.Entry) error {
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
	// The last look began at lookedAt, in this opening of the catalog.
	lookedAt time.Time
	opening  catalog.Opening
	paused   bool
	rules    int // that the pause holds back
}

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
	c.pause.lookedAt = time.Time{}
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
	if err != nil {
		return err
	}
	return unlessPaused(c.checkNoPause(ctx, snapshot.Head.Opening, forTheOpening))
}

// forTheOpening believes a look for as long as the catalog is not rebuilt, which is enough where nothing is about to be deleted.
const forTheOpening = math.MaxInt64

// checkNoPause returns errPaused if there is one. It asks the bucket, unless it has found none in this opening, within so long.
func (c *Collector) checkNoPause(ctx context.Context, opening catalog.Opening, within time.Duration) error {
	w, began := &c.pause, time.Now()
	w.mu.Lock()
	runs := !w.paused && !w.lookedAt.IsZero() && w.opening == opening && began.Sub(w.lookedAt) < within
	w.mu.Unlock()
	if runs {
		return nil
	}
	l, err := c.Lifecycle(ctx)
	if err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if !began.Before(w.lookedAt) { // or else a later look has overtaken this one
		w.lookedAt = began
		w.opening = opening
		w.paused = l.Paused
		w.rules = len(l.Rules)
	}
	if l.Paused {
		return errPaused
	}
	return nil
}

func unlessPaused(err error) error {
	if errors.Is(err, errPaused) {
		return nil
	}
	return err
}
