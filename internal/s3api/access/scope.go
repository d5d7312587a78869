package access

// This file applies the policies of an expiring key. They only ever take rights away: a request
// that they allow is still judged as if the key that it was issued from had signed it.
//
// They are judged on names alone, before any bucket is looked up, so a refusal is the same
// whether or not the bucket or the object exists.

import (
	"net/http"
	"net/url"
	"slices"
	"strings"

	"mayfly/internal/object"
	"mayfly/internal/s3api/policy"
)

// Request is what a caller asks for.
type Request struct {
	Operation     string // S3's name. A copy has that of the PUT which it stands for
	Bucket, Key   string
	Query         url.Values
	Header        http.Header
	Changes       bool
	ComparesETags bool // it has a condition that tells what the object holds
}

// scope is the policies that must all allow a request: the role's and the session's.
type scope []*policy.Policy

func (s scope) allows(r policy.Request) bool {
	return !slices.ContainsFunc(s, func(p *policy.Policy) bool { return !p.Allows(r) })
}

func (s scope) concerns(bucket string) bool {
	return !slices.ContainsFunc(s, func(p *policy.Policy) bool { return !p.Concerns(bucket) })
}

// HasPolicies reports whether any policy limits the caller.
func (c *Caller) HasPolicies() bool { return c.scope != nil }

// InScope judges a request by the caller's policies. The source of a copy or a rename, and each key of a batch, need MayUse too.
func (c *Caller) InScope(r Request) bool {
	if c.scope == nil {
		return true
	}
	action := actionOf(r.Operation)
	switch {
	case r.Operation == "DeleteObjects":
		return c.scope.concerns(r.Bucket)
	case action == "", r.Operation == "CreateBucket" && sharesByHeader(r.Header), c.mayBeRewritten(r.Bucket, r.Query.Get("prefix")):
		return false
	case c.isLinked(r.Bucket) && r.Query.Has("tagging") && strings.HasSuffix(r.Key, "/"): // versitygw drops that slash
		return c.MayUse(r.Bucket, r.Key, false, action) && c.MayUse(r.Bucket, strings.TrimSuffix(r.Key, "/"), false, action)
	case r.Key != "":
		return c.MayUse(r.Bucket, r.Key, r.Query.Has("versionId"), objectActions(r, action)...)
	}
	request := policy.Request{Action: action, Path: r.Bucket}
	if strings.HasPrefix(action, "ListBucket") {
		request.Keys = map[string]string{policy.Prefix: r.Query.Get("prefix")}
		if delimiter := r.Query.Get("delimiter"); delimiter != "" {
			request.Keys[policy.Delimiter] = delimiter
		}
	}
	return c.scope.allows(request)
}

// MayUse judges actions on an object by the caller's policies. Here every object has one version, so a request that
// names it needs the plain action as well as the one for versions.
func (c *Caller) MayUse(bucket, key string, versioned bool, actions ...string) bool {
	if c.scope == nil {
		return true
	}
	if c.mayBeRewritten(bucket, key) {
		return false
	}
	// A salvage keeps a key's bytes under another name, where a policy that denies the key would not reach.
	if original, ok := object.CandidateFor(key); ok && (original == "" || !c.MayUse(bucket, original, versioned, actions...)) {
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

// MayLearnAbsence reports whether the caller's policies let it list a key. As on S3, nobody else learns that the key is absent.
func (c *Caller) MayLearnAbsence(bucket, key string) bool {
	return c.scope.allows(policy.Request{Action: "ListBucket", Path: bucket, Keys: map[string]string{policy.Prefix: key}})
}

// MayLearnOfBucket reports whether a CreateBucket that is out of scope may be told that its bucket exists.
func (c *Caller) MayLearnOfBucket(r Request) bool {
	return r.Operation == "CreateBucket" && !sharesByHeader(r.Header) && c.scope.concerns(r.Bucket)
}

// MayDeleteSomething reports whether the caller's policies could let it delete any object of a bucket.
func (c *Caller) MayDeleteSomething(bucket string) bool {
	return !slices.ContainsFunc(c.scope, func(p *policy.Policy) bool { return !p.About("DeleteObject").Concerns(bucket) })
}

// CostOfJudging is about how many steps the caller's policies take over keys of so many bytes in all.
func (c *Caller) CostOfJudging(keyBytes int) (steps int) {
	for _, p := range c.scope {
		steps += p.Cost() * keyBytes
	}
	return steps
}

// mayBeRewritten reports whether a name might not mean what a policy takes it for. To the store and
// to S3, "run/../private" is a key under "run/". A linked bucket may be on a server, or behind a
// proxy, that takes it for a path.
func (c *Caller) mayBeRewritten(bucket, name string) bool {
	rooted := "/" + strings.ReplaceAll(name, `\`, "/")
	return c.isLinked(bucket) && (strings.Contains(rooted, "//") || strings.Contains(rooted+"/", "/./") || strings.Contains(rooted+"/", "/../"))
}

// objectActions adds to an operation's action those that its headers call for. Whoever
// shares an object could then read it under another name, and a condition on a write
// tells what the object holds, so both need the right to read it.
func objectActions(r Request, action string) []string {
	actions := []string{action}
	creates := r.Operation == "PutObject" || r.Operation == "CreateMultipartUpload"
	if creates && r.Header.Get("X-Amz-Tagging") != "" {
		actions = append(actions, "PutObjectTagging")
	}
	if r.Operation == "PutObjectAcl" || creates && sharesByHeader(r.Header) {
		actions = append(actions, "PutObjectAcl", "GetObject")
	}
	if r.Operation == "GetObjectAttributes" || r.Changes && r.ComparesETags {
		actions = append(actions, "GetObject")
	}
	return actions
}

// sharesByHeader reports whether a request would give a new object or bucket an ACL that names anybody but the owner.
func sharesByHeader(h http.Header) bool {
	for name := range h {
		if strings.HasPrefix(name, "X-Amz-Grant-") {
			return true
		}
	}
	return !slices.Contains([]string{"", "private", "bucket-owner-full-control"}, h.Get("X-Amz-Acl"))
}

// actionOf gives IAM's name for an operation. It gives none for those that no policy can allow.
// A bucket's ACL and lifecycle rules are among them: they reach every object in the bucket, and
// a policy for one prefix often allows s3:* on the bucket itself, only so that it can be listed.
func actionOf(operation string) string {
	switch operation {
	case "GetObject", "GetObjectAttributes", "PutObject", "DeleteObject", "AbortMultipartUpload",
		"GetObjectTagging", "PutObjectTagging", "DeleteObjectTagging", "GetObjectAcl", "PutObjectAcl",
		"CreateBucket", "DeleteBucket", "GetBucketLocation", "GetBucketTagging", "PutBucketTagging", "GetBucketAcl",
		"GetBucketVersioning", "GetBucketRequestPayment", "GetBucketPolicy", "GetBucketCors", "PutBucketCors", "GetBucketWebsite",
		"GetBucketAbac", "GetBucketLogging", "GetBucketOwnershipControls", "GetBucketPolicyStatus", "GetBucketMetadataTableConfiguration",
		"GetObjectLegalHold", "GetObjectRetention", "ListObjectAnnotations":
		return operation
	case "HeadObject":
		return "GetObject"
	case "CreateMultipartUpload", "UploadPart", "CompleteMultipartUpload", "RenameObject":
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
	case "DeleteBucketTagging", "DeleteBucketCors":
		return strings.Replace(operation, "Delete", "Put", 1)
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
