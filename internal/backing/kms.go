package backing

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/aws/smithy-go"

	"mayfly/internal/object"
)

// SawKMS reports whether any answer of a bucket, as Flags.Open returned it, has named or refused a KMS key.
func SawKMS(bare Bucket) bool {
	return slices.ContainsFunc(servers(bare), func(b *S3) bool { return b.sawKMS.Load() })
}

// noteKMS takes in how the bucket says that an object is stored.
func (b *S3) noteKMS(stored object.Encryption) {
	if stored.UsesKMS() {
		b.sawKMS.Store(true)
	}
}

// noteRefusal returns err, which Classify has seen.
func (b *S3) noteRefusal(err error) error {
	if errors.Is(err, object.ErrKeyRefused) {
		b.sawKMS.Store(true)
	}
	return err
}

func refusesKey(err error) bool {
	api, ok := errors.AsType[smithy.APIError](err)
	return ok && object.RefusesKey(api.ErrorCode(), api.ErrorMessage())
}

// TryRead reads the first byte of some objects, and wraps object.ErrKeyRefused if the key of any is refused.
// Without any, it writes one under the bucket's default key, and reads that.
func TryRead(ctx context.Context, b Bucket, keys ...string) error {
	if len(keys) == 0 {
		if err := b.Put(ctx, reachKey, AnyEncryption, []byte("reached")); err != nil {
			return err
		}
		keys = []string{reachKey}
	}
	keys = slices.Compact(slices.Sorted(slices.Values(keys)))
	errs := make([]error, len(keys))
	var reads sync.WaitGroup
	for i, key := range keys {
		reads.Go(func() { errs[i] = readFirstByte(ctx, b, key) })
	}
	reads.Wait()
	return errors.Join(errs...)
}

// GetUnlessForgone is Get for a record that the store can do without. It returns no bytes if the record's KMS key
// is refused while the bucket's default works, since such a key may never be enabled again.
func GetUnlessForgone(ctx context.Context, b Bucket, key string) ([]byte, error) {
	data, err := b.Get(ctx, key)
	if errors.Is(err, object.ErrKeyRefused) {
		return nil, TryRead(ctx, b)
	}
	return data, err
}

// KMSKeyOf is TryRead for one object, and returns the id of its key, if it has one.
func KMSKeyOf(ctx context.Context, b Bucket, key string) (string, error) {
	stored, err := encryptionIn(ctx, func(ctx context.Context) error { return readFirstByte(ctx, b, key) })
	return stored.KeyID, err
}

func readFirstByte(ctx context.Context, b Bucket, key string) error {
	first, err := b.GetRange(ctx, key, 0, 1)
	if err != nil {
		return err
	}
	defer first.Close()
	_, err = io.Copy(io.Discard, first)
	return err
}
