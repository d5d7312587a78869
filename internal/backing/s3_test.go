package backing_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/base/sleep"
)

const stall, socketBuffer = time.Second, 1 << 20

// serve gives every answer an ETag, without which none is a success.
func serve(t *testing.T, handler http.HandlerFunc) *backing.S3 {
	return serveBare(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", `"1"`)
		handler(w, r)
	})
}

// serveBare connects in memory, so that the tests can run on the fake clock. On the real
// one, a pause of this process would look like the server's silence.
func serveBare(t *testing.T, handler http.HandlerFunc) *backing.S3 {
	listener, server := backingtest.Listen(socketBuffer), &http.Server{Handler: handler}
	go server.Serve(listener)
	t.Cleanup(func() { server.Close() })
	return backing.NewS3(backing.Config{
		Endpoint: "http://s3.test", Region: "us-east-1", Bucket: "bucket", Stall: stall,
		Credentials: credentials.NewStaticCredentialsProvider("key", "secret", ""),
		Dial:        func(ctx context.Context, _, _ string) (net.Conn, error) { return listener.DialContext(ctx) },
	})
}

func TestCreateIsSentOnceAndItsFateIsTold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, c := range []struct {
			status int
			code   string
			want   error // nil: the fate is unknown
		}{
			{412, "PreconditionFailed", backing.ErrExists},
			{503, "SlowDown", backing.ErrThrottled},
			{403, "AccessDenied", backing.ErrRejected},
			{404, "NoSuchBucket", backing.ErrRejected},
			{409, "ConditionalRequestConflict", nil},
			{500, "InternalError", nil},
		} {
			var requests atomic.Int32
			bucket := serve(t, func(w http.ResponseWriter, r *http.Request) {
				requests.Add(1)
				if h := r.Header; h.Get("If-None-Match") != "*" || h.Get("X-Amz-Content-Sha256") != "UNSIGNED-PAYLOAD" || h.Get("Expect") != "" {
					t.Errorf("headers: %v", h)
				}
				io.Copy(io.Discard, r.Body)
				w.WriteHeader(c.status)
				fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", c.code)
			})
			err := bucket.Create(t.Context(), "key", make([]byte, 3<<20))
			if requests.Load() != 1 || backing.FateUnknown(err) != (c.want == nil) || c.want != nil && !errors.Is(err, c.want) {
				t.Errorf("%s: %v after %d requests", c.code, err, requests.Load())
			}
		}
	})
}

func TestASegmentReplacesNothingAndTellsItsEarlierTryFromAPlug(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for size, want := range map[string]error{"5": nil, "0": backing.ErrPlugged} {
			bucket := serve(t, func(w http.ResponseWriter, r *http.Request) {
				if r.Method == http.MethodHead {
					w.Header().Set("Content-Length", size)
				} else if r.Header.Get("If-None-Match") == "*" {
					w.WriteHeader(http.StatusPreconditionFailed)
				}
			})
			if err := bucket.Put(t.Context(), "00/segment", backing.AnyEncryption, []byte("bytes")); !errors.Is(err, want) {
				t.Errorf("over %s bytes: got %v, want %v", size, err, want)
			}
		}
	})
}

func TestSilenceIsAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := serve(t, func(w http.ResponseWriter, r *http.Request) {
			io.Copy(io.Discard, r.Body)
			if r.Method == http.MethodGet {
				io.WriteString(w, "half")
				w.(http.Flusher).Flush()
			}
			<-r.Context().Done()
		})
		if err := bucket.Put(t.Context(), "key", backing.AnyEncryption, []byte("x")); !errors.Is(err, backing.ErrStalled) {
			t.Errorf("no reply: %v", err)
		}
		if _, err := bucket.Get(t.Context(), "key"); !errors.Is(err, backing.ErrStalled) {
			t.Errorf("half a body: %v", err)
		}
	})
}

func TestASilentUploadIsJudgedByTheBucketsOtherAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for name, c := range map[string]struct {
			alive bool
			reply time.Duration
			want  error
		}{
			"slow":          {true, 2 * stall, nil},
			"unreachable":   {false, 2 * stall, backing.ErrStalled},
			"hung for good": {true, time.Hour, backing.ErrStalled},
		} {
			bucket := serve(t, func(_ http.ResponseWriter, r *http.Request) {
				io.Copy(io.Discard, r.Body)
				if r.Method == http.MethodPut || !c.alive {
					select {
					case <-time.After(c.reply):
					case <-r.Context().Done():
					}
				}
			})
			if err := bucket.Put(t.Context(), "key", backing.AnyEncryption, make([]byte, 1<<20)); !errors.Is(err, c.want) {
				t.Errorf("%s: %v; want %v", name, err, c.want)
			}
		}
	})
}

// Large uploads that all hang excuse each other, since that is how a slow bucket looks, and
// a gateway that is full of them starts no other. A hedge that is quick shows them up.
func TestHungUploadsEndSoonThoughNoOtherUploadFollows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const uploads = 16
		var puts atomic.Int32
		bucket := backing.WithRetry(backing.WithHedging(serve(t, func(_ http.ResponseWriter, r *http.Request) {
			hangs := r.Method == http.MethodPut && puts.Add(1) <= uploads
			io.Copy(io.Discard, r.Body)
			if hangs {
				<-r.Context().Done()
			}
		})))
		start := time.Now()
		var group errgroup.Group
		for range uploads {
			group.Go(func() error { return bucket.Put(t.Context(), "key", backing.AnyEncryption, make([]byte, 1<<20)) })
		}
		err := group.Wait()
		if took := time.Since(start); err != nil || took > 2*stall {
			t.Errorf("%v after %v", err, took)
		}
	})
}

