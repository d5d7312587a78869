package gateway

// This file opens and closes links as the operator's file changes.

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/base/sleep"
	"mayfly/internal/linked"
	"mayfly/internal/metadata/identity"
	"mayfly/internal/s3api/uploadnotes"
)

// watchLinks opens each linked bucket for use as soon as it has been checked, and waits out outages meanwhile.
// It returns an error if a link that the gateway started with must not be served. A later one is only kept closed.
func (g *gateway) watchLinks(ctx context.Context) error {
	watching, ctx := errgroup.WithContext(ctx)
	watching.Go(func() error { // even without links, or a rebuild would count only from when one is added
		g.sweepLocks(ctx)
		return nil
	})
	watching.Go(func() error {
		g.compareLinks(ctx)
		return nil
	})
	watching.Go(func() error {
		(&uploadnotes.Sweeper{Catalog: g.catalog, Store: g.store, Links: g.linked}).Run(ctx)
		return nil
	})
	watching.Go(func() error {
		warnOfUnknownUsers(ctx, g.linked, g.s3.Users().HasAccount, g.logger)
		return nil
	})
	w := linkWatchers{gateway: g, group: watching, stops: map[*linked.Bucket]context.CancelFunc{}}
	w.update(ctx, g.keepLink)
	watching.Go(func() error { return g.freeNames(ctx) })
	if path := g.config.Clients.LinkedBuckets; path != "" {
		w.follow(ctx, path)
	}
	return watching.Wait()
}

// warnOfUnknownUsers logs once each name that a link admits, and that the users file lacks. Either file may change first, so it is no error.
func warnOfUnknownUsers(ctx context.Context, links *linked.Set, hasAccount func(string) bool, logger *slog.Logger) {
	var warned map[[2]string]bool
	for sleep.For(ctx, recheckEvery) {
		unknown := map[[2]string]bool{}
		for _, b := range links.Listed() {
			for _, user := range slices.DeleteFunc(b.Admitted(), hasAccount) {
				name := [2]string{b.Bucket, user}
				if !warned[name] && !unknown[name] {
					logger.Warn("a link names a user whom the users file lacks", "bucket", b.Bucket, "user", user)
				}
				unknown[name] = true
			}
		}
		warned = unknown
	}
}

// linkWatchers has one goroutine for each link of the file.
type linkWatchers struct {
	*gateway
	group *errgroup.Group
	stops map[*linked.Bucket]context.CancelFunc
}

func (w linkWatchers) follow(ctx context.Context, path string) {
	w.linked.File().Watch(ctx, path, func() {
		dropped := w.update(ctx, w.keepAddedLink)
		if dropped {
			w.group.Go(func() error { return w.freeNames(ctx) })
		}
	})
}

// update stops the watchers of links that have gone or changed, and reports whether there were any. It starts keep for new ones.
func (w linkWatchers) update(ctx context.Context, keep func(context.Context, *linked.Bucket) error) (stopped bool) {
	listed := w.linked.Listed()
	for b, stop := range w.stops {
		if !slices.Contains(listed, b) {
			w.logger.Info("a link has been removed or changed", "bucket", b.Bucket)
			stop()
			delete(w.stops, b)
			stopped = true
		}
	}
	for _, b := range listed {
		if w.stops[b] == nil {
			ctx, stop := context.WithCancel(ctx)
			w.stops[b] = stop
			w.group.Go(func() error { return keep(ctx, b) })
		}
	}
	return stopped
}

// keepLink returns nil when ctx ends, or why the link must not be served.
func (g *gateway) keepLink(ctx context.Context, b *linked.Bucket) error {
	parts, ctx := errgroup.WithContext(ctx)
	parts.Go(func() error { return g.openLink(ctx, b) })
	parts.Go(func() error { return g.keepName(ctx, b.Bucket) })
	if err := parts.Wait(); err != nil {
		return fmt.Errorf("linked bucket %q: %w", b.Bucket, err)
	}
	return nil
}

// keepAddedLink is keepLink for a gateway that is serving already, and that a slip in its file must not end.
func (g *gateway) keepAddedLink(ctx context.Context, b *linked.Bucket) error {
	for ; ctx.Err() == nil; sleep.For(ctx, recheckEvery) {
		if err := g.keepLink(ctx, b); err != nil {
			b.Close(errors.Unwrap(err))
		}
	}
	return nil
}

// openLink first needs the name to be reserved, and one answer from the store's own bucket.
// Their outages are reported elsewhere.
func (g *gateway) openLink(ctx context.Context, b *linked.Bucket) error {
	for ; ctx.Err() == nil; sleep.For(ctx, probePeriod) {
		err := g.reserveName(ctx, b.Bucket)
		if errors.Is(err, errNameTaken) {
			return err
		}
		if err != nil {
			continue
		}
		b.Show()
		epochs, err := identity.ReadEpochs(ctx, g.bucket)
		if err == nil && epochs.Last.Store != "" {
			b.Watch(ctx, epochs.LastKey(), epochs.Last.Store)
		}
	}
	return nil
}
