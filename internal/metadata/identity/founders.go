package identity

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"mayfly/internal/backing"
	"mayfly/internal/object"
)

// FoundersOf returns what tells an epoch from the one with its number in a copy of the bucket that has gone its own way.
// It returns "" if the bucket has no sound record of that epoch, or only under a KMS key that is disabled.
func FoundersOf(ctx context.Context, bucket backing.Bucket, epoch uint64) (_ string, failure error) {
	for _, key := range []string{epochKey(epoch), epochKey(epoch) + openedSuffix} {
		body, err := bucket.Get(ctx, key)
		if err != nil && !errors.Is(err, backing.ErrNotFound) && !errors.Is(err, object.ErrKeyRefused) {
			failure = cmp.Or(failure, err)
		} else if record, damage := parseRecord(body); damage == nil {
			return fmt.Sprintf("%.8x", sha256.Sum256(fmt.Append(nil, record.Founders))), nil
		}
	}
	return "", failure
}
