package s3api_test

// These are about what the lock, the short signature and our own condition must not cost a client.

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"mayfly/internal/base/knownissue"
	"mayfly/internal/linked"
)

func TestALinkedDeleteWhoseSizeOrDateDiffersGets412(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.do("PUT /refs/a", "12345").is("200")
	c.do("DELETE /refs/a", "", "X-Amz-If-Match-Size: 4").is("412 PreconditionFailed")
	c.do("DELETE /refs/a", "", "X-Amz-If-Match-Last-Modified-Time: Wed, 01 Jan 2020 00:00:00 GMT").is("412 PreconditionFailed")
	c.do("POST /refs?delete", "<Delete><Object><Key>a</Key><Size>4</Size></Object><Object><Key>b</Key></Object></Delete>").is("200").says("Code: PreconditionFailed")
	date := c.do("HEAD /refs/a", "").is("200").header.Get("Last-Modified")
	c.do("DELETE /refs/a", "", "X-Amz-If-Match-Size: 5", "X-Amz-If-Match-Last-Modified-Time: "+date).is("501 NotImplemented")
	c.do("DELETE /refs/a", "", "X-Amz-If-Match-Size: 5").is("204")
}

func TestALockedKeyFailsNoOtherOfItsBatch(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.do("PUT /refs/other", "x").is("200")
	c.holdBack("PUT")
	c.do("PUT /refs/k", "x").is("503 ServiceUnavailable")
	c.do("POST /refs?delete", "<Delete><Object><Key>k</Key></Object><Object><Key>other</Key></Object></Delete>").is("503 SlowDown")
	c.direct.do("HEAD /refs/other", "").is("404")
}

// A batch that ran out of time is repeated whole, and must then get further.
func TestARepeatedBatchTakesOneTripForMostKeysThatAreGone(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	const gone = 10 * linked.ParallelKeys
	var batch strings.Builder
	for i := range gone {
		fmt.Fprintf(&batch, "<Object><Key>gone/%d</Key></Object>", i)
	}
	left := map[string]string{"left": "x", "empty": ""}
	for key, body := range left {
		c.direct.do("PUT /refs/"+key, body).is("200")
		fmt.Fprintf(&batch, "<Object><Key>%s</Key></Object>", key)
	}
	var trips atomic.Int64
	c.onRequest(func(_ http.ResponseWriter, r *http.Request) bool {
		if strings.HasPrefix(r.URL.Path, "/refs/gone/") {
			trips.Add(1)
		}
		return false
	})
	c.do("POST /refs?delete", "<Delete>"+batch.String()+"</Delete>").is("200").says("Code: ")
	if trips.Load() >= gone*3/2 {
		t.Errorf("%d absent keys took %d requests", gone, trips.Load())
	}
	for key := range left {
		c.direct.do("HEAD /refs/"+key, "").is("404")
	}
}

// putAndLose sends 65 MiB, which a rival's PUT overtakes.
func putAndLose(c *linkRig, headers ...string) answer {
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		loses := r.Method == http.MethodPut && r.Header.Get("If-None-Match") != ""
		if loses {
			c.direct.do("PUT /refs/k", "a rival's").is("200")
			_, _ = io.Copy(io.Discard, r.Body)
			refuse(w, http.StatusPreconditionFailed, "PreconditionFailed")
		}
		return loses
	})
	return c.do("PUT /refs/k", strings.Repeat("x", 65<<20), headers...)
}

func TestALargeLinkedPutThatLosesARaceSucceeds(t *testing.T) {
	t.Parallel()
	putAndLose(newLinkRig(t)).is("200")
}

func TestALinkedPutThatIsTooLargeToKeepSucceedsThoughItLosesARace(t *testing.T) {
	t.Parallel()
	var failure error
	if got := putAndLose(newLinkRig(t, keeping64MiB)); got.status != http.StatusOK {
		got.is("503 SlowDown")
		failure = errors.New("it got SlowDown")
	}
	knownissue.Expect(t, "bugs/linked-large-put-loses-a-race.md", failure)
}

func TestBrokenConnectionsDoNotCostAPutItsCondition(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.do("PUT /refs/k", "first").is("200")
	var sent atomic.Int64
	c.onRequest(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut && r.Header.Get("If-Match") == "" {
			t.Errorf("try %d does not require the key's ETag", sent.Load()+1)
		}
		if r.Method == http.MethodPut && sent.Add(1) <= 2 {
			panic(http.ErrAbortHandler)
		}
		return false
	})
	c.do("PUT /refs/k", strings.Repeat("x", 32<<20)).is("200") // more than sockets hold
}

