package s3api_test

import (
	"crypto/md5"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// readAcrossARace reads a range of a busy key. The bucket's first GET has the new bytes under the old ETag, as
// versitygw's may. From then on the key holds the new bytes, or with returns, the old ones once more.
func readAcrossARace(t *testing.T, size int, returns bool, headers ...string) error {
	c := newLinkRig(t)
	old, next := strings.Repeat("A", size), strings.Repeat("B", size)
	var raced atomic.Pointer[time.Time]
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		label, text, date := old, old, time.Unix(1e9, 0)
		switch when := raced.Load(); {
		case when == nil && r.Method == http.MethodGet:
			raced.Store(new(time.Now()))
			text = next
		case when != nil && !returns:
			label, text = next, next
		}
		if when := raced.Load(); when != nil && time.Since(*when) > time.Second {
			date = date.Add(time.Second)
		}
		w.Header().Set("Server", "VERSITYGW")
		w.Header().Set("ETag", etagOf(label))
		w.Header().Set("Date", date.UTC().Format(http.TimeFormat))
		http.ServeContent(w, r, "", date, strings.NewReader(text))
		return true
	})
	got := c.do("GET /refs/k", "", append(headers, "Range: bytes=5-6")...)
	if headers != nil && got.status == http.StatusServiceUnavailable {
		got.is("503 SlowDown")
		return nil
	}
	if got.is("206"); got.header.Get("ETag") != etagOf(strings.Repeat(got.body[:1], size)) {
		return errors.New("the bytes are not those of their ETag")
	}
	return nil
}

func TestARangeOfABusyLinkedKeyHasItsOwnETag(t *testing.T) {
	t.Parallel()
	must(t, readAcrossARace(t, 1000, false))
	must(t, readAcrossARace(t, 1000, true))
	must(t, readAcrossARace(t, 300_000, false))
	must(t, readAcrossARace(t, 300_000, true, "If-Match: "+etagOf(strings.Repeat("A", 300_000))))
}

func TestARangeOfALargeLinkedKeyThatGetsItsOldBytesBackAtOnceHasItsOwnETag(t *testing.T) {
	t.Parallel()
	must(t, readAcrossARace(t, 300_000, true))
}

// busyKey has the bucket date "k" anew each second, always with the same bytes. The first GET has others under their ETag.
func (rig *linkRig) busyKey(text, etag string, partSize int) {
	var raced atomic.Bool
	rig.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		body, now := text, time.Now()
		if r.Method == http.MethodGet && !raced.Swap(true) {
			body = strings.Repeat("B", len(text))
		}
		if r.URL.Query().Has("partNumber") {
			body = body[:partSize]
		}
		w.Header().Set("Server", "VERSITYGW")
		w.Header().Set("ETag", etag)
		w.Header().Set("Date", now.UTC().Format(http.TimeFormat))
		http.ServeContent(w, r, "", now, strings.NewReader(body))
		return true
	})
}

func TestALinkedKeyThatIsAlwaysBusyIsReadOnlyIfItsETagCanBeChecked(t *testing.T) {
	t.Parallel()
	text := strings.Repeat("A", 300_000)
	head, tail := md5.Sum([]byte(text[:200_000])), md5.Sum([]byte(text[200_000:]))
	for etag, want := range map[string]string{
		etagOf(text): "206", fmt.Sprintf(`"%x-2"`, md5.Sum(append(head[:], tail[:]...))): "206", fmt.Sprintf(`"%x-2"`, head): "503 SlowDown",
	} {
		t.Run(etag, func(t *testing.T) {
			t.Parallel()
			c := newLinkRig(t)
			c.busyKey(text, etag, 200_000)
			if got := c.do("GET /refs/k", "", "Range: bytes=5-6", "If-Match: "+etag).is(want); got.status == http.StatusPartialContent {
				got.holds("AA")
				c.do("HEAD /refs/k", "", "Range: bytes=5-6").is("206").has("Content-Length: 2", "ETag: "+etag)
			}
		})
	}
}

func TestACopyOfABusyLinkedKeyHasTheBytesOfTheETagThatItAskedFor(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	text := strings.Repeat("A", 300_000)
	c.busyKey(text, etagOf(text), 0)
	c.do("PUT /bkt/copy", "", "X-Amz-Copy-Source: /refs/k", "X-Amz-Copy-Source-If-Match: "+etagOf(text), "X-Amz-Tagging-Directive: REPLACE").is("200")
	c.do("GET /bkt/copy", "").holds(text)
}

func TestACopyOfAVersionThatIsReplacedBeforeItShowsItsTagsBeginsAnew(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.direct.do("PUT /refs/k", "first").is("200")
	c.fresh.Store(true)
	var requests atomic.Int64
	c.onRequest(func(w http.ResponseWriter, _ *http.Request) bool {
		w.Header().Set("Server", "VERSITYGW")
		if requests.Add(1) == 5 {
			c.direct.do("PUT /refs/k", "later", "X-Amz-Tagging: a=b").is("200")
		}
		return false
	})
	c.do("PUT /bkt/copy", "", "X-Amz-Copy-Source: /refs/k").is("200")
	c.do("GET /bkt/copy?tagging", "").says("Value: b")
}
