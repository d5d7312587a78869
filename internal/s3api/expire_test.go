package s3api_test

import (
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"mayfly/internal/admin/expiry"
)

// expiringPrefix returns what `mayfly expire` works with. meanwhile runs before its first change is sent.
func (c client) expiringPrefix(prefix string, meanwhile func()) expiry.Target {
	once := sync.OnceFunc(meanwhile)
	return expiry.Target{Bucket: "bkt", Prefix: prefix, Client: s3.New(s3.Options{
		BaseEndpoint: &c.url, Region: "us-east-1", UsePathStyle: true, Retryer: aws.NopRetryer{},
		Credentials: credentials.NewStaticCredentialsProvider(c.key, c.key+"-secret", ""),
		HTTPClient: smithyhttp.ClientDoFunc(func(r *http.Request) (*http.Response, error) {
			if r.Method != http.MethodGet {
				once()
			}
			return c.http.Do(r)
		}),
	})}
}

func TestTwoCommandsAtOnceEachSetTheirRule(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, c := withBucket(t)
		expectRules := func(want string) {
			t.Helper()
			if got := c.do("GET /bkt?lifecycle", "").is("200").all("Prefix"); got != want {
				t.Errorf("the bucket has rules for %q, want %q", got, want)
			}
		}
		set := func(prefix string) func() {
			return func() { must(t, c.expiringPrefix(prefix, func() {}).Set(t.Context(), 6)) }
		}
		remove := func(prefix string, meanwhile func()) {
			_, err := c.expiringPrefix(prefix, meanwhile).Remove(t.Context())
			must(t, err)
		}
		must(t, c.expiringPrefix("a/", set("b/")).Set(t.Context(), 6))
		expectRules("b/ a/")
		must(t, c.expiringPrefix("c/", func() { remove("b/", func() {}) }).Set(t.Context(), 6))
		expectRules("a/ c/")
		remove("a/", func() {})
		remove("c/", set("d/"))
		expectRules("d/")
	})
}

func TestAPreviewCountsAnUploadsAgeFromItsComplete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, c := withBucket(t)
		c.do("PUT /bkt/old", "bytes").is("200")
		c.do("PUT /bkt/from", strings.Repeat("a record that members would cut", 100)).is("200")
		upload := c.begin()
		c.do("PUT "+upload+"&partNumber=1", "bytes").is("200")
		time.Sleep(61 * time.Minute)
		c.do("POST "+upload, chosen(1, "bytes")).is("200")
		c.do("PUT /bkt/renamed?renameObject", "", "X-Amz-Rename-Source: from").is("200")
		preview, err := c.expiringPrefix("", func() {}).Preview(t.Context(), 1, 5, func(int64) {})
		must(t, err)
		if preview.Later.Objects != 2 || !slices.Equal(preview.Keys, []string{"old"}) {
			t.Errorf("objects that have just been completed and renamed are shown as %+v", preview)
		}
	})
}
