package s3api_test

import (
	"bytes"
	"context"
	"encoding/xml"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"mayfly/internal/datapath/spool"
	"mayfly/internal/linked"
	"mayfly/internal/linked/keylock"
	"mayfly/internal/object"
	"mayfly/internal/s3api"
)

// memoryLocks is package keylock without its clock: a name that is in doubt stays so until lapse.
type memoryLocks struct {
	mu    sync.Mutex
	holds []*memoryHold
}

type memoryHold struct {
	locks    *memoryLocks
	names    []string
	effect   string
	released bool
	lapsed   atomic.Bool
}

func (l *memoryLocks) join(_ context.Context, names []string, effect string, _ func() bool) (linked.Hold, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	hold := &memoryHold{locks: l, names: names, effect: effect}
	l.holds = append(l.holds, hold)
	return hold, nil
}

func (h *memoryHold) Await(_ context.Context, after ...string) error {
	for ; ; time.Sleep(time.Millisecond) {
		ahead, found := h.firstAhead(after)
		switch {
		case !found:
			return nil
		case ahead != nil:
			return ahead
		}
	}
}

// firstAhead finds a hold that h must wait for, and returns its names if they are in doubt.
func (h *memoryHold) firstAhead(after []string) (inDoubt *stuckNames, found bool) {
	h.locks.mu.Lock()
	defer h.locks.mu.Unlock()
	for _, other := range h.locks.holds[:slices.Index(h.locks.holds, h)] {
		shares := slices.ContainsFunc(slices.Concat(h.names, after), func(name string) bool { return slices.Contains(other.names, name) })
		if shares && !other.lapsed.Load() && (h.effect == "" || h.effect != other.effect) {
			if other.released {
				inDoubt = new(stuckNames(other.names))
				h.names = slices.DeleteFunc(slices.Clone(h.names), func(name string) bool { return slices.Contains(other.names, name) })
			}
			return inDoubt, true
		}
	}
	return nil, false
}

type stuckNames []string

func (*stuckNames) Error() string     { return "stuck" }
func (*stuckNames) Unwrap() error     { return object.ErrBusy }
func (s *stuckNames) Stuck() []string { return *s }

// held counts the holds that have not been released.
func (l *memoryLocks) held() (count int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, h := range l.holds {
		if !h.released {
			count++
		}
	}
	return count
}

func (l *memoryLocks) lapse() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, h := range l.holds {
		h.lapsed.Store(true)
	}
}

func (*memoryHold) Delayed(time.Duration) {}

func (h *memoryHold) Good() bool { return !h.lapsed.Load() }

func (h *memoryHold) PassedAnother() bool {
	h.locks.mu.Lock()
	defer h.locks.mu.Unlock()
	return slices.ContainsFunc(h.locks.holds[:slices.Index(h.locks.holds, h)], func(other *memoryHold) bool {
		return slices.Equal(other.names, h.names) && !other.lapsed.Load()
	})
}

func (h *memoryHold) Release(inDoubt []string) {
	h.locks.mu.Lock()
	defer h.locks.mu.Unlock()
	h.names = inDoubt
	h.released = true
}

// holdBack has the network take the next request with that method, and break its connection.
// deliver passes it on to the bucket, and returns the status.
func (rig *linkRig) holdBack(method string) (deliver func() int) {
	held := make(chan *http.Request, 1)
	var taken atomic.Bool
	rig.onRequest(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method != method || taken.Swap(true) {
			return false
		}
		body, _ := io.ReadAll(r.Body)
		late, _ := http.NewRequest(r.Method, rig.direct.url+r.RequestURI, bytes.NewReader(body))
		late.Header = r.Header
		late.Host = r.Host
		held <- late
		panic(http.ErrAbortHandler)
	})
	return func() int {
		answer, err := rig.direct.http.Do(<-held)
		must(rig.t, err)
		return read(rig.t, method, answer).status
	}
}

