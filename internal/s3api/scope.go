package s3api

// This file applies the policies of an expiring key. They only ever take rights away: a request
// that they allow is still judged as if the key that it was issued from had signed it.
//
// They are judged on names alone, before any bucket is looked up, so a refusal is the same
// whether or not the bucket or the object exists.

import (
	"errors"
	"slices"
	"strings"

	"mayfly/internal/object"
	"mayfly/internal/s3api/apierr"
	"mayfly/internal/s3api/policy"
)

// scope is the policies that must all allow a request: the role's and the session's.
type scope []*policy.Policy

func (s scope) allows(r policy.Request) bool {
	return !slices.ContainsFunc(s, func(p *policy.Policy) bool { return !p.Allows(r) })
}

// mayUse judges actions on an object. Here every object has one version, so a request that
// names it needs the plain action as well as the one for versions.
func (c *call) mayUse(bucket, key string, versioned bool, actions ...string) bool {
	if c.scope == nil {
		return true
	}
	if c.mayBeRewritten(bucket, key) {
		return false
	}
	// A salvage keeps a key's bytes under another name, where a policy that denies the key would not reach.
	if original, ok := object.CandidateFor(key); ok && (original == "" || !c.mayUse(bucket, original, versioned, actions...)) {
		return false
	}
	for _, action := range actions {
		plain := policy.Request{Action: action, Path: bucket + "/" + key}
		ofVersion := policy.Request{Action: strings.Replace(action, "Object", "ObjectVersion", 1), Path: plain.Path}
		if !c.scope.allows(plain) || versioned && !c.scope.allows(ofVersion) {
			return false
		}
	}
	return true
}

