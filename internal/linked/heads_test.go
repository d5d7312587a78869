package linked

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/stripe"
)

const tripTime = 50 * time.Millisecond

// linkWrittenAt returns a bucket that takes tripTime over each answer. The ETag is when the key was last written, in microseconds.
func linkWrittenAt(t *testing.T, written func() time.Time) *Bucket {
	b := linkTo(t, "http://bucket", pipeTo(func(conn net.Conn) {
		defer conn.Close()
		r, err := http.ReadRequest(bufio.NewReader(conn))
		if err != nil {
			return
		}
		now, at := time.Now().UTC(), written().UTC()
		time.Sleep(tripTime)
		fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\nDate: %s\r\nLast-Modified: %s\r\nETag: %d\r\nContent-Length: 1\r\nConnection: close\r\n\r\n%s",
			now.Format(http.TimeFormat), at.Format(http.TimeFormat), at.UnixMicro(), map[string]string{"GET": "x"}[r.Method])
	}), nil)
	b.set.config.Shape = func(int64) stripe.Shape { return stripe.Shape{Data: 2, Rows: 2} }
	return b
}

func TestACrowdSharesItsHeadsAndNoneOfItIsAnsweredFromBeforeItsCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sent atomic.Int64
		b := linkWrittenAt(t, func() time.Time { sent.Add(1); return time.Now() })
		sent.Store(0) // the link has been vetted
		var readers sync.WaitGroup
		for range 1000 {
			time.Sleep(100 * time.Microsecond)
			readers.Go(func() {
				called := time.Now().UnixMicro()
				found, err := b.Lookup(t.Context(), "k")
				if err != nil {
					t.Error(err)
				} else if at, _ := strconv.ParseInt(found.Version.ETag, 10, 64); at < called {
					t.Errorf("a reader got what the key held %d µs before its call", called-at)
				}
			})
		}
		readers.Wait()
		if n := sent.Load(); n > 21 {
			t.Errorf("1,000 readers in 100 ms sent %d HEADs", n)
		}
	})
}

func TestAYoungVersionIsLookedUpAtOnceAndNoneOfItsBytesAreKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		b := linkWrittenAt(t, func() time.Time { return start })
		asked := time.Now()
		found, err := b.Lookup(t.Context(), "k")
		if err != nil || !found.Young || time.Since(asked) > tripTime {
			t.Fatalf("after %v: %+v, %v", time.Since(start), found, err)
		}
		forMemory, err := b.readVersion(t.Context(), found.origin, 0, 1)
		if err != nil || time.Since(start) < settleTime {
			t.Fatalf("memory got its bytes after %v: %v", time.Since(start), err)
		}
		forMemory.Close()
	})
}
