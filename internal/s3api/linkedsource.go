package s3api

// This file finds an object of a linked bucket, so that its bytes can take the usual way through the data path. See linked.go.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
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

// linkedSource reads the objects of a linked bucket.
type linkedSource struct {
	*call
	link *linked.Bucket
	// looks is how often a copy has looked up its source, if that is another key.
	looks int
	// justFound, if set, is what the bucket has told this request of its key, and stands for a lookup.
	justFound *linked.Object
}

func (c *linkedSource) checkKMS(v object.Version, _ span) error {
	return c.kms.CheckLinked(c.ctx, c.link, v)
}

func (*linkedSource) mayUseKMS(v object.Version, _ bool) bool { return v.Encryption().UsesKMS() }

func (*linkedSource) grantFor(*store.Reading) *ticket.Grant { return nil }

func (c *linkedSource) find() (object.Bucket, error) {
	if strings.Contains(c.header(copySourceHeader), "?versionId=") {
		return object.Bucket{}, errLinkedVersions()
	}
	if c.link.Bucket != c.bucketName {
		if err := c.checkName(); err != nil {
			return object.Bucket{}, err
		}
	}
	return bucketOf(c.link), c.checkOwner(expectedSourceOwner)
}

func (*linkedSource) isInStore() bool { return false }

func (c *linkedSource) staysOpen() bool {
	now := c.config.Linked.Find(c.link.Bucket)
	return now != nil && now.Admits(c.caller.User.Name, false)
}

func (c *linkedSource) mayLackETags() bool {
	return c.link.MayLackETags() && c.link.Admits(c.caller.User.Name, false)
}

// checkOwner fails unless the bucket has the owner that a header names. It tells nothing to a caller who may not read that.
func (c *linkedSource) checkOwner(header string) error {
	want := c.header(header)
	if want == "" {
		return nil
	}
	if !c.link.Admits(c.caller.User.Name, false) {
		return apierr.AccessDenied()
	}
	return c.link.CheckOwner(c.ctx, want)
}

var errLinkIsGone = fmt.Errorf("%w: this gateway links a name that a bucket has taken", object.ErrUnavailable)

// checkName fails if one of the store's own buckets has a link's name. That can happen if this gateway was paused
// or cut off for so long that the others freed the name. See
// journal/bugs/linked-name-is-reused-beside-an-absent-gateway.md.
func (c *linkedSource) checkName() error {
	_, err := c.store.Bucket(c.ctx, c.link.Bucket)
	if errors.Is(err, object.ErrNoSuchBucket) {
		return nil
	}
	return cmp.Or(err, errLinkIsGone)
}

var errArchived = linked.Refusal{Status: http.StatusForbidden, Code: "InvalidObjectState", Message: "The operation is not valid for the object's storage class."}

