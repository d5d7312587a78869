package linked

import (
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"mayfly/internal/object"
)

// The other tests of links are in package s3api, and use plain HTTP.
func TestConnectionsAreGuardedBeneathTLS(t *testing.T) {
	var deletes atomic.Int64
	server := httptest.NewTLSServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodDelete {
			deletes.Add(1)
		}
	}))
	defer server.Close()
	set, err := New(t.Context(), Config{
		Links:  []Link{{Bucket: "refs", Endpoint: server.URL, AccessKey: "key", SecretKey: "secret", Users: []string{"ada"}}},
		Region: "us-east-1", Dial: new(net.Dialer).DialContext, Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		t.Fatal(err)
	}
	b := set.Find("refs")
	b.transport.TLSClientConfig = server.Client().Transport.(*http.Transport).TLSClientConfig
	if err := b.Vet(t.Context(), "epochs/1", "STORE-ID"); err != nil {
		t.Fatal(err)
	}
	for _, abandoned := range []bool{true, false} {
		_, err := b.DeleteMany(t.Context(), []object.Deletion{{Key: "k"}}, func() bool { return abandoned })
		if errors.Is(err, object.ErrUnavailable) != abandoned {
			t.Errorf("abandoned is %v, and the error is %v", abandoned, err)
		}
	}
	if n := deletes.Load(); n != 1 {
		t.Errorf("the bucket got %d deletes, and one was wanted", n)
	}
}
