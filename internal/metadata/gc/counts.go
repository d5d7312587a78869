package gc

// A release says that nothing names its blobs, and rests on the count of their content's copies. A salvage by release 62376a93
// left loans out of that count, and a backup keeps the counts that it found. So a store that has been salvaged or restored,
// or that began as a backup, is recounted before the collector deletes from it. Whatever had been released
// by then is compared with the records themselves.
//
// A note in the catalog says which history has been recounted. So a restart repeats nothing, and a later salvage or backup does.

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/metadata/identity"
	"mayfly/internal/stripe"
)

const (
	// countedNote has the name of a history, and the id of the first release that was made with its counts right.
	countedNote   = "counted\x00"
	countedFormat = "%s %d"
	// contentsAtOnce take 32 MiB of a gateway's memory.
	contentsAtOnce = 2 << 20
)

// trust is what the collector has learnt of one opening of the catalog.
type trust struct {
	known   bool
	opening catalog.Opening
	from    uint64 // the id of the first release that needs no check
}

// withoutNamed takes those releases off the queue of which a record still names a blob, and returns the others.
// The last such record releases the blob again, and the sweep takes the release's other blobs.
func (c *Collector) withoutNamed(ctx context.Context, releases []catalog.Release) ([]catalog.Release, error) {
	trustedFrom, err := c.trustedFrom(ctx)
	if err != nil || releases[0].ID >= trustedFrom {
		return releases, err
	}
	named, err := c.stillNamed(ctx, releases)
	if err != nil {
		return nil, err
	}
	var mistaken []uint64
	releases = slices.DeleteFunc(releases, func(r catalog.Release) bool {
		isNamed := slices.ContainsFunc(r.Blobs, func(b stripe.Blob) bool { return named[attemptOf(b)] })
		if isNamed {
			mistaken = append(mistaken, r.ID)
		}
		return isNamed
	})
	return releases, c.dequeue(ctx, mistaken)
}

// stillNamed tells, for each blob of the releases, whether a version, a part or a loan names it.
func (c *Collector) stillNamed(ctx context.Context, releases []catalog.Release) (map[catalog.Attempt]bool, error) {
	named := map[catalog.Attempt]bool{}
	minutes := stripe.Minutes{From: stripe.AllMinutes().To}
	for _, r := range releases {
		for _, b := range r.Blobs {
			named[attemptOf(b)] = false
			minutes = stripe.Minutes{From: min(minutes.From, b.Content.Minute()), To: max(minutes.To, b.Content.Minute()+1)}
		}
	}
	snapshot, err := c.cfg.Catalog.Snapshot(ctx)
	if err != nil {
		return nil, err
	}
	_, err = snapshot.LiveBlobsIn(ctx, minutes, func(b stripe.Blob) error {
		if _, released := named[attemptOf(b)]; released {
			named[attemptOf(b)] = true
		}
		return nil
	})
	return named, err
}

// trustedFrom returns the id of the first release that rests on right counts. It recounts the store if that is still to be done.
func (c *Collector) trustedFrom(ctx context.Context) (uint64, error) {
	opening := c.cfg.Catalog.LastOpening()
	if c.trust.known && c.trust.opening == opening {
		return c.trust.from, nil
	}
	name, err := c.doubtfulHistory(ctx)
	var from uint64
	if err == nil && name != "" {
		from, err = c.recountOnce(ctx, name)
	}
	if err != nil {
		return 0, fmt.Errorf("check the counts of copies: %w", err)
	}
	c.trust = trust{true, opening, from}
	return from, nil
}

// doubtfulHistory names the store together with its salvages and restores. It returns "" if there are none, and the store began empty.
func (c *Collector) doubtfulHistory(ctx context.Context) (string, error) {
	epochs, err := identity.ListEpochs(ctx, c.cfg.Bucket)
	if err != nil {
		return "", err
	}
	starts, err := history.ListNumbers(ctx, c.cfg.Bucket, history.StartPrefix, 1)
	if err != nil || len(epochs.Restores) == 0 && len(starts) > 0 && starts[0] == 1 {
		return "", err
	}
	sum := sha256.Sum256(fmt.Append(nil, c.cfg.Catalog.Store(), epochs.Restores))
	return fmt.Sprintf("%x", sum[:16]), nil
}

func (c *Collector) recountOnce(ctx context.Context, name string) (trustedFrom uint64, _ error) {
	notes, err := c.cfg.Catalog.Notes(ctx, countedNote)
	if err != nil {
		return 0, err
	}
	var counted string
	if _, err := fmt.Sscanf(notes[countedNote], countedFormat, &counted, &trustedFrom); err == nil && counted == name {
		return trustedFrom, nil
	}
	right, err := c.recount(ctx)
	if err != nil {
		return 0, err
	}
	right.Stamp++ // of the next command
	trustedFrom = right.NextRelease()
	// Without the note, as in a full catalog, the next collector only counts again.
	_ = c.commit(ctx, catalog.ReplaceNote{Name: countedNote, Old: notes[countedNote], New: fmt.Sprintf(countedFormat, name, trustedFrom)})
	return trustedFrom, nil
}

// recount mends the counts, and returns a position at which they were right.
func (c *Collector) recount(ctx context.Context) (catalog.Position, error) {
	for {
		snapshot, err := c.cfg.Catalog.Snapshot(ctx)
		if err != nil {
			return catalog.Position{}, err
		}
		lacking, err := snapshot.Recount(ctx, contentsAtOnce)
		if err != nil || len(lacking.Faults()) == 0 {
			return snapshot.Head.Position, err
		}
		c.cfg.Logger.Warn("correcting the counts that an earlier release has left wrong", "faults", lacking.Faults())
		if err := c.commit(ctx, lacking.Mends()...); err != nil {
			return catalog.Position{}, err
		}
	}
}
