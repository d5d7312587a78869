package s3api

import (
	"net/http"

	"github.com/versity/versitygw/s3err"

	"mayfly/internal/object"
	"mayfly/internal/s3api/acl"
	"mayfly/internal/s3api/apierr"
)

// target is the kind of thing that a path names.
type target int

const (
	onService target = iota
	onBucket
	onObject
)

// route is one S3 operation.
type route struct {
	name        string
	method      string
	target      target
	subresource string // the query parameter that selects it, if any
	needs       need
	serve       func(*call) error
	// inLinked is how a linked bucket serves it. See linked.go.
	inLinked func(*call, route) error
}

func (r route) changes() bool { return r.method != http.MethodGet && r.method != http.MethodHead }

// operation is S3's name for a request on this route. A header turns two routes into copies.
func (r route) operation(h http.Header) string {
	_, copies := h[copySourceHeader]
	switch {
	case copies && r.name == "PutObject":
		return "CopyObject"
	case copies && r.name == "UploadPart":
		return "UploadPartCopy"
	}
	return r.name
}

func routes() []route {
	const get, head, put, post, del = http.MethodGet, http.MethodHead, http.MethodPut, http.MethodPost, http.MethodDelete
	var (
		signedIn    = need{noBucket: true}
		owner       = need{}
		writer      = need{permission: acl.Write}
		quickWriter = need{permission: acl.Write, mayCache: true}
		lister      = need{permission: acl.Read}
		quickLister = need{permission: acl.Read, mayCache: true}
		reader      = need{permission: acl.Read, ofObject: true, mayCache: true}

		notHere = refusedWith(apierr.New(http.StatusForbidden, "AccessDenied", "A linked bucket is configured where it is, and not through Mayfly."))
		noACL   = refusedWith(apierr.NotImplemented("PutObjectAcl on a linked bucket")) // s3cmd sends one after each copy, and fails on any refusal but 501
	)
	return append([]route{
		{"GetObject", get, onObject, "", reader, (*call).getObject, (*call).readLinked},
		{"HeadObject", head, onObject, "", reader, (*call).headObject, (*call).readLinked},
		{"GetObjectAttributes", get, onObject, "attributes", reader, (*call).getObjectAttributes, (*call).passAttributes},
		{"PutObject", put, onObject, "", writer, (*call).putOrCopyObject, passedOn},
		{"DeleteObject", del, onObject, "", writer, (*call).deleteObject, passedOn},
		{"DeleteObjects", post, onBucket, "delete", writer, (*call).deleteObjects, alike},

		{"CreateMultipartUpload", post, onObject, "uploads", writer, (*call).createUpload, passedOn},
		{"UploadPart", put, onObject, "uploadId", quickWriter, (*call).putOrCopyPart, passedOn},
		{"CompleteMultipartUpload", post, onObject, "uploadId", writer, (*call).completeUpload, passedOn},
		{"AbortMultipartUpload", del, onObject, "uploadId", writer, (*call).abortUpload, passedOn},
		{"ListParts", get, onObject, "uploadId", writer, (*call).listParts, (*call).passRead},
		{"ListMultipartUploads", get, onBucket, "uploads", lister, (*call).listUploads, (*call).passRead},

		{"ListObjects", get, onBucket, "", quickLister, (*call).listObjects, (*call).passRead},
		{"ListObjectVersions", get, onBucket, "versions", quickLister, (*call).listVersions, refusedWith(errLinkedVersions())},

		{"GetObjectTagging", get, onObject, "tagging", reader, (*call).getObjectTags, (*call).passRead},
		{"PutObjectTagging", put, onObject, "tagging", owner, (*call).putObjectTags, passedOn},
		{"DeleteObjectTagging", del, onObject, "tagging", owner, (*call).deleteObjectTags, passedOn},
		{"GetObjectAcl", get, onObject, "acl", need{permission: acl.ReadACP, ofObject: true}, (*call).getObjectACL, (*call).passACL},
		{"PutObjectAcl", put, onObject, "acl", need{permission: acl.WriteACP, ofObject: true}, (*call).putObjectACL, noACL},

		{"ListBuckets", get, onService, "", signedIn, (*call).listBuckets, alike},
		{"CreateBucket", put, onBucket, "", signedIn, (*call).createBucket, refusedWith(object.ErrBucketOwned)},
		{"HeadBucket", head, onBucket, "", lister, (*call).headBucket, (*call).passRead},
		{"DeleteBucket", del, onBucket, "", owner, (*call).deleteBucket, notHere},
		{"GetBucketLocation", get, onBucket, "location", owner, (*call).getBucketLocation, alike},
		{"GetBucketTagging", get, onBucket, "tagging", owner, (*call).getBucketTags, (*call).passSetting},
		{"PutBucketTagging", put, onBucket, "tagging", owner, (*call).putBucketTags, notHere},
		{"DeleteBucketTagging", del, onBucket, "tagging", owner, (*call).deleteBucketTags, notHere},
		{"GetBucketAcl", get, onBucket, "acl", need{permission: acl.ReadACP}, (*call).getBucketACL, (*call).passACL},
		{"PutBucketAcl", put, onBucket, "acl", need{permission: acl.WriteACP}, (*call).putBucketACL, notHere},
		{"GetBucketLifecycleConfiguration", get, onBucket, "lifecycle", owner, (*call).getLifecycle, (*call).passSetting},
		{"PutBucketLifecycleConfiguration", put, onBucket, "lifecycle", owner, (*call).putLifecycle, notHere},
		{"DeleteBucketLifecycle", del, onBucket, "lifecycle", owner, (*call).deleteLifecycle, notHere},
	}, routesOfAbsentFeatures()...)
}

func (c *call) findRoute() (route, error) {
	on := onObject
	subresource := ""
	if c.bucketName == "" {
		on = onService
	} else if c.key == "" {
		on = onBucket
	}
	for name := range c.query {
		if !isSubresource(name) {
			continue
		}
		if subresource != "" {
			return route{}, apierr.InvalidArgument("ResourceType", name, "Conflicting query string parameters: "+subresource+", "+name)
		}
		subresource = name
	}
	for _, r := range c.routes {
		if r.method == c.r.Method && r.target == on && r.subresource == subresource {
			return r, nil
		}
	}
	if subresource != "" {
		return route{}, apierr.NotImplemented(c.r.Method + " ?" + subresource + " here")
	}
	if c.r.Method == http.MethodPost && on == onBucket {
		return route{}, apierr.NotImplemented("uploads from HTML forms")
	}
	return route{}, s3err.GetAPIError(s3err.ErrMethodNotAllowed)
}

// refusePreflight answers a browser as a bucket without CORS rules does.
func refusePreflight(r *http.Request) error {
	if r.Header.Get("Origin") == "" {
		return s3err.GetAPIError(s3err.ErrMissingCORSOrigin)
	}
	return s3err.GetAPIError(s3err.ErrCORSIsNotEnabled)
}
