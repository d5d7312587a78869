package linked

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/base/knownissue"
	"mayfly/internal/stripe"
)

const busyPeriod = 100 * time.Millisecond

// linkToBusyKey has a key that is written each busyPeriod until stopAt, unless that is zero. Its ETag tells when.
func linkToBusyKey(t *testing.T, stopAt *time.Time) *Bucket {
	return linkTo(t, "http://bucket", pipeTo(func(conn net.Conn) {
		defer conn.Close()
		if _, err := http.ReadRequest(bufio.NewReader(conn)); err != nil {
			return
		}
		now := time.Now().UTC()
		written := now.Truncate(busyPeriod)
		if !stopAt.IsZero() && written.After(*stopAt) {
			written = stopAt.UTC()
		}
		fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\nDate: %s\r\nLast-Modified: %s\r\nETag: %d\r\nContent-Length: 0\r\nConnection: close\r\n\r\n",
			now.Format(http.TimeFormat), written.Format(http.TimeFormat), written.UnixMilli())
	}), nil)
}

func TestOverlappingReadsOfABusyKeyAreNotToldOneDateForTwoVersions(t *testing.T) {
	var first, overlapping, later http.Header
	synctest.Test(t, func(t *testing.T) {
		b := linkToBusyKey(t, new(time.Time))
		read := func() http.Header {
			answer, err := b.AskDated(t.Context(), Request{Method: http.MethodGet, Key: "k"})
			if err != nil {
				t.Error(err)
				return nil
			}
			answer.Body.Close()
			return answer.Header
		}
		var readers sync.WaitGroup
		readers.Go(func() { first, later = read(), read() })
		time.Sleep(3 * busyPeriod)
		overlapping = read()
		readers.Wait()
	})
	if !dateOf(later).After(dateOf(first)) {
		t.Fatalf("a read that began after the first had ended was told %v, and the first %v", dateOf(later), dateOf(first))
	}
	var failure error
	if dateOf(first).Equal(dateOf(overlapping)) && first.Get("ETag") != overlapping.Get("ETag") {
		failure = fmt.Errorf("both versions are dated %v", dateOf(first))
	}
	knownissue.Expect(t, "bugs/overlapping-linked-reads-share-a-date.md", failure)
}

func TestAReadOfABusyKeyWaitsOnceAndGetsADateThatNoLaterVersionHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stopAt time.Time
		b := linkToBusyKey(t, &stopAt)
		read := func(version time.Time) {
			start := time.Now()
			answer, err := b.AskDated(t.Context(), Request{Method: http.MethodGet, Key: "k"})
			if err != nil {
				t.Fatal(err)
			}
			answer.Body.Close()
			if got := answer.Header.Get("ETag"); got != fmt.Sprint(version.UnixMilli()) || time.Since(start) > time.Second+publishTime {
				t.Errorf("got version %s after %v, and wanted %d", got, time.Since(start), version.UnixMilli())
			}
		}
		read(time.Now()) // by then the key has a later date
		time.Sleep(time.Second)
		stopAt = time.Now().Add(3 * busyPeriod)
		read(stopAt)
	})
}

// The file is rewritten in place half a second after it was first seen, which changes none of its marks.
func TestAFileThatIsDatedByASlowClockIsNotTakenForSettled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now().UTC()
		b := linkTo(t, "http://bucket", pipeTo(func(conn net.Conn) {
			defer conn.Close()
			if _, err := http.ReadRequest(bufio.NewReader(conn)); err != nil {
				return
			}
			text := "first"
			if time.Since(start) >= time.Second/2 {
				text = "later"
			}
			fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\nDate: %s\r\nLast-Modified: %s\r\nETag: same\r\nContent-Length: 5\r\nConnection: close\r\n\r\n%s",
				time.Now().UTC().Format(http.TimeFormat), start.Add(-time.Minute).Format(http.TimeFormat), text)
		}), nil)
		b.onS3 = false
		b.ImmutablePrefixes = []string{""}
		keepNotes(b)
		if err := b.declare(t.Context()); err != nil {
			t.Fatal(err)
		}
		b.set.config.Shape = func(int64) stripe.Shape { return stripe.Shape{Data: 1, Rows: 1} }
		found, err := b.Lookup(t.Context(), "k")
		if err != nil {
			t.Fatal(err)
		}
		forMemory, err := b.readVersion(t.Context(), found.origin, 0, 5)
		if err != nil {
			t.Fatal(err)
		}
		defer forMemory.Close()
		if text, _ := io.ReadAll(forMemory); string(text) != "later" {
			t.Errorf("memory would keep %q under the id of the later bytes", text)
		}
	})
}

// The version is written 0.1 s into its second.
func TestAWrittenVersionIsToldItsOwnDateOnlyIfNoLaterOneHasIt(t *testing.T) {
	const never = time.Hour
	for name, c := range map[string]struct {
		replaced, silent time.Duration
		own              bool
	}{
		"left alone":              {never, never, true},
		"replaced at once":        {0, never, false},
		"replaced in its second":  {800 * time.Millisecond, never, false},
		"replaced in the next":    {950 * time.Millisecond, never, true},
		"the bucket falls silent": {never, time.Second / 2, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			second := time.Now()
			time.Sleep(100 * time.Millisecond)
			start := time.Now()
			b := linkTo(t, "http://bucket", pipeTo(func(conn net.Conn) {
				defer conn.Close()
				if _, err := http.ReadRequest(bufio.NewReader(conn)); err != nil || time.Since(start) >= c.silent {
					_, _ = io.Copy(io.Discard, conn)
					return
				}
				etag, written := "ours", start
				if time.Since(start) >= c.replaced {
					etag, written = "later", start.Add(c.replaced)
				}
				fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\nDate: %s\r\nLast-Modified: %s\r\nETag: %s\r\nConnection: close\r\n\r\n",
					time.Now().UTC().Format(http.TimeFormat), written.UTC().Format(http.TimeFormat), etag)
			}), nil)
			told := b.DateOfWritten(t.Context(), "k", "ours")
			if c.silent != never {
				if !told.IsZero() || time.Since(start) > outageTime {
					t.Errorf("%s: it was told %v, after %v", name, told, time.Since(start))
				}
			} else if told.After(second) || told.Equal(second) != c.own || time.Since(start) > time.Second+publishTime {
				t.Errorf("%s: a version of %v was told %v, after %v", name, second, told, time.Since(start))
			}
		})
	}
}
