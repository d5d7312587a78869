package bucketwatch

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"google.golang.org/grpc/test/bufconn"

	"mayfly/internal/backing"
	"mayfly/internal/base/sleep"
)

// watchServer returns a gateway's bucket, with a running Watch, on a server that needs so long for a body of each size.
func watchServer(t *testing.T, takes func(size int64) time.Duration) backing.Bucket {
	listener := bufconn.Listen(1 << 20)
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", `"stored"`)
		size, _ := io.Copy(io.Discard, r.Body)
		sleep.For(r.Context(), takes(size))
		if r.URL.Query().Has("list-type") {
			_, _ = io.WriteString(w, "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>")
		}
	})}
	go server.Serve(listener)
	t.Cleanup(func() {
		server.Close()
		time.Sleep(time.Minute) // for the client's timers
	})
	watched := backing.WithWatching(backing.NewS3(backing.Config{
		Endpoint: "http://127.0.0.1", Region: "us-east-1", Bucket: "b", Credentials: credentials.NewStaticCredentialsProvider("key", "secret", ""),
		Dial: func(ctx context.Context, _, _ string) (net.Conn, error) { return listener.DialContext(ctx) },
	}))
	w := newWatch(nil, true)
	w.Bucket, w.Evidence = backing.WithRetry(backing.WithHedging(watched)), watched.Evidence
	go func() {
		for sleep.For(t.Context(), Interval) {
			w.Check(t.Context())
		}
	}()
	return w.Bucket
}

func storeLargeSegment(t *testing.T, b backing.Bucket) error {
	ctx, cancel := context.WithTimeout(t.Context(), 27*time.Second)
	defer cancel()
	return b.Put(ctx, "00/large", backing.AnyEncryption, make([]byte, 5<<20))
}

func TestAnUploadThatHangsAfterOneRanOutOfTimeEndsSoonAfterTheBucketIsBack(t *testing.T) {
	for _, hangsFrom := range []int64{100 << 10, 1 << 20} {
		for outage := 28 * time.Second; outage < 70*time.Second; outage += 7 * time.Second {
			synctest.Test(t, func(t *testing.T) {
				back := time.Now().Add(outage)
				bucket := watchServer(t, func(size int64) time.Duration {
					if size >= hangsFrom && time.Now().Before(back) {
						return time.Hour
					}
					return 50 * time.Millisecond
				})
				for storeLargeSegment(t, bucket) != nil && time.Since(back) < time.Minute {
				}
				if late := time.Since(back); late > 20*time.Second {
					t.Errorf("bodies from %d bytes hung for %v, and the first was stored %v later", hangsFrom, outage, late)
				}
			})
		}
	}
}

func TestProbesOfASlowBucketEndNoUploadThatWouldArrive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		swampedUntil := time.Now().Add(26 * time.Second)
		bucket := watchServer(t, func(size int64) time.Duration {
			if size > 1<<20 && time.Now().Before(swampedUntil) {
				return time.Hour
			}
			return time.Duration(size) * time.Second / 300e3
		})
		if storeLargeSegment(t, bucket) == nil {
			t.Fatal("the first upload did not run out of time")
		}
		if err := storeLargeSegment(t, bucket); err != nil {
			t.Error(err)
		}
	})
}