func TestBrokenConnectionsDoNotCostAPutOfAnAbsentKeyItsCondition(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	var sent atomic.Int64
	c.onRequest(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut && r.Header.Get("If-None-Match") == "" {
			t.Errorf("try %d does not require that the key is absent", sent.Load()+1)
		}
		if r.Method == http.MethodPut && sent.Add(1) <= 2 {
			panic(http.ErrAbortHandler)
		}
		return false
	})
	c.do("PUT /refs/k", strings.Repeat("x", 32<<20)).is("200") // more than sockets hold
}

func TestALargePutThatWantsItsKeyAbsentAndLosesARaceGets412(t *testing.T) {
	t.Parallel()
	putAndLose(newLinkRig(t, keeping64MiB), "If-None-Match: *").is("412 PreconditionFailed")
}

func TestAStarInQuotesOrInAListIsJudgedAsInAnOwnBucket(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.onRequest(func(_ http.ResponseWriter, r *http.Request) bool {
		if strings.Contains(r.Header.Get("If-Match"), "*") {
			t.Error("a change was sent that any later version would let pass")
		}
		return false
	})
	for _, key := range []string{"/bkt/k", "/refs/k"} {
		c.do("PUT "+key, "first", `If-None-Match: "*"`).is("200")
		for _, condition := range []string{`If-None-Match: "*"`, `If-None-Match: "x", *`, "If-Match: " + etagOf("other")} {
			c.do("PUT "+key, "new", condition).is("412 PreconditionFailed")
		}
		c.do("PUT "+key, "new", `If-Match: "*"`).is("200")
		c.do("DELETE "+key, "", `If-Match: "x", "*"`).is("204")
	}
}

func TestALinkedDeletesSizeAndDateAreJudgedBesideItsETag(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.do("PUT /refs/a", "12345").is("200")
	date := c.do("HEAD /refs/a", "").header.Get("Last-Modified")
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool { // as a server that looks only at the ETag
		if r.Method == http.MethodDelete {
			w.WriteHeader(http.StatusNoContent)
		}
		return r.Method == http.MethodDelete
	})
	match := "If-Match: " + etagOf("12345")
	c.do("DELETE /refs/a", "", match, "X-Amz-If-Match-Size: 4").is("412 PreconditionFailed")
	c.do("DELETE /refs/a", "", match, "X-Amz-If-Match-Last-Modified-Time: Fri, 01 Jan 2100 00:00:00 GMT").is("412 PreconditionFailed")
	c.do("DELETE /refs/a", "", match, "X-Amz-If-Match-Size: 5", "X-Amz-If-Match-Last-Modified-Time: "+date).is("204")
}

func TestALinkedObjectUnderACustomersKeyCanBeReplacedAndDeleted(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	for _, key := range []string{"a%2Bb", "c", "d", "e"} {
		c.direct.do("PUT /refs/"+key, "secret").is("200")
	}
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		reads := r.Method == http.MethodHead || r.Method == http.MethodGet
		if !reads && r.Header.Get("If-Match") != etagOf("secret") {
			t.Errorf("%s %s has no condition", r.Method, r.URL)
		}
		refused := reads && r.URL.Path != "/refs" && !strings.Contains(r.URL.Path, "epochs")
		if refused {
			refuse(w, http.StatusBadRequest, "InvalidRequest")
		}
		return refused
	})
	c.do("DELETE /refs/a", "").is("400 InvalidRequest") // the listing has only a longer key
	c.do("DELETE /refs/a%2Bb", "").is("204")
	c.do("DELETE /refs/e", "", "If-Match: "+etagOf("secret"), "X-Amz-If-Match-Size: 5").is("412 PreconditionFailed")
	c.do("DELETE /refs/e", "", "If-Match: "+etagOf("secret"), "X-Amz-If-Match-Size: 6").is("204")
	c.do("POST /refs?delete", "<Delete><Object><Key>c</Key></Object></Delete>").is("200").says("Code: ")
	c.do("PUT /refs/d", "plain").is("200")
	c.direct.do("GET /refs", "").says("Key: d", "ETag: "+etagOf("plain"))
}
