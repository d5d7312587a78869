package backing_test

import (
	"context"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
)

func TestEveryRequestNamesTheExpectedOwner(t *testing.T) {
	const owner = "111122223333"
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	synctest.Test(t, func(t *testing.T) {
		listener := backingtest.Listen(socketBuffer)
		server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("ETag", `"1"`)
			signed := strings.Contains(r.Header.Get("Authorization"), "x-amz-expected-bucket-owner")
			if !signed || r.Header.Get("X-Amz-Expected-Bucket-Owner") != owner {
				w.WriteHeader(http.StatusForbidden)
			}
		})}
		go server.Serve(listener)
		defer server.Close()
		flags := backing.Flags{BackingBucket: "bucket", BackingEndpoint: []string{"http://s3.test"}, BackingOwner: owner, Region: "us-east-1"}
		bucket, err := flags.Open(t.Context(), func(ctx context.Context, _, _ string) (net.Conn, error) { return listener.DialContext(ctx) })
		if err != nil {
			t.Fatal(err)
		}
		_, getErr := bucket.Get(t.Context(), "key")
		if putErr := bucket.Put(t.Context(), "key", backing.AnyEncryption); getErr != nil || putErr != nil {
			t.Errorf("Get: %v; Put: %v", getErr, putErr)
		}
		if url, err := bucket.Presign(t.Context(), "key", time.Minute); err != nil || !strings.Contains(url, "X-Amz-SignedHeaders=host&") {
			t.Errorf("a signed URL must need no header: %s, %v", url, err)
		}
	})
}

func TestAnOwnerThatIsNoAccountIsRefused(t *testing.T) {
	_, err := backing.Flags{BackingBucket: "bucket", BackingOwner: "1111-2222-3333"}.Open(t.Context(), nil)
	if err == nil || !strings.Contains(err.Error(), "--backing-owner") {
		t.Errorf("got %v", err)
	}
}
