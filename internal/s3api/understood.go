package s3api

import (
	"net/http"
	"slices"
	"strings"

	"github.com/versity/versitygw/s3err"

	"mayfly/internal/s3api/auth"
)

// S3 and its imitations add features as query parameters and headers. If one that we do
// not know were ignored, "PUT /key?append" would replace the object, and "DELETE
// /bucket?quota" would delete the bucket. So each operation lists what it understands,
// and anything else that could change its meaning is refused before it has any effect:
//
//   - A query parameter must be listed. The exceptions are those that S3 leaves to
//     clients (x-*), and name=value on a download, which is how caches are bypassed.
//   - On a request that changes something, a header must be listed if it is S3's
//     (x-amz-*), another store's, a condition or a range. Other headers belong to
//     proxies and HTTP libraries, and are ignored.
//   - A read changes nothing and its answer says what it is, so only a condition that
//     should have made it fail must be listed.
//
// See journal/understood-requests.md.

// names is a set of lower-case names. One that ends in "*" stands for all that start so.
type names []string

func (n names) has(name string) bool {
	return slices.ContainsFunc(n, func(listed string) bool {
		prefix, open := strings.CutSuffix(listed, "*")
		return name == listed || open && strings.HasPrefix(name, prefix)
	})
}

func namesIn(lists ...string) names { return strings.Fields(strings.Join(lists, " ")) }

// vocabulary is the names that requests may use.
type vocabulary struct {
	parameters map[string]names // by operation, and in their exact case
	headers    map[string]names // by operation
	common     names            // headers that any operation may have
	meaningful names            // headers that a change may not ignore
	repeatable names            // headers whose lines are joined
}

func newVocabulary() vocabulary {
	const (
		grants = "x-amz-acl x-amz-grant-read x-amz-grant-write x-amz-grant-read-acp x-amz-grant-write-acp x-amz-grant-full-control"
		// Some clients repeat a new object's attributes on each request of its upload, and
		// some build them from the headers of a HEAD. S3 ignores both.
		attributes = grants + " x-amz-meta-* x-amz-tagging x-amz-storage-class x-amz-website-redirect-location" +
			" x-amz-metadata-directive x-amz-tagging-directive x-amz-tagging-count x-amz-expiration"
		source = "x-amz-copy-source x-amz-source-expected-bucket-owner x-amz-copy-source-if-match x-amz-copy-source-if-none-match" +
			" x-amz-copy-source-if-modified-since x-amz-copy-source-if-unmodified-since"
		encryption = "x-amz-server-side-encryption x-amz-server-side-encryption-aws-kms-key-id"
		ifWrite    = "if-match if-none-match"
		ifRead     = "if-match if-unmodified-since"
		listing    = "prefix delimiter encoding-type"
	)
	return vocabulary{
		parameters: map[string]names{
			"GetObject":            namesIn("partNumber response-*"),
			"HeadObject":           namesIn("partNumber response-*"),
			"UploadPart":           namesIn("partNumber"),
			"UploadPartCopy":       namesIn("partNumber"),
			"ListParts":            namesIn("max-parts part-number-marker encoding-type"),
			"ListMultipartUploads": namesIn(listing, "max-uploads key-marker upload-id-marker"),
			"ListObjects":          namesIn(listing, "max-keys marker list-type continuation-token start-after fetch-owner"),
			"ListObjectVersions":   namesIn(listing, "max-keys key-marker version-id-marker"),
			"ListBuckets":          namesIn("prefix max-buckets continuation-token bucket-region"),
		},
		headers: map[string]names{
			"GetObject":                       namesIn(ifRead),
			"HeadObject":                      namesIn(ifRead),
			"GetObjectAttributes":             namesIn(ifRead),
			"PutObject":                       namesIn(attributes, encryption, ifWrite),
			"CopyObject":                      namesIn(attributes, encryption, ifWrite, source, "x-amz-object-annotation-directive"),
			"DeleteObject":                    namesIn("if-match x-amz-if-match-last-modified-time x-amz-if-match-size"),
			"CreateMultipartUpload":           namesIn(attributes, encryption),
			"UploadPart":                      namesIn(attributes),
			"UploadPartCopy":                  namesIn(attributes, source, "x-amz-copy-source-range"),
			"CompleteMultipartUpload":         namesIn(attributes, ifWrite, "x-amz-mp-object-size"),
			"AbortMultipartUpload":            namesIn(attributes),
			"PutObjectAcl":                    namesIn(grants),
			"PutBucketAcl":                    namesIn(grants),
			"CreateBucket":                    namesIn(grants, "x-amz-bucket-object-lock-enabled x-amz-object-ownership x-amz-storage-class"),
			"PutBucketLifecycleConfiguration": namesIn("x-amz-transition-default-minimum-object-size"),
		},
		common: namesIn(
			// The signature, the body's framing and checksum, and the owner, which all operations check.
			"x-amz-date x-amz-algorithm x-amz-credential x-amz-expires x-amz-signedheaders x-amz-signature x-amz-security-token",
			"x-amz-content-sha256 x-amz-decoded-content-length x-amz-trailer x-amz-checksum-* x-amz-expected-bucket-owner",
			// What clients and proxies say about themselves.
			"x-amz-user-agent x-amz-sdk-* x-amz-api-version x-amz-te x-amz-cf-id",
			// Consent to charges and overrides that never arise here.
			"x-amz-request-payer x-amz-bypass-governance-retention"),
		meaningful: namesIn("x-amz-* if if-* range content-range x-http-method* x-method-override",
			"x-goog-if-* x-goog-copy-* x-ms-* x-oss-* x-cos-* x-obs-* x-emc-* x-minio-* x-rgw-*"),
		repeatable: namesIn("x-amz-meta-* x-amz-user-agent if-match if-none-match"),
	}
}

