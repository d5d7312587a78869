package kms

import (
	"context"
	"errors"
	"net/http"
	"time"

	"mayfly/internal/linked"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// CheckLinked is needed although most linked reads begin with a HEAD, because a HEAD does not use the key.
func (g *Guard) CheckLinked(ctx context.Context, link *linked.Bucket, v object.Version) error {
	if !v.Encryption().UsesKMS() || v.Size == 0 {
		return nil
	}
	return g.checkLinked(ctx, link, v.Key, v.Content, g.ageOf(v.Modified), func(string) error { return nil })
}

// errOtherKey leaves the bucket's last answer standing.
var errOtherKey = errors.New("the bucket no longer has the object under that key")

// CheckLinkedExcerpt is for the bytes of a ticket, whose object named a KMS key. running is how long ago it was issued.
//
// The object may have been replaced or deleted since. A successor under the same key can answer for it. Otherwise the bucket
// can no longer say whether the key works, so the ticket ends with the consent that its GET had.
func (g *Guard) CheckLinkedExcerpt(ctx context.Context, link *linked.Bucket, key string, content stripe.ContentID, keyID string, running time.Duration) error {
	return g.checkLinked(ctx, link, key, content, unknownAge, func(found string) error {
		switch {
		case found != noObject && (keyID == "" || found == keyID):
			return nil
		case running < Bound/2:
			return errOtherKey
		}
		return object.ErrKeyRefused
	})
}

// noObject is no key's id.
const noObject = "no object"

// checkLinked gives judge the id of the KMS key that the bucket has now for that object.
func (g *Guard) checkLinked(ctx context.Context, link *linked.Bucket, key string, content stripe.ContentID, age time.Duration, judge func(keyID string) error) error {
	return g.checkerOf(link.Bucket).Check(ctx, content, age, func(ctx context.Context) error {
		answer, err := link.Ask(ctx, linked.ProbeOf(key))
		if refusal, _ := errors.AsType[linked.Refusal](err); refusal.Code == "InvalidRange" { // an empty object has no range, but has a key
			answer, err = link.Ask(ctx, linked.Request{Method: http.MethodGet, Key: key})
		}
		if err == nil {
			return errors.Join(answer.Body.Close(), judge(answer.Header.Get(object.EncryptionKeyHeader)))
		}
		refusal, _ := errors.AsType[linked.Refusal](err)
		if refusal.Code == "NoSuchKey" || refusal.Code == "NoSuchBucket" {
			return errors.Join(err, judge(noObject))
		}
		// The link keeps a denial's text to itself, so that may be for the key as well as for the object.
		if refusal.Code == "AccessDenied" || object.RefusesKey(refusal.Code, refusal.Message) {
			return object.ErrKeyRefused
		}
		return err
	})
}

// checkerOf returns the Checker of one link, so that another's outage excuses none of its reads.
func (g *Guard) checkerOf(name string) *Checker {
	checker, found := g.linked.Load(name)
	if !found {
		checker, _ = g.linked.LoadOrStore(name, New())
	}
	return checker.(*Checker)
}