// resolve fails with object.ErrChanged if a read had better be passed on to the bucket.
func (c *linkedSource) resolve(key string) (*store.Reading, error) {
	link := c.link
	if !link.Admits(c.caller.User.Name, false) {
		return nil, apierr.AccessDenied()
	}
	if err := link.CheckPayer(c.ctx, c.r.Header); err != nil {
		return nil, err
	}
	copiesTags := c.served.Operation == "CopyObject" && c.header("X-Amz-Tagging-Directive") != "REPLACE"
	found, opened, err := c.lookUp(key, copiesTags)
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
		return nil, errArchived
	}
	v := found.Version
	v.Headers = storedHeaders(found.Header)
	v.Metadata, _ = metadataOf(found.Header)
	v.Attributes = v.WithEncryption(encryptionIn(found.Header)) // for checkKMS, and for its ticket
	c.reportHeaders(found)
	if copiesTags && found.Header.Get(linked.TagCount) != "" {
		v.Tags, err = tagsOfVersion(c.ctx, link, key, found)
		if err != nil {
			return nil, err
		}
	}
	reading := c.readingOf(found, v)
	switch {
	case opened != nil:
		reading.Source = func(context.Context, int64, int64, store.Intent) (io.ReadCloser, error) { return opened, nil }
	case found.Young, c.looks > 1 && !link.Immutable(key):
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

// lookUp also opens the bytes for a copy to another key that has lost its source before, and so cannot lose it again.
// They are closed with the request, at the latest.
func (c *linkedSource) lookUp(key string, copiesTags bool) (found *linked.Object, opened io.ReadCloser, err error) {
	if c.justFound != nil {
		return c.justFound, nil, nil
	}
	if c.isCopy() && (c.link.Bucket != c.bucketName || key != c.key) {
		c.looks++
	}
	if c.looks > 1 {
		var wanted span
		if asked := c.header(copySourceHeader + "-Range"); asked != "" {
			wanted, _ = parseCopyRange(asked, math.MaxInt64) // readSourceRange refuses a bad one
		}
		if found, opened, err = c.link.OpenPresent(c.ctx, key, wanted.offset, wanted.length); found != nil || err != nil {
			return found, opened, err
		}
	}
	lookUp := c.link.Lookup
	if copiesTags { // which may change even under an immutable prefix
		lookUp = c.link.LookAfresh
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

func (c *linkedSource) reportHeaders(found *linked.Object) {
	if !c.isCopy() {
		c.returnHeaders(found.Header, c.linkedHeaders.reported)
	}
	if wait := c.link.UnsettledFor(found); wait > 0 && c.asksForID() && !c.isCopy() {
		c.set(protocol.UnsettledHeader, wait.String())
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

func (c *linkedSource) readingOf(found *linked.Object, v object.Version) *store.Reading {
	reading := c.store.ReadLinked(bucketOf(c.link), v, found.Origin, c.config.Linked.Hold(found.Origin))
	if c.header(protocol.TimedHeader) == "" { // an agent goes on at another gateway
		reading.LastResort = func(ctx context.Context, offset, length int64) (io.ReadCloser, error) {
			return c.link.LastResort(ctx, found, offset, length)
		}
	}
	return reading
}

// withLastResort returns a stream of the same part, which goes on by the reading's LastResort if it fails.
func (c *call) withLastResort(stream store.Stream, reading *store.Reading, part span) store.Stream {
	if reading.LastResort == nil {
		return stream
	}
	return finishedStream{stream, func(sent int64) (io.ReadCloser, error) {
		return reading.LastResort(c.ctx, part.offset+sent, part.length-sent)
	}}
}

type finishedStream struct {
	store.Stream
	rest func(sent int64) (io.ReadCloser, error)
}

func (s finishedStream) WriteTo(client io.Writer) (int64, error) {
	body := &watchedBody{Stream: s.Stream}
	sent, err := body.WriteTo(client)
	if err == nil || body.clientFailed || errors.Is(err, object.ErrChanged) {
		return sent, err
	}
	s.Close() // its memory is not held while the bucket is waited for
	rest, why := s.rest(sent)
	if why != nil {
		return sent, errors.Join(err, why)
	}
	defer rest.Close()
	more, err := io.Copy(client, rest)
	return sent + more, err
}

// agentSecures reports whether this is a GET that may have a plan even if its object can be replaced.
func (c *linkedSource) agentSecures() bool {
	return c.r.Method == http.MethodGet && c.header(protocol.SecuredHeader) == protocol.ByAgent
}

// outlastOverwrite has a download secure all its bytes before it begins.
func outlastOverwrite(reading *store.Reading, link *linked.Bucket, origin string) {
	usual := *reading
	reading.Source = func(ctx context.Context, offset, length int64, intent store.Intent) (io.ReadCloser, error) {
		intent.Skim = intent.Skim && length > linked.MaxTaken // a short one is taken whole, whatever its client does
		return link.Outlast(ctx, origin, offset, length, func() (linked.Stream, error) { return usual.Open(ctx, offset, length, intent) })
	}
}