func TestAReadThatIsLaterThanTheStallLimitSucceedsWhenItIsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := serve(t, func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodGet && sleep.For(r.Context(), stall*7/4) {
				w.Write([]byte("x"))
			}
		})
		body, err := backing.WithRetry(bucket).GetRange(t.Context(), "key", 0, 1)
		if err != nil {
			t.Fatal(err)
		}
		body.Close()
	})
}

func TestASlowReaderIsNotAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 8 << 20
		bucket := serve(t, func(w http.ResponseWriter, _ *http.Request) { w.Write(make([]byte, size)) })
		body, err := bucket.GetRange(t.Context(), "key", 0, size)
		if err != nil {
			t.Fatal(err)
		}
		defer body.Close()
		time.Sleep(2 * stall)
		if n, err := io.Copy(io.Discard, body); n != size || err != nil {
			t.Errorf("read %d bytes: %v", n, err)
		}
	})
}

func TestAPauseBetweenTwoReadsIsNotAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 8 << 20
		bucket := serve(t, func(w http.ResponseWriter, _ *http.Request) { w.Write(make([]byte, size)) })
		body, err := bucket.GetRange(t.Context(), "key", 0, size)
		if err != nil {
			t.Fatal(err)
		}
		defer body.Close()
		for half := range 2 {
			if _, err := io.CopyN(io.Discard, body, size/2); err != nil {
				t.Fatalf("in half %d: %v", half, err)
			}
			time.Sleep(2 * stall)
		}
	})
}

func TestAListingGoesOnPastEmptyPages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const empty = "<IsTruncated>true</IsTruncated><NextContinuationToken>%s</NextContinuationToken>"
		pages := map[string]string{
			"":  fmt.Sprintf(empty, "a"),
			"a": fmt.Sprintf(empty, "b"),
			"b": "<IsTruncated>false</IsTruncated><Contents><Key>log/9</Key></Contents>",
		}
		bucket := serve(t, func(w http.ResponseWriter, r *http.Request) {
			fmt.Fprintf(w, "<ListBucketResult>%s</ListBucketResult>", pages[r.FormValue("continuation-token")])
		})
		if page, err := bucket.List(t.Context(), "log/", ""); err != nil || len(page.Entries) != 1 || page.More {
			t.Errorf("%+v, %v", page, err)
		}
		for _, leadsNowhere := range []string{"", "b"} {
			pages["b"] = fmt.Sprintf(empty, leadsNowhere)
			if page, err := bucket.List(t.Context(), "log/", ""); err == nil {
				t.Errorf("with the token %q: %+v", leadsNowhere, page)
			}
		}
	})
}

func TestADirectoryBucketIsRefused(t *testing.T) {
	_, err := backing.Flags{BackingBucket: "store--use1-az4--x-s3", BackingEndpoint: []string{"http://127.0.0.1:1"}}.Open(t.Context(), nil)
	if err == nil || !strings.Contains(err.Error(), "is a directory bucket") {
		t.Errorf("by its name: %v", err)
	}
	synctest.Test(t, func(t *testing.T) {
		var keys []string
		bucket := serve(t, func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(w, "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>%s</Key></Contents><Contents><Key>%s</Key></Contents></ListBucketResult>", keys[0], keys[1])
		})
		for _, keys = range [][]string{{"log/3", "log/2"}, {"log/1", "log/2"}} { // out of order, and not after the start
			if page, err := bucket.List(t.Context(), "log/", "log/1"); !errors.Is(err, backing.ErrRejected) {
				t.Errorf("%v: %+v, %v", keys, page, err)
			}
		}
	})
}

func TestA200WithoutItsProofLeavesTheFateUnknown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		for _, body := range []string{"", `<?xml version="1.0"?> `, "<Error><Code>InternalError</Code></Error>"} {
			bucket := serveBare(t, func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set("Content-Type", "application/xml")
				io.WriteString(w, body)
			})
			errs := map[string]error{"put": bucket.Put(ctx, "key", backing.AnyEncryption), "create": bucket.Create(ctx, "key"), "delete": bucket.Delete(ctx, "key")}
			_, errs["get"] = bucket.Get(ctx, "key")
			_, errs["get a range"] = bucket.GetRange(ctx, "key", 0, 1)
			_, errs["head"] = bucket.Head(ctx, "key", backing.AnyEncryption)
			_, errs["list"] = bucket.List(ctx, "", "")
			for verb, err := range errs {
				if !backing.FateUnknown(err) {
					t.Errorf("%s, answered with %q: %v", verb, body, err)
				}
			}
		}
		bucket := serveBare(t, func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "<ListBucketResult/>") })
		if page, err := bucket.List(ctx, "", ""); err == nil {
			t.Errorf("a page that does not say whether it is the last gives %+v", page)
		}
	})
}

func TestAHeadsBare404DoesNotShowThatAKeyIsMissing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, get := range []struct {
			status  int
			body    string
			missing bool
		}{
			{404, "<Error><Code>NoSuchKey</Code></Error>", true},
			{404, "<Error><Code>NoSuchBucket</Code></Error>", false},
			{404, "404 page not found", false},
			{416, "<Error><Code>InvalidRange</Code></Error>", false},
			{206, "x", false},
		} {
			bucket := serve(t, func(w http.ResponseWriter, r *http.Request) {
				if r.Method == http.MethodHead {
					http.NotFound(w, r)
					return
				}
				w.WriteHeader(get.status)
				io.WriteString(w, get.body)
			})
			if _, err := bucket.Head(t.Context(), "k", backing.AnyEncryption); err == nil || errors.Is(err, backing.ErrNotFound) != get.missing {
				t.Errorf("beside a GET that gets %+v, Head gives %v", get, err)
			}
		}
	})
}
