package s3api

import (
	"errors"
	"strings"
	"time"

	"mayfly/internal/object"
	"mayfly/internal/protocol"
	"mayfly/internal/s3api/apierr"
	"mayfly/internal/s3api/ticket"
	"mayfly/internal/store"
)

// A handler serves one request for one kind of bucket: ownHandler for the store's own, and linkedHandler for a link.
type handler interface {
	// judgesHeader reports whether a change's header, named in lower case, is for the bucket itself to grant or refuse.
	judgesHeader(name string) bool
	// beginChange is called once for a request that may change something, and sets call.change.
	beginChange(r route) error
	// serve settles access to the bucket and runs the operation. It may be called again if it fails with object.ErrChanged.
	serve(r route) error
	// checkAllowed is asked before each commit, and fails if the bucket no longer takes the caller's change.
	checkAllowed() error
	// isCallers reports whether the bucket exists, and the caller may work in it.
	isCallers() (bool, error)
	// corsRules returns the bucket's, to any caller. A bucket that does not exist has none.
	corsRules() ([]object.CORSRule, error)
	// mayBeRepeated reports whether an agent may send a failed change to another gateway.
	mayBeRepeated() bool
}

// A source is a bucket as one caller reads from it, by a GET or a copy: ownSource or linkedSource.
type source interface {
	// resolve returns a key's version, if the caller may read it.
	resolve(key string) (*store.Reading, error)
	// checkKMS is called before a version's bytes are served or copied. wanted is empty until it is known which.
	checkKMS(v object.Version, wanted span) error
	// mayUseKMS reports whether a version's bytes may be under a KMS key in their bucket. Unless forDisk is set, it may
	// miss a key that the bucket has only just begun to use.
	mayUseKMS(v object.Version, forDisk bool) bool
	// grantFor returns what a ticket for a reading must say of the ACL that admitted the caller, if one did.
	grantFor(reading *store.Reading) *ticket.Grant
}

// A copySource is the source that a copy names.
type copySource interface {
	source
	// find returns the bucket, if it exists and has the owner that the copy expects. Call it before resolve.
	find() (object.Bucket, error)
	// isInStore reports whether the store's bucket holds the bytes, so that a copy may share them.
	isInStore() bool
	// staysOpen reports whether the caller has not been shut out since the request came.
	staysOpen() bool
	// mayLackETags reports whether an empty condition on the source's ETag can be meant.
	mayLackETags() bool
}

// handlerFor is the one place that asks of which kind a request's bucket is.
func (c *call) handlerFor(bucket string) handler {
	if link := c.links.Find(bucket); link != nil {
		return &linkedHandler{call: c, link: link, source: &linkedSource{call: c, link: link}}
	}
	return &ownHandler{call: c}
}

// copySourceFor does the same for the source of a copy.
func (c *call) copySourceFor(bucket string) copySource {
	if link := c.links.Find(bucket); link != nil {
		return &linkedSource{call: c, link: link}
	}
	return &ownSource{call: c, name: bucket}
}

// serveRoute runs the request's operation.
func (c *call) serveRoute(r route) error {
	err := c.serveInScope(r)
	// Only a copy, a rename or a GetObjectAttributes fails in this way, when its object is replaced under it. It has then changed nothing.
	for try := 1; errors.Is(err, object.ErrChanged) && try < copyTries && time.Since(c.start) < c.stallLimit/3; try++ {
		err = c.serveInScope(r)
	}
	c.prepareLateRefusal(err)
	if errors.Is(err, object.ErrUnavailable) && c.handler.mayBeRepeated() && c.header(protocol.AskHeader) != "" {
		c.set(protocol.ElsewhereHeader, "1")
	}
	return err
}

// serveInScope has the handler serve the request, within the limits of the caller's policies.
func (c *call) serveInScope(r route) error {
	if !c.caller.HasPolicies() {
		return c.handler.serve(r)
	}
	read := struct{ bucket, key string }{c.bucketName, c.key}
	if c.isCopy() {
		var err error
		source := c.header(copySourceHeader)
		read.bucket, read.key, err = parseCopySource(source)
		if err != nil {
			return err
		}
		if !c.caller.MayUse(read.bucket, read.key, strings.Contains(source, "?versionId="), "GetObject") {
			return apierr.AccessDenied()
		}
	}
	if c.isRename() {
		var err error
		if read.key, err = c.renameSource(); err != nil {
			return err
		}
		if !c.caller.MayUse(read.bucket, read.key, false, "GetObject", "DeleteObject") {
			return apierr.AccessDenied()
		}
	}
	if !c.caller.InScope(c.asked(r)) {
		return c.refuseOutOfScope(r)
	}
	err := c.handler.serve(r)
	if errors.Is(err, object.ErrNoSuchKey) && !c.caller.MayLearnAbsence(read.bucket, read.key) {
		return apierr.AccessDenied()
	}
	return err
}

// refuseOutOfScope says that a bucket exists, in place of denying its creation, if the caller may work in it. rclone tries
// to create its bucket before an upload, and goes on only after that refusal.
func (c *call) refuseOutOfScope(r route) error {
	if !c.caller.MayLearnOfBucket(c.asked(r)) {
		return apierr.AccessDenied()
	}
	usable, err := c.handler.isCallers()
	switch {
	case err != nil:
		return err
	case usable:
		return object.ErrBucketOwned
	}
	return apierr.AccessDenied()
}
