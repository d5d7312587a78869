package backing

// Mayfly encrypts nothing at rest. It can only find out what the bucket does, and hold the
// bucket to that. Within this package both travel in the context, so that they pass through every wrapper of a Bucket.

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"mayfly/internal/object"
)

// ErrNotEncrypted means that the bucket did not confirm the encryption that a write required.
// The bytes may be in the bucket all the same, so nothing may refer to them.
var ErrNotEncrypted = fmt.Errorf("%w: it did not apply the required encryption", ErrRejected)

var errStoredOtherwise = fmt.Errorf("%w, with the required encryption", ErrNotFound)

type (
	requiredKey struct{}
	answerKey   struct{}
)

// WithEncryption returns a bucket whose Put asks for e, and succeeds only if the bucket confirms it.
// Its Head takes an object that is stored otherwise for a missing one. The zero Encryption requires nothing.
func WithEncryption(b Bucket, e object.Encryption) Bucket {
	if e.Algorithm == "" {
		return b
	}
	return encrypting{b, e}
}

type encrypting struct {
	Bucket
	required object.Encryption
}

func (b encrypting) Put(ctx context.Context, key string, body ...[]byte) error {
	return b.Bucket.Put(context.WithValue(ctx, requiredKey{}, b.required), key, body...)
}

func (b encrypting) Head(ctx context.Context, key string) (int64, error) {
	return b.Bucket.Head(context.WithValue(ctx, requiredKey{}, b.required), key)
}

func requiredEncryption(ctx context.Context) object.Encryption {
	e, _ := ctx.Value(requiredKey{}).(object.Encryption)
	return e
}

// lacksEncryption reports whether an object that is stored so falls short of what ctx requires.
func lacksEncryption(ctx context.Context, stored object.Encryption) bool {
	required := requiredEncryption(ctx)
	return required.Algorithm != "" && stored != required
}

func encryptionOf(algorithm types.ServerSideEncryption, keyID *string) object.Encryption {
	return object.Encryption{Algorithm: string(algorithm), KeyID: aws.ToString(keyID)}
}

// DefaultEncryption writes a few bytes, and returns what the bucket says that it applied to them.
func DefaultEncryption(ctx context.Context, b Bucket) (object.Encryption, error) {
	var answer atomic.Pointer[object.Encryption] // a hedged request has two attempts
	answer.Store(&object.Encryption{})
	err := b.Put(context.WithValue(ctx, answerKey{}, &answer), reachKey, []byte("reached"))
	return *answer.Load(), err
}

// noteEncryption hands the bucket's answer to DefaultEncryption, if that is who asked.
func noteEncryption(ctx context.Context, applied object.Encryption) {
	if answer, asked := ctx.Value(answerKey{}).(*atomic.Pointer[object.Encryption]); asked {
		answer.Store(&applied)
	}
}
