package linked

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// A key is written each 100 ms, so its versions share their dates.
func TestNoConditionPassesOnTheDateThatAReadOfABusyKeyIsToldAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const period = 100 * time.Millisecond
		b := linkWrittenAt(t, func() time.Time { return time.Now().Truncate(period) })
		var read [2]object.Version
		for i := range read {
			start := time.Now()
			found, err := b.Lookup(t.Context(), "k")
			if err != nil || time.Since(start) > tripTime {
				t.Fatalf("after %v: %v", time.Since(start), err)
			}
			read[i] = found.Version
			time.Sleep(3 * period)
		}
		told := read[0].Modified
		if read[0].ETag == read[1].ETag || !told.Equal(read[1].Modified) {
			t.Fatalf("the reads did not find two versions of one date: %+v", read)
		}
		for _, c := range []object.Condition{{UnmodifiedSince: told}, {ModifiedAt: told}} {
			if err := c.Judge(&read[1], time.Now()); err != object.ErrDateUncertain {
				t.Errorf("%+v gets %v", c, err)
			}
		}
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

func TestAWrittenVersionIsToldItsDateAtOnce(t *testing.T) {
	dated, answered := time.Unix(1e9, 0), time.Unix(1e9+1, 0)
	for name, c := range map[string]struct {
		head string
		want time.Time
	}{
		"left alone":              {"200 OK\r\nETag: ours\r\nLast-Modified: " + dated.UTC().Format(http.TimeFormat), dated},
		"replaced":                {"200 OK\r\nETag: later\r\nLast-Modified: " + dated.Add(time.Minute).UTC().Format(http.TimeFormat), answered},
		"the bucket falls silent": {},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			var silent atomic.Bool
			b := linkTo(t, "http://bucket", pipeTo(func(conn net.Conn) {
				defer conn.Close()
				if _, err := http.ReadRequest(bufio.NewReader(conn)); err != nil || silent.Load() {
					_, _ = io.Copy(io.Discard, conn)
					return
				}
				fmt.Fprintf(conn, "HTTP/1.1 %s\r\nDate: %s\r\nConnection: close\r\n\r\n", cmp.Or(c.head, "200 OK\r\nETag: epoch"), answered.UTC().Format(http.TimeFormat))
			}), nil)
			silent.Store(c.head == "")
			told := b.DateOfWritten(t.Context(), "k", http.Header{"Etag": {"ours"}, "Date": {answered.UTC().Format(http.TimeFormat)}})
			if took := time.Since(start); !told.Equal(c.want) || took > outageTime || took > 0 && c.head != "" {
				t.Errorf("%s: it was told %v, after %v", name, told, took)
			}
		})
	}
}
