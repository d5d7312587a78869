package s3api

// This file tells package kmscheck which bytes a request is about to use, and how to ask their bucket.

import (
	"context"
	"errors"
	"net/http"
	"time"

	"mayfly/internal/linked"
	"mayfly/internal/object"
	"mayfly/internal/s3api/kmscheck"
	"mayfly/internal/store"
	"mayfly/internal/stripe"
)

// KMS is what a server needs to know of the KMS keys in the store's own bucket.
type KMS interface {
	// InUse reports whether the bucket may hold anything under such a key. It must answer from memory.
	InUse() bool
	// TryRead reads a byte of each segment from the bucket. Without any, it tries the bucket's default key.
	TryRead(ctx context.Context, segments ...string) error
}

// unknownAge is for the source of a copy. That shares its bytes under a new date, so a chain of copies would stay young.
const unknownAge = kmscheck.Bound

// checkKMS is called before a version's bytes are served or copied.
func (c *call) checkKMS(reading *store.Reading) error {
	v := reading.Version
	age := c.ageOf(v.Modified)
	if link := c.links.Find(reading.Bucket.Name); link != nil {
		return c.checkLinkedKMS(link, v, age)
	}
	if c.served.Operation == "CopyObject" {
		age = unknownAge
	}
	return c.checkOwnKMS(v, age)
}

func (c *call) ageOf(date time.Time) time.Duration { return c.config.Clock.Now().Sub(date).Abs() }

// checkOwnKMS asks about a version's first and last segment, which differ in their key if the bucket's default changed
// during the upload. The bytes of all tiny objects are in the log, and count as one content.
func (c *call) checkOwnKMS(v object.Version, age time.Duration) error {
	kms := c.config.KMS
	if !kms.InUse() || v.Size == 0 {
		return nil
	}
	if len(v.Blobs) == 0 {
		return c.ownKMS.Check(c.ctx, stripe.ContentID{}, age, func(ctx context.Context) error { return kms.TryRead(ctx) })
	}
	first, last := v.Blobs[0], v.Blobs[len(v.Blobs)-1]
	return c.ownKMS.Check(c.ctx, v.Content, age, func(ctx context.Context) error {
		return kms.TryRead(ctx, first.Stripe(0).Segments()[0].Key, last.Stripe(last.Stripes() - 1).Segments()[0].Key)
	})
}

// checkPartsKMS is for a Complete, which gives bytes a new date although they may be old.
func (c *call) checkPartsKMS(parts []object.Part) error {
	v := object.Version{Modified: parts[0].Modified}
	for _, p := range parts {
		if p.Blob.Size > 0 {
			v.Content = p.Blob.Content
			v.Blobs = append(v.Blobs, p.Blob)
			v.Size += p.Size
		}
	}
	return c.checkOwnKMS(v, c.ageOf(v.Modified))
}

// checkLinkedKMS is needed although most linked reads begin with a HEAD, because a HEAD does not use the key.
func (c *call) checkLinkedKMS(link *linked.Bucket, v object.Version, age time.Duration) error {
	if !v.Encryption().UsesKMS() || v.Size == 0 {
		return nil
	}
	key := v.Key
	return c.linkedKMS.Check(c.ctx, v.Content, age, func(ctx context.Context) error {
		answer, err := link.Ask(ctx, linked.Request{Method: http.MethodGet, Key: key, Header: http.Header{"Range": {"bytes=0-0"}}})
		if err == nil {
			return answer.Body.Close()
		}
		// The link keeps a denial's text to itself, so that may be for the key as well as for the object.
		if refusal, _ := errors.AsType[linked.Refusal](err); refusal.Code == "AccessDenied" || object.RefusesKey(refusal.Code, refusal.Message) {
			return object.ErrKeyRefused
		}
		return err
	})
}