func TestAChangeOfUnknownFateKeepsOthersFromItsKeyAlone(t *testing.T) {
	t.Parallel()
	const tags = "<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>"
	const batch = "<Delete><Object><Key>k</Key></Object><Object><Key>other</Key></Object></Delete>"
	c := newLinkRig(t)
	c.do("PUT /bkt/source", "copied").is("200")
	upload := "/refs/k?uploadId=" + c.do("POST /refs/k?uploads", "").all("UploadId")
	c.do("PUT "+upload+"&partNumber=1", "part").is("200")
	for _, failed := range []struct {
		sends, line, body string
		headers           []string
	}{
		{"PUT", "PUT /refs/k", "small", nil},
		{"PUT", "PUT /refs/a/../k", strings.Repeat("x", 200_000), nil},
		{"PUT", "PUT /refs/k", "", []string{"X-Amz-Copy-Source: /bkt/source"}},
		{"PUT", "PUT /refs/k?tagging", tags, nil},
		{"DELETE", "DELETE /refs/k", "", nil},
		{"DELETE", "POST /refs?delete", batch, nil},
		{"POST", "POST " + upload, onePart(etagOf("part")), nil},
	} {
		c.do("PUT /refs/k", "first").is("200")
		c.direct.do("DELETE /refs/other", "").is("204")
		c.holdBack(failed.sends)
		c.do(failed.line, failed.body, failed.headers...).is("503 ServiceUnavailable")
		c.do("PUT /refs/k", "later").is("503 SlowDown")
		c.do("DELETE /refs/k?tagging", "").is("503 SlowDown")
		c.do("PUT /refs/other", "later").is("200")
		c.do("GET /refs/k", "").holds("first")
		c.locks.lapse()
	}

	c.holdBack("PUT")
	c.do("PUT "+upload+"&partNumber=1", "failed").is("503 ServiceUnavailable")
	c.do("PUT "+upload+"&partNumber=01", "later").is("503 SlowDown")
	c.do("PUT "+upload+"&partNumber=2", "later").is("200")
}

func TestTheSameChangeMayBeRepeatedAtOnceButTheKeyStaysLocked(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.holdBack("PUT")
	c.do("PUT /refs/k", "result").is("503 ServiceUnavailable")
	c.do("PUT /refs/k", "result", "X-Amz-Meta-A: other").is("503 SlowDown")
	c.do("PUT /refs/k", "result").is("200")
	c.do("DELETE /refs/k", "").is("503 SlowDown")
	c.do("POST /refs?delete", "<Delete><Object><Key>k</Key></Object></Delete>").is("503 SlowDown")
}

func TestAChangeThatOutlastsItsLockFindsTheKeyChanged(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	upload := "/refs/c?uploadId=" + c.do("POST /refs/c?uploads", "").all("UploadId")
	c.do("PUT "+upload+"&partNumber=1", "part").is("200")
	c.do("PUT /refs/b", "first").is("200")
	c.do("PUT /refs/d", "first").is("200")
	for key, failed := range map[string][2]string{
		"a": {"PUT /refs/a", "failed"}, "b": {"PUT /refs/b", strings.Repeat("x", 200_000)},
		"c": {"POST " + upload, onePart(etagOf("part"))}, "d": {"DELETE /refs/d", ""},
	} {
		deliver := c.holdBack(strings.Fields(failed[0])[0])
		c.do(failed[0], failed[1]).is("503 ServiceUnavailable")
		c.locks.lapse()
		c.do("PUT /refs/"+key, "later").is("200")
		if status := deliver(); status != http.StatusPreconditionFailed {
			t.Errorf("%s came late, and got %d", failed[0], status)
		}
		c.do("GET /refs/"+key, "").holds("later")
	}
}

func TestAChangeIsSignedSoThatItCannotBeginOnceItsLockHasLapsed(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	var changes atomic.Int64
	c.onRequest(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut || r.Method == http.MethodDelete {
			changes.Add(1)
			signed, _ := time.Parse("20060102T150405Z", r.Header.Get("X-Amz-Date"))
			if life := time.Until(signed.Add(15 * time.Minute)); life > keylock.Silence {
				t.Errorf("%s %s is good for %v", r.Method, r.URL, life)
			}
		}
		return false
	})
	c.do("PUT /refs/k", strings.Repeat("x", 200_000)).is("200")
	c.do("DELETE /refs/k?tagging", "").is("204")
	c.do("DELETE /refs/k", "").is("204")
	c.do("DELETE /refs/k", "").is("204") // no condition could keep this one from a later version
	if n := changes.Load(); n != 3 {
		t.Errorf("%d changes were sent", n)
	}
}

