package linked

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/object"
)

const (
	denial  = "403 Forbidden\r\n\r\n<Error><Code>AccessDenied</Code></Error>"
	absence = "404 Not Found\r\n\r\n<Error><Code>NoSuchKey</Code></Error>"
)

// watchedLink is to a bucket whose answers, from their status on, a function gives.
func watchedLink(t *testing.T, answer func(*http.Request) string) *Bucket {
	b := linkTo(t, "http://bucket", pipeTo(func(conn net.Conn) {
		defer conn.Close()
		if r, err := http.ReadRequest(bufio.NewReader(conn)); err == nil {
			fmt.Fprint(conn, "HTTP/1.0 ", answer(r))
		}
	}), nil)
	go b.Watch(t.Context(), "epochs/1", "STORE-ID")
	t.Cleanup(func() { time.Sleep(time.Minute) })
	return b
}

func TestALinkIsClosedWhileItsBucketHoldsACopyOfTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var copied atomic.Bool
		b := watchedLink(t, func(*http.Request) string {
			if copied.Load() {
				return "200 OK\r\n\r\nSTORE-ID"
			}
			return absence
		})
		for _, want := range []error{object.ErrUnavailable, object.ErrNoSuchKey} {
			copied.Store(!copied.Load())
			b.noteFailure()
			time.Sleep(3 * vetGap)
			if _, err := b.Ask(t.Context(), Request{Method: http.MethodGet, Key: "k"}); !errors.Is(err, want) || b.Troubled() != copied.Load() {
				t.Errorf("a read got %v, and not %v. The trouble is %q", err, want, b.set.Trouble())
			}
		}
	})
}

func TestALinkThatHasNotOpenedCanBeVouchedForTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := watchedLink(t, func(*http.Request) string { return absence }).set.config
		config.Recall = func(context.Context, Recollection) Recalled { return Recalled{Open: true} }
		set, err := New(t.Context(), config)
		if err != nil {
			t.Fatal(err)
		}
		for range 2 {
			set.Find("refs").awaitVouching(t.Context())
		}
		if err := set.Find("refs").CheckPayer(t.Context(), nil); err != nil {
			t.Error(err)
		}
	})
}

func TestAnIdleRequesterPaysLinkSendsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var requests atomic.Int64
		watchedLink(t, func(r *http.Request) string {
			if requests.Add(1); r.Header.Get(PayerHeader) == "" {
				return denial
			}
			return absence
		})
		time.Sleep(5 * time.Second)
		requests.Store(0)
		time.Sleep(30 * time.Second)
		if requests.Load() > 0 {
			t.Errorf("it sent %d requests", requests.Load())
		}
	})
}

func TestCredentialsForOnePrefixReachTheirBucketAndRevokedOnesDoNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var revoked atomic.Bool
		b := watchedLink(t, func(r *http.Request) string {
			if r.URL.Path != "/refs/epochs/1" || revoked.Load() {
				return denial
			}
			return absence
		})
		for _, want := range []bool{true, false} {
			if b.Reaches(t.Context()) != want {
				t.Errorf("revoked: %v, and Reaches says the same", revoked.Load())
			}
			revoked.Store(true)
		}
	})
}

func TestALinkThatABrokenFileHidesCountsAsFailing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set := watchedLink(t, func(*http.Request) string { return absence }).set
		before := len(set.Failing())
		for range 10 {
			set.File().Update(t.Context(), []byte(`[{"bukcet": "refs"}]`), nil, time.Now())
			time.Sleep(time.Second)
		}
		if after := len(set.Failing()); before != 0 || after != 1 {
			t.Errorf("%d links fail with a sound file, and %d with a broken one", before, after)
		}
	})
}
