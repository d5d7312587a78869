package backing

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// These are round numbers that were not measured.
const (
	// The HEADs share the readers' rate limit. Their window is narrower and opens more slowly, since a write may be slowed, and a read must not fail.
	fewestHeads, mostHeads = 6, 1024
	headAgainAfter         = 250 * time.Millisecond
	// refusalKept bounds for how long one object can put a node in doubt.
	refusalKept = time.Minute
)

// refusal is a key that a server would not let Has ask for.
type refusal struct {
	key string
	at  time.Time
}

// Has reports whether a bucket that WithGuard returned has the key. The answer has no body, so it does not
// queue behind uploads at a slow bucket. It waits for no look, so ask only for a key that no other store can have.
// It tries until ctx ends, and then fails with ErrThrottled if the rate limit was in its way.
func Has(ctx context.Context, b Bucket, key string) (bool, error) {
	g, ok := Servers(b)[PlaceOf(b, key)].(guarded)
	if !ok {
		return false, errors.ErrUnsupported
	}
	var status int
	err := sendInTurn(ctx, g.heads, "", func() (err error) {
		status, err = g.insistOnHead(ctx, key)
		if status == http.StatusServiceUnavailable {
			return ErrThrottled
		}
		return err
	})
	switch {
	case errors.Is(err, ErrRejected):
		g.lookout.refused.Store(&refusal{key, time.Now()})
	case err == nil:
		g.heads.leaveServed("", true)
		return status == http.StatusOK, nil
	case ctx.Err() != nil && g.heads.throttledLately():
		return false, fmt.Errorf("head %s: %w", key, ErrThrottled)
	}
	return false, err
}

// AnswersFor returns nil if one of a guarded bucket's Servers answers the request of Has, if only by asking it to slow down. It waits in no line.
// A key that was lately refused takes the place of key, since S3 tells a role that may list, and not read, which keys are absent.
func AnswersFor(ctx context.Context, server Bucket, key string) error {
	g, ok := server.(guarded)
	if !ok {
		return errors.ErrUnsupported
	}
	if last := g.lookout.refused.Load(); last != nil && time.Since(last.at) < refusalKept {
		key = last.key
	}
	_, err := g.insistOnHead(ctx, key)
	return err
}

func (g guarded) insistOnHead(ctx context.Context, key string) (status int, err error) {
	return Insist(ctx, headAgainAfter, func(ctx context.Context) (int, error) { return g.lookout.server.head(ctx, key) })
}

// head returns the status of an answer that means "found", "not found" or "slow down".
func (b *S3) head(ctx context.Context, key string) (int, error) {
	_, err := b.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: b.bucket, Key: &key})
	switch status := statusOf(err); {
	case err == nil:
		return http.StatusOK, nil
	case status == http.StatusNotFound:
		return status, nil
	case status == http.StatusServiceUnavailable, status == http.StatusTooManyRequests:
		return http.StatusServiceUnavailable, nil
	}
	return 0, classify("head", key, err)
}
