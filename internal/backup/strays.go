package backup

// A run may be paused after its last look at the target, which is then emptied and used again. No request can be made
// to depend on another key, so that run's manifest and marks still land, and may have higher numbers than the new
// backup's. They are strays. The run takes them back, and in case it is killed first, every reader knows them too:
// a run stores its draft before that look, so a stray has lost its draft, and its record.
//
// A later backup that is being synced into a copy of an earlier one has no draft yet either, and must not be passed over.
// In the order of the keys, its note under history.AppliedPrefix comes alone, and its record comes before all else.

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/commitlog/checkpoint"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/metadata/identity"
	"mayfly/internal/object"
)

// strays returns the keys that hide a finished backup. While a target has several runs' records it
// returns none: a number without a draft may then be a later backup that is damaged, and must not be passed over.
func strays(ctx context.Context, bucket backing.Bucket) (keys []string, _ error) {
	runs, err := history.ListNumbers(ctx, bucket, identity.BackupPrefix, 1)
	if err != nil || len(runs) != 1 {
		return nil, err
	}
	drafts, err := history.ListNumbers(ctx, bucket, partPrefix, 1)
	if err != nil {
		return nil, err
	}
	var finished uint64
	undrafted, published := map[string]uint64{}, map[uint64]bool{}
	for _, prefix := range []string{history.ManifestPrefix, history.AppliedPrefix, history.MarkPrefix} {
		err := backing.Walk(ctx, bucket, prefix, "", func(e backing.Entry) error {
			number, ok := history.NumberIn(e.Key, prefix)
			if prefix == history.MarkPrefix {
				number, ok = history.NumberOfMark(e.Key)
			}
			if ok && !slices.Contains(drafts, number) {
				undrafted[e.Key] = number
				published[number] = published[number] || prefix != history.AppliedPrefix
			} else if ok && prefix == history.MarkPrefix {
				finished = max(finished, number)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	for key, number := range undrafted {
		if finished > 0 && number > finished && published[number] {
			keys = append(keys, key)
		}
	}
	if len(keys) == 0 {
		return nil, nil
	}
	if ours, err := mayBeOfRun(ctx, bucket, finished, runs[0]); !ours {
		return nil, err
	}
	// A store's marks have no drafts either. It makes none before it has noted its start, so this look comes last.
	if _, isStore, err := backing.First(ctx, bucket, history.StartPrefix); isStore || err != nil {
		return nil, err
	}
	return keys, nil
}

// mayBeOfRun reports whether a run's record allows its checkpoint that number. One that cannot be read allows none.
func mayBeOfRun(ctx context.Context, bucket backing.Bucket, number, run uint64) (bool, error) {
	record, err := readRun(ctx, bucket, run)
	if errors.Is(err, ErrRefused) || errors.Is(err, object.ErrKeyRefused) || errors.Is(err, backing.ErrNotFound) {
		return false, nil
	}
	return err == nil && number >= record.Reached+run, err
}

func discardStrays(ctx context.Context, bucket backing.Bucket) error {
	keys, err := strays(ctx, bucket)
	if len(keys) == 0 {
		return err
	}
	// A rival run may have finished between the listings. Its draft is there by now.
	again, err := strays(ctx, bucket)
	keys = slices.DeleteFunc(keys, func(key string) bool { return !slices.Contains(again, key) })
	if len(keys) == 0 {
		return err
	}
	return bucket.Delete(ctx, keys...)
}

// discardNotesBeyond deletes the notes that would keep a run's backup from opening. While no later run has begun, they are strays.
func (t target) discardNotesBeyond(ctx context.Context, m checkpoint.Manifest) error {
	own := history.Numbered(history.AppliedPrefix, m.Position.Number)
	notes, err := keysUnder(ctx, t, history.AppliedPrefix, func(key string) bool { return key > own && history.IsOwn(key) })
	if err != nil {
		return err
	}
	return t.discard(ctx, notes)
}

// WithoutStrays returns a bucket whose listings leave the strays out, for a reader who may not delete them.
func WithoutStrays(ctx context.Context, bucket backing.Bucket) (backing.Bucket, error) {
	keys, err := strays(ctx, bucket)
	if len(keys) == 0 {
		return bucket, err
	}
	return hiding{bucket, keys}, nil
}

type hiding struct {
	backing.Bucket
	hidden []string
}

func (h hiding) List(ctx context.Context, prefix, after string) (backing.Page, error) {
	listed, err := backing.ListAtLeast(ctx, h.Bucket, prefix, after, len(h.hidden)+1)
	more := len(listed) > len(h.hidden)
	return backing.Page{Entries: slices.DeleteFunc(listed, func(e backing.Entry) bool { return slices.Contains(h.hidden, e.Key) }), More: more}, err
}

// takeBack deletes what a run has published in a target that turns out to be no longer its own.
func (t target) takeBack(ctx context.Context, m checkpoint.Manifest) error {
	var keys []string
	for _, key := range checkpoint.BothCopies(m.Key()) {
		stored, err := t.Get(ctx, key)
		if err != nil && !errors.Is(err, backing.ErrNotFound) {
			return err
		}
		if bytes.Equal(stored, m.Marshal()) {
			keys = append(keys, key)
		}
	}
	epochs, err := identity.ListEpochs(ctx, t)
	if err != nil {
		return err
	}
	// Another backup of the same state has the same marks. None can finish in a store, or while this manifest has its key.
	if len(keys) == 0 && !epochs.Exist() {
		return discardStrays(ctx, t)
	}
	return t.Delete(ctx, append(keys, history.MarkAt(m.Position).Key(), copyOfMark(m), history.Numbered(history.AppliedPrefix, m.Position.Number))...)
}
