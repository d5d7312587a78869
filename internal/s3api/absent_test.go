package s3api_test

import (
	"strings"
	"testing"
)

func TestAFeatureThatIsAbsentSaysSoAsOnS3(t *testing.T) {
	_, c := withBucket(t, issuesKeys)
	reader := c.assume(allowing(`"s3:Get*", "s3:List*"`, `"*"`))
	writer := c.assume(allowing(`"s3:Put*"`, `"*"`))
	c.do("PUT /bkt/k", "bytes").is("200")
	for subresource, root := range map[string]string{
		"?abac": "AbacStatus", "?accelerate": "AccelerateConfiguration", "?logging": "BucketLoggingStatus",
		"?notification": "NotificationConfiguration", "?inventory": "ListInventoryConfigurationsResult",
		"?metrics&continuation-token=1": "ListMetricsConfigurationsResult", "/k?annotation": "ListObjectAnnotationsOutput",
	} {
		if answer := reader.do("GET /bkt"+subresource, "").is("200"); !strings.Contains(answer.body, "<"+root+" ") {
			t.Errorf("%s: %s", subresource, answer.body)
		}
		c.do("GET /none"+subresource, "").is("404 NoSuchBucket")
		c.as("bob").do("GET /bkt"+subresource, "").is("403 AccessDenied")
	}
	for subresource, want := range map[string]string{
		"?encryption":                    "404 ServerSideEncryptionConfigurationNotFoundError",
		"?ownershipControls":             "404 OwnershipControlsNotFoundError",
		"?publicAccessBlock":             "404 NoSuchPublicAccessBlockConfiguration",
		"?policyStatus":                  "404 NoSuchBucketPolicy",
		"?replication":                   "404 ReplicationConfigurationNotFoundError",
		"?analytics&id=a":                "404 NoSuchConfiguration",
		"/k?annotation&annotationName=a": "404 NoSuchAnnotation",
		"/k?retention":                   "400 InvalidRequest",
		"/k?legal-hold&versionId=null":   "400 InvalidRequest",
		"/none?retention":                "404 NoSuchKey",
		"/none?annotation":               "404 NoSuchKey",
	} {
		reader.do("GET /bkt"+subresource, "").is(want)
		writer.do("GET /bkt"+subresource, "").is("403 AccessDenied")
		c.as("bob").do("GET /bkt"+subresource, "").is("403 AccessDenied")
	}
}
