package kms

import (
	"context"
	"errors"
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
	return g.checkLinked(ctx, link, v.Key, v.Content, g.ageOf(v.Modified))
}

// CheckLinkedExcerpt is for the bytes of a ticket, whose object named a KMS key.
func (g *Guard) CheckLinkedExcerpt(ctx context.Context, link *linked.Bucket, key string, content stripe.ContentID) error {
	return g.checkLinked(ctx, link, key, content, unknownAge)
}

func (g *Guard) checkLinked(ctx context.Context, link *linked.Bucket, key string, content stripe.ContentID, age time.Duration) error {
	return g.checkerOf(link.Bucket).Check(ctx, content, age, func(ctx context.Context) error {
		answer, err := link.Ask(ctx, linked.ProbeOf(key))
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

// checkerOf returns the Checker of one link, so that another's outage excuses none of its reads.
func (g *Guard) checkerOf(name string) *Checker {
	checker, found := g.linked.Load(name)
	if !found {
		checker, _ = g.linked.LoadOrStore(name, New())
	}
	return checker.(*Checker)
}
