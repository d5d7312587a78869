package identity

import (
	"context"
	"errors"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/base/sleep"
	"mayfly/internal/object"
)

const rekeyEvery = 5 * time.Second

// KeepRecordReadable stores an epoch's record anew whenever its KMS key is refused, since no node could start without it.
// The bucket's default key may be another by then. It runs until ctx ends, and looks only while usesKMS says so.
//
// A node's guard does the same for the record that it reads, but that may be an earlier epoch's.
func KeepRecordReadable(ctx context.Context, bucket backing.Bucket, epoch uint64, usesKMS func() bool) {
	bodies := map[string][]byte{epochKey(epoch): nil, epochKey(epoch) + openedSuffix: nil}
	for alive := true; alive; alive = sleep.For(ctx, rekeyEvery) {
		if !usesKMS() {
			continue
		}
		for key, known := range bodies {
			switch body, err := bucket.Get(ctx, key); {
			case err == nil && known == nil:
				bodies[key] = body
			case errors.Is(err, object.ErrKeyRefused) && known != nil:
				_ = bucket.Put(ctx, key, backing.AnyEncryption, known) // or else in the next round
			}
		}
	}
}
