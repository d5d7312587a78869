package kms

// This file tells a Checker which bytes of the store's own bucket a request is about to use.

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"mayfly/internal/base/clock"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// Bucket is what a Guard needs to know of the KMS keys in the store's own bucket.
type Bucket interface {
	// InUse reports whether the bucket may hold anything under such a key. It must answer from memory.
	InUse() bool
	// ShareUse tells the other gateways if InUse is true, and otherwise makes it true if any has told.
	ShareUse(ctx context.Context) error
	// TryRead reads a byte of each segment from the bucket. Without any, it tries the keys of the objects that are in the log.
	TryRead(ctx context.Context, segments ...string) error
	// KeyOf is a KeyOf.
	KeyOf(ctx context.Context, segment string) (string, error)
}

// Guard is asked before stored bytes are served or copied. Its Check methods fail only if the bucket refuses a key,
// with object.ErrKeyRefused. Its Require methods, which are for writes, also fail if the bucket does not say.
type Guard struct {
	bucket Bucket
	clock  *clock.Clock
	own    *Checker
	linked sync.Map // of *Checker, by name
}

// NewGuard returns the Guard of one gateway.
func NewGuard(bucket Bucket, clock *clock.Clock) *Guard {
	return &Guard{bucket: bucket, clock: clock, own: New()}
}

// InUse reports whether the store's own bucket may hold anything under a KMS key.
func (g *Guard) InUse() bool { return g.bucket.InUse() }

// MayHaveUsed is InUse for bytes that another gateway may have stored just now, as the first under a key. It reads the
// catalog, and is true if that fails.
func (g *Guard) MayHaveUsed(ctx context.Context) bool {
	return g.InUse() || g.bucket.ShareUse(ctx) != nil || g.InUse()
}

// Span is some of a version's bytes. It is empty while it is not known which are wanted.
type Span struct{ Offset, Length int64 }

// unknownAge is for the source of a copy. That shares its bytes under a new date, so a chain of copies would stay young.
const unknownAge = Bound

// CheckRead is for a GET, and for the source of a part.
func (g *Guard) CheckRead(ctx context.Context, v object.Version, wanted Span) error {
	return g.check(ctx, v, max(g.ageOf(v.Modified), g.ageOfContent(v)), wanted)
}

// CheckCopy is for the source of a CopyObject.
func (g *Guard) CheckCopy(ctx context.Context, v object.Version, wanted Span) error {
	return g.check(ctx, v, max(unknownAge, g.ageOfContent(v)), wanted)
}

// CheckExcerpt is for the bytes of a ticket. v is what store.Resume makes of them.
func (g *Guard) CheckExcerpt(ctx context.Context, v object.Version, wanted Span) error {
	if !g.InUse() {
		return nil
	}
	age := g.ageOfContent(v) + time.Minute // it may be an upload's
	return g.check(ctx, v, age, wanted)
}

// Require is for a write that takes over all of a version's bytes. Asking about a huge one can take long.
func (g *Guard) Require(ctx context.Context, v object.Version) error {
	if !g.InUse() || v.Size == 0 {
		return nil
	}
	all := Span{Length: v.Size}
	if err := g.check(ctx, v, unknownAge, all); err != nil {
		return err
	}
	q := g.questionsAbout(v, all)
	return g.own.Require(ctx, q.content, q.stripes, g.bucket.KeyOf, q.ask)
}

// RequireParts keeps a Complete from replacing an object with one that cannot be read.
func (g *Guard) RequireParts(ctx context.Context, parts []object.Part) error {
	if at := slices.IndexFunc(parts, func(p object.Part) bool { return len(p.Loan) > 0 }); at >= 0 {
		source := object.Version{Content: parts[at].Loan[0].Content, Blobs: parts[at].Loan}
		for _, b := range source.Blobs {
			source.Size += b.Size
		}
		if err := g.Require(ctx, source); err != nil {
			return err
		}
	}
	var old object.Version
	for _, p := range parts {
		if p.Blob.Size > 0 && g.ageOf(p.Modified) >= Bound {
			old.Blobs = append(old.Blobs, p.Blob)
			old.Size += p.Size
		}
	}
	return g.Require(ctx, old)
}

