package s3api

// This file lets pages of other origins use a bucket, by its CORS rules. See journal/cors-and-classes.md.

import (
	"errors"
	"net/http"
	"time"

	"github.com/versity/versitygw/s3err"

	"mayfly/internal/object"
	"mayfly/internal/s3api/cors"
)

const (
	// A preflight has no signature, so anybody can have the catalog read. Only strangersLookups of those reads run at once,
	// and one that has waited strangersWait for its turn gets SlowDown.
	strangersLookups = 4
	strangersWait    = time.Second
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

func (c *linkedHandler) corsRules() ([]object.CORSRule, error) {
	return c.link.CORS(c.ctx, cors.ParseAccepted)
}
