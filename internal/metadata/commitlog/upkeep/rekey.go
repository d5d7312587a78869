package upkeep

// The log and the checkpoint stay under the KMS keys that were the bucket's defaults when they were written. If such a key is
// disabled, no rebuild could read them. So the upkeep replaces them with a checkpoint that shares no table with the last.

import (
	"context"
	"errors"
	"slices"
	"strings"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/checkpoint"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/object"
)

// tryOldestTable fails with object.ErrKeyRefused, or not at all. The survey may take long to come to that table, and
// its key is the likeliest to have been disabled.
func (k *Keeper) tryOldestTable(ctx context.Context, m manifest) error {
	if len(m.Tables) == 0 {
		return nil
	}
	age := func(t checkpoint.Table) string { return t.Prefix[strings.IndexByte(t.Prefix, '/'):] }
	oldest := slices.MinFunc(m.Tables, func(a, b checkpoint.Table) int { return strings.Compare(age(a), age(b)) })
	if err := backing.TryRead(ctx, k.cfg.Bucket, oldest.PartKey(0)); errors.Is(err, object.ErrKeyRefused) {
		return err
	}
	return nil
}

func (k *Keeper) rekey(ctx context.Context, refusal error) error {
	if err := backing.TryRead(ctx, k.cfg.Bucket); err != nil { // the default key itself is refused, so nothing would be gained
		return err
	}
	k.atRisk.Store(true)
	k.cfg.Logger.Error("the bucket refuses a KMS key of the store's history, so a new checkpoint will replace that", "error", refusal)
	if _, err := k.cfg.Log.Commit(ctx, catalog.Collected{}); err != nil { // as in Repair
		return err
	}
	snapshot, err := k.cfg.Catalog.Snapshot(ctx)
	if err != nil {
		return err
	}
	_, err = k.checkpoint(ctx, snapshot, manifest{}, nil, k.checkLogListed)
	return err
}

// checkLogListed stands in for CheckNotPutBack, which needs the manifest only if an entry is gone.
func (k *Keeper) checkLogListed(ctx context.Context) error {
	head, err := k.cfg.Catalog.Head(ctx)
	if err != nil {
		return err
	}
	key, err := history.NewestKey(ctx, k.cfg.Bucket)
	if err != nil {
		return err
	}
	covered, _ := history.NumberIn(key, history.ManifestPrefix)
	if lost, err := history.LastUnlisted(ctx, k.cfg.Unguarded, covered+1, head.Number); lost == 0 || err != nil {
		return err
	}
	return k.CheckNotPutBack(ctx)
}
