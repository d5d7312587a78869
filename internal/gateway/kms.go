package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/base/sleep"
)

const (
	// kmsNote names the catalog's note that some gateway has seen the bucket use a KMS key.
	kmsNote      = "kms\x00"
	kmsNoteEvery = 5 * time.Second
)

// kmsUse implements s3api.KMS. A store that has never used KMS is spared all questions about keys.
//
// The bucket's answers show its default of today, but older objects may be under a key that it no longer
// uses. So the first gateway that sees any key notes that in the catalog, for good.
type kmsUse struct {
	bare, bucket backing.Bucket
	noted        atomic.Bool
}

func (k *kmsUse) InUse() bool { return k.noted.Load() || backing.SawKMS(k.bare) }

func (k *kmsUse) TryRead(ctx context.Context, segments ...string) error {
	return backing.TryRead(ctx, k.bucket, segments...)
}

func (k *kmsUse) KeyOf(ctx context.Context, segment string) (string, error) {
	return backing.KMSKeyOf(ctx, k.bucket, segment)
}

// shareKMSUse returns once the catalog has the note. After any error it tries again.
func (g *gateway) shareKMSUse(ctx context.Context) error {
	for {
		note, _ := g.store.LinkedSource(ctx, kmsNote)
		if note != "" || backing.SawKMS(g.kms.bare) && g.store.ReplaceNote(ctx, kmsNote, "", "in use") == nil {
			g.kms.noted.Store(true)
			return nil
		}
		if !sleep.For(ctx, kmsNoteEvery) {
			return nil
		}
	}
}
