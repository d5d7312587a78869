package s3api_test

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"mayfly/internal/admin/expiry"
	"mayfly/internal/base/knownissue"
)

// expiringPrefix returns what `mayfly expire` works with. beforePut runs before its first PUT is sent.
func (c client) expiringPrefix(prefix string, beforePut func()) expiry.Target {
	once := sync.OnceFunc(beforePut)
	return expiry.Target{Bucket: "bkt", Prefix: prefix, Client: s3.New(s3.Options{
		BaseEndpoint: &c.url, Region: "us-east-1", UsePathStyle: true, Retryer: aws.NopRetryer{},
		Credentials: credentials.NewStaticCredentialsProvider(c.key, c.key+"-secret", ""),
		HTTPClient: smithyhttp.ClientDoFunc(func(r *http.Request) (*http.Response, error) {
			if r.Method == http.MethodPut {
				once()
			}
			return c.http.Do(r)
		}),
	})}
}

func TestTwoCommandsAtOnceEachSetTheirRule(t *testing.T) {
	var failure error
	synctest.Test(t, func(t *testing.T) {
		_, c := withBucket(t)
		other := func() { must(t, c.expiringPrefix("b/", func() {}).Set(t.Context(), 6)) }
		must(t, c.expiringPrefix("a/", other).Set(t.Context(), 6))
		if prefixes := c.do("GET /bkt?lifecycle", "").is("200").all("Prefix"); len(prefixes) != len("a/ b/") {
			failure = fmt.Errorf("both succeeded, and the bucket has rules for %q", prefixes)
		}
	})
	knownissue.Expect(t, "bugs/two-expire-commands-lose-a-rule.md", failure)
}

func TestAPreviewCountsAnUploadsAgeFromItsComplete(t *testing.T) {
	var failure error
	synctest.Test(t, func(t *testing.T) {
		_, c := withBucket(t)
		upload := c.begin()
		c.do("PUT "+upload+"&partNumber=1", "bytes").is("200")
		time.Sleep(61 * time.Minute)
		c.do("POST "+upload, chosen(1, "bytes")).is("200")
		preview, err := c.expiringPrefix("", func() {}).Preview(t.Context(), 1, 1, func(int64) {})
		must(t, err)
		if preview.Later.Objects != 1 {
			failure = fmt.Errorf("an object that has just been completed is shown as %+v", preview)
		}
	})
	knownissue.Expect(t, "bugs/expire-previews-too-early.md", failure)
}