// mayBeRewritten reports whether a name might not mean what a policy takes it for. To the store and
// to S3, "run/../private" is a key under "run/". A linked bucket may be on a server, or behind a
// proxy, that takes it for a path.
func (c *call) mayBeRewritten(bucket, name string) bool {
	rooted := "/" + strings.ReplaceAll(name, `\`, "/")
	return c.links.Find(bucket) != nil && (strings.Contains(rooted, "//") || strings.Contains(rooted+"/", "/./") || strings.Contains(rooted+"/", "/../"))
}

// serveInScope is authorizeAndServe, within the limits of the caller's policies.
func (c *call) serveInScope(r route) error {
	if c.scope == nil {
		return c.authorizeAndServe(r)
	}
	read := struct{ bucket, key string }{c.bucketName, c.key}
	if c.isCopy() {
		var err error
		source := c.header(copySourceHeader)
		read.bucket, read.key, err = parseCopySource(source)
		if err != nil {
			return err
		}
		if !c.mayUse(read.bucket, read.key, strings.Contains(source, "?versionId="), "GetObject") {
			return apierr.AccessDenied()
		}
	}
	if !c.inScope(r) {
		return c.refuseOutOfScope(r)
	}
	err := c.authorizeAndServe(r)
	// As on S3, only someone who may list a key learns that it is absent.
	listing := policy.Request{Action: "ListBucket", Path: read.bucket, Keys: map[string]string{policy.Prefix: read.key}}
	if errors.Is(err, object.ErrNoSuchKey) && !c.scope.allows(listing) {
		return apierr.AccessDenied()
	}
	return err
}

// refuseOutOfScope says that a bucket exists, in place of denying its creation, if the caller may work in it. rclone tries
// to create its bucket before an upload, and goes on only after that refusal.
func (c *call) refuseOutOfScope(r route) error {
	if r.name != "CreateBucket" || c.sharesByHeader() || !c.scope.concerns(c.bucketName) {
		return apierr.AccessDenied()
	}
	b, err := c.freshBucket(c.bucketName)
	switch {
	case err == nil && (c.controls(b) || c.link != nil && c.link.Admits(c.user.Name, true)):
		return object.ErrBucketOwned
	case err == nil, errors.Is(err, object.ErrNoSuchBucket):
		return apierr.AccessDenied()
	}
	return err
}

func (s scope) concerns(bucket string) bool {
	return !slices.ContainsFunc(s, func(p *policy.Policy) bool { return !p.Concerns(bucket) })
}

func (c *call) inScope(r route) bool {
	action := actionOf(r.name)
	switch {
	case r.name == "DeleteObjects": // deleteEach asks scopeOfDeletion about each
		return c.scope.concerns(c.bucketName)
	case action == "", r.name == "CreateBucket" && c.sharesByHeader(), c.mayBeRewritten(c.bucketName, c.query.Get("prefix")):
		return false
	case c.link != nil && c.query.Has("tagging") && strings.HasSuffix(c.key, "/"): // versitygw drops that slash
		return c.mayUse(c.bucketName, c.key, false, action) && c.mayUse(c.bucketName, strings.TrimSuffix(c.key, "/"), false, action)
	case r.target == onObject:
		return c.mayUse(c.bucketName, c.key, c.query.Has("versionId"), c.objectActions(r, action)...)
	}
	request := policy.Request{Action: action, Path: c.bucketName}
	if strings.HasPrefix(action, "ListBucket") {
		request.Keys = map[string]string{policy.Prefix: c.query.Get("prefix")}
		if delimiter := c.query.Get("delimiter"); delimiter != "" {
			request.Keys[policy.Delimiter] = delimiter
		}
	}
	return c.scope.allows(request)
}

// objectActions adds to an operation's action those that its headers call for. Whoever
// shares an object could then read it under another name, and a condition on a write
// tells what the object holds, so both need the right to read it.
func (c *call) objectActions(r route, action string) []string {
	actions := []string{action}
	creates := r.name == "PutObject" || r.name == "CreateMultipartUpload"
	if creates && c.header("X-Amz-Tagging") != "" {
		actions = append(actions, "PutObjectTagging")
	}
	if r.name == "PutObjectAcl" || creates && c.sharesByHeader() {
		actions = append(actions, "PutObjectAcl", "GetObject")
	}
	if r.name == "GetObjectAttributes" || r.changes() && c.comparesETags() {
		actions = append(actions, "GetObject")
	}
	return actions
}

func (c *call) comparesETags() bool {
	when := c.writeCondition()
	return when.Match != nil || slices.ContainsFunc(when.NoneMatch, func(etag string) bool { return etag != object.Any })
}

// sharesByHeader reports whether the request would give a new object or bucket an ACL
// that names anybody but the owner.
func (c *call) sharesByHeader() bool {
	for name := range c.r.Header {
		if strings.HasPrefix(name, "X-Amz-Grant-") {
			return true
		}
	}
	return !slices.Contains([]string{"", "private", "bucket-owner-full-control"}, c.header("X-Amz-Acl"))
}

// expensiveBatch is the cost of judging, in a policy's steps, above which only one DeleteObjects is served at a time.
const expensiveBatch = 2 << 20

// isDear reports whether a batch takes long to judge. Its sender chooses both the policy and the keys.
func (s scope) isDear(objects []objectToDelete) bool {
	var cost, bytes int
	for _, p := range s {
		cost += p.Cost()
	}
	for _, o := range objects {
		bytes += len(o.Key)
	}
	return cost*bytes > expensiveBatch
}

// scopeOfDeletion judges one of the objects of a DeleteObjects.
func (c *call) scopeOfDeletion(o objectToDelete) error {
	actions := []string{"DeleteObject"}
	if o.ETag != nil {
		actions = append(actions, "GetObject")
	}
	if !c.mayUse(c.bucketName, o.Key, o.VersionID != "", actions...) || o.ETag != nil && c.isGuestWithoutListing() {
		return apierr.AccessDenied()
	}
	return nil
}

// mayCopyTags reports whether a copy is in scope even if its source turns out to have tags.
func (c *call) mayCopyTags(from source) bool {
	if c.served.Operation != "CopyObject" || c.header("X-Amz-Tagging-Directive") == "REPLACE" {
		return true
	}
	return c.mayUse(from.bucket.Name, from.key, false, "GetObjectTagging") &&
		c.mayUse(c.bucketName, c.key, false, "PutObjectTagging")
}

// actionOf gives IAM's name for an operation. It gives none for those that no policy can allow.
// A bucket's ACL and lifecycle rules are among them: they reach every object in the bucket, and
// a policy for one prefix often allows s3:* on the bucket itself, only so that it can be listed.
func actionOf(operation string) string {
	switch operation {
	case "GetObject", "GetObjectAttributes", "PutObject", "DeleteObject", "AbortMultipartUpload",
		"GetObjectTagging", "PutObjectTagging", "DeleteObjectTagging", "GetObjectAcl", "PutObjectAcl",
		"CreateBucket", "DeleteBucket", "GetBucketLocation", "GetBucketTagging", "PutBucketTagging", "GetBucketAcl",
		"GetBucketVersioning", "GetBucketRequestPayment", "GetBucketPolicy", "GetBucketCors", "GetBucketWebsite",
		"GetBucketAbac", "GetBucketLogging", "GetBucketOwnershipControls", "GetBucketPolicyStatus", "GetBucketMetadataTableConfiguration",
		"GetObjectLegalHold", "GetObjectRetention", "ListObjectAnnotations":
		return operation
	case "HeadObject":
		return "GetObject"
	case "CreateMultipartUpload", "UploadPart", "CompleteMultipartUpload":
		return "PutObject"
	case "ListParts":
		return "ListMultipartUploadParts"
	case "ListObjects", "HeadBucket":
		return "ListBucket"
	case "ListObjectVersions":
		return "ListBucketVersions"
	case "ListMultipartUploads":
		return "ListBucketMultipartUploads"
	case "ListBuckets":
		return "ListAllMyBuckets"
	case "DeleteBucketTagging":
		return "PutBucketTagging"
	case "GetBucketLifecycleConfiguration", "GetBucketAccelerateConfiguration", "GetBucketAnalyticsConfiguration",
		"GetBucketIntelligentTieringConfiguration", "GetBucketInventoryConfiguration", "GetBucketMetricsConfiguration":
		return strings.Replace(operation, "Bucket", "", 1)
	case "GetBucketEncryption", "GetBucketReplication":
		return strings.Replace(operation, "Bucket", "", 1) + "Configuration"
	case "GetBucketNotificationConfiguration":
		return "GetBucketNotification"
	case "GetBucketMetadataConfiguration":
		return "GetBucketMetadataTableConfiguration"
	case "GetPublicAccessBlock":
		return "GetBucketPublicAccessBlock"
	case "GetObjectLockConfiguration":
		return "GetBucketObjectLockConfiguration"
	}
	return ""
}
