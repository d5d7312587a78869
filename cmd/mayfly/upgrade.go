package main

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/backup"
	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/metadata/identity"
	"mayfly/internal/metadata/member"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/internal/migration"
)

// rehearseMigration leaves an old store to its own release if this one could not open it whole. It waits out an outage.
func (c *catalogCommand) rehearseMigration(ctx context.Context, bucket backing.Bucket, logger *slog.Logger) error {
	logger.Info("the store has an earlier format, and is checked before it is upgraded")
	for {
		err := migration.Rehearse(ctx, bucket, member.NewScratch(c.Dir), len(c.Bucket.BackingEndpoint) > 0) // AWS is one server
		if err == nil || errors.Is(err, identity.ErrMismatch) || errors.Is(err, rebuild.ErrIncomplete) {
			return err
		}
		logger.Warn("cannot read the store yet", "error", err)
		if !sleep.For(ctx, time.Second) {
			return nil
		}
	}
}

// rebuild is rebuild.Recover for a store of any format.
func (c *catalogCommand) rebuild(ctx context.Context, logger *slog.Logger, into *catalog.Catalog, bucket backing.Bucket, epoch uint64, notes []rebuild.Noted) error {
	head, err := into.Head(ctx)
	// An earlier call may have met a copy that had not ended, so only one that has found some history has got beyond this.
	if err == nil && head.Number == 0 && head.Loading == "" && !head.Ready {
		var first errgroup.Group // no backup needs a migration, so at most one of the two has work to do
		first.Go(func() error { return backup.StopBackups(ctx, history.Insistent{Bucket: bucket}) })
		first.Go(func() error { return migration.Run(ctx, bucket, member.NewScratch(c.Dir), epoch, notes...) })
		err = first.Wait()
	}
	if errors.Is(err, rebuild.ErrIncomplete) {
		return errors.Join(err, into.SetObstacle(ctx, head, err.Error()))
	}
	if err != nil {
		return err
	}
	return rebuild.Recover(ctx, logger, into, bucket, epoch, notes...)
}
