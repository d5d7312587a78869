package s3api

// This file sorts every header and parameter of S3's API model. understood.go applies it to a request,
// and vocabulary_test.go fails when the SDK in go.mod knows one that is missing here.

import (
	"slices"
	"strings"
)

// names is a set of lower-case names. One that ends in "*" stands for all that start so.
type names []string

func (n names) has(name string) bool {
	return slices.ContainsFunc(n, func(listed string) bool {
		prefix, open := strings.CutSuffix(listed, "*")
		return name == listed || open && strings.HasPrefix(name, prefix)
	})
}

func namesIn(lists ...string) names { return strings.Fields(strings.Join(lists, " ")) }

// treatment is what becomes of a header on one operation.
type treatment int

const (
	unsorted treatment = iota // S3's model has no such header there
	honoured                  // the operation does what it asks
	harmless                  // the outcome is the same without it
	refused                   // ignoring it would lose data or rights
)

// anyOperation is the key of the headers that all operations have.
const anyOperation = "*"

// vocabulary is the names that requests may use.
type vocabulary struct {
	parameters map[string]names // honoured, by operation, and in their exact case
	honoured   map[string]names // headers, by operation
	harmless   map[string]names // headers, by operation
	refused    map[string]names // headers, by the feature that they ask for; unless the operation honours them
	meaningful names            // unsorted headers that could alter a change
	repeatable names            // headers whose lines are joined
}

// treatmentOf sorts a header. For one that is refused, it also names the feature.
func (v *vocabulary) treatmentOf(operation, header string) (t treatment, feature string) {
	switch {
	case v.honoured[anyOperation].has(header), v.honoured[operation].has(header):
		return honoured, ""
	case v.harmless[anyOperation].has(header), v.harmless[operation].has(header):
		return harmless, ""
	}
	for feature, headers := range v.refused {
		if headers.has(header) {
			return refused, feature
		}
	}
	return unsorted, ""
}

