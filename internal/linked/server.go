package linked

// This file says what a link may do, which depends on its server.
//
// Writes, and reads of objects that change, are safe only because of how S3 behaves: it ends a silent upload, applies
// no request long after it came, and never sends one version's bytes under another's ETag. Other servers have been
// seen to break each of these, and a probe cannot show that one never does. So any other server is only read, and
// only where the operator has declared that nothing changes. See journal/links-only-on-s3.md.

import (
	"fmt"
	"net/http"
	"slices"
	"strings"

	"mayfly/internal/base/awsendpoint"
)

var (
	errReadOnly = Refusal{http.StatusForbidden, "AccessDenied", "This linked bucket is not on Amazon S3, so it cannot be changed through Mayfly."}
	errMutable  = Refusal{http.StatusForbidden, "AccessDenied", "This linked bucket is not on Amazon S3, so only keys under its immutable prefixes can be read or listed."}
)

// commonSubresources are those that any server knows. It might take another for none, and send a listing or the object.
// A bucket's policy is not among them, since it may name the link's access key.
var commonSubresources = []string{"", "acl", "attributes", "cors", "lifecycle", "tagging", "uploadId", "uploads", "versioning"}

// checkServer reports whether a link is on S3. It fails if the link asks for more than its server allows.
func (l Link) checkServer() (onS3 bool, err error) {
	doubt := awsendpoint.CheckS3(l.Endpoint)
	const vouch = `If this endpoint does lead to Amazon S3, set "is_s3": true`
	switch {
	case l.IsS3 || doubt == nil:
		return true, nil
	case len(l.Users) > 0:
		return false, fmt.Errorf(`only Amazon S3 can be linked for writing, and %w. Move its "users" to "readers", and name what they read in "immutable_prefixes". %s`, doubt, vouch)
	case len(l.ImmutablePrefixes) == 0:
		return false, fmt.Errorf(`only Amazon S3 can be linked for objects that change, and %w. Name the prefixes whose objects never change in "immutable_prefixes", where "" is the whole bucket. %s`, doubt, vouch)
	}
	return false, nil
}

// MayLackETags reports whether the link may show files that were not written as objects.
func (b *Bucket) MayLackETags() bool { return !b.onS3 }

// checkReach refuses a request for a key or a listing that may lie outside the immutable prefixes, unless the link is on S3.
func (b *Bucket) checkReach(r Request) error {
	name := r.Key
	if r.lists() {
		name = r.Query.Get("prefix")
	}
	asFolder := strings.HasSuffix(name, "/") && b.immutable(name) && b.immutable(asPath(name)+"/")
	aboutBucket := r.Key == "" && !r.lists()
	switch {
	case b.onS3:
	case !slices.Contains(commonSubresources, r.Subresource):
		return Refusal{http.StatusNotImplemented, "NotImplemented", "This setting can be read only from a linked bucket on Amazon S3."}
	case !aboutBucket && !b.covers(name) && !asFolder:
		return errMutable
	}
	return nil
}

// lists is true of a listing of objects or of uploads.
func (r Request) lists() bool {
	return r.Method == http.MethodGet && r.Key == "" && (r.Subresource == "" || r.Subresource == "uploads")
}
