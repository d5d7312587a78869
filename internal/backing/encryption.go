package backing

// Mayfly encrypts nothing at rest. It can only find out what the bucket does, and hold the bucket to that.

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"

	"mayfly/internal/object"
)

// ErrNotEncrypted means that the bucket did not report the encryption that a write required. The bytes may be in the
// bucket all the same, so nothing may refer to them.
var ErrNotEncrypted = fmt.Errorf("%w: it did not apply the required encryption", ErrRejected)

var errStoredOtherwise = fmt.Errorf("%w, with the required encryption", ErrNotFound)

// AnyEncryption requires nothing of how an object is stored.
var AnyEncryption object.Encryption

// meets reports whether an object that is stored so has the required encryption.
func meets(stored, required object.Encryption) bool {
	return required.Algorithm == "" || stored == required
}

// answerKey leads from a context to where encryptionIn wants its answer. If a wrapper lost
// it, the answer would be "none", and writes that ask for encryption would be refused.
type answerKey struct{}

const algorithmHeader, keyHeader = "X-Amz-Server-Side-Encryption", "X-Amz-Server-Side-Encryption-Aws-Kms-Key-Id"

// require has a request ask for an encryption.
func require(request http.Header, required object.Encryption) {
	if required.Algorithm != "" {
		request.Set(algorithmHeader, required.Algorithm)
	}
	if required.KeyID != "" {
		request.Set(keyHeader, required.KeyID)
	}
}

func encryptionOf(answer http.Header) object.Encryption {
	return object.Encryption{Algorithm: answer.Get(algorithmHeader), KeyID: answer.Get(keyHeader)}
}

// DefaultEncryption writes a few bytes, and returns what the bucket says that it applied to them.
func DefaultEncryption(ctx context.Context, b Bucket) (object.Encryption, error) {
	return encryptionIn(ctx, func(ctx context.Context) error { return b.Put(ctx, reachKey, AnyEncryption, []byte("reached")) })
}

// encryptionIn returns the encryption that the bucket names in its answer to a Put or a GetRange.
func encryptionIn(ctx context.Context, request func(context.Context) error) (object.Encryption, error) {
	var answer atomic.Pointer[object.Encryption] // a hedged request has two attempts
	answer.Store(&object.Encryption{})
	err := request(context.WithValue(ctx, answerKey{}, &answer))
	return *answer.Load(), err
}

// noteEncryption hands the bucket's answer to encryptionIn, if that is who asked.
func noteEncryption(ctx context.Context, applied object.Encryption) {
	if answer, asked := ctx.Value(answerKey{}).(*atomic.Pointer[object.Encryption]); asked {
		answer.Store(&applied)
	}
}
