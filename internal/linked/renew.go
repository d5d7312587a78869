package linked

// This file bounds the age of what is remembered of an immutable object. Its prefix is declared for its tags, storage class and
// lifecycle too, so this only limits the harm of a broken promise. While the object is in use, a timer renews it. The first read
// after that waits for its renewal.
// See journal/bugs/remembered-headers-grow-old.md.

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/singleflight"

	"mayfly/internal/base/sleep"
	"mayfly/internal/object"
)

const (
	// An answer is renewed after refreshGap. After oldestAnswer it is served only if the bucket gives no other within renewalWait.
	refreshGap   = time.Minute
	oldestAnswer = 2 * refreshGap
	renewalWait  = time.Second
	// A renewal that has failed is tried again after retryGap. No read waits for that, unless the try is overdue too.
	retryGap = 5 * time.Second
	// inUseFor is how long data stays in memory by default. An idle store then sends the bucket nothing.
	inUseFor = time.Hour
)

// recent returns what is remembered of a key under a declaration, or nil.
func (b *Bucket) recent(ctx context.Context, key string, under *declaration) *Object {
	known, ok := b.remembered.Get(key)
	if !ok || known.under.ID != under.ID {
		return nil
	}
	if time.Now().Before(known.renewAt) {
		return known
	}
	renewed := b.renew(ctx, known)
	if time.Now().Before(known.oldAt) || b.Troubled() {
		return known
	}
	select {
	case result := <-renewed:
		return result.Val.(*Object)
	case <-time.After(renewalWait):
	case <-ctx.Done():
	}
	return known
}

// keepRenewing returns when ctx ends.
func (b *Bucket) keepRenewing(ctx context.Context) {
	for sleep.For(ctx, refreshGap/6) {
		keys := b.lastRead.Keys()
		_ = inParallel(ctx, len(keys), ParallelKeys, func(ctx context.Context, i int) error { // none fails
			read, _ := b.lastRead.Peek(keys[i])
			known, ok := b.remembered.Peek(keys[i])
			if ok && time.Since(read) < inUseFor && !time.Now().Before(known.renewAt) && !b.Troubled() && ctx.Err() == nil {
				<-b.renew(ctx, known)
			}
			return nil
		})
	}
}

// renew asks about an object again. Its result is what is remembered afterwards, which may be nil.
func (b *Bucket) renew(ctx context.Context, known *Object) <-chan singleflight.Result {
	key := known.Version.Key
	return b.refreshes.DoChan(known.under.ID+key, func() (any, error) {
		found, err := b.askBucketFor(context.WithoutCancel(ctx), key, known.under)
		switch {
		case err == nil && found.Remembered():
			return found, nil
		case err == nil, errors.Is(err, object.ErrNoSuchKey), statusOf(err) != 0: // it is archived, has expired, or is now denied
			b.remembered.Remove(key)
			return (*Object)(nil), nil
		}
		if now, _ := b.remembered.Peek(key); now == known {
			b.remembered.Add(key, known.afterFailedRenewal())
		}
		return known, nil
	})
}

// afterFailedRenewal takes a copy, since other readers have the object too.
func (o *Object) afterFailedRenewal() *Object {
	kept := *o
	kept.renewAt = time.Now().Add(retryGap)
	if overdue := kept.renewAt.Add(retryGap); overdue.After(kept.oldAt) {
		kept.oldAt = overdue
	}
	return &kept
}
