package s3api

// An object claims an encryption only if the backing bucket confirmed it for every segment, and
// its bytes are in no other part of the bucket. The store sees to both (store.Body.Encryption).
// This file decides what a writer may ask for, which is what the bucket applies by default.
// See journal/audit-and-encryption.md.

import (
	"context"
	"crypto/sha256"
	"fmt"
	"strings"
	"time"

	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// encryptionMemory is how long the bucket's default is accepted without a new look. An outdated
// one causes no false claim, because each segment asks for it by name.
const encryptionMemory = time.Minute

// longestClaimCheck is how long a read waits to hear how its bytes are encrypted. It is a round number that was not measured.
const longestClaimCheck = time.Second

// seenEncryption is the bucket's default at one moment.
type seenEncryption struct {
	object.Encryption
	at time.Time
}

// settleEncryption returns what the new object will be encrypted with, if its writer asked for any.
func (c *call) settleEncryption() (object.Encryption, error) {
	asked := object.Encryption{Algorithm: c.header(object.EncryptionHeader), KeyID: c.header(object.EncryptionKeyHeader)}
	switch {
	case asked == object.Encryption{}:
		return asked, nil
	case asked.KeyID != "" && !strings.HasPrefix(asked.Algorithm, "aws:kms"):
		return asked, errInvalidEncryption(asked, "Server Side Encryption with AWS KMS managed key requires HTTP header x-amz-server-side-encryption : aws:kms")
	case asked.Algorithm != "AES256" && asked.Algorithm != "aws:kms" && asked.Algorithm != "aws:kms:dsse":
		return asked, errInvalidEncryption(asked, "The encryption method specified is not supported")
	}
	if seen := c.encryption.Load(); seen != nil && time.Since(seen.at) < encryptionMemory && satisfies(seen.Encryption, asked) {
		return seen.Encryption, nil
	}
	applied, err := c.defaultEncryption()
	switch {
	case err != nil:
		return asked, err
	case applied.Algorithm == "":
		return asked, errNotImplemented("server-side encryption on a backing bucket that applies none")
	case !satisfies(applied, asked):
		has := strings.TrimSpace(applied.Algorithm + " " + applied.KeyID)
		return asked, errInvalidEncryption(asked, "The only encryption on offer is that of the backing bucket: "+has)
	}
	return applied, nil
}

func (c *call) defaultEncryption() (object.Encryption, error) {
	if c.config.DefaultEncryption == nil {
		return object.Encryption{}, nil
	}
	applied, err := c.config.DefaultEncryption(c.ctx)
	if err != nil {
		return applied, fmt.Errorf("%w: asking the bucket for its encryption: %v", object.ErrUnavailable, err)
	}
	c.encryption.Store(&seenEncryption{Encryption: applied, at: time.Now()})
	return applied, nil
}

// satisfies reports whether applied is what was asked. A writer may name the key by its ARN or
// its id, or not at all. Only KMS could say what an alias stands for.
func satisfies(applied, asked object.Encryption) bool {
	sameKey := asked.KeyID == "" || asked.KeyID == applied.KeyID || strings.HasSuffix(applied.KeyID, ":key/"+asked.KeyID)
	return asked.Algorithm == applied.Algorithm && sameKey
}

func errInvalidEncryption(asked object.Encryption, message string) error {
	return errInvalidArgument("x-amz-server-side-encryption", asked.Algorithm, message)
}

// withoutFalseClaim returns a version's attributes, less an encryption that the bucket says its bytes lack.
//
// A store may have been moved to a copy of its bucket, which has encrypted all segments in its own way.
// If that is known to have cost an encryption, it is claimed only when the bucket confirms it for this very read.
//
// But no sample tells of a move from before format 6 (see backing.LostEncryptions), or of a restore, which copies
// only some segments. So other claims are checked too, once for each content: every gateway has started since.
// A version's date says nothing of its bytes, which a copy shares.
// If the bucket does not answer, the record stands, since what is in memory must be read without it.
// See journal/bugs/move-keeps-a-claim-of-encryption.md.
func (c *call) withoutFalseClaim(v object.Version) object.Attributes {
	claim := v.Encryption()
	if claim.Algorithm == "" || len(v.Blobs) == 0 || c.config.HasEncryption == nil {
		return v.Attributes
	}
	doubted := c.config.MayHaveLost != nil && c.config.MayHaveLost(claim)
	has, known := c.verdicts.Get(claimOf(v))
	if !known || doubted {
		ctx, cancel := context.WithTimeout(c.ctx, longestClaimCheck)
		defer cancel()
		var err error
		has, err = c.config.HasEncryption(ctx, v.Blobs[0].Stripe(0).Segments()[0].Key, claim)
		if err == nil {
			c.verdicts.Add(claimOf(v), has)
		} else {
			has = !doubted
		}
	}
	if !has {
		return v.WithEncryption(object.Encryption{})
	}
	return v.Attributes
}

// contentClaim says that some bytes have an encryption. It holds none of a version's memory.
type contentClaim struct {
	content    stripe.ContentID
	encryption [sha256.Size]byte
}

func claimOf(v object.Version) contentClaim {
	e := v.Encryption()
	return contentClaim{v.Content, sha256.Sum256([]byte(e.Algorithm + " " + e.KeyID))}
}

// noteWritten is for a version whose bytes this gateway has just stored, so that the bucket has confirmed their encryption.
func (c *call) noteWritten(v object.Version) {
	if v.Encryption().Algorithm != "" {
		c.verdicts.Add(claimOf(v), true)
	}
}

func (c *call) setEncryption(a object.Attributes) {
	e := a.Encryption()
	c.set("x-amz-server-side-encryption", e.Algorithm)
	c.set("x-amz-server-side-encryption-aws-kms-key-id", e.KeyID)
}
