package backing_test

import (
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"

	"mayfly/internal/backing"
)

func TestAnAddressHasItsRangeSignedAndEndsByTheBucketsClock(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	const behind = 5 * time.Minute
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Date", time.Now().Add(-behind).UTC().Format(http.TimeFormat))
		w.Header().Set("ETag", `"1"`)
	}))
	defer server.Close()
	bucket, err := backing.Flags{BackingBucket: "bucket", BackingEndpoint: []string{server.URL}, Region: "us-east-1"}.Open(t.Context(), new(net.Dialer).DialContext)
	if err == nil {
		_, err = bucket.Get(t.Context(), "key")
	}
	if err != nil {
		t.Fatal(err)
	}
	backing.TakeBill(bucket)
	address, err := backing.PresignRange(t.Context(), bucket, "key", "bytes=2-4", 10*time.Second)
	parsed, _ := url.Parse(address)
	query := parsed.Query()
	signed, _ := time.Parse("20060102T150405Z", query.Get("X-Amz-Date"))
	if err != nil || parsed.Path != "/bucket/key" || query.Get("X-Amz-SignedHeaders") != "host;range" || query.Get("X-Amz-Expires") != "9" || time.Since(signed) < behind-time.Second {
		t.Errorf("the address is %s (%v)", address, err)
	}
	if reads := backing.TakeBill(bucket).BucketReads; reads < 1 {
		t.Errorf("the bill has %v reads", reads)
	}
}

func BenchmarkPresign(b *testing.B) {
	bucket := backing.NewS3(backing.Config{Bucket: "bucket", Region: "us-east-1", Credentials: credentials.NewStaticCredentialsProvider("key", "secret", "")})
	b.Run("the SDK's client", func(b *testing.B) {
		for b.Loop() {
			bucket.Presign(b.Context(), "key", time.Minute)
		}
	})
	b.Run("a range", func(b *testing.B) {
		for b.Loop() {
			backing.PresignRange(b.Context(), bucket, "key", "bytes=2-4", time.Minute)
		}
	})
}

func TestAnAddressOnS3NamesTheBucketInItsHost(t *testing.T) {
	bucket := backing.NewS3(backing.Config{Bucket: "bucket", Region: "eu-west-1", Credentials: credentials.NewStaticCredentialsProvider("key", "secret", "")})
	address, err := backing.PresignRange(t.Context(), bucket, "ab/cd/0-1", "bytes=2-4", time.Minute) // which sends nothing
	if err != nil || !strings.HasPrefix(address, "https://bucket.s3.eu-west-1.amazonaws.com/ab/cd/0-1?") {
		t.Errorf("the address is %s (%v)", address, err)
	}
}
