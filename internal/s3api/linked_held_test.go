package s3api_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/protocol"
)

func TestAPausedAgentHoldsUpNoOtherClientOfALinkedKey(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	agent := c.dial()
	defer agent.Close()
	must(t, c.request("PUT /refs/k", "first", protocol.AskHeader+": 1").Write(agent))
	answers := bufio.NewReader(agent)
	next := func() int {
		answer, err := http.ReadResponse(answers, nil)
		must(t, err)
		return answer.StatusCode
	}
	status := next()
	if status != http.StatusProcessing {
		t.Fatalf("the agent got %d, and no question", status)
	}

	c.do("PUT /refs/k", "second").is("200") // before the agent's change has been given up
	for ; status == http.StatusProcessing; status = next() {
		_, err := agent.Write([]byte{protocol.Waiting})
		must(t, err)
	}
	if status != http.StatusOK {
		t.Errorf("the agent woke, and got %d", status)
	}
	c.do("GET /refs/k", "").holds("first")
}

func TestABatchLeavesOutEveryKeyThatIsStuck(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	for _, key := range []string{"a", "b"} { // the rig's lock tells of one at a time
		c.holdBack("PUT")
		c.do("PUT /refs/"+key, "failed").is("503 ServiceUnavailable")
	}
	c.do("PUT /refs/c", "old").is("200")
	c.do("POST /refs?delete", "<Delete><Object><Key>a</Key></Object><Object><Key>b</Key></Object><Object><Key>c</Key></Object></Delete>").
		is("503 SlowDown")
	c.do("HEAD /refs/c", "").is("404")
}

func TestAGatewayThatItsLinkedBucketDeniesEverythingAnswers503(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		for denied, want := range map[string]string{"/refs/k": "403", "/refs": "503"} {
			c := newLinkRig(t)
			c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
				denies := strings.HasPrefix(r.URL.Path, denied)
				if denies {
					w.WriteHeader(http.StatusForbidden)
					io.WriteString(w, "<Error><Code>AccessDenied</Code><Message>SECRET</Message></Error>")
				}
				return denies
			})
			var calls sync.WaitGroup // each takes seconds
			for _, method := range []string{"HEAD", "GET", "PUT", "DELETE"} {
				calls.Go(func() {
					if got := c.do(method+" /refs/k", ""); strconv.Itoa(got.status) != want || strings.Contains(got.body, "SECRET") {
						t.Errorf("with %s denied, %s got %d: %s", denied, method, got.status, got.body)
					}
				})
			}
			calls.Wait()
		}
	})
}

func TestAnAbortOrACompleteOfUnknownFateKeepsPartsFromItsUploadAlone(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	begin := func() string { return "/refs/k?uploadId=" + c.do("POST /refs/k?uploads", "").all("UploadId") }
	for method, body := range map[string]string{"DELETE": "", "POST": onePart(etagOf("part"))} {
		upload := begin()
		c.do("PUT "+upload+"&partNumber=1", "part").is("200")
		c.holdBack(method)
		c.do(method+" "+upload, body).is("503 ServiceUnavailable")
		c.do("PUT "+upload+"&partNumber=2", "later").is("503 SlowDown")
		c.do("PUT "+begin()+"&partNumber=2", "later").is("200")
		c.do("DELETE "+upload, "").is("204")
		c.locks.lapse()
	}
}

func TestADenialIsNotPassedOnWhenTheLinkHasJustBeenLetInAgain(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.direct.do("PUT /refs/k", "x").is("200")
	var denials atomic.Int64
	c.onRequest(func(w http.ResponseWriter, _ *http.Request) bool {
		denies := denials.Add(-1) >= 0
		if denies {
			refuse(w, http.StatusForbidden, "AccessDenied")
		}
		return denies
	})
	denials.Store(1)
	c.do("HEAD /refs/k", "").is("200")
	denials.Store(3) // the listing, the check of the link, and the listing again
	c.do("GET /refs", "").is("200")
}

