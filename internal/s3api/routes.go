package s3api

import (
	"net/http"

	"github.com/versity/versitygw/s3err"

	"mayfly/internal/s3api/acl"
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
	)
	return append([]route{
		{"GetObject", get, onObject, "", reader, (*call).getObject},
		{"HeadObject", head, onObject, "", reader, (*call).headObject},
		{"GetObjectAttributes", get, onObject, "attributes", reader, (*call).getObjectAttributes},
		{"PutObject", put, onObject, "", writer, (*call).putOrCopyObject},
		{"DeleteObject", del, onObject, "", writer, (*call).deleteObject},
		{"DeleteObjects", post, onBucket, "delete", writer, (*call).deleteObjects},

		{"CreateMultipartUpload", post, onObject, "uploads", writer, (*call).createUpload},
		{"UploadPart", put, onObject, "uploadId", quickWriter, (*call).putOrCopyPart},
		{"CompleteMultipartUpload", post, onObject, "uploadId", writer, (*call).completeUpload},
		{"AbortMultipartUpload", del, onObject, "uploadId", writer, (*call).abortUpload},
		{"ListParts", get, onObject, "uploadId", writer, (*call).listParts},
		{"ListMultipartUploads", get, onBucket, "uploads", lister, (*call).listUploads},

		{"ListObjects", get, onBucket, "", quickLister, (*call).listObjects},
		{"ListObjectVersions", get, onBucket, "versions", quickLister, (*call).listVersions},

		{"GetObjectTagging", get, onObject, "tagging", reader, (*call).getObjectTags},
		{"PutObjectTagging", put, onObject, "tagging", owner, (*call).putObjectTags},
		{"DeleteObjectTagging", del, onObject, "tagging", owner, (*call).deleteObjectTags},
		{"GetObjectAcl", get, onObject, "acl", need{permission: acl.ReadACP, ofObject: true}, (*call).getObjectACL},
		{"PutObjectAcl", put, onObject, "acl", need{permission: acl.WriteACP, ofObject: true}, (*call).putObjectACL},

		{"ListBuckets", get, onService, "", signedIn, (*call).listBuckets},
		{"CreateBucket", put, onBucket, "", signedIn, (*call).createBucket},
		{"HeadBucket", head, onBucket, "", lister, (*call).headBucket},
		{"DeleteBucket", del, onBucket, "", owner, (*call).deleteBucket},
		{"GetBucketLocation", get, onBucket, "location", owner, (*call).getBucketLocation},
		{"GetBucketTagging", get, onBucket, "tagging", owner, (*call).getBucketTags},
		{"PutBucketTagging", put, onBucket, "tagging", owner, (*call).putBucketTags},
		{"DeleteBucketTagging", del, onBucket, "tagging", owner, (*call).deleteBucketTags},
		{"GetBucketAcl", get, onBucket, "acl", need{permission: acl.ReadACP}, (*call).getBucketACL},
		{"PutBucketAcl", put, onBucket, "acl", need{permission: acl.WriteACP}, (*call).putBucketACL},
		{"GetBucketLifecycleConfiguration", get, onBucket, "lifecycle", owner, (*call).getLifecycle},
		{"PutBucketLifecycleConfiguration", put, onBucket, "lifecycle", owner, (*call).putLifecycle},
		{"DeleteBucketLifecycle", del, onBucket, "lifecycle", owner, (*call).deleteLifecycle},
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
			return route{}, errInvalidArgument("ResourceType", name, "Conflicting query string parameters: "+subresource+", "+name)
		}
		subresource = name
	}
	for _, r := range c.routes {
		if r.method == c.r.Method && r.target == on && r.subresource == subresource {
			return r, nil
		}
	}
	if subresource != "" {
		return route{}, errNotImplemented(c.r.Method + " ?" + subresource + " here")
	}
	if c.r.Method == http.MethodPost && on == onBucket {
		return route{}, errNotImplemented("uploads from HTML forms")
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
