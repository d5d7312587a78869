package salvage

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog/tables"
	"mayfly/internal/metadata/commitlog/checkpoint"
	"mayfly/internal/metadata/commitlog/history"
)

// openRemains returns the records that are left of a checkpoint, and says what is lost.
func openRemains(ctx context.Context, bucket backing.Bucket, m checkpoint.Manifest) (_ *tables.Scratch, lost []string, _ error) {
	left, losses, err := tables.WithoutLost(ctx, bucket, m)
	if err != nil {
		return nil, nil, err
	}
	for _, loss := range losses {
		lost = append(lost, "a table of the checkpoint, so its keys are gone, or back at earlier versions"+strings.TrimPrefix(loss.Error(), checkpoint.ErrIncomplete.Error()))
	}
	records, err := tables.NewScratch(ctx, bucket, left)
	return records, lost, err
}

// salvageFromOlder returns nil unless an older checkpoint, or the start of the log, leads without any loss
// to where a newer one was. A bucket that was put together from a backup may hold all of that.
func salvageFromOlder(ctx context.Context, bucket backing.Bucket, newest checkpoint.Manifest) (*Salvaged, error) {
	numbers, err := history.ListNumbers(ctx, bucket, history.ManifestPrefix, 1)
	if err != nil || len(numbers) == 0 {
		return nil, err
	}
	last, err := history.NewestKey(ctx, bucket)
	if err != nil {
		return nil, err
	}
	for _, number := range slices.Backward(slices.Compact(append([]uint64{0}, numbers...))) {
		m, usable, err := olderStart(ctx, bucket, number)
		if err != nil {
			return nil, err
		}
		if !usable || m.Folder == newest.Folder && number > 0 {
			continue
		}
		s, err := salvageFrom(ctx, bucket, m, nil)
		if err != nil {
			return nil, err
		}
		if len(s.Lost) == 0 && history.Numbered(history.ManifestPrefix, s.number) >= last {
			s.Lost = []string{"some of the newest checkpoint, but no write: older objects make it good"}
			return s, nil
		}
		s.Close()
	}
	return nil, nil
}

// olderStart returns the manifest of that number, if it can be read and the log goes on from there.
func olderStart(ctx context.Context, bucket backing.Bucket, number uint64) (m checkpoint.Manifest, usable bool, err error) {
	next, err := history.FetchOne(ctx, bucket, number+1, 0)
	if err == nil && next != nil && number > 0 {
		m, err = checkpoint.ReadEither(ctx, bucket, history.Numbered(history.ManifestPrefix, number), checkpoint.Parse)
	}
	if errors.Is(err, checkpoint.ErrIncomplete) {
		return m, false, nil
	}
	return m, next != nil, err
}

// guessManifest returns the newest draft that can stand in for a lost manifest, of a checkpoint that is
// no older than the one that is known. It returns the zero manifest if there is none.
//
// A draft proves little by being there: its writer may have given up, and begun to delete it. So the newest is taken whose
// tables are all there. Failing that, the newest is taken behind which the log was truncated, since that one was published.
func guessManifest(ctx context.Context, bucket backing.Bucket, known checkpoint.Manifest) (checkpoint.Manifest, error) {
	drafts, err := readDrafts(ctx, bucket, history.PartPrefix, known)
	if err != nil {
		return checkpoint.Manifest{}, err
	}
	salvaged, err := acceptedSalvages(ctx, bucket, known)
	if err != nil {
		return checkpoint.Manifest{}, err
	}
	drafts = append(drafts, salvaged...)
	slices.SortFunc(drafts, func(a, b checkpoint.Manifest) int { return cmp.Compare(b.Position.Number, a.Position.Number) })
	for _, m := range drafts {
		if err := m.CheckWhole(ctx, bucket); !errors.Is(err, checkpoint.ErrIncomplete) {
			return m, err
		}
	}
	entries, err := history.ListNumbers(ctx, bucket, history.LogPrefix, 1)
	if err != nil {
		return checkpoint.Manifest{}, err
	}
	taken, err := history.KeptTaken(ctx, bucket)
	if err != nil {
		return checkpoint.Manifest{}, err
	}
	entries = slices.DeleteFunc(entries, func(number uint64) bool { return taken[history.Numbered(history.LogPrefix, number)] })
	for _, m := range drafts {
		truncated := len(entries) == 0 || entries[0] > m.Position.Number
		if truncated && m.Position.Number > known.Position.Number {
			return m, nil
		}
	}
	return checkpoint.Manifest{}, nil
}

// acceptedSalvages returns the drafts of the salvages that were not called off, and whose number has been reached.
func acceptedSalvages(ctx context.Context, bucket backing.Bucket, known checkpoint.Manifest) (accepted []checkpoint.Manifest, err error) {
	drafts, err := readDrafts(ctx, bucket, history.SalvagePrefix, known)
	if err != nil {
		return nil, err
	}
	for _, m := range drafts {
		if err := history.CheckOwn(ctx, bucket, m); errors.Is(err, checkpoint.ErrIncomplete) {
			continue
		} else if err != nil {
			return nil, err
		}
		applied, err := history.LastKnownApplied(ctx, bucket, m.Position.Number)
		if err != nil {
			return nil, err
		}
		decision, err := bucket.Get(ctx, m.Key())
		if err != nil && !errors.Is(err, backing.ErrNotFound) {
			return nil, err
		}
		calledOff := err == nil && len(decision) == 0
		if applied >= m.Position.Number && !calledOff {
			accepted = append(accepted, m)
		}
	}
	return accepted, nil
}

// readDrafts returns the readable drafts under prefix that are no older than known, except its own.
func readDrafts(ctx context.Context, bucket backing.Bucket, prefix string, known checkpoint.Manifest) (drafts []checkpoint.Manifest, _ error) {
	folders, err := checkpoint.Drafts(ctx, bucket, prefix, known.Position.Number)
	for _, folder := range folders {
		m, err := checkpoint.InFolder(ctx, bucket, folder)
		if err != nil && !errors.Is(err, checkpoint.ErrIncomplete) {
			return nil, err
		}
		if err == nil && folder != known.Folder {
			drafts = append(drafts, m)
		}
	}
	return drafts, err
}
