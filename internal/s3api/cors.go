package s3api

// This file lets pages of other origins use a bucket, by its CORS rules. See journal/cors-and-classes.md.

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/versity/versitygw/s3err"

	"mayfly/internal/linked"
	"mayfly/internal/object"
	"mayfly/internal/s3api/cors"
)

const (
	// A preflight has no signature, so anybody can have the catalog read. Only strangersLookups of those reads run at once,
	// and one that has waited strangersWait for its turn gets SlowDown.
	strangersLookups = 4
	strangersWait    = time.Second
	// A gateway asks a linked bucket for its rules once in linkedRulesLife at most, and waits linkedRulesWait for them.
	linkedRulesLife = 5 * time.Second
	linkedRulesWait = 3 * time.Second
)

// servePreflight tells a browser whether its page may send a request. A bucket that does not exist looks like one without rules.
func (c *call) servePreflight() error {
	c.served.Operation = "Preflight"
	if err := cors.CheckPreflight(c.r); err != nil {
		return err
	}
	rules, err := c.handler.corsRules()
	if err != nil {
		return err
	}
	if len(rules) == 0 {
		return s3err.GetAPIError(s3err.ErrCORSIsNotEnabled)
	}
	if allowed := c.applyCORS(rules); !allowed {
		return s3err.GetAPIError(s3err.ErrCORSForbidden)
	}
	return c.reply(http.StatusOK)
}

// admitPage sets the headers that let a page read the answer, whatever that will be. As on S3, a request that no rule
// allows is still served, and its browser withholds the answer.
func (c *call) admitPage() error {
	if c.header("Origin") == "" {
		return nil
	}
	rules, err := c.handler.corsRules()
	c.applyCORS(rules)
	return err
}

func (c *call) applyCORS(rules []object.CORSRule) (allowed bool) {
	headers, allowed := cors.Answer(rules, c.r)
	for name, value := range headers {
		c.set(name, value)
	}
	return allowed
}

// corsRules reads the catalog each time, so that a change holds on every gateway once it is acknowledged.
func (c *ownHandler) corsRules() ([]object.CORSRule, error) {
	if !validBucketName(c.bucketName) {
		return nil, nil
	}
	if c.caller.IsStranger() {
		select {
		case c.strangersLookups <- struct{}{}:
			defer func() { <-c.strangersLookups }()
		case <-time.After(strangersWait):
			return nil, errShed
		}
	}
	b, err := c.store.Bucket(c.ctx, c.bucketName)
	if errors.Is(err, object.ErrNoSuchBucket) {
		return nil, nil
	}
	return b.CORS, err
}

func (c *ownHandler) getCORS() error {
	now, err := c.store.Bucket(c.ctx, c.bucketName) // c.bucket lacks the rules
	switch {
	case err != nil:
		return err
	case now.BucketRef != c.bucket.BucketRef:
		return object.ErrNoSuchBucket
	case len(now.CORS) == 0:
		return s3err.GetBucketErr(s3err.ErrNoSuchCORSConfiguration, c.bucketName)
	}
	return c.replyXML("CORSConfiguration", cors.DocumentOf(now.CORS))
}

func (c *ownHandler) putCORS() error {
	text, err := c.readDocument(cors.MaxDocument)
	if err != nil {
		return err
	}
	rules, err := cors.Parse(text)
	if err != nil {
		return err
	}
	return c.setBucket(object.Settings{CORS: &rules}, http.StatusOK)
}

func (c *ownHandler) deleteCORS() error {
	return c.setBucket(object.Settings{CORS: &[]object.CORSRule{}}, http.StatusNoContent)
}

// linkedRules are the CORS rules that a linked bucket last told.
type linkedRules struct {
	link *linked.Bucket

	mu    sync.Mutex // held while the bucket is asked
	asked time.Time
	rules []object.CORSRule
	err   error // why the bucket has never answered
	told  bool
}

// corsRules returns the linked bucket's own. While it does not answer, the last ones hold, since a warm read may need no bucket.
func (c *linkedHandler) corsRules() ([]object.CORSRule, error) {
	known := &linkedRules{link: c.link}
	if earlier, _ := c.linkedRules.LoadOrStore(c.bucketName, known); earlier.(*linkedRules).link == c.link {
		known = earlier.(*linkedRules)
	} else { // the name has been linked anew
		c.linkedRules.Store(c.bucketName, known)
	}
	known.mu.Lock()
	defer known.mu.Unlock()
	if time.Since(known.asked) >= linkedRulesLife {
		rules, err := askForCORS(context.WithoutCancel(c.ctx), c.link) // others wait for the same answer
		known.asked = time.Now()
		if err == nil || !known.told {
			known.rules = rules
			known.err = err
			known.told = err == nil
		}
	}
	return known.rules, known.err
}

// askForCORS takes a refusal for no rules: the bucket has none, or the link may not read them.
func askForCORS(ctx context.Context, link *linked.Bucket) ([]object.CORSRule, error) {
	ctx, cancel := context.WithTimeout(ctx, linkedRulesWait)
	defer cancel()
	answer, err := link.Ask(ctx, linked.Request{Method: http.MethodGet, Subresource: "cors", Query: url.Values{"cors": {""}}, Header: http.Header{}})
	if refusal, ok := errors.AsType[linked.Refusal](err); ok && (refusal.Status < http.StatusInternalServerError || refusal.Status == http.StatusNotImplemented) {
		return nil, nil
	}
	if err != nil {
		return nil, errors.Join(object.ErrUnavailable, err)
	}
	defer answer.Body.Close()
	text, err := io.ReadAll(io.LimitReader(answer.Body, 2*cors.MaxDocument)) // a server may spell it longer than it was given
	if err != nil {
		return nil, errors.Join(object.ErrUnavailable, err)
	}
	return cors.ParseAccepted(text), nil
}
