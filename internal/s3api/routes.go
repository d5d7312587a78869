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
	own         func(*ownHandler) error
	linked      func(*linkedHandler, route) error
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
		{"GetObject", get, onObject, "", reader, (*ownHandler).getObject, (*linkedHandler).getObject},
		{"HeadObject", head, onObject, "", reader, (*ownHandler).headObject, (*linkedHandler).headObject},
		{"GetObjectAttributes", get, onObject, "attributes", reader, (*ownHandler).getObjectAttributes, (*linkedHandler).passAttributes},
		{"PutObject", put, onObject, "", writer, (*ownHandler).putOrCopyObject, passChange((*linkedHandler).putOrCopyObject)},
		{"RenameObject", put, onObject, "renameObject", writer, (*ownHandler).renameObject, (*linkedHandler).renameObject},
		{"DeleteObject", del, onObject, "", writer, (*ownHandler).deleteObject, passChange((*linkedHandler).deleteObject)},
		{"DeleteObjects", post, onBucket, "delete", writer, (*ownHandler).deleteObjects, (*linkedHandler).deleteObjects},

		{"CreateMultipartUpload", post, onObject, "uploads", writer, (*ownHandler).createUpload, passChange((*linkedHandler).createUpload)},
		{"UploadPart", put, onObject, "uploadId", quickWriter, (*ownHandler).putOrCopyPart, passChange((*linkedHandler).putOrCopyPart)},
		{"CompleteMultipartUpload", post, onObject, "uploadId", writer, (*ownHandler).completeUpload, passChange((*linkedHandler).completeUpload)},
		{"AbortMultipartUpload", del, onObject, "uploadId", writer, (*ownHandler).abortUpload, passChange((*linkedHandler).abortUpload)},
		{"ListParts", get, onObject, "uploadId", writer, (*ownHandler).listParts, (*linkedHandler).passRead},
		{"ListMultipartUploads", get, onBucket, "uploads", lister, (*ownHandler).listUploads, (*linkedHandler).passRead},

		{"ListObjects", get, onBucket, "", quickLister, (*ownHandler).listObjects, (*linkedHandler).passRead},
		{"ListObjectVersions", get, onBucket, "versions", quickLister, (*ownHandler).listVersions, refusedWith(errLinkedVersions())},

		{"GetObjectTagging", get, onObject, "tagging", reader, (*ownHandler).getObjectTags, (*linkedHandler).passRead},
		{"PutObjectTagging", put, onObject, "tagging", owner, (*ownHandler).putObjectTags, passChange((*linkedHandler).putObjectTags)},
		{"DeleteObjectTagging", del, onObject, "tagging", owner, (*ownHandler).deleteObjectTags, passChange((*linkedHandler).deleteObjectTags)},
		{"GetObjectAcl", get, onObject, "acl", need{permission: acl.ReadACP, ofObject: true}, (*ownHandler).getObjectACL, (*linkedHandler).passACL},
		{"PutObjectAcl", put, onObject, "acl", need{permission: acl.WriteACP, ofObject: true}, (*ownHandler).putObjectACL, noACL},

		{"ListBuckets", get, onService, "", signedIn, (*ownHandler).listBuckets, notHere},
		{"CreateBucket", put, onBucket, "", signedIn, (*ownHandler).createBucket, refusedWith(object.ErrBucketOwned)},
		{"HeadBucket", head, onBucket, "", lister, (*ownHandler).headBucket, (*linkedHandler).passRead},
		{"DeleteBucket", del, onBucket, "", owner, (*ownHandler).deleteBucket, notHere},
		{"GetBucketLocation", get, onBucket, "location", owner, (*ownHandler).getBucketLocation, (*linkedHandler).tellLocation},
		{"GetBucketTagging", get, onBucket, "tagging", owner, (*ownHandler).getBucketTags, (*linkedHandler).passSetting},
		{"PutBucketTagging", put, onBucket, "tagging", owner, (*ownHandler).putBucketTags, notHere},
		{"DeleteBucketTagging", del, onBucket, "tagging", owner, (*ownHandler).deleteBucketTags, notHere},
		{"GetBucketAcl", get, onBucket, "acl", need{permission: acl.ReadACP}, (*ownHandler).getBucketACL, (*linkedHandler).passACL},
		{"PutBucketAcl", put, onBucket, "acl", need{permission: acl.WriteACP}, (*ownHandler).putBucketACL, notHere},
		{"GetBucketLifecycleConfiguration", get, onBucket, "lifecycle", owner, (*ownHandler).getLifecycle, (*linkedHandler).passSetting},
		{"PutBucketLifecycleConfiguration", put, onBucket, "lifecycle", owner, (*ownHandler).putLifecycle, notHere},
		{"DeleteBucketLifecycle", del, onBucket, "lifecycle", owner, (*ownHandler).deleteLifecycle, notHere},
		{"GetBucketCors", get, onBucket, "cors", owner, (*ownHandler).getCORS, (*linkedHandler).passSetting},
		{"PutBucketCors", put, onBucket, "cors", owner, (*ownHandler).putCORS, notHere},
		{"DeleteBucketCors", del, onBucket, "cors", owner, (*ownHandler).deleteCORS, notHere},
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

// need is what an operation asks of a caller who does not control the bucket.
type need struct {
	permission acl.Permission // none: only those who control the bucket
	ofObject   bool           // the object's ACL decides, once the handler has read it
	noBucket   bool           // any signed request will do
	// mayCache marks a hot operation that passes the bucket's reference to the
	// store before it reads the body or answers.
	mayCache bool
}