func TestAPassingDenialOfAHeadDecidesNothing(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.direct.do("PUT /refs/empty", "").is("200")
	var denies atomic.Bool
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut && r.Header.Get("If-Match") == "" {
			t.Error("a PUT was sent with no condition")
		}
		denied := r.Method == http.MethodHead && r.URL.Path != "/refs" && denies.Swap(false)
		if denied {
			w.WriteHeader(http.StatusForbidden)
		}
		return denied
	})
	for key, want := range map[string]string{"empty": "200", "absent": "404 NoSuchKey"} {
		denies.Store(true)
		c.do("PUT /bkt/copy", "", "X-Amz-Copy-Source: /refs/"+key).is(want)
	}
	denies.Store(true)
	c.do("PUT /refs/empty", "x").is("200")
}

// versitygw answers 405 for the tags of a delete marker.
func TestACopyWhoseSourceIsDeletedBeforeItsTagsAreReadGets404(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.direct.do("PUT /refs/k", "x", "X-Amz-Tagging: a=b").is("200")
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		tags := r.URL.Query().Has("tagging")
		if tags {
			c.direct.do("DELETE /refs/k", "").is("204")
			refuse(w, http.StatusMethodNotAllowed, "MethodNotAllowed")
		}
		return tags
	})
	c.do("PUT /bkt/copy", "", "X-Amz-Copy-Source: /refs/k").is("404 NoSuchKey")
}

// Each batch renews the locks of all its keys four times a second. On four cores the catalog bore ten such batches, and not twenty.
func TestFewBatchesOfLinkedDeletesHoldTheirLocksAtOnce(t *testing.T) {
	t.Parallel()
	const batches, borne = 20, 10
	synctest.Test(t, func(t *testing.T) {
		c := newLinkRig(t)
		held, release := context.WithTimeout(t.Context(), 15*time.Second)
		defer release()
		var swamped atomic.Bool
		c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
			if !strings.HasPrefix(r.URL.Path, "/refs/") {
				return false
			}
			if c.locks.held() > borne {
				swamped.Store(true)
				release()
			}
			<-held.Done()
			refuse(w, http.StatusServiceUnavailable, "SlowDown") // which spares the test the rest of the batch
			return true
		})
		var calls sync.WaitGroup
		for batch := range batches {
			var list strings.Builder
			for key := range 1000 {
				fmt.Fprintf(&list, "<Object><Key>%d/%d</Key></Object>", batch, key)
			}
			calls.Go(func() { c.do("POST /refs?delete", "<Delete>"+list.String()+"</Delete>") })
		}
		calls.Wait()
		if swamped.Load() {
			t.Errorf("over %d batches held their locks at once", borne)
		}
	})
}

func TestABatchOfLinkedDeletesThatFailsMakesRoomForTheNext(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.onRequest(func(w http.ResponseWriter, _ *http.Request) bool {
		refuse(w, http.StatusBadRequest, "ExpiredToken")
		return true
	})
	for batch := range 5 {
		var list strings.Builder
		for key := range 1000 {
			fmt.Fprintf(&list, "<Object><Key>%d/%d</Key></Object>", batch, key)
		}
		c.do("POST /refs?delete", "<Delete>"+list.String()+"</Delete>").is("503 ServiceUnavailable")
	}
}

func TestAnAgentHearsWhetherAFailedLinkedWriteMayHaveBeenMade(t *testing.T) {
	t.Parallel()
	for code, unmade := range map[string]string{"SlowDown": "1", "InternalError": ""} {
		c := newLinkRig(t)
		c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
			if r.Method == http.MethodPut {
				io.Copy(io.Discard, r.Body)
				refuse(w, http.StatusServiceUnavailable, code)
			}
			return r.Method == http.MethodPut
		})
		agent := c.dial()
		must(t, c.request("PUT /refs/k", "first", protocol.AskHeader+": 1").Write(agent))
		answers := bufio.NewReader(agent)
		got := receive(t, answers)
		for ; got.status == http.StatusProcessing; got = receive(t, answers) {
			_, err := agent.Write([]byte{protocol.Waiting})
			must(t, err)
		}
		if got.has(protocol.UnmadeHeader + ": " + unmade); got.status != http.StatusServiceUnavailable {
			t.Errorf("after %s the agent got %d", code, got.status)
		}
	}
}
