package linked

// This file has a bucket judge a client's x-amz-expected-bucket-owner. That takes requests of its own, since a read may come from memory.

import (
	"context"
	"errors"
	"net/http"

	"mayfly/internal/object"
)

// nobody is well formed, and owns no bucket.
const nobody = "000000000000"

var errOwnerUnknown = Refusal{http.StatusForbidden, "AccessDenied", "This linked bucket does not check who owns it."}

// CheckOwner succeeds only if the bucket accepts that owner, and refuses another. Some servers ignore the header.
func (b *Bucket) CheckOwner(ctx context.Context, expected string) error {
	if err := b.awaitOpen(ctx, b.vetted); err != nil {
		return err
	}
	if err := b.askIfOwnedBy(ctx, expected); err != nil {
		return err
	}
	switch err := b.askIfOwnedBy(ctx, nobody); {
	case err == nil:
		return errOwnerUnknown
	case statusOf(err) == 0:
		return err
	}
	return nil
}

// askIfOwnedBy asks for the one key that every open link may read.
func (b *Bucket) askIfOwnedBy(ctx context.Context, owner string) error {
	answer, err := b.ask(ctx, Request{Method: http.MethodGet, Key: *b.vettedBy.Load(), Header: http.Header{"X-Amz-Expected-Bucket-Owner": {owner}}})
	if err == nil {
		return answer.Body.Close()
	}
	if errors.Is(err, object.ErrNoSuchKey) {
		return nil
	}
	return err
}
