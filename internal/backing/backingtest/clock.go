package backingtest

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"

	"mayfly/internal/backing"
	"mayfly/internal/base/clock"
)

// ClockAhead returns the Clock of a node whose bucket's time is ahead of its own by so much.
func ClockAhead(t testing.TB, ahead time.Duration) *clock.Clock {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("ETag", `"1"`)
		w.Header().Set("Date", time.Now().Add(ahead).UTC().Format(http.TimeFormat))
	}))
	defer server.Close()
	bucket := backing.NewS3(backing.Config{
		Endpoint: server.URL, Region: "us-east-1", Bucket: "bucket", Stall: time.Hour,
		Credentials: credentials.NewStaticCredentialsProvider("key", "secret", ""),
	})
	for {
		asked := time.Now()
		if _, err := bucket.Get(t.Context(), "key"); err != nil {
			t.Fatal(err)
		}
		if time.Since(asked) < time.Second/2 { // an answer that was held up tells too early a time
			return backing.ClockOf(bucket)
		}
	}
}
