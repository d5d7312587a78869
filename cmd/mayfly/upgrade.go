package main

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/metadata/gc"
	"mayfly/internal/metadata/identity"
)

// awaitLoneServerCheck keeps a small, old store from being upgraded with only the first of its servers. It waits out an outage.
func awaitLoneServerCheck(ctx context.Context, bucket backing.Bucket, logger *slog.Logger) error {
	for {
		err := identity.CheckLoneServer(ctx, bucket, func() (int64, error) { return missingSegments(ctx, bucket) })
		if err == nil || errors.Is(err, identity.ErrMismatch) {
			return err
		}
		logger.Warn("waiting for the backing bucket", "error", err)
		if !sleep.For(ctx, time.Second) {
			return nil
		}
	}
}

// missingSegments rebuilds the catalog in memory. A history that is not whole proves nothing.
func missingSegments(ctx context.Context, bucket backing.Bucket) (int64, error) {
	history, err := commitlog.Salvage(ctx, bucket)
	if err != nil || len(history.Lost) > 0 {
		return 0, err
	}
	report, err := gc.Audit(ctx, history.Catalog(), bucket, time.Now())
	return report.MissingSegments, err
}
