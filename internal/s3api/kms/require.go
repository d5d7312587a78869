package kms

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// writersPatience is how long Require waits for one answer. With that of a Survey and a Check before it, a write is
// refused within 10 s.
const writersPatience = 7 * time.Second

// Require follows Survey and Check for a write that makes an object of stored bytes. It asks whatever they have left
// unanswered, and fails unless the bucket consents, since the write might replace a sound object with one that cannot be read.
func (c *Checker) Require(ctx context.Context, content stripe.ContentID, stripes iter.Seq2[int, stripe.Stripe], keyOf KeyOf, ask func(context.Context) error) error {
	c.mu.Lock()
	known, seen := c.surveyOf(content)
	consents := !known.refused && time.Since(known.allowed) < Bound
	c.mu.Unlock()

	asking, wanted := errgroup.WithContext(ctx)
	asking.SetLimit(surveyWidth)
	send := func(question func(context.Context) error) {
		asking.Go(func() error {
			ctx, cancel := context.WithTimeout(wanted, writersPatience)
			defer cancel()
			if ctx.Err() != nil {
				return ctx.Err()
			}
			return question(ctx)
		})
	}
	if !consents {
		send(func(ctx context.Context) error {
			sent := time.Now()
			err := ask(ctx)
			c.mu.Lock()
			defer c.mu.Unlock()
			c.record(known, sent, err)
			return err
		})
	}
	for place, s := range stripes {
		if seen.Bit(place) == 0 {
			send(func(ctx context.Context) error { return c.surveyStripe(ctx, known, place, s, keyOf) })
		}
	}
	err := asking.Wait()
	switch {
	case errors.Is(err, object.ErrKeyRefused):
		return object.ErrKeyRefused
	case err != nil:
		return fmt.Errorf("%w: the bucket did not say whether the KMS key works: %v", object.ErrUnavailable, err)
	}
	return nil
}
