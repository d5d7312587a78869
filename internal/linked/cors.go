package linked

// This file remembers a bucket's CORS rules, since a page's warm read under an immutable prefix must need no bucket.

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"sync"
	"time"

	"mayfly/internal/base/sleep"
	"mayfly/internal/object"
)

const (
	// The bucket is asked for its rules once in rulesLife at most, and is given rulesTime to answer.
	rulesLife = 5 * time.Second
	rulesTime = 3 * time.Second
	// rulesWait is how long a request waits for newer rules than those that are known.
	rulesWait = time.Second
	// maxRules is twice S3's limit, since a server may spell a document longer than it was given.
	maxRules = 128 << 10
)

// corsRules is what a bucket has last told of its rules.
type corsRules struct {
	// wanted tells keepRules that an object has been remembered.
	wanted chan struct{}

	mu       sync.Mutex
	asking   chan struct{} // closed when the question that is under way has ended
	askedAt  time.Time
	err      error // of the last question
	told     bool
	document []byte
	parsed   *[]object.CORSRule // nil until a request needs them
}

// CORS returns the bucket's rules. While it does not answer, the last ones hold, and no request waits for it.
func (b *Bucket) CORS(ctx context.Context, parse func(document []byte) []object.CORSRule) ([]object.CORSRule, error) {
	r := &b.rules
	if answered := b.refreshRules(); answered != nil {
		ctx, cancel := context.WithTimeout(ctx, r.patience())
		defer cancel()
		select {
		case <-answered:
		case <-ctx.Done():
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.told {
		return nil, errors.Join(object.ErrUnavailable, r.err)
	}
	if r.parsed == nil {
		r.parsed = new(parse(r.document))
	}
	return *r.parsed, nil
}

func (r *corsRules) patience() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case !r.told:
		return rulesTime
	case r.err == nil:
		return rulesWait
	}
	return 0
}

// refreshRules asks the bucket, unless that has just been done. It returns nil if no question is under way.
func (b *Bucket) refreshRules() (answered <-chan struct{}) {
	r := &b.rules
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.asking != nil || time.Since(r.askedAt) < rulesLife {
		return r.asking
	}
	r.asking = make(chan struct{})
	go func() {
		document, err := b.askForRules()
		r.mu.Lock()
		defer r.mu.Unlock()
		if err == nil {
			r.told, r.document, r.parsed = true, document, nil
		}
		r.askedAt, r.err = time.Now(), err
		close(r.asking)
		r.asking = nil
	}()
	return r.asking
}

// askForRules takes a refusal for no rules: the bucket has none, or the link may not read them.
func (b *Bucket) askForRules() ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), rulesTime)
	defer cancel()
	answer, err := b.Ask(ctx, Request{Method: http.MethodGet, Subresource: "cors", Query: url.Values{"cors": {""}}, Header: http.Header{}})
	if statusOf(err) != 0 {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer answer.Body.Close()
	return io.ReadAll(io.LimitReader(answer.Body, maxRules))
}

// keepRules keeps the rules as fresh as the objects that are remembered, so that they are at hand if an outage comes before any page.
func (b *Bucket) keepRules(ctx context.Context) {
	for {
		select {
		case <-b.rules.wanted:
			b.refreshRules()
			sleep.For(ctx, refreshGap)
		case <-ctx.Done():
			return
		}
	}
}

func (r *corsRules) want() {
	select {
	case r.wanted <- struct{}{}:
	default: // keepRules has been told already
	}
}
