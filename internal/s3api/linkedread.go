package s3api

// This file reads objects of linked buckets. See linked.go.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"mayfly/internal/agent/protocol"
	"mayfly/internal/linked"
	"mayfly/internal/object"
	"mayfly/internal/store"
)

// readLinked serves an object through the data path. If the object is young, or changes before the first
// byte is in hand, the request is passed on instead, which succeeds however often the key is written.
func (c *call) readLinked(r route) error {
	if !parseTime(c.header("If-Range")).IsZero() { // the bucket does not say whether that second saw two versions
		c.r.Header.Del("Range")
	}
	if since := parseTime(c.header("If-Modified-Since")); !since.IsZero() {
		c.r.Header.Set("If-Modified-Since", httpTime(beforeLinkedSecond(since)))
	}
	if c.query.Has("partNumber") { // only the bucket knows where the parts begin
		return c.passObject(r)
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

// beforeLinkedSecond is what "modified since" must be taken to mean in a linked bucket, where any
// version may have replaced another of the same second.
func beforeLinkedSecond(since time.Time) time.Time {
	if since.IsZero() {
		return since
	}
	return since.Add(-time.Second)
}

// passObject passes on a GET or a HEAD of an object. Its conditions are judged here, as for any other read.
func (c *call) passObject(r route) error {
	answer, err := c.askForObject(r)
	if err != nil {
		return err
	}
	defer func() { answer.Body.Close() }()
	if answer.StatusCode == http.StatusNotModified {
		return c.relay(answer)
	}
	found, first, err := c.link.Adopt(c.ctx, c.key, answer)
	if errors.Is(err, object.ErrChanged) {
		return fmt.Errorf("%w: %v", object.ErrUnavailable, err)
	}
	if err != nil {
		return err
	}
	v := found.Version
	v.Headers = storedHeaders(found.Header)
	if done, err := c.judgeRead(v); done || err != nil {
		return err
	}
	if c.r.Method == http.MethodGet && v.ETag != "" && len(v.Blobs) > 0 { // an agent can finish it through the data path
		c.r.Header.Del(protocol.BlockHeader)
		c.r.Header.Del(protocol.SpillHeader)
		reading := c.linkedReading(c.link, found, v)
		defer reading.Close()
		if _, err := c.offerTicket(reading, span{offset: first, length: answer.ContentLength}); err != nil {
			return err
		}
	}
	return c.relay(answer)
}

// askForObject keeps conditions by date from the bucket, which may ignore them, and judges If-Range, which S3 does not know.
func (c *call) askForObject(r route) (*http.Response, error) {
	request, err := c.beginPassing(r)
	if err != nil {
		return nil, err
	}
	request.Header.Del("If-Modified-Since")
	request.Header.Del("If-Unmodified-Since")
	answer, err := c.link.Ask(c.ctx, request)
	refusal, _ := errors.AsType[linked.Refusal](err)
	held := c.header("If-Range")
	replaced := err == nil && answer.Header.Get("ETag") != held || refusal.Status == http.StatusRequestedRangeNotSatisfiable
	if held == "" || request.Header.Get("Range") == "" || !replaced {
		return answer, err
	}
	if err == nil {
		answer.Body.Close()
	}
	request.Header.Del("Range")
	return c.link.Ask(c.ctx, request)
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
	if !c.isCopy() && (found.Young && c.r.Method == http.MethodGet || found.Version.ETag == "") {
		return nil, object.ErrChanged
	}
	v := found.Version
	v.Headers = storedHeaders(found.Header)
	v.Metadata, _ = metadataOf(found.Header)
	if !c.isCopy() {
		c.returnHeaders(found.Header, c.linkedWords.reported)
	}
	copiesTags := c.served.Operation == "CopyObject" && c.header("X-Amz-Tagging-Directive") != "REPLACE"
	if copiesTags && found.Header.Get("X-Amz-Tagging-Count") != "" {
		v.Tags, err = link.Tags(c.ctx, key)
		if err == nil {
			err = link.Confirm(c.ctx, found) // or they may be a later version's
		}
		if err != nil {
			return nil, err
		}
	}
	reading := c.linkedReading(link, found, v)
	if found.Young {
		reading.Source = func(ctx context.Context, offset, length int64, _ store.Intent) (io.ReadCloser, error) {
			return link.ReadAtOnce(ctx, found, offset, length)
		}
	} else if c.r.Method == http.MethodGet {
		c.outlastOverwrite(reading, found)
	}
	return reading, nil
}

func (c *call) linkedReading(link *linked.Bucket, found *linked.Object, v object.Version) *store.Reading {
	return c.store.ReadLinked(bucketOf(link), v, found.Origin, c.config.Linked.Hold(found.Origin))
}

// outlastOverwrite gives a download that needs the bucket a spare GET. Only this gateway has that, so an agent gets no plan.
func (c *call) outlastOverwrite(reading *store.Reading, found *linked.Object) {
	part, err := parseRange(c.header("Range"), found.Version.Size)
	if err != nil || !c.link.NeedsSpare(c.ctx, found, part.offset, part.length) {
		return
	}
	c.r.Header.Del(protocol.BlockHeader)
	usual := *reading
	reading.Source = func(ctx context.Context, offset, length int64, intent store.Intent) (io.ReadCloser, error) {
		return c.link.WithSpare(ctx, found, offset, length, func() (linked.Stream, error) { return usual.Open(ctx, offset, length, intent) })
	}
}
