package s3api

// This file answers for the features that cannot be turned on. Tools ask about them unbidden, and
// take a 501 for a failure. They get what S3 says of a bucket that has never had the feature.

import (
	"net/http"

	"github.com/versity/versitygw/s3err"

	"mayfly/internal/s3api/acl"
	"mayfly/internal/s3api/apierr"
)

func routesOfAbsentFeatures() []route {
	setting := func(name, subresource string, serve func(*ownHandler) error) route {
		return route{name, http.MethodGet, onBucket, subresource, need{}, serve, (*linkedHandler).passSetting}
	}
	ofObject := func(name, subresource string, serve func(*ownHandler) error) route {
		return route{name, http.MethodGet, onObject, subresource, need{permission: acl.Read, ofObject: true}, serve, (*linkedHandler).passSetting}
	}
	return []route{
		setting("GetBucketAbac", "abac", says("AbacStatus", struct{ Status string }{"Disabled"})),
		setting("GetBucketAccelerateConfiguration", "accelerate", says("AccelerateConfiguration", "")),
		setting("GetBucketLogging", "logging", says("BucketLoggingStatus", "")),
		setting("GetBucketNotificationConfiguration", "notification", says("NotificationConfiguration", "")),
		setting("GetBucketRequestPayment", "requestPayment", says("RequestPaymentConfiguration", struct{ Payer string }{"BucketOwner"})),
		setting("GetBucketVersioning", "versioning", says("VersioningConfiguration", "")),

		setting("GetBucketEncryption", "encryption", neverSet("ServerSideEncryptionConfigurationNotFoundError")),
		setting("GetBucketMetadataConfiguration", "metadataConfiguration", neverSet("MetadataConfigurationNotFound")),
		setting("GetBucketMetadataTableConfiguration", "metadataTable", neverSet("MetadataTableConfigurationNotFound")),
		setting("GetBucketOwnershipControls", "ownershipControls", neverSet("OwnershipControlsNotFoundError")),
		setting("GetBucketPolicy", "policy", neverSet("NoSuchBucketPolicy")),
		setting("GetBucketPolicyStatus", "policyStatus", neverSet("NoSuchBucketPolicy")),
		setting("GetBucketReplication", "replication", neverSet("ReplicationConfigurationNotFoundError")),
		setting("GetBucketWebsite", "website", neverSet("NoSuchWebsiteConfiguration")),
		setting("GetObjectLockConfiguration", "object-lock", neverSet("ObjectLockConfigurationNotFoundError")),
		setting("GetPublicAccessBlock", "publicAccessBlock", neverSet("NoSuchPublicAccessBlockConfiguration")),

		setting("GetBucketAnalyticsConfiguration", "analytics", noneListed("ListBucketAnalyticsConfigurationResult")),
		setting("GetBucketIntelligentTieringConfiguration", "intelligent-tiering", noneListed("ListBucketIntelligentTieringConfigurationsOutput")),
		setting("GetBucketInventoryConfiguration", "inventory", noneListed("ListInventoryConfigurationsResult")),
		setting("GetBucketMetricsConfiguration", "metrics", noneListed("ListMetricsConfigurationsResult")),

		ofObject("GetObjectLegalHold", "legal-hold", (*ownHandler).getObjectLock),
		ofObject("GetObjectRetention", "retention", (*ownHandler).getObjectLock),
		ofObject("ListObjectAnnotations", "annotation", (*ownHandler).getAnnotations),
	}
}

func says(root string, document any) func(*ownHandler) error {
	return func(c *ownHandler) error { return c.replyXML(root, document) }
}

func neverSet(code string) func(*ownHandler) error {
	return func(c *ownHandler) error {
		absent := s3err.APIError{HTTPStatusCode: http.StatusNotFound, Code: code, Description: "The bucket has no such configuration."}
		return s3err.BucketError{APIError: absent, BucketName: c.bucketName}
	}
}

// noneListed is for a setting of which a bucket can have many. A request names one by its id, or lists them.
func noneListed(root string) func(*ownHandler) error {
	return func(c *ownHandler) error {
		if c.query.Has("id") {
			return neverSet("NoSuchConfiguration")(c)
		}
		return c.replyXML(root, struct{ IsTruncated bool }{})
	}
}

func (c *ownHandler) getObjectLock() error {
	if _, err := c.lookUp(acl.Read); err != nil {
		return err
	}
	return apierr.InvalidRequest("Bucket is missing Object Lock Configuration")
}

// getAnnotations serves GetObjectAnnotation, which names one, as well as their listing.
func (c *ownHandler) getAnnotations() error {
	if _, err := c.lookUp(acl.Read); err != nil {
		return err
	}
	if c.query.Has("annotationName") {
		return apierr.New(http.StatusNotFound, "NoSuchAnnotation", "The specified annotation does not exist.")
	}
	return c.replyXML("ListObjectAnnotationsOutput", struct {
		Bucket, Key     string
		AnnotationCount int
	}{Bucket: c.bucketName, Key: c.key})
}
