package s3api

// This file reads objects of linked buckets. See linked.go.

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strconv"
	"strings"

	"github.com/versity/versitygw/s3err"

	"mayfly/internal/linked"
	"mayfly/internal/object"
	"mayfly/internal/protocol"
)

func (c *linkedHandler) headObject(r route) error { return c.read(r, c.describeObject) }

// read serves an object through the data path. If the object is young, or changes before the first
// byte is in hand, the request is passed on instead, which succeeds however often the key is written.
func (c *linkedHandler) read(r route, serve func(source) error) error {
	if c.query.Has("partNumber") && c.header("Range") != "" { // a server might prefer the range, which no signature need cover
		return s3err.GetAPIError(s3err.ErrRangeAndPartNumber)
	}
	if c.query.Has("partNumber") {
		whole, err := c.asksForOnlyPart()
		if err != nil {
			return err
		}
		if !whole { // only the bucket knows where the parts begin
			return c.passObject(r, false)
		}
	}
	before := c.w.Header().Clone()
	err := serve(c.source)
	_, unexplained := errors.AsType[linked.Refusal](err) // the answer to a HEAD does not say why
	if !unexplained && !errors.Is(err, object.ErrChanged) {
		return err
	}
	for name := range c.w.Header() {
		if before[name] == nil { // it is about the old version, or is the ticket for it
			delete(c.w.Header(), name)
		}
	}
	return c.passObject(r, false)
}

// asksForOnlyPart reports whether a partNumber means all of an immutable object. It fails only if the bucket gives no answer.
func (c *linkedHandler) asksForOnlyPart() (bool, error) {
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
// With onlyShort, it fails with errNotShort if the answer turns out long, and leaves the version that it found to c.source.
func (c *linkedHandler) passObject(r route, onlyShort bool) error {
	isLookup := onlyShort && c.header("Range") == ""
	awaitLasting := c.lookUpLasting(onlyShort)
	answer, err := c.askForObject(r, isLookup)
	if errors.Is(err, object.ErrNoSuchKey) {
		c.link.NoteAbsent(c.key)
	}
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
	lasting := awaitLasting()
	mayHangUp := c.skims(span{}) && c.header(protocol.KeptHeader) == ""
	if isLookup && found.Version.Size > c.longestPassed() && !found.Young && !mayHangUp {
		c.releasePlaces()
		c.source.justFound = cmp.Or(lasting, found)
		return errNotShort
	}
	if onlyShort && !found.Young && !c.admitsPass(answer.ContentLength) {
		c.releasePlaces()
		return errNotShort
	}
	if isLookup && c.header("X-Amz-Checksum-Mode") == "" {
		dropChecksums(answer.Header)
	}
	v := found.Version
	v.Headers = storedHeaders(found.Header)
	v.Attributes = v.WithEncryption(encryptionIn(found.Header)) // for its ticket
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
		c.r.Header.Del(protocol.KeptHeader)
		c.r.Header.Del(protocol.CrowdHeader)
		c.r.Header.Del(protocol.SpillHeader)
		reading := c.source.readingOf(found, v)
		defer reading.Close()
		if _, err := c.offerTicket(c.source, reading, span{offset: first, length: answer.ContentLength}); err != nil {
			return err
		}
	}
	for _, name := range contentHeaders() {
		if override := c.query.Get(overrideOf(name)); override != "" {
			answer.Header.Set(name, override)
		}
	}
	if onlyShort {
		c.prepareForTheNext(found, lasting, part)
	}
	c.tellID(v.ID)
	c.relayHead(answer)
	if c.r.Method == http.MethodGet {
		passedDownload{c, answer, found, first}.send()
	}
	return nil
}

// selectPassed is selectBytes, unless only the bucket can tell which bytes are meant.
func (c *linkedHandler) selectPassed(v object.Version) (part span, done bool, err error) {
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
	dropChecksums(answer.Header)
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

func dropChecksums(h http.Header) {
	maps.DeleteFunc(h, func(name string, _ []string) bool { return strings.HasPrefix(name, "X-Amz-Checksum-") })
}

// askForObject keeps conditions from the bucket, since servers judge them in different ways.
// It asks for the whole object if the range may not apply, or cannot be judged without the size.
func (c *linkedHandler) askForObject(r route, withChecksum bool) (*http.Response, error) {
	request, err := c.beginPassing(r)
	if err != nil {
		return nil, err
	}
	if withChecksum && request.Header.Get("X-Amz-Checksum-Mode") == "" {
		request.Header.Set("X-Amz-Checksum-Mode", "ENABLED")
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
func (c *linkedHandler) passAttributes(r route) error {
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
