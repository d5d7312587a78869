package s3api

// This file tells package kmscheck which bytes a request is about to use, and how to ask their bucket.

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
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
	// TryRead reads a byte of each segment from the bucket. Without any, it tries the keys of the objects that are in the log.
	TryRead(ctx context.Context, segments ...string) error
	// KeyOf is a kmscheck.KeyOf.
	KeyOf(ctx context.Context, segment string) (string, error)
}

// unknownAge is for the source of a copy. That shares its bytes under a new date, so a chain of copies would stay young.
const unknownAge = kmscheck.Bound

// checkKMS is called before a version's bytes are served or copied. wanted is empty until it is known which.
func (c *call) checkKMS(reading *store.Reading, wanted span) error {
	v := reading.Version
	age := c.ageOf(v.Modified)
	if link := c.links.Find(reading.Bucket.Name); link != nil {
		return c.checkLinkedKMS(link, v, age)
	}
	if c.served.Operation == "CopyObject" {
		age = unknownAge
	}
	return c.checkOwnKMS(v, max(age, c.ageOfContent(v)), wanted)
}

// checkSharedKMS is for a write that takes over all of a version's bytes. Asking about a huge one can take long.
func (c *call) checkSharedKMS(v object.Version) error {
	if !c.config.KMS.InUse() {
		return nil
	}
	defer c.keepAlive()()
	return c.requireOwnKMS(v)
}

func (c *call) ageOf(date time.Time) time.Duration { return c.config.Clock.Now().Sub(date).Abs() }

// ageOfContent goes by the minute in a content's id, since a Complete and a copy give old bytes a new date. An upload's
// parts may be from the start of that minute. Other bytes count from its end, so that a PUT's own date decides.
func (c *call) ageOfContent(v object.Version) time.Duration {
	now := c.config.Clock.Now()
	minutes := int64(stripe.MinuteAt(now)) - int64(v.Content.Minute())
	age := (time.Duration(minutes)*time.Minute + now.Sub(now.Truncate(time.Minute))).Abs()
	if len(v.Parts) == 0 {
		age -= time.Minute
	}
	return age
}

// keyQuestions is what the bucket is asked about some bytes: the key of each stripe, once, and now and then whether they work.
type keyQuestions struct {
	content stripe.ContentID
	stripes iter.Seq2[int, stripe.Stripe] // none if ask covers every segment
	ask     func(context.Context) error
}

func noStripes(func(int, stripe.Stripe) bool) {}

// questionsAbout covers a version's first and last segment, and every other key that the wanted bytes, or those
// of earlier reads, are under. The bytes of all tiny objects that are in the log count as one content.
func (c *call) questionsAbout(v object.Version, wanted span) keyQuestions {
	kms := c.config.KMS
	if len(v.Blobs) == 0 {
		return keyQuestions{stripes: noStripes, ask: func(ctx context.Context) error { return kms.TryRead(ctx) }}
	}
	content, ends := v.Content, endsOf(v.Blobs)
	q := keyQuestions{content: content, stripes: noStripes, ask: func(ctx context.Context) error {
		return kms.TryRead(ctx, slices.Concat(ends, c.ownKMS.Samples(content))...)
	}}
	if hasMiddle := len(v.Blobs) > 1 || v.Blobs[0].Stripes() > 1 || len(v.Blobs[0].Segments()) > len(ends); hasMiddle {
		q.stripes = stripesIn(v.Blobs, wanted)
	}
	return q
}

// checkOwnKMS fails only if the bucket refuses a key.
func (c *call) checkOwnKMS(v object.Version, age time.Duration, wanted span) error {
	if !c.config.KMS.InUse() || v.Size == 0 {
		return nil
	}
	q := c.questionsAbout(v, wanted)
	for {
		cutShort := age >= kmscheck.Bound && c.ownKMS.Survey(c.ctx, q.content, q.stripes, c.config.KMS.KeyOf)
		if err := c.ownKMS.Check(c.ctx, q.content, age, q.ask); err != nil || !cutShort {
			return err
		}
	}
}

// requireOwnKMS also fails if the bucket does not say.
func (c *call) requireOwnKMS(v object.Version) error {
	if !c.config.KMS.InUse() || v.Size == 0 {
		return nil
	}
	all := span{length: v.Size}
	if err := c.checkOwnKMS(v, unknownAge, all); err != nil {
		return err
	}
	q := c.questionsAbout(v, all)
	return c.ownKMS.Require(c.ctx, q.content, q.stripes, c.config.KMS.KeyOf, q.ask)
}

func endsOf(blobs []stripe.Blob) []string {
	last := blobs[len(blobs)-1]
	segments := last.Stripe(last.Stripes() - 1).Segments()
	return []string{blobs[0].Stripe(0).Segments()[0].Key, segments[len(segments)-1].Key}
}

// stripesIn yields the stripes that hold a span of some blobs, each with its place among them all.
func stripesIn(blobs []stripe.Blob, wanted span) iter.Seq2[int, stripe.Stripe] {
	return func(yield func(int, stripe.Stripe) bool) {
		place := 0
		offset := int64(0)
		for _, blob := range blobs {
			for i := range blob.Stripes() {
				if offset >= wanted.offset+wanted.length {
					return
				}
				s := blob.Stripe(i)
				offset += int64(s.Size)
				if offset > wanted.offset && !yield(place, s) {
					return
				}
				place++
			}
		}
	}
}

// checkPartsKMS keeps a Complete from replacing an object with one that cannot be read.
func (c *call) checkPartsKMS(parts []object.Part) error {
	// The answer is not about the upload's whole content, so it is not remembered as that.
	old := object.Version{Content: stripe.NewContentID()}
	for _, p := range parts {
		if p.Blob.Size > 0 && c.ageOf(p.Modified) >= kmscheck.Bound {
			old.Blobs = append(old.Blobs, p.Blob)
			old.Size += p.Size
		}
	}
	return c.checkSharedKMS(old)
}

// checkBodyKMS does the same for a body that took so long that the key of its first bytes may have been disabled. Its
// client is told to send it again, which stores it under today's key.
func (c *call) checkBodyKMS(blob stripe.Blob) error {
	if time.Since(c.start) < kmscheck.Bound {
		return nil
	}
	body := object.Version{Content: stripe.NewContentID(), Size: blob.Size, Blobs: []stripe.Blob{blob}}
	if err := c.requireOwnKMS(body); err != nil {
		return fmt.Errorf("%w: %v", object.ErrUnavailable, err)
	}
	return nil
}

// kmsOfLink returns the Checker of one link, so that another's outage excuses none of its reads.
func (s *Server) kmsOfLink(name string) *kmscheck.Checker {
	checker, found := s.linkedKMS.Load(name)
	if !found {
		checker, _ = s.linkedKMS.LoadOrStore(name, kmscheck.New())
	}
	return checker.(*kmscheck.Checker)
}

// checkLinkedKMS is needed although most linked reads begin with a HEAD, because a HEAD does not use the key.
func (c *call) checkLinkedKMS(link *linked.Bucket, v object.Version, age time.Duration) error {
	if !v.Encryption().UsesKMS() || v.Size == 0 {
		return nil
	}
	return c.checkLinkedKey(link, v.Key, v.Content, age)
}

func (c *call) checkLinkedKey(link *linked.Bucket, key string, content stripe.ContentID, age time.Duration) error {
	return c.kmsOfLink(link.Bucket).Check(c.ctx, content, age, func(ctx context.Context) error {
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