// newVocabulary returns the table. Operations and headers have their names in S3's API model.
func newVocabulary() vocabulary {
	const (
		grants     = "x-amz-acl x-amz-grant-read x-amz-grant-write x-amz-grant-read-acp x-amz-grant-write-acp x-amz-grant-full-control"
		content    = "cache-control content-disposition content-encoding content-language expires"
		attributes = grants + " " + content + " x-amz-meta-* x-amz-tagging x-amz-storage-class x-amz-website-redirect-location"
		directives = "x-amz-metadata-directive x-amz-tagging-directive"
		// Some clients repeat these on each request of an upload, and some build a write from the headers of a HEAD. S3 ignores both.
		echoed = directives + " x-amz-tagging-count x-amz-expiration"
		source = "x-amz-copy-source x-amz-source-expected-bucket-owner x-amz-copy-source-if-match x-amz-copy-source-if-none-match" +
			" x-amz-copy-source-if-modified-since x-amz-copy-source-if-unmodified-since"
		renamed = "x-amz-rename-source x-amz-rename-source-if-match x-amz-rename-source-if-none-match" +
			" x-amz-rename-source-if-modified-since x-amz-rename-source-if-unmodified-since"
		encryption = "x-amz-server-side-encryption x-amz-server-side-encryption-aws-kms-key-id"
		bucketKey  = "x-amz-server-side-encryption-bucket-key-enabled" // it only saves calls to KMS
		ifWrite    = "if-match if-none-match"
		ifRead     = "if-match if-none-match if-modified-since if-unmodified-since"
		listing    = "prefix delimiter encoding-type"
		overrides  = "response-cache-control response-content-disposition response-content-encoding response-content-language" +
			" response-content-type response-expires"
	)
	return vocabulary{
		parameters: map[string]names{
			"GetObject":            namesIn("partNumber", overrides),
			"HeadObject":           namesIn("partNumber", overrides),
			"UploadPart":           namesIn("partNumber"),
			"UploadPartCopy":       namesIn("partNumber"),
			"ListParts":            namesIn("max-parts part-number-marker encoding-type"),
			"ListMultipartUploads": namesIn(listing, "max-uploads key-marker upload-id-marker"),
			"ListObjects":          namesIn(listing, "max-keys marker list-type continuation-token start-after fetch-owner"),
			"ListObjectVersions":   namesIn(listing, "max-keys key-marker version-id-marker"),
			"ListBuckets":          namesIn("prefix max-buckets continuation-token bucket-region"),

			"ListObjectAnnotations":                    namesIn("annotationName annotation-prefix max-annotation-results continuation-token"),
			"GetBucketAnalyticsConfiguration":          namesIn("id continuation-token"),
			"GetBucketIntelligentTieringConfiguration": namesIn("id continuation-token"),
			"GetBucketInventoryConfiguration":          namesIn("id continuation-token"),
			"GetBucketMetricsConfiguration":            namesIn("id continuation-token"),
		},
		honoured: map[string]names{
			// The signature, the body's framing and checksum, and the owner. A checksum of an unknown kind gets S3's error.
			anyOperation: namesIn(
				"x-amz-date x-amz-algorithm x-amz-credential x-amz-expires x-amz-signedheaders x-amz-signature x-amz-security-token",
				"content-type content-md5 x-amz-content-sha256 x-amz-decoded-content-length x-amz-trailer",
				"x-amz-checksum-* x-amz-sdk-checksum-algorithm x-amz-expected-bucket-owner"),
			"GetObject":               namesIn(ifRead, "range if-range"),
			"HeadObject":              namesIn(ifRead, "range if-range"),
			"GetObjectAttributes":     namesIn(ifRead, "x-amz-object-attributes x-amz-max-parts x-amz-part-number-marker"),
			"PutObject":               namesIn(attributes, encryption, ifWrite, "x-amz-mayfly-keep"),
			"CopyObject":              namesIn(attributes, encryption, ifWrite, source, directives, "x-amz-mayfly-keep"),
			"RenameObject":            namesIn(ifRead, renamed, "x-amz-client-token"),
			"DeleteObject":            namesIn("if-match x-amz-if-match-last-modified-time x-amz-if-match-size"),
			"CreateMultipartUpload":   namesIn(attributes, encryption, "x-amz-mayfly-keep"),
			"UploadPartCopy":          namesIn(source, "x-amz-copy-source-range x-amz-mayfly-part-count"),
			"CompleteMultipartUpload": namesIn(ifWrite, "x-amz-mp-object-size x-amz-mayfly-short-parts"),
			"PutObjectAcl":            namesIn(grants),
			"PutBucketAcl":            namesIn(grants),
			"CreateBucket":            namesIn(grants, "x-amz-object-ownership x-amz-bucket-namespace"),
		},
		harmless: map[string]names{
			anyOperation: namesIn(
				// What clients and proxies say about themselves.
				"x-amz-user-agent x-amz-sdk-* x-amz-api-version x-amz-te x-amz-cf-id",
				// Consent, a proof and an override that nothing here asks for.
				"x-amz-request-payer x-amz-mfa x-amz-bypass-governance-retention"),
			"PutObject":                       namesIn(echoed, bucketKey),
			"CopyObject":                      namesIn(echoed, bucketKey, "x-amz-object-annotation-directive"), // no object has annotations
			"CreateMultipartUpload":           namesIn(echoed, bucketKey),
			"UploadPart":                      namesIn(echoed, attributes, "x-amz-mayfly-keep"), // by which a mount tells an older gateway
			"UploadPartCopy":                  namesIn(echoed, attributes),
			"CompleteMultipartUpload":         namesIn(echoed, attributes),
			"AbortMultipartUpload":            namesIn(echoed, attributes),
			"ListObjects":                     namesIn("x-amz-optional-object-attributes"), // no object is being restored
			"ListObjectVersions":              namesIn("x-amz-optional-object-attributes"),
			"CreateBucket":                    namesIn("x-amz-storage-class"),
			"PutBucketLifecycleConfiguration": namesIn("x-amz-transition-default-minimum-object-size"),
		},
		refused: map[string]names{
			// The object could be deleted.
			"Object Lock": namesIn("x-amz-bucket-object-lock-enabled x-amz-object-lock-mode x-amz-object-lock-retain-until-date",
				"x-amz-object-lock-legal-hold x-amz-object-lock-event-hold",
				"x-amz-object-lock-event-hold-duration-days x-amz-object-lock-event-hold-duration-years"),
			// It could be read without the key, or without the rights that go with the context.
			"encryption with the customer's key": namesIn(
				"x-amz-server-side-encryption-customer-algorithm x-amz-copy-source-server-side-encryption-customer-algorithm",
				"x-amz-server-side-encryption-customer-key x-amz-copy-source-server-side-encryption-customer-key",
				"x-amz-server-side-encryption-customer-key-md5 x-amz-copy-source-server-side-encryption-customer-key-md5"),
			"encryption contexts":          namesIn("x-amz-server-side-encryption-context"),
			"encryption on this operation": namesIn(encryption),
			// The object would be replaced by its new end, and an upload aborted that was meant to go on.
			"appending":                      namesIn("x-amz-write-offset-bytes"),
			"a condition on an upload's age": namesIn("x-amz-if-match-initiated-time"),
		},
		meaningful: namesIn("x-amz-* if if-* range content-range x-http-method* x-method-override",
			"x-goog-if-* x-goog-copy-* x-ms-* x-oss-* x-cos-* x-obs-* x-emc-* x-minio-* x-rgw-*"),
		repeatable: namesIn("x-amz-meta-* x-amz-user-agent if-match if-none-match"),
	}
}

// isSubresource knows all of S3's, and not only ours, so that a refusal can name the
// operation. One that it does not know is refused as an unknown parameter.
func isSubresource(parameter string) bool {
	switch parameter {
	case "abac", "accelerate", "acl", "analytics", "annotation", "attributes", "cors", "delete", "encryption",
		"intelligent-tiering", "inventory", "legal-hold", "lifecycle", "location", "logging", "metadataAnnotationTable",
		"metadataConfiguration", "metadataInventoryTable", "metadataJournalTable", "metadataTable", "metrics", "notification",
		"object-lock", "ownershipControls", "policy", "policyStatus", "publicAccessBlock", "renameObject", "replication",
		"requestPayment", "restore", "retention", "select", "session", "tagging", "torrent", "uploadId", "uploads",
		"versioning", "versions", "website":
		return true
	}
	return false
}
