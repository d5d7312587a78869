package upkeep

import (
	"context"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/history"
)

// followedByNameless reports whether the log after a checkpoint is that of a release whose judges had no names.
// The tables may then hold an acknowledged write that the log lacks (catalog/nameless.go), so a checkpoint is due at once.
func (k *Keeper) followedByNameless(ctx context.Context, last, now catalog.Position) (bool, error) {
	if last.Level > 0 || now.Number <= last.Number {
		return false, nil
	}
	next, err := history.FetchOne(ctx, k.cfg.Bucket, last.Number+1, now.Number)
	return next != nil && next.Nameless(), err
}
