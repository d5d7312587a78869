package gc

// A backup needs the bytes of one moment for as long as it takes to copy them. So it leaves a hold in the
// bucket, where that outlives the catalog, and only then reads the log. The collector reads releases, and only
// then lists the holds. So it sees the hold before it deletes anything that was released after that moment.
//
// A hold ends when it has not been renewed for a while. That can cost its backup time, and
// nothing else: a backup finishes only once it has found all its bytes in its own bucket.

import (
	"context"
	"crypto/rand"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/catalog"
)

const (
	holdPrefix     = "holds/"
	renewHoldEvery = 5 * time.Second
	holdLife       = 10 * time.Minute
	leastHoldLife  = 30 * time.Second // at any time scale
)

// holdKey has the id of the first release that is held. Earlier ones are collected, so backups that overlap do not keep garbage for good.
var holdKey = regexp.MustCompile(`^` + holdPrefix + `([0-9]+)-[A-Z2-7]+$`)

// Hold keeps in the bucket the bytes of every object and part that exists at any time from its return until release is called.
// The catalog has already reached the position from.
func Hold(ctx context.Context, bucket backing.Bucket, from catalog.Position) (release func(), _ error) {
	key := fmt.Sprintf("%s%d-%s", holdPrefix, from.NextRelease(), rand.Text())
	note := []byte("A backup is being made, so garbage stays in this bucket for now.\n")
	if err := bucket.Put(ctx, key, backing.AnyEncryption, note); err != nil {
		return nil, err
	}
	held, stop := context.WithCancel(ctx)
	var renewing sync.WaitGroup
	renewing.Go(func() {
		for sleep.For(held, renewHoldEvery) {
			_ = bucket.Put(held, key, backing.AnyEncryption, note) // the next may succeed
		}
	})
	return func() {
		stop()
		renewing.Wait()
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), leaveTimeout)
		defer cancel()
		_ = bucket.Delete(ctx, key) // or else it runs out
	}, nil
}

// AwaitsBackup reports whether the last collection had to leave garbage for a backup's sake.
func (c *Collector) AwaitsBackup() bool { return c.awaitsBackup.Load() }

// withoutHeld drops the releases that a backup may need, and deletes the holds that have run out.
func (c *Collector) withoutHeld(ctx context.Context, releases []catalog.Release, now time.Time) ([]catalog.Release, error) {
	all := len(releases)
	err := backing.Walk(ctx, c.cfg.Bucket, holdPrefix, "", func(e backing.Entry) error {
		fields := holdKey.FindStringSubmatch(e.Key)
		if fields == nil {
			return nil
		}
		if now.Sub(e.Modified) > c.scaled(holdLife, leastHoldLife) {
			c.cfg.Logger.Warn("a backup was abandoned, and no longer holds up the collector", "hold", e.Key)
			return c.cfg.Bucket.Delete(ctx, e.Key)
		}
		first, _ := strconv.ParseUint(fields[1], 10, 64) // one that is too large holds nothing
		releases = slices.DeleteFunc(releases, func(r catalog.Release) bool { return r.ID >= first })
		return nil
	})
	c.awaitsBackup.Store(len(releases) < all)
	return releases, err
}
