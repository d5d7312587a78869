package backing

// A store may be moved to a copy of its bucket, which encrypts every object in its own way. So before
// any object claims an encryption, the bucket gets a sample of it: a small object that is stored so,
// and never written again. A copy treats it as it treats the segments. If the sample has lost its
// encryption, so may they. See journal/bugs/move-keeps-a-claim-of-encryption.md.

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"regexp"
	"strings"

	"mayfly/internal/object"
)

const samplePrefix = "encryptions/"

var sampleKey = regexp.MustCompile("^" + samplePrefix + "[0-9a-f]{32}$")

// LostEncryptions names those whose samples are now stored otherwise, with a space after each name.
type LostEncryptions string

// Has reports whether e is one of them.
func (l LostEncryptions) Has(e object.Encryption) bool {
	return l != "" && strings.Contains(string(l), sampleName(e))
}

func sampleName(e object.Encryption) string {
	sum := sha256.Sum256([]byte(e.Algorithm + " " + e.KeyID))
	return hex.EncodeToString(sum[:16])
}

// OfferEncryption is DefaultEncryption, and makes sure that the bucket has a sample of it.
func OfferEncryption(ctx context.Context, b Bucket) (object.Encryption, error) {
	e, err := DefaultEncryption(ctx, b)
	if err != nil || e.Algorithm == "" {
		return e, err
	}
	key := samplePrefix + sampleName(e)
	if readFirstByte(ctx, b, key) == nil {
		return e, nil // a read is repeated after a fault, which Create is not
	}
	err = b.Create(RequireEncryption(ctx, e), key, []byte("This object shows whether a copy of the bucket has kept an encryption.\n"))
	if errors.Is(err, ErrExists) {
		return e, nil
	}
	return e, err
}

// FindLostEncryptions reads every sample. It passes over one that is damaged, or whose key has been disabled: that shows no move.
func FindLostEncryptions(ctx context.Context, b Bucket) (lost LostEncryptions, _ error) {
	err := Walk(ctx, b, samplePrefix, "", func(sample Entry) error {
		if !sampleKey.MatchString(sample.Key) {
			return nil
		}
		name := strings.TrimPrefix(sample.Key, samplePrefix)
		stored, err := encryptionSeenBy(ctx, func(ctx context.Context) error { return readFirstByte(ctx, b, sample.Key) })
		switch {
		case err != nil && !MayBeDamage(ctx, err):
			return err
		case err == nil && sampleName(stored) != name:
			lost += LostEncryptions(name + " ")
		}
		return nil
	})
	return lost, err
}