// refuseUnknown refuses a request that asks for something that we would silently not do.
func (c *call) refuseUnknown(r route) error {
	for name, values := range c.r.Header {
		if err := c.checkHeader(r, strings.ToLower(name), values); err != nil {
			return err
		}
	}
	for name, values := range c.query {
		if err := c.checkParameter(r, name, values); err != nil {
			return err
		}
	}
	return nil
}

func (c *call) checkHeader(r route, name string, values []string) error {
	if c.link != nil && r.changes() && len(values) == 1 && c.linkedWords.judged.has(name) {
		return nil
	}
	if err := refuseFeature(name, values[0]); err != nil {
		return err
	}
	words := &c.vocabulary
	if strings.Contains(name, "server-side-encryption") && strings.HasPrefix(name, "x-amz-") && !words.headers[c.served.Operation].has(name) {
		return errNotImplemented("the header " + name + " on " + c.served.Operation) // on a read as well
	}
	matters := name == "if-match" || name == "if-unmodified-since" || r.changes() && words.meaningful.has(name)
	switch {
	case !matters:
		return nil
	case !words.common.has(name) && !words.headers[c.served.Operation].has(name):
		return errNotImplemented("the header " + name + " on " + c.served.Operation)
	case len(values) > 1 && !words.repeatable.has(name):
		// A signature covers the lines joined by commas, and we would read only the first.
		return errInvalidArgument(name, values[1], "The header may be given only once")
	case r.changes() && unreadableCondition(name, values[0]):
		return errInvalidArgument(name, values[0], "The condition cannot be read")
	}
	return nil
}

// unreadableCondition reports whether a header is a condition that would ask nothing.
func unreadableCondition(name, value string) bool {
	isCondition := strings.HasPrefix(name, "if-") || strings.HasPrefix(name, "x-amz-if-") || strings.HasPrefix(name, "x-amz-copy-source-if-")
	return isCondition && (value == "" || strings.HasSuffix(name, "-since") && parseTime(value).IsZero())
}

// refuseFeature names the features that clients ask for most, on reads as well.
func refuseFeature(header, value string) error {
	switch {
	case !strings.HasPrefix(header, "x-amz-"):
		return nil
	case strings.HasPrefix(header, "x-amz-object-lock-"),
		header == "x-amz-bucket-object-lock-enabled" && !strings.EqualFold(value, "false"):
		return errNotImplemented("Object Lock")
	case header == "x-amz-object-ownership" && value != "BucketOwnerPreferred":
		return errNotImplemented("ownership controls")
	case header == "x-amz-storage-class":
		return checkStorageClass(value)
	}
	return nil
}

func checkStorageClass(class string) error {
	switch class {
	case storageClass:
		return nil
	case "REDUCED_REDUNDANCY", "STANDARD_IA", "ONEZONE_IA", "INTELLIGENT_TIERING", "GLACIER", "GLACIER_IR", "DEEP_ARCHIVE":
		return errNotImplemented("storage classes other than STANDARD")
	}
	return apiError(http.StatusBadRequest, "InvalidStorageClass", "The storage class you specified is not valid")
}

func (c *call) checkParameter(r route, name string, values []string) error {
	lower := strings.ToLower(name)
	isDownload := r.target == onObject && r.subresource == "" && !r.changes()
	switch {
	case len(slices.Compact(slices.Clone(values))) > 1:
		return errInvalidArgument(name, values[1], "The parameter may be given only once")
	case name == r.subresource && name != "", c.vocabulary.parameters[c.served.Operation].has(name):
		return nil
	case name == "versionId" && r.target == onObject:
		return checkVersionID(values[0])
	case name == "partNumber" && c.served.Operation == "PutObject":
		return s3err.GetInvalidArgumentErr(s3err.InvalidArgMissingUploadId, name)
	case c.identity.Presigned && auth.StandsForHeader(name):
		return nil // and has been judged as that header
	case lower == "x-amz-user-agent", strings.HasPrefix(lower, "x-") && !c.vocabulary.meaningful.has(lower):
		return nil
	case isDownload && values[0] != "" && !c.vocabulary.meaningful.has(lower):
		return nil
	}
	return errNotImplemented("the parameter " + auth.Escape(name, "") + " on " + c.served.Operation)
}

// checkVersionID admits the one version that an unversioned bucket has.
func checkVersionID(id string) error {
	if id != nullVersion {
		return s3err.GetInvalidArgumentErr(s3err.InvalidArgVersionId, id)
	}
	return nil
}

// refuseElements refuses a document that has elements for which we have no field.
func refuseElements(unknown []element) error {
	if len(unknown) > 0 {
		return errNotImplemented("the element " + quotable(unknown[0].XMLName.Local) + " here")
	}
	return nil
}