func TestRacingWritersOfALinkedKeyNeverHearOfOurCondition(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	var writers sync.WaitGroup
	for i := range 8 {
		writers.Go(func() {
			for round := range 3 {
				body := strings.Repeat(fmt.Sprint(i, round), 1+i%2*100_000)
				c.do("PUT /refs/k", body).is("200").has("ETag: " + etagOf(body))
			}
			c.do("DELETE /refs/k", "").is("204")
		})
	}
	writers.Wait()
}

func TestACompleteThatFailsAfterTheBucketsStatusIsAFailure(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	for _, code := range []string{"400 InvalidPart", "503 ServiceUnavailable"} {
		c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
			if r.Method == http.MethodPost {
				io.WriteString(w, xml.Header+"  ")
				fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code[4:])
			}
			return r.Method == http.MethodPost
		})
		c.do("POST /refs/k?uploadId=1", onePart(etagOf("part"))).is(code)
	}
}

func TestAChangeThatTheBucketAnswersWith304HasFailed(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.do("PUT /bkt/k", "new").is("200")
	c.onRequest(func(w http.ResponseWriter, _ *http.Request) bool {
		w.WriteHeader(http.StatusNotModified)
		return true
	})
	c.do("PUT /refs/k", "", "X-Amz-Copy-Source: /bkt/k", "If-None-Match: *").is("412 PreconditionFailed")
	c.do("PUT /refs/k", "new", "If-None-Match: *").is("412 PreconditionFailed")
}

func TestAHeadThatIsRefusedForTheLinksFaultGets503(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newLinkRig(t)
		for code, status := range map[string]int{"NoSuchBucket": 404, "ExpiredToken": 400, "InvalidAccessKeyId": 403} {
			c.onRequest(func(w http.ResponseWriter, _ *http.Request) bool {
				refuse(w, status, code)
				return true
			})
			var calls sync.WaitGroup // each takes seconds
			calls.Go(func() { c.do("HEAD /refs/k", "").is("503") })
			calls.Go(func() { c.do("HEAD /refs", "").is("503") })
			calls.Go(func() { c.do("GET /refs/k", "").is("503 ServiceUnavailable") })
			calls.Go(func() { c.do("DELETE /refs/k", "").is("503 ServiceUnavailable") })
			calls.Go(func() { c.do("PUT /bkt/k", "", "X-Amz-Copy-Source: /refs/k").is("503 ServiceUnavailable") })
			calls.Wait()
		}
	})
}

func TestAnAnswerThatIsNotReadHoldsNoPlaces(t *testing.T) {
	t.Parallel()
	rig := newLinkRig(t)
	c := newSite(t).gateway(func(c *s3api.Config) {
		c.Linked = rig.links
		c.MemoryLimit = linked.ParallelKeys << 20
		c.Spool = &spool.Disk{Dir: t.TempDir(), Limit: 1 << 30}
	})
	batch := "<Delete>" + strings.Repeat("<Object><Key>fixed/"+strings.Repeat("'", 1000)+"</Key></Object>", 1000) + "</Delete>"
	stalled := c.dial()
	must(t, stalled.(*net.TCPConn).SetReadBuffer(4096))
	must(t, c.request("POST /refs?delete", batch).Write(stalled))
	_, err := stalled.Read(make([]byte, 100))
	must(t, err)
	c.do("GET /refs", "").is("200")
}

func TestASlowBatchOfDeletesIsAnsweredWithinTheStallLimit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		rig := newLinkRig(t)
		c := newSite(t).gateway(func(c *s3api.Config) {
			c.Linked = rig.links
			c.StallLimit = 4 * time.Second
		})
		rig.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
			w.Header().Set("ETag", `"1"`)
			if r.Method == http.MethodDelete {
				time.Sleep(2100 * time.Millisecond)
				w.WriteHeader(http.StatusNoContent)
			}
			return true
		})
		c.do("POST /refs?delete", "<Delete>"+strings.Repeat("<Object><Key>k</Key></Object>", linked.ParallelKeys+1)+"</Delete>").is("503 SlowDown")
	})
}

