package gateway

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/store"
)

const (
	kmsNoteEvery = 5 * time.Second
	// These are the texts of catalog.KMSNote. The first is that of the releases that kept tiny objects in the log even under KMS.
	tinyInLog      = "in use"
	tinyInSegments = "in use, also for tiny objects"
	// tinyWitness is written once, under the key that was the default when the store left those releases. It stands for their
	// tiny objects, since the log and its checkpoints move on to each new default.
	tinyWitness = "probe/tiny-objects"
)

// kmsUse implements s3api.KMS. A store that has never used KMS is spared all questions about keys.
//
// The bucket's answers show its default of today, but older objects may be under a key that it no longer
// uses. So the first gateway that sees any key notes that in the catalog, for good.
type kmsUse struct {
	bare, bucket backing.Bucket
	store        *store.Store
	noted        atomic.Bool
}

func (k *kmsUse) InUse() bool { return k.noted.Load() || backing.SawKMS(k.bare) }

func (k *kmsUse) ShareUse(ctx context.Context) error {
	if k.noted.Load() {
		return nil
	}
	_, err := k.shareNote(ctx)
	return err
}

// shareNote returns the catalog's note, and first writes it if this gateway has seen a key.
func (k *kmsUse) shareNote(ctx context.Context) (note string, err error) {
	note, err = k.store.LinkedSource(ctx, catalog.KMSNote)
	if err == nil && note == "" && backing.SawKMS(k.bare) {
		unwritten := k.store.ReplaceNote(ctx, catalog.KMSNote, "", tinyInSegments) // another gateway may have been first
		if note, err = k.store.LinkedSource(ctx, catalog.KMSNote); note == "" {
			err = fmt.Errorf("%w: noting that KMS is in use: %v", object.ErrUnavailable, errors.Join(unwritten, err))
		}
	}
	if note != "" {
		k.noted.Store(true)
	}
	return note, err
}

func (k *kmsUse) TryRead(ctx context.Context, segments ...string) error {
	err := backing.TryRead(ctx, k.bucket, segments...)
	if len(segments) > 0 {
		return err
	}
	if earlier := backing.TryRead(ctx, k.bucket, tinyWitness); !errors.Is(earlier, backing.ErrNotFound) {
		err = errors.Join(err, earlier)
	}
	return err
}

func (k *kmsUse) KeyOf(ctx context.Context, segment string) (string, error) {
	return backing.KMSKeyOf(ctx, k.bucket, segment)
}

// shareKMSUse returns once the catalog has the note, and the bucket the witness if it needs one. After any error it tries again.
func (g *gateway) shareKMSUse(ctx context.Context) error {
	for !g.tryKMSNote(ctx) && sleep.For(ctx, kmsNoteEvery) {
	}
	return nil
}

func (g *gateway) tryKMSNote(ctx context.Context) (done bool) {
	if note, _ := g.kms.shareNote(ctx); note != tinyInLog {
		return note != ""
	}
	err := g.kms.bucket.Create(ctx, tinyWitness, []byte("witness"))
	return err == nil || errors.Is(err, backing.ErrExists)
}
