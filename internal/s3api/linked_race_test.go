package s3api_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/base/knownissue"
)

// The bucket's late refusal stands for whatever holds up the read's first try.
func TestALinkedReadThatLosesToAnOverwriteIsAnsweredWithin3Seconds(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newLinkRig(t, withASilentPeer)
		var replaced atomic.Pointer[time.Time]
		c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
			if r.Header.Get("If-Match") != "" {
				replaced.CompareAndSwap(nil, new(time.Now()))
				time.Sleep(time.Until(replaced.Load().Add(2 * time.Second)))
				refuse(w, http.StatusPreconditionFailed, "PreconditionFailed")
				return true
			}
			text, modified, now := "first", time.Unix(1e9, 0), time.Unix(1e9+60, 0)
			if at := replaced.Load(); at != nil {
				text, modified = "later", now.Add(2*time.Second)
				now = now.Add(time.Since(*at))
			}
			w.Header().Set("Server", "AmazonS3")
			w.Header().Set("ETag", etagOf(text))
			w.Header().Set("Date", now.UTC().Format(http.TimeFormat))
			http.ServeContent(w, r, "", modified, strings.NewReader(text))
			return true
		})
		began := time.Now()
		c.do("GET /refs/k", "").is("200").holds("later")
		var late error
		if took := time.Since(began); took > 3*time.Second {
			late = fmt.Errorf("it took %v", took)
		}
		must(t, late)
	})
}

func TestALinkedCopyOntoItselfIsNotStarvedByDirectWrites(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.do("PUT /refs/k", "first").is("200")
	var writes atomic.Int64
	c.onRequest(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Header.Get("Range") != "" {
			c.direct.do("PUT /refs/k", fmt.Sprint(writes.Add(1))).is("200")
		}
		return false
	})
	got := c.do("PUT /refs/k", "", "X-Amz-Copy-Source: /refs/k", "X-Amz-Metadata-Directive: REPLACE")
	c.direct.do("GET /refs/k", "").holds(fmt.Sprint(writes.Load()))
	var failure error
	if code := got.all("Code"); code != "" {
		got.is("503 ServiceUnavailable")
		failure = fmt.Errorf("the copy got %s", code)
	}
	knownissue.Expect(t, "bugs/large-linked-copy-is-starved.md", failure)
}

func TestACopyOfALinkedSourceIsNotStarvedByDirectWrites(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	var writes atomic.Int64
	c.onRequest(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/refs/k" {
			text := fmt.Sprint(writes.Add(1))
			c.direct.do("PUT /refs/k", text, "X-Amz-Meta-Text: "+text).is("200")
		}
		return false
	})
	for _, to := range []string{"/bkt/copy", "/refs/copy"} {
		c.do("PUT "+to, "", "X-Amz-Copy-Source: /refs/k").is("200")
		text := fmt.Sprint(writes.Load())
		c.do("GET "+to, "").holds(text).has("X-Amz-Meta-Text: " + text)
	}
}

func TestACopyOfALinkedRangeIsNotStarvedByDirectWrites(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	var writes atomic.Int64
	c.onRequest(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/refs/k" {
			c.direct.do("PUT /refs/k", fmt.Sprintf("<%04d>", writes.Add(1))).is("200")
		}
		return false
	})
	for _, to := range []string{"/bkt/copy", "/refs/copy"} {
		p := c.beginCopy(to)
		p.copyRange(1, "/refs/k", 1, 6).is("400 InvalidRange")
		p.copyRange(1, "/refs/k", 1, 4).is("200")
		text := fmt.Sprintf("%04d", writes.Load())
		p.complete(text).is("200")
		c.do("GET "+to, "").holds(text)

		p = c.beginCopy(to)
		p.copyRange(1, "/refs/k", 0, 5).is("200")
		p.complete(fmt.Sprintf("<%04d", writes.Load())).is("412 ConditionalRequestConflict") // it cuts its source short
	}
}

func TestACopyThatHasLostItsSourceTakesNoOtherRangeThanItsOwn(t *testing.T) {
	t.Parallel()
	for _, sent := range []string{"", "bytes=0-1", "bytes=1-3"} {
		c := newLinkRig(t)
		c.direct.do("PUT /refs/k", "old!").is("200")
		var replaced atomic.Bool
		c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
			if r.Header.Get("Range") != "" && !replaced.Swap(true) {
				c.direct.do("PUT /refs/k", "new!").is("200")
			}
			if r.Header.Get("Range") == "" || r.Header.Get("If-Match") != "" {
				return false
			}
			r.Header.Set("Range", sent)
			http.ServeContent(w, r, "", time.Time{}, strings.NewReader("new!"))
			return true
		})
		p := c.beginCopy("/bkt/copy")
		p.copyRange(1, "/refs/k", 1, 2).is("200")
		p.complete("ew").is("200")
	}
}

func TestACopyThatHasLostItsSourceOutlastsAGETWithoutALength(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.direct.do("PUT /refs/k", "old").is("200")
	var replaced atomic.Bool
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		if r.Header.Get("Range") != "" && !replaced.Swap(true) {
			c.direct.do("PUT /refs/k", "new").is("200")
		}
		chunked := r.Method == http.MethodGet && r.Header.Get("Range") == ""
		if chunked {
			w.(http.Flusher).Flush()
			fmt.Fprint(w, "new")
		}
		return chunked
	})
	c.do("PUT /bkt/copy", "", "X-Amz-Copy-Source: /refs/k").is("200")
	c.do("GET /bkt/copy", "").holds("new")
}

// writeBeforePuts has another program write k just before each of the gateway's next PUTs of it.
func (rig *linkRig) writeBeforePuts(count int64) {
	var written atomic.Int64
	rig.onRequest(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut && written.Load() < count {
			rig.direct.do("PUT /refs/k", fmt.Sprint("theirs ", written.Add(1))).is("200")
		}
		return false
	})
}

func TestALinkedCopyOntoItselfIsSentAgainAfterADirectWrite(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	touch := []string{"X-Amz-Copy-Source: refs/k", "X-Amz-Metadata-Directive: REPLACE", "X-Amz-Meta-Checked: yes"}
	c.direct.do("PUT /refs/k", "first").is("200")
	c.writeBeforePuts(1)
	c.do("PUT /refs/k", "", append(touch, "If-Match: "+etagOf("first"))...).is("412 PreconditionFailed")
	c.direct.do("PUT /refs/k", "first").is("200")
	c.writeBeforePuts(1)
	c.do("PUT /refs/k", "", touch...).is("200")
	c.direct.do("GET /refs/k", "").holds("theirs 1").has("X-Amz-Meta-Checked: yes")
}

func TestASmallLinkedPutOutlastsManyDirectWrites(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newLinkRig(t)
		c.writeBeforePuts(30)
		c.do("PUT /refs/k", "ours").is("200")
		c.direct.do("GET /refs/k", "").holds("ours")
	})
}

func TestAPutThatHasWaitedInLineSendsNoStaleCondition(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newLinkRig(t)
		var puts atomic.Int64
		c.onRequest(func(_ http.ResponseWriter, r *http.Request) bool {
			if r.Method == http.MethodPut {
				puts.Add(1)
				time.Sleep(time.Second)
			}
			return false
		})
		var crowd sync.WaitGroup
		for i := range 5 {
			crowd.Go(func() { c.do("PUT /refs/k", fmt.Sprint(i)).is("200") })
		}
		crowd.Wait()
		if puts.Load() != 5 {
			t.Errorf("5 PUTs in line took %d of the bucket's", puts.Load())
		}
	})
}