// A proxy keeps the first attempt's connection alive, and passes it on late.
func TestAnAttemptThatItsClientHasRepeatedChangesNoLinkedKey(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newLinkRig(t)
		const call = "Amz-Sdk-Invocation-Id: 1"
		c.do("PUT /refs/k", "x", call, "Amz-Sdk-Request: attempt=2").is("200")
		c.do("DELETE /refs/k", "").is("204")
		c.do("PUT /refs/k", "x", call, "Amz-Sdk-Request: attempt=1").is("503 ServiceUnavailable")

		late := c.request("PUT /refs/k", "x")
		signer := v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true })
		must(t, signer.SignHTTP(t.Context(), aws.Credentials{AccessKeyID: "ada", SecretAccessKey: "ada-secret"}, late, "UNSIGNED-PAYLOAD", "s3", "us-east-1", time.Now().Add(-time.Minute)))
		response, err := c.http.Do(late)
		must(t, err)
		read(t, "a PUT that was signed before the DELETE", response).is("503 ServiceUnavailable")
		c.direct.do("GET /refs/k", "").is("404 NoSuchKey")
	})
}

// The first attempt arrives first, and is slow. So its own record shows nothing, and only the look under its lock can refuse it.
func TestAnAttemptThatIsRepeatedWhileItIsOnItsWayChangesNoLinkedKey(t *testing.T) {
	t.Parallel()
	const call = "Amz-Sdk-Invocation-Id: 1"
	synctest.Test(t, func(t *testing.T) {
		c := newLinkRig(t)
		var overtaken atomic.Bool
		c.onRequest(func(http.ResponseWriter, *http.Request) bool {
			if !overtaken.Swap(true) {
				c.do("PUT /bkt/other", "x").is("200") // by then the first attempt is in the log
				c.do("PUT /refs/k", "x", call, "Amz-Sdk-Request: attempt=2").is("200")
				c.do("DELETE /refs/k", "").is("204")
			}
			return false
		})
		c.do("PUT /refs/k", "x", call, "Amz-Sdk-Request: attempt=1").is("503 ServiceUnavailable")
		c.direct.do("GET /refs/k", "").is("404 NoSuchKey")
	})
}

func TestANewLinkedKeyCostsTheBucketOneRequestMore(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	var requests atomic.Int64
	c.onRequest(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path != "/refs" { // a slow change asks whether the bucket is there
			requests.Add(1)
		}
		return false
	})
	costs := func(want int64, line, body string) answer {
		t.Helper()
		got := c.do(line, body).is("200")
		if n := requests.Swap(0); n != want {
			t.Errorf("%s cost %d requests, want %d", line, n, want)
		}
		return got
	}
	costs(2, "PUT /refs/k", "x")
	upload := "/refs/parts?uploadId=" + costs(2, "POST /refs/parts?uploads", "").all("UploadId")
	costs(1, "PUT "+upload+"&partNumber=1", "part")
	costs(1, "POST "+upload, onePart(etagOf("part")))

	upload = "/refs/raced?uploadId=" + costs(2, "POST /refs/raced?uploads", "").all("UploadId")
	costs(1, "PUT "+upload+"&partNumber=1", "part")
	c.direct.do("PUT /refs/raced", "a rival's").is("200")
	costs(3, "POST "+upload, onePart(etagOf("part"))) // one that is refused, a HEAD, and the right one
	c.direct.do("GET /refs/raced", "").holds("part")
}

func TestAChangeBehindOneOfUnknownFateIsToldWhy(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.do("PUT /refs/k", "first").is("200")
	c.holdBack("PUT")
	c.do("PUT /refs/k", "lost").is("503 ServiceUnavailable")
	if why := c.do("PUT /refs/k", "later").is("503 SlowDown").all("Message"); !strings.Contains(why, "earlier change") {
		t.Errorf("the client is told %q", why)
	}
}
