package s3api_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/base/knownissue"
	"mayfly/internal/linked"
	"mayfly/internal/object"
	"mayfly/internal/s3api"
	"mayfly/internal/store"
)

// open returns an answer whose body has not been read.
func (c client) open(line string, headers ...string) *http.Response {
	c.t.Helper()
	response, err := c.http.Do(c.request(line, "", headers...))
	must(c.t, err)
	c.t.Cleanup(func() { response.Body.Close() })
	return response
}

// sendFirstGet has the next GET of an object answered by send, with the object's headers.
func (rig *linkRig) sendFirstGet(send func(w http.ResponseWriter, body string)) {
	var taken atomic.Bool
	rig.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method != http.MethodGet || taken.Swap(true) {
			return false
		}
		whole := rig.direct.do("GET "+r.URL.Path, "")
		maps.Copy(w.Header(), whole.header)
		w.Header().Set("Date", time.Now().Add(time.Minute).UTC().Format(http.TimeFormat))
		send(w, whole.body)
		return true
	})
}

func TestAPausedFirstReadOutlivesAnOverwriteAndItsIdleGET(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newLinkRig(t)
		body := strings.Repeat("0123456789", 1_000_000)
		c.direct.do("PUT /refs/k", body).is("200")
		c.sendFirstGet(func(w http.ResponseWriter, body string) {
			must(t, http.NewResponseController(w).SetWriteDeadline(time.Now().Add(20*time.Second)))
			io.WriteString(w, body)
		})
		paused := c.open("GET /refs/k")
		c.direct.do("PUT /refs/k", "new").is("200")
		time.Sleep(28 * time.Second)
		read(t, "the paused GET", paused).holds(body)
	})
}

func TestAPassedReadIsFinishedFromMemoryInAnOutage(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newLinkRig(t)
		body := strings.Repeat("0123456789", 100_000)
		const sent = 300_001
		c.direct.do("PUT /refs/k", body).is("200")
		c.sendFirstGet(func(w http.ResponseWriter, body string) {
			c.onRequest(func(w http.ResponseWriter, _ *http.Request) bool {
				refuse(w, http.StatusInternalServerError, "InternalError")
				return true
			})
			io.WriteString(w, body[:sent])
		})
		c.site.script(func(_ context.Context, w io.Writer) (int64, error) { return io.Copy(w, strings.NewReader(body[sent:])) })
		c.do("GET /refs/k", "").holds(body)
	})
}

// failingStream is a lostStream that does not learn why.
type failingStream struct {
	lostStream
	failure error
}

func (s failingStream) WriteTo(w io.Writer) (int64, error) {
	n, _ := s.lostStream.WriteTo(w)
	return n, s.failure
}

func TestASpareFinishesADownloadWhateverTheDataPathFailsWith(t *testing.T) {
	t.Parallel()
	for _, failure := range []error{object.ErrBusy, context.Canceled, io.ErrUnexpectedEOF} {
		synctest.Test(t, func(t *testing.T) {
			c := newLinkRig(t, withASilentPeer, withoutScratchDisk)
			body := strings.Repeat("0123456789", 100_000)
			c.direct.do("PUT /refs/k", body).is("200")
			c.site.tier.open.Store(new(opener(func(context.Context, bool) (store.Stream, error) {
				return failingStream{lostStream{io.NopCloser(strings.NewReader(body[:100_001])), func() { c.direct.do("PUT /refs/k", "new").is("200") }}, failure}, nil
			})))
			c.do("GET /refs/k", "").holds(body)
		})
	}
}

func TestSlowReadersLeaveWritersAndListersTheirPlaces(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const places = 4
		rig := newLinkRig(t)
		c := rig.site.gateway(func(c *s3api.Config) { c.Linked, c.MemoryLimit = rig.links, places<<20 })
		rig.direct.do("PUT /refs/k", strings.Repeat("0123456789", 1_100_000)).is("200")
		c.do("HEAD /refs/k", "").is("200")
		for range places + 1 {
			if status := c.open("GET /refs/k", "Range: bytes=0-").StatusCode; status != http.StatusPartialContent {
				t.Errorf("a slow reader got %d", status)
			}
		}
		c.do("PUT /refs/other", "x").is("200")
		c.do("GET /refs", "").is("200")
	})
}

func TestSlowReadersOfAYoungObjectLeaveWritersTheirPlaces(t *testing.T) {
	t.Parallel()
	var failure error
	synctest.Test(t, func(t *testing.T) {
		const places = 4
		rig := newLinkRig(t)
		c := rig.site.gateway(func(c *s3api.Config) { c.Linked, c.MemoryLimit = rig.links, places<<20 })
		rig.direct.do("PUT /refs/k", strings.Repeat("0123456789", 1_100_000)).is("200")
		rig.fresh.Store(true)
		for range places {
			c.open("GET /refs/k")
		}
		if got := c.do("PUT /refs/other", "x"); got.status != http.StatusOK {
			failure = fmt.Errorf("beside %d slow readers, a PUT got %d", places, got.status)
		}
	})
	knownissue.Expect(t, "bugs/slow-readers-take-all-places-of-links.md", failure)
}

// The bucket tells the same of both uploads, as it does if they began in one second and their parts collide in MD5.
func TestALinkedDownloadJoinsNoTwoUploadsOfOneSecond(t *testing.T) {
	t.Parallel()
	var failure error
	synctest.Test(t, func(t *testing.T) {
		c := newLinkRig(t)
		uploads := []string{strings.Repeat("a", 100_000), strings.Repeat("b", 100_000)}
		var gets atomic.Int64
		c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
			w.Header().Set("ETag", `"0123456789abcdef0123456789abcdef-1"`)
			var body io.ReadSeeker = strings.NewReader(uploads[1])
			if r.Method == http.MethodGet && gets.Add(1) == 1 { // its connection breaks half way
				w.Header().Set("Content-Length", "100000")
				body = io.NewSectionReader(strings.NewReader(uploads[0][:50_000]), 0, 100_000)
			}
			w.Header().Set("Content-Type", "text/plain")
			http.ServeContent(w, r, "", time.Unix(9e8, 0), body)
			return true
		})
		got, err := io.ReadAll(c.open("GET /refs/k").Body)
		if err == nil && len(got) == len(uploads[0]) && !slices.Contains(uploads, string(got)) {
			failure = errors.New("the download has bytes of both")
		}
	})
	knownissue.Expect(t, "bugs/linked-uploads-of-one-second-pass-for-one.md", failure)
}

func TestAPausedReadGoesOnFromItsGETIfTheScratchDiskFills(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newLinkRig(t, func(c *linked.Config) { c.Spool.Limit = 1_000_000 })
		body := strings.Repeat("0123456789", 1_000_000)
		c.direct.do("PUT /refs/k", body).is("200")
		paused := c.open("GET /refs/k")
		c.direct.do("PUT /refs/k", "new").is("200")
		time.Sleep(5 * time.Second)
		read(t, "the paused GET", paused).holds(body)
	})
}