// RequireBody does the same for a body that took so long that the key of its first bytes may have been disabled. Its
// client is told to send it again, which stores it under today's key. No body takes effect before other gateways can
// know that it may be under a key (MayHaveUsed).
func (g *Guard) RequireBody(ctx context.Context, blob stripe.Blob, began time.Time) error {
	if g.InUse() {
		if err := g.bucket.ShareUse(ctx); err != nil {
			return err
		}
	}
	if time.Since(began) < Bound {
		return nil
	}
	body := object.Version{Size: blob.Size, Blobs: []stripe.Blob{blob}}
	if err := g.Require(ctx, body); err != nil {
		return fmt.Errorf("%w: %v", object.ErrUnavailable, err)
	}
	return nil
}

func (g *Guard) check(ctx context.Context, v object.Version, age time.Duration, wanted Span) error {
	if !g.InUse() || v.Size == 0 {
		return nil
	}
	q := g.questionsAbout(v, wanted)
	for {
		cutShort := age >= Bound && g.own.Survey(ctx, q.content, q.stripes, g.bucket.KeyOf)
		if err := g.own.Check(ctx, q.content, age, q.ask); err != nil || !cutShort {
			return err
		}
	}
}

func (g *Guard) ageOf(date time.Time) time.Duration { return g.clock.Now().Sub(date).Abs() }

// ageOfContent goes by the minute in a content's id, since a Complete and a copy give old bytes a new date. An upload's
// parts may be from the start of that minute. Other bytes count from its end, so that a PUT's own date decides.
func (g *Guard) ageOfContent(v object.Version) time.Duration {
	now := g.clock.Now()
	minutes := int64(stripe.MinuteAt(now)) - int64(v.Content.Minute())
	age := (time.Duration(minutes)*time.Minute + now.Sub(now.Truncate(time.Minute))).Abs()
	if len(v.Parts) == 0 {
		age -= time.Minute
	}
	return age
}

// keyQuestions is what the bucket is asked about some bytes: the key of each stripe, once, and now and then whether they work.
type keyQuestions struct {
	content stripe.ContentID              // the name of their blobs
	stripes iter.Seq2[int, stripe.Stripe] // none if ask covers every segment
	ask     func(context.Context) error
}

func noStripes(func(int, stripe.Stripe) bool) {}

// questionsAbout covers a version's first and last segment, and every other key that the wanted bytes, or those
// of earlier reads, are under. The bytes of all tiny objects that are in the log count as one content.
func (g *Guard) questionsAbout(v object.Version, wanted Span) keyQuestions {
	if len(v.Blobs) == 0 {
		return keyQuestions{stripes: noStripes, ask: func(ctx context.Context) error { return g.bucket.TryRead(ctx) }}
	}
	content, ends := stripe.NameOf(v.Blobs), endsOf(v.Blobs)
	q := keyQuestions{content: content, stripes: noStripes, ask: func(ctx context.Context) error {
		return g.bucket.TryRead(ctx, slices.Concat(ends, g.own.Samples(content))...)
	}}
	if hasMiddle := len(v.Blobs) > 1 || v.Blobs[0].Stripes() > 1 || len(v.Blobs[0].Segments()) > len(ends); hasMiddle {
		q.stripes = stripesIn(v.Blobs, wanted)
	}
	return q
}

func endsOf(blobs []stripe.Blob) []string {
	last := blobs[len(blobs)-1]
	segments := last.Stripe(last.Stripes() - 1).Segments()
	return []string{blobs[0].Stripe(0).Segments()[0].Key, segments[len(segments)-1].Key}
}

// stripesIn yields the stripes that hold a span of some blobs, each with its place among them all.
func stripesIn(blobs []stripe.Blob, wanted Span) iter.Seq2[int, stripe.Stripe] {
	return func(yield func(int, stripe.Stripe) bool) {
		place := 0
		offset := int64(0)
		for _, blob := range blobs {
			for i := range blob.Stripes() {
				if offset >= wanted.Offset+wanted.Length {
					return
				}
				s := blob.Stripe(i)
				offset += int64(s.Size)
				if offset > wanted.Offset && !yield(place, s) {
					return
				}
				place++
			}
		}
	}
}
