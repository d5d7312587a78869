package s3api

import (
	"fmt"
	"net/http"
	"slices"
	"strings"

	"mayfly/internal/object"
	"mayfly/internal/protocol"
	"mayfly/internal/s3api/apierr"
	"mayfly/internal/s3api/lifecycle"
	"mayfly/internal/s3api/syntax"
)

const maxRulesBytes = 512 << 10

// allRules returns the bucket's lifecycle rules, also if they were left out.
func (c *ownHandler) allRules() ([]object.Rule, error) {
	if !c.rulesLeftOut {
		return c.bucket.Lifecycle, nil
	}
	now, err := c.store.Bucket(c.ctx, c.bucketName)
	if err == nil && now.BucketRef != c.bucket.BucketRef {
		return nil, object.ErrNoSuchBucket
	}
	return now.Lifecycle, err
}

func (c *ownHandler) getLifecycle() error {
	all, err := c.allRules()
	if err != nil {
		return err
	}
	if len(all) == 0 {
		return apierr.New(http.StatusNotFound, "NoSuchLifecycleConfiguration", "The lifecycle configuration does not exist")
	}
	c.set(protocol.RulesHeader, object.NameOfRules(all))
	var rules strings.Builder
	for _, rule := range all {
		rules.WriteString(lifecycle.Text(rule))
	}
	return c.replyXML("LifecycleConfiguration", struct {
		Rules string `xml:",innerxml"`
	}{rules.String()})
}

func (c *ownHandler) putLifecycle() error {
	text, err := c.readDocument(maxRulesBytes)
	if err != nil {
		return err
	}
	rules, err := lifecycle.Parse(text)
	if err != nil {
		return err
	}
	return c.setBucket(object.Settings{Lifecycle: &rules}, http.StatusOK)
}

func (c *ownHandler) deleteLifecycle() error {
	return c.setBucket(object.Settings{Lifecycle: &[]object.Rule{}}, http.StatusNoContent)
}

// setExpiration tells when the rules will expire v.
func (c *exchange) setExpiration(rules []object.Rule, v object.Version) {
	for _, rule := range lifecycle.SoonestRule(rules, v) {
		id := strings.ReplaceAll(strings.ReplaceAll(rule.ID, "%", "%25"), `"`, "%22") // S3 documents it as URL-encoded
		c.set("x-amz-expiration", fmt.Sprintf(`expiry-date="%s", rule-id="%s"`, syntax.HTTPTime(lifecycle.Expiry(rule, v)), id))
	}
}

// setExpirationOfWritten is for a copy or a Complete, whose commit does not tell the version's tags. The write has succeeded,
// so it is answered without the header if the catalog fails now, or the key has been written again.
func (c *ownHandler) setExpirationOfWritten(v object.Version) {
	rules, _ := c.allRules()
	if slices.ContainsFunc(rules, func(r object.Rule) bool { return len(r.Tags) > 0 }) {
		now, err := c.store.Head(c.ctx, c.bucket.BucketRef, c.key)
		if err != nil || now.ETag != v.ETag || !now.Written().Equal(v.Written()) {
			return
		}
		v = now
	}
	c.setExpiration(rules, v)
}

// setAbortDate tells when the rules will abort an upload.
func (c *ownHandler) setAbortDate(u object.Upload) {
	rules, _ := c.allRules() // the request is answered without them if need be
	if id, at := lifecycle.Abort(rules, u); !at.IsZero() {
		c.set("x-amz-abort-date", syntax.HTTPTime(at))
		c.set("x-amz-abort-rule-id", id)
	}
}
