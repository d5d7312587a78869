package kms

// An answer claims an encryption only if the backing bucket has just reported it, so only the answer to a write does.
// What a record says may have stopped being true: a move or a restore encrypts the bytes anew. This file decides what a
// writer may ask for, which is what the bucket applies by default. The store holds each segment to that
// (store.Body.Encryption). See journal/audit-and-encryption.md.

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"mayfly/internal/object"
	"mayfly/internal/s3api/apierr"
)

// encryptionMemory is how long the bucket's default is accepted without a new look. An outdated
// one causes no false claim, because each segment asks for it by name.
const encryptionMemory = time.Minute

// seenEncryption is the bucket's default at one moment.
type seenEncryption struct {
	object.Encryption
	at time.Time
}

// Offer is the encryption that writers may ask for.
type Offer struct {
	// Default asks the backing bucket what it applies. If it is nil, no encryption is on offer.
	Default func(context.Context) (object.Encryption, error)
	seen    atomic.Pointer[seenEncryption]
}

// Settle returns what a new object will be encrypted with, if its writer asked for any.
func (o *Offer) Settle(ctx context.Context, asked object.Encryption) (object.Encryption, error) {
	switch {
	case asked == object.Encryption{}:
		return asked, nil
	case asked.KeyID != "" && !asked.UsesKMS():
		return asked, errInvalidEncryption(asked, "Server Side Encryption with AWS KMS managed key requires HTTP header x-amz-server-side-encryption : aws:kms")
	case asked.Algorithm != "AES256" && asked.Algorithm != "aws:kms" && asked.Algorithm != "aws:kms:dsse":
		return asked, errInvalidEncryption(asked, "The encryption method specified is not supported")
	}
	if seen := o.seen.Load(); seen != nil && time.Since(seen.at) < encryptionMemory && satisfies(seen.Encryption, asked) {
		return seen.Encryption, nil
	}
	applied, err := o.askBucket(ctx)
	switch {
	case err != nil:
		return asked, err
	case applied.Algorithm == "":
		return asked, apierr.NotImplemented("server-side encryption on a backing bucket that applies none")
	case !satisfies(applied, asked):
		has := strings.TrimSpace(applied.Algorithm + " " + applied.KeyID)
		return asked, errInvalidEncryption(asked, "The only encryption on offer is that of the backing bucket: "+has)
	}
	return applied, nil
}

// Renew is Settle for new bytes of an object whose writer asked for an encryption. If the bucket has changed to another
// since, they get that one.
func (o *Offer) Renew(ctx context.Context, earlier object.Encryption) (object.Encryption, error) {
	applied, err := o.Settle(ctx, earlier)
	if seen := o.seen.Load(); err != nil && !errors.Is(err, object.ErrUnavailable) && seen != nil && seen.Algorithm != "" {
		return seen.Encryption, nil // which Settle has just asked for
	}
	return applied, err
}

func (o *Offer) askBucket(ctx context.Context) (object.Encryption, error) {
	if o.Default == nil {
		return object.Encryption{}, nil
	}
	applied, err := o.Default(ctx)
	if err != nil {
		return applied, fmt.Errorf("%w: asking the bucket for its encryption: %v", object.ErrUnavailable, err)
	}
	o.seen.Store(&seenEncryption{Encryption: applied, at: time.Now()})
	return applied, nil
}

// satisfies reports whether applied is what was asked. A writer may name the key by its ARN or
// its id, or not at all. Only KMS could say what an alias stands for.
func satisfies(applied, asked object.Encryption) bool {
	sameKey := asked.KeyID == "" || asked.KeyID == applied.KeyID || strings.HasSuffix(applied.KeyID, ":key/"+asked.KeyID)
	return asked.Algorithm == applied.Algorithm && sameKey
}

func errInvalidEncryption(asked object.Encryption, message string) error {
	return apierr.InvalidArgument("x-amz-server-side-encryption", asked.Algorithm, message)
}
