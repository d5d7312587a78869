package s3api

// This file reads objects of linked buckets. See linked.go.

import (
	"context"
	"errors"
	"io"
	"net/http"

	"mayfly/internal/linked"
	"mayfly/internal/object"
	"mayfly/internal/store"
)

// readLinked serves an object through the data path. If the object is young, or changes before the first
// byte is in hand, the request is passed on instead, which succeeds however often the key is written.
func (c *call) readLinked(r route) error {
	if c.query.Has("partNumber") { // only the bucket knows where the parts begin
		return c.passObject(r)
	}
	if !parseTime(c.header("If-Range")).IsZero() { // the bucket does not say whether that second saw two versions
		c.r.Header.Del("Range")
	}
	before := c.w.Header().Clone()
	err := r.serve(c)
	_, unexplained := errors.AsType[linked.Refusal](err) // the answer to a HEAD does not say why
	if !unexplained && !errors.Is(err, object.ErrChanged) {
		return err
	}
	for name := range c.w.Header() {
		if before[name] == nil { // it is about the old version, or is the ticket for it
			delete(c.w.Header(), name)
		}
	}
	return c.passObject(r)
}

// passObject passes on a GET or a HEAD of an object. S3 does not know If-Range, so that is judged here.
func (c *call) passObject(r route) error {
	request, err := c.beginPassing(r)
	if err != nil {
		return err
	}
	answer, err := c.link.Ask(c.ctx, request)
	refusal, _ := errors.AsType[linked.Refusal](err)
	held := c.header("If-Range")
	replaced := err == nil && answer.Header.Get("ETag") != held || refusal.Status == http.StatusRequestedRangeNotSatisfiable
	if held != "" && request.Header.Get("Range") != "" && replaced {
		if err == nil {
			answer.Body.Close()
		}
		request.Header.Del("Range")
		answer, err = c.link.Ask(c.ctx, request)
	}
	if err != nil {
		return err
	}
	return c.relay(answer)
}

// resolveLinked is resolve for a linked bucket, which may be the source of a copy.
func (c *call) resolveLinked(link *linked.Bucket, key string) (*store.Reading, error) {
	if !link.Admits(c.user.Name, false) {
		return nil, errAccessDenied()
	}
	found, err := link.Lookup(c.ctx, key)
	if err != nil {
		return nil, err
	}
	if found.Young && c.served.Operation == "GetObject" {
		return nil, object.ErrChanged
	}
	v := found.Version
	v.Headers = storedHeaders(found.Header)
	v.Metadata, _ = metadataOf(found.Header)
	isCopy := c.r.Method == http.MethodPut
	if !isCopy {
		c.returnHeaders(found.Header, c.linkedWords.reported)
	}
	copiesTags := c.served.Operation == "CopyObject" && c.header("X-Amz-Tagging-Directive") != "REPLACE"
	if copiesTags && found.Header.Get("X-Amz-Tagging-Count") != "" {
		v.Tags, err = link.Tags(c.ctx, key)
		if err != nil {
			return nil, err
		}
	}
	reading := c.store.ReadLinked(bucketOf(link), v, found.Origin, c.config.Linked.Hold(found.Origin))
	if found.Young {
		reading.Source = func(ctx context.Context, offset, length int64) (io.ReadCloser, error) {
			return link.ReadAtOnce(ctx, found, offset, length)
		}
	}
	return reading, nil
}
