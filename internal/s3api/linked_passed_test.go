package s3api_test

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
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
func TestSlowReadersOfAPartLeaveWritersTheirPlaces(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const places = 4
		rig, data := newLinkRig(t), strings.Repeat("0123456789", 1_100_000)
		c := rig.site.gateway(func(c *s3api.Config) { c.Linked, c.MemoryLimit = rig.links, places<<20 })
		rig.direct.do("PUT /refs/k", data).is("200")
		var readers []*http.Response
		for range places + 1 {
			readers = append(readers, c.open("GET /refs/k?partNumber=1"))
			synctest.Wait()
		}
		c.do("PUT /refs/k", "x").is("200")
		c.do("GET /refs", "").is("200")
		for i, r := range readers {
			if got, err := io.ReadAll(r.Body); string(got) != data {
				t.Errorf("reader %d got %d, and %d bytes: %v", i, r.StatusCode, len(got), err)
			}
		}
	})
}

func TestALinkedDownloadOutlastsSecondsOfFailedGETs(t *testing.T) {
	t.Parallel()
	data := strings.Repeat("0123456789", 4_500_000)
	for _, key := range []string{"k", "fixed/k"} {
		for _, header := range []string{"Range: bytes=0-", fmt.Sprint("Range: bytes=0-", len(data)-1)} {
			synctest.Test(t, func(t *testing.T) {
				c := newLinkRig(t)
				c.direct.do("PUT /refs/"+key, data).is("200")
				var failsUntil atomic.Int64
				fails := func() bool { return time.Now().UnixNano() < failsUntil.Load() }
				c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
					switch {
					case r.Method != http.MethodGet || r.URL.Path != "/refs/"+key:
						return false
					case fails():
						refuse(w, http.StatusInternalServerError, "InternalError")
						return true
					}
					w.Header().Set("ETag", etagOf(data))
					w.Header().Set("Date", time.Now().Add(5*time.Second).UTC().Format(http.TimeFormat))
					modified, _ := http.ParseTime(c.direct.do("HEAD /refs/"+key, "").header.Get("Last-Modified"))
					http.ServeContent(breakingWriter{w, fails}, r, "", modified, strings.NewReader(data))
					return true
				})
				body := c.open("GET /refs/"+key, header).Body
				failsUntil.Store(time.Now().Add(12 * time.Second).UnixNano())
				if got, err := io.ReadAll(body); string(got) != data {
					t.Errorf("%s with %s ends after %d bytes: %v", key, header, len(got), err)
				}
			})
		}
	}
}

// breakingWriter sends about 30 MB/s, and breaks its connection once breaks says so.
type breakingWriter struct {
	http.ResponseWriter
	breaks func() bool
}

func (w breakingWriter) Write(p []byte) (int, error) {
	if time.Sleep(time.Millisecond); w.breaks() {
		panic(http.ErrAbortHandler)
	}
	return w.ResponseWriter.Write(p)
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
