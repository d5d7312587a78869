package linked

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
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
