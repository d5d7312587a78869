package s3api

// The files whose names begin with "linked" serve linked buckets (package linked).
// The last column of routes says how each operation does.
//
// A request for one is parsed, verified and authorised like any other. Reads of an object's bytes then
// take the usual way, through linkedSource. Other operations on objects are passed on to the bucket, under
// the link's credentials. Those may have more rights than the link's users should, so only listed
// operations, parameters and headers are passed on, and nothing that configures the bucket or grants access.

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"mayfly/internal/linked"
	"mayfly/internal/object"
	"mayfly/internal/protocol"
	"mayfly/internal/s3api/apierr"
)

const (
	// A request that is being passed on holds a place, and there is one for each memoryPerPlace of the
	// gateway's limit. A stalled upload was measured at 450 kB, so a crowd of them leaves over half
	// of the memory to others. See journal/linked-buckets.md.
	memoryPerPlace = 1 << 20
	relayStep      = 32 << 10
)

// linkedHeaders are the headers that cross between a client and a linked bucket.
type linkedHeaders struct {
	sent     names // to the bucket
	judged   names // features that the store lacks, and that it is for the bucket to grant or refuse
	returned names // from it
	reported names // those of them that a read from memory repeats, beyond an object's attributes
}

func newLinkedHeaders() linkedHeaders {
	const (
		content  = "cache-control content-disposition content-encoding content-language content-type expires x-amz-meta-* x-amz-website-redirect-location"
		reported = "x-amz-server-side-encryption* x-amz-storage-class x-amz-restore x-amz-archive-status x-amz-expiration x-amz-tagging-count x-amz-request-charged" +
			" x-mayfly-version"
	)
	return linkedHeaders{
		sent: namesIn(content, "x-amz-server-side-encryption* x-amz-storage-class x-amz-tagging x-amz-checksum-* content-md5",
			"range if-match if-none-match if-modified-since if-unmodified-since x-amz-if-match-* x-amz-mp-object-size",
			"x-amz-object-attributes x-amz-optional-object-attributes x-amz-max-parts x-amz-part-number-marker x-amz-request-payer"),
		// A key that the customer provides is not among them: memory would serve the object without it.
		judged: namesIn("x-amz-storage-class x-amz-server-side-encryption x-amz-server-side-encryption-aws-kms-key-id",
			"x-amz-server-side-encryption-context x-amz-server-side-encryption-bucket-key-enabled"),
		returned: namesIn(content, reported, "etag last-modified content-length content-range accept-ranges",
			"x-amz-checksum-* x-amz-mp-parts-count x-amz-object-size x-amz-abort-* x-amz-transition-default-minimum-object-size"),
		reported: namesIn(reported),
	}
}

// bucketOf is a linked bucket as the rest of the server sees it. It has no owner, so nobody controls it through one.
func bucketOf(link *linked.Bucket) object.Bucket {
	return object.Bucket{BucketRef: object.BucketRef{Name: link.Bucket}}
}

// linkedHandler serves a request for a linked bucket.
type linkedHandler struct {
	*call
	link            *linked.Bucket
	source          *linkedSource     // the same bucket
	passed          linked.Request    // the change that is being passed on, if one is
	inheritedTags   map[string]string // see inherit.go
	inheritedGrants http.Header
	places          int64 // that it holds of Server.passing
	unmade          bool  // its last change has ended, and the bucket will never make it
}

func (c *linkedHandler) judgesHeader(name string) bool {
	if c.isRename() {
		return strings.HasPrefix(name, metadataPrefix)
	}
	return c.linkedHeaders.judged.has(name)
}

func (*linkedHandler) mayBeRepeated() bool { return false }

func (c *linkedHandler) beginChange(route) error {
	c.change = c.newWrite(writer{c.call})
	if c.header(protocol.AskHeader) != "" {
		c.set(protocol.LinkedHeader, "1")
	}
	if c.header(protocol.RepeatHeader) != "" {
		return fmt.Errorf("%w: a change of a linked bucket cannot be repeated safely", object.ErrUnavailable)
	}
	return c.shedWrite()
}

// checkAllowed leaves the link to checkStillLinked, which is asked under the key's lock.
func (*linkedHandler) checkAllowed() error { return nil }

func (c *linkedHandler) isCallers() (bool, error) {
	return c.link.Admits(c.caller.User.Name, true), c.source.checkName()
}

func (c *linkedHandler) tellLocation(route) error { return c.getBucketLocation() }

// serve settles access to a linked bucket, within the limits on the caller's key, and runs the operation.
func (c *linkedHandler) serve(r route) error {
	defer c.releasePlaces()
	c.bucket = bucketOf(c.link)
	if r.name == "CreateBucket" && !c.link.Admits(c.caller.User.Name, false) {
		return object.ErrBucketExists
	}
	if !c.link.Admits(c.caller.User.Name, r.changes()) {
		return apierr.AccessDenied()
	}
	if err := c.source.checkOwner(expectedOwner); err != nil {
		return err
	}
	if c.query.Has("versionId") {
		return errLinkedVersions()
	}
	if err := c.source.checkName(); err != nil {
		return err
	}
	if r.name == "UploadPart" || c.query.Has("partNumber") { // without one, a server might act on the object instead
		if _, err := c.partNumber(); err != nil {
			return err
		}
	}
	if r.name != "GetBucketLocation" && r.name != "CreateBucket" { // the bucket is not asked
		if err := c.link.CheckPayer(c.ctx, c.r.Header); err != nil {
			return err
		}
	}
	err := r.linked(c, r)
	if err != nil && c.unmade && !errors.Is(err, object.ErrChanged) && c.header(protocol.AskHeader) != "" { // after ErrChanged it begins again
		c.set(protocol.UnmadeHeader, "1")
	}
	return err
}

