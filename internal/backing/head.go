package backing

import (
	"context"
	"errors"
	"fmt"
	"time"

	"mayfly/internal/object"
)

const (
	// The HEADs share the readers' rate limit. Their window is narrower and opens more slowly, since a write may be slowed, and a read must not fail.
	fewestHeads, mostHeads = 6, 1024
	headAgainAfter         = 250 * time.Millisecond
	// refusalKept bounds for how long one object can put a node in doubt.
	refusalKept = time.Minute
)

// refusal is a key whose HEAD a server has refused.
type refusal struct {
	key string
	at  time.Time
}

// Head tries until ctx ends, and then fails with ErrThrottled if the rate limit was in its way.
// Only the answer that the key is missing waits for a check, so ask only for a key that no other store can have.
func (g guarded) Head(ctx context.Context, key string, required object.Encryption) (int64, error) {
	var answer headAnswer
	p, err := sendInTurn(ctx, g.heads, "", func(context.Context, *place) (err error) {
		answer, err = g.insistOnHead(ctx, key, required)
		if errors.Is(answer.err, ErrThrottled) {
			return ErrThrottled
		}
		return err
	})
	switch {
	case errors.Is(err, ErrRejected):
		g.checker.refused.Store(&refusal{key, time.Now()})
	case err == nil:
		g.heads.leaveServed(p, true)
		if answer.err != nil {
			return 0, g.afterCheck(ctx, time.Now(), answer.err)
		}
	case ctx.Err() != nil && g.heads.throttledLately():
		return 0, fmt.Errorf("head %s: %w", key, ErrThrottled)
	}
	return answer.size, err
}

// AnswersFor returns nil if one of a guarded bucket's Servers serves a HEAD. It does not wait in line.
//
// If a HEAD was refused lately, it asks for that key instead. A role that may list but not read gets a 404 for an
// absent key, so only a key that exists shows the missing right.
func AnswersFor(ctx context.Context, server Bucket, key string) error {
	g, ok := server.(guarded)
	if !ok {
		return errors.ErrUnsupported
	}
	if last := g.checker.refused.Load(); last != nil && time.Since(last.at) < refusalKept {
		key = last.key
	}
	answer, err := g.insistOnHead(ctx, key, AnyEncryption)
	if errors.Is(answer.err, ErrThrottled) {
		return answer.err
	}
	return err
}

// headAnswer is a size, ErrNotFound or ErrThrottled.
type headAnswer struct {
	size int64
	err  error
}

func (g guarded) insistOnHead(ctx context.Context, key string, required object.Encryption) (headAnswer, error) {
	return Insist(ctx, headAgainAfter, func(ctx context.Context) (headAnswer, error) {
		size, err := g.Bucket.Head(ctx, key, required)
		if !isAnswer(err) {
			return headAnswer{}, err
		}
		return headAnswer{size, err}, nil
	})
}
