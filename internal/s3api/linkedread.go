package s3api

// This file reads objects of linked buckets. See linked.go.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"mayfly/internal/linked"
	"mayfly/internal/object"
	"mayfly/internal/protocol"
	"mayfly/internal/s3api/apierr"
	"mayfly/internal/s3api/ticket"
	"mayfly/internal/store"
)

// readLinked serves an object through the data path. If the object is young, or changes before the first
// byte is in hand, the request is passed on instead, which succeeds however often the key is written.
func (c *call) readLinked(r route) error {
	if c.query.Has("partNumber") {
		whole, err := c.asksForOnlyPart()
		if err != nil {
			return err
		}
		if !whole { // only the bucket knows where the parts begin
			return c.passObject(r)
		}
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

// asksForOnlyPart reports whether a partNumber means all of an immutable object. It fails only if the bucket gives no answer.
func (c *call) asksForOnlyPart() (bool, error) {
	if c.query.Get("partNumber") != "1" || !c.link.Immutable(c.key) {
		return false, nil
	}
	found, err := c.link.Lookup(c.ctx, c.key)
	if errors.Is(err, object.ErrUnavailable) || errors.Is(err, object.ErrBusy) {
		return false, err
	}
	return err == nil && found.Remembered() && found.WrittenWhole(), nil
}

// passObject passes on a GET or a HEAD of an object. Its conditions are judged here, as for any other read.
func (c *call) passObject(r route) error {
	answer, err := c.askForObject(r)
	if err != nil {
		return err
	}
	defer func() { answer.Body.Close() }()
	found, first, err := c.link.Adopt(c.ctx, c.key, answer)
	if errors.Is(err, object.ErrChanged) {
		return fmt.Errorf("%w: %v", object.ErrUnavailable, err)
	}
	if err != nil {
		return err
	}
	v := found.Version
	v.Headers = storedHeaders(found.Header)
	part, done, err := c.selectPassed(v)
	if done || err != nil {
		return err
	}
	if part.partial && answer.StatusCode == http.StatusOK {
		first = part.offset
		if err := cutTo(answer, part); err != nil {
			return err
		}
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
	for _, name := range contentHeaders() {
		if override := c.query.Get(overrideOf(name)); override != "" {
			answer.Header.Set(name, override)
		}
	}
	return c.relay(answer)
}

// selectPassed is selectBytes, unless only the bucket can tell which bytes are meant.
func (c *call) selectPassed(v object.Version) (part span, done bool, err error) {
	if c.query.Has("partNumber") || v.Size < 0 {
		done, err = c.judgeRead(v)
		return span{}, done, err
	}
	return c.selectBytes(v)
}

// cutTo makes the answer for a range out of that for a whole object.
func cutTo(answer *http.Response, part span) error {
	answer.Header.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", part.offset, part.offset+part.length-1, answer.ContentLength))
	answer.Header.Set("Content-Length", strconv.FormatInt(part.length, 10))
	maps.DeleteFunc(answer.Header, func(name string, _ []string) bool { return strings.HasPrefix(name, "X-Amz-Checksum-") })
	answer.StatusCode = http.StatusPartialContent
	answer.ContentLength = part.length
	if answer.Request.Method == http.MethodHead {
		return nil
	}
	whole := answer.Body
	answer.Body = struct {
		io.Reader
		io.Closer
	}{io.LimitReader(whole, part.length), whole}
	_, err := io.CopyN(io.Discard, whole, part.offset)
	return err
}

// askForObject keeps conditions from the bucket, since servers judge them in different ways.
// It asks for the whole object if the range may not apply, or cannot be judged without the size.
func (c *call) askForObject(r route) (*http.Response, error) {
	request, err := c.beginPassing(r)
	if err != nil {
		return nil, err
	}
	dropConditions(request.Header)
	maps.DeleteFunc(request.Query, func(name string, _ []string) bool { return strings.HasPrefix(name, "response-") }) // S3 refuses them without credentials
	answer, err := c.link.Ask(c.ctx, request)
	refusal, _ := errors.AsType[linked.Refusal](err)
	held := c.header("If-Range")
	replaced := err == nil && held != "" && answer.Header.Get("ETag") != held
	if request.Header.Get("Range") == "" || !replaced && refusal.Status != http.StatusRequestedRangeNotSatisfiable {
		return answer, err
	}
	if err == nil {
		answer.Body.Close()
	}
	request.Header.Del("Range")
	return c.link.Ask(c.ctx, request)
}

// dropConditions reports whether a read had any.
func dropConditions(h http.Header) bool {
	before := len(h)
	for _, name := range []string{"If-Match", "If-None-Match", "If-Modified-Since", "If-Unmodified-Since"} {
		h.Del(name)
	}
	return len(h) < before
}

// passAttributes passes on a GetObjectAttributes. Its answer may lack the ETag, so conditions are judged by a HEAD.
func (c *call) passAttributes(r route) error {
	request, err := c.beginPassing(r)
	if err != nil {
		return err
	}
	if !dropConditions(request.Header) {
		answer, err := c.link.Ask(c.ctx, request)
		if err != nil {
			return err
		}
		defer answer.Body.Close()
		return c.relay(answer)
	}
	found, answer, err := c.link.AskOfOneVersion(c.ctx, request)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if done, err := c.judgeRead(found.Version); done || err != nil {
		return err
	}
	return c.relay(answer)
}

// resolveLinked is resolve for a linked bucket, which may be the source of a copy.
func (c *call) resolveLinked(link *linked.Bucket, key string) (*store.Reading, error) {
	if !link.Admits(c.user.Name, false) {
		return nil, apierr.AccessDenied()
	}
	if err := link.CheckPayer(c.ctx, c.r.Header); err != nil {
		return nil, err
	}
	copiesTags := c.served.Operation == "CopyObject" && c.header("X-Amz-Tagging-Directive") != "REPLACE"
	found, opened, err := c.lookUpLinked(link, key, copiesTags)
	if err != nil {
		return nil, err
	}
	if found.Version.ETag != "" && c.isCopy() && c.echoesEmptyETag("x-amz-copy-source-if-match") {
		return nil, object.ErrPreconditionFailed
	}
	wouldWait := c.r.Method == http.MethodGet && (found.Young || found.MaybeYoung)
	if !c.isCopy() && (wouldWait || found.Version.ETag == "") {
		return nil, object.ErrChanged
	}
	if found.Archived() && c.r.Method != http.MethodHead { // memory may still have its bytes
		return nil, linked.Refusal{Status: http.StatusForbidden, Code: "InvalidObjectState", Message: "The operation is not valid for the object's storage class."}
	}
	v := found.Version
	v.Headers = storedHeaders(found.Header)
	v.Metadata, _ = metadataOf(found.Header)
	v.Attributes = v.WithEncryption(object.Encryption{Algorithm: found.Header.Get(object.EncryptionHeader)}) // for checkKMS
	c.reportLinkedHeaders(found)
	if copiesTags && found.Header.Get(linked.TagCount) != "" {
		v.Tags, err = tagsOfVersion(c.ctx, link, key, found)
		if err != nil {
			return nil, err
		}
	}
	reading := c.linkedReading(link, found, v)
	switch {
	case opened != nil:
		reading.Source = func(context.Context, int64, int64, store.Intent) (io.ReadCloser, error) { return opened, nil }
	case found.Young, c.linkedLooks > 1 && !link.Immutable(key):
		readDirectly(reading, link, found, copiesTags)
	case c.r.Method == http.MethodGet && !link.Immutable(key):
		if !c.agentSecures() {
			c.r.Header.Del(protocol.BlockHeader)
		}
		reading.MayVanish = true
		outlastOverwrite(reading, link, found.Origin)
		giveUpIfReplaced(reading, link, found)
	}
	return reading, nil
}

// lookUpLinked also opens the bytes for a copy to another key that has lost its source before, and so cannot lose it again.
// They are closed with the request, at the latest.
func (c *call) lookUpLinked(link *linked.Bucket, key string, copiesTags bool) (found *linked.Object, opened io.ReadCloser, err error) {
	if c.isCopy() && (link.Bucket != c.bucketName || key != c.key) {
		c.linkedLooks++
	}
	if c.linkedLooks > 1 {
		var wanted span
		if asked := c.header(copySourceHeader + "-Range"); asked != "" {
			wanted, _ = parseCopyRange(asked, math.MaxInt64) // readSourceRange refuses a bad one
		}
		if found, opened, err = link.OpenPresent(c.ctx, key, wanted.offset, wanted.length); found != nil || err != nil {
			return found, opened, err
		}
	}
	lookUp := link.Lookup
	if copiesTags { // which may change even under an immutable prefix
		lookUp = link.LookAfresh
	}
	found, err = lookUp(c.ctx, key)
	return found, nil, err
}

// giveUpIfReplaced has a download that is slow to begin look whether it is waiting for a version that has gone. It looks only
// while there is time to pass the request on, and to answer within 3 s.
func giveUpIfReplaced(reading *store.Reading, link *linked.Bucket, found *linked.Object) {
	const lookGap = 700 * time.Millisecond
	open := reading.Source
	reading.Source = func(ctx context.Context, offset, length int64, intent store.Intent) (io.ReadCloser, error) {
		ctx, giveUp := context.WithCancelCause(ctx) // the stream goes on using it, until the request ends
		var decided atomic.Bool
		look := func() {
			if errors.Is(link.CheckUnchanged(ctx, found), object.ErrChanged) && !decided.Swap(true) {
				giveUp(object.ErrChanged)
			}
		}
		defer time.AfterFunc(lookGap, look).Stop()
		defer time.AfterFunc(2*lookGap, look).Stop()
		body, err := open(ctx, offset, length, intent)
		if givenUp := decided.Swap(true); !givenUp {
			return body, err
		}
		if err == nil {
			body.Close()
		}
		return nil, object.ErrChanged
	}
}

func (c *call) reportLinkedHeaders(found *linked.Object) {
	if !c.isCopy() {
		c.returnHeaders(found.Header, c.linkedHeaders.reported)
	}
	if found.Remembered() { // the bucket has not just reported its encryption
		maps.DeleteFunc(c.w.Header(), func(name string, _ []string) bool {
			name = http.CanonicalHeaderKey(name)
			explainsETag := name == object.EncryptionHeader && object.Encryption{Algorithm: found.Header.Get(name)}.UsesKMS() // which is then no MD5
			return strings.HasPrefix(name, object.EncryptionHeader) && !explainsETag
		})
	}
}

// tagsOfVersion returns a key's tags, and fails unless they are those of the version that was found.
func tagsOfVersion(ctx context.Context, link *linked.Bucket, key string, found *linked.Object) (map[string]string, error) {
	tags, err := link.Tags(ctx, key)
	if _, refused := errors.AsType[linked.Refusal](err); err == nil || refused {
		err = cmp.Or(link.CheckUnchanged(ctx, found), err) // or the answer may be about a later version, or a delete marker
	}
	return tags, err
}

// readDirectly has a reading take its bytes from the linked bucket, and not through the data path.
func readDirectly(reading *store.Reading, link *linked.Bucket, found *linked.Object, copiesTags bool) {
	reading.Source = func(ctx context.Context, offset, length int64, _ store.Intent) (io.ReadCloser, error) {
		body, err := link.ReadAtOnce(ctx, found, offset, length)
		if err != nil || !copiesTags {
			return body, err
		}
		if err := link.CheckUntagged(ctx, found); err != nil {
			body.Close()
			return nil, err
		}
		return body, nil
	}
}

func (c *call) linkedReading(link *linked.Bucket, found *linked.Object, v object.Version) *store.Reading {
	return c.store.ReadLinked(bucketOf(link), v, found.Origin, c.config.Linked.Hold(found.Origin))
}

// agentSecures reports whether this is a GET that may have a plan even if its object can be replaced.
func (c *call) agentSecures() bool {
	return c.r.Method == http.MethodGet && c.header(protocol.SecuredHeader) == protocol.ByAgent
}

// outlastOverwrite has a download secure all its bytes before it begins.
func outlastOverwrite(reading *store.Reading, link *linked.Bucket, origin string) {
	usual := *reading
	reading.Source = func(ctx context.Context, offset, length int64, intent store.Intent) (io.ReadCloser, error) {
		return link.Outlast(ctx, origin, offset, length, func() (linked.Stream, error) { return usual.Open(ctx, offset, length, intent) })
	}
}

// resumeLinked secures a ticket's bytes in the way that the agent asks for. See protocol.SecuredHeader.
func (c *call) resumeLinked(reading *store.Reading, t ticket.Ticket) {
	link, how := c.links.Find(t.Origin.Bucket), c.header(protocol.SecuredHeader)
	if how == protocol.ByAgent || how == "" && link.Immutable(t.Origin.Key) {
		return
	}
	usual, secured := *reading, *reading
	outlastOverwrite(&secured, link, t.Linked)
	reading.Source = func(ctx context.Context, offset, length int64, intent store.Intent) (io.ReadCloser, error) {
		if how == protocol.AsSpare {
			return link.Spare(ctx, t.Linked, offset, length)
		}
		body, err := secured.Source(ctx, offset, length, intent)
		if !errors.Is(err, object.ErrChanged) && !errors.Is(err, object.ErrUnavailable) {
			return body, err
		}
		if how == protocol.ByGateway {
			return nil, object.ErrChanged // so that the agent keeps what it has
		}
		return usual.Open(ctx, offset, length, intent) // memory, or a bucket with versions, may still have it
	}
}
