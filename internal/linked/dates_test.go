package linked

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/stripe"
)

// The key is written every 100 ms until stopAt, and its ETag tells when.
func TestAReadOfABusyKeyWaitsOnceAndGetsADateThatNoLaterVersionHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const period = 100 * time.Millisecond
		var stopAt time.Time
		b := linkTo(t, "http://bucket", pipeTo(func(conn net.Conn) {
			defer conn.Close()
			if _, err := http.ReadRequest(bufio.NewReader(conn)); err != nil {
				return
			}
			now := time.Now().UTC()
			written := now.Truncate(period)
			if !stopAt.IsZero() && written.After(stopAt) {
				written = stopAt.UTC()
			}
			fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\nDate: %s\r\nLast-Modified: %s\r\nETag: %d\r\nContent-Length: 0\r\nConnection: close\r\n\r\n",
				now.Format(http.TimeFormat), written.Format(http.TimeFormat), written.UnixMilli())
		}), nil)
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
		stopAt = time.Now().Add(3 * period)
		read(stopAt)
	})
}

// The file is rewritten in place half a second after it was first seen, which changes none of its marks.
func TestAFileThatIsDatedByASlowClockIsNotTakenForSettled(t *testing.T) {
	for _, server := range []string{"VERSITYGW", "nginx", ""} {
		t.Run(server, func(t *testing.T) { readFromASlowClock(t, server) })
	}
}

func readFromASlowClock(t *testing.T, server string) {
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
			fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\nServer: %s\r\nDate: %s\r\nLast-Modified: %s\r\nETag: same\r\nContent-Length: 5\r\nConnection: close\r\n\r\n%s",
				server, time.Now().UTC().Format(http.TimeFormat), start.Add(-time.Minute).Format(http.TimeFormat), text)
		}), nil)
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