// passChange is for an operation that reads and checks its request, and then sends c.passed to the bucket.
func passChange(send func(*linkedHandler) error) func(*linkedHandler, route) error {
	return func(c *linkedHandler, r route) (err error) {
		if c.passed, err = c.beginPassing(r); err != nil {
			return err
		}
		return send(c)
	}
}

func refusedWith(err error) func(*linkedHandler, route) error {
	return func(*linkedHandler, route) error { return err }
}

func errLinkedVersions() error { return apierr.NotImplemented("versions in a linked bucket") }

// requestToPass is the client's request, less all that is not listed.
func (c *linkedHandler) requestToPass(r route) (linked.Request, error) {
	request := linked.Request{Method: c.r.Method, Key: c.key, Subresource: r.subresource, Query: url.Values{}, Header: http.Header{}}
	request.TellsID = c.asksForID()
	for name := range c.query {
		if name == r.subresource && name != "" || c.vocabulary.parameters[c.served.Operation].has(name) {
			request.Query.Set(name, c.query.Get(name))
		}
	}
	for name, values := range c.r.Header {
		lower := strings.ToLower(name)
		switch {
		case lower == "content-encoding":
			if encodings := withoutFraming(joined(c.r.Header, name)); encodings != "" {
				request.Header.Set(name, encodings)
			}
		case lower == "x-amz-acl" && values[0] == "private": // as it would be anyway
		case lower == "x-amz-acl" && values[0] == "bucket-owner-full-control", c.linkedHeaders.sent.has(lower):
			request.Header[name] = slices.Clone(values)
		case lower == "x-amz-acl", strings.HasPrefix(lower, "x-amz-grant-"):
			return request, apierr.New(http.StatusForbidden, "AccessDenied", "Access to a linked bucket cannot be granted through Mayfly.")
		}
	}
	return request, nil
}

// beginPassing is requestToPass for a request that holds a place until it ends.
func (c *linkedHandler) beginPassing(r route) (linked.Request, error) {
	if err := c.takePlaces(1); err != nil {
		return linked.Request{}, err
	}
	request, err := c.requestToPass(r)
	if err == nil && r.changes() {
		err = c.change.ExpectLinked(c.ctx, c.link.Names(request))
	}
	return request, err
}

// takePlaces takes count of the places for requests that are passed on, after releasing any that an earlier try holds.
func (c *linkedHandler) takePlaces(count int) error {
	c.releasePlaces()
	taken := c.passing.TryAcquire(int64(count))
	if !taken {
		return object.ErrBusy
	}
	c.places = int64(count)
	return nil
}

func (c *linkedHandler) releasePlaces() {
	c.passing.Release(c.places)
	c.places = 0
}

func (c *linkedHandler) passRead(r route) error {
	request, err := c.beginPassing(r)
	if err != nil {
		return err
	}
	if request.Query.Get("list-type") == "2" {
		c.served.Operation = "ListObjectsV2"
	}
	answer, err := c.link.Ask(c.ctx, request)
	if err != nil {
		return err
	}
	if r.name == "HeadBucket" {
		c.set("x-amz-bucket-region", c.config.Region) // the one that clients must sign for
	}
	answer.Body = linked.WithoutAccounts(answer.Body)
	return c.relay(answer)
}

// relay sends a bucket's answer on as it comes.
func (c *linkedHandler) relay(answer *http.Response) error {
	defer answer.Body.Close()
	c.relayHead(answer)
	breakOff(c.relayBody(answer.Body))
	return nil
}

func (c *linkedHandler) relayHead(answer *http.Response) {
	c.releaseDocuments()
	c.returnHeaders(answer.Header, c.linkedHeaders.returned)
	c.begin(answer.StatusCode)
}

// relayBody flushes each step, because S3 keeps a slow answer alive with spaces.
func (c *linkedHandler) relayBody(body io.Reader) error {
	buffer := make([]byte, relayStep)
	for {
		n, err := body.Read(buffer)
		if n > 0 {
			c.link.Pace(c.ctx, n)
			n, err := c.w.Write(buffer[:n])
			c.served.BytesOut += int64(n)
			c.served.BytesPassed += int64(n)
			if err := cmp.Or(err, c.body.Control.Flush()); err != nil {
				return err
			}
		}
		if err == io.EOF {
			return nil
		}
		if err != nil {
			c.served.Broken = c.ctx.Err() == nil
			return err
		}
	}
}

// breakOff ends an answer whose body has failed, in net/http's way of breaking the connection.
func breakOff(err error) {
	if err != nil {
		panic(http.ErrAbortHandler)
	}
}

// returnHeaders spells them as S3 does, which net/http has not kept.
func (c *exchange) returnHeaders(from http.Header, listed names) {
	for name, values := range from {
		lower := strings.ToLower(name)
		switch {
		case !listed.has(lower):
			continue
		case lower == "etag":
			name = "ETag"
		case strings.HasPrefix(lower, "x-amz-"):
			name = lower
		}
		c.w.Header()[name] = slices.Clone(values)
	}
}
