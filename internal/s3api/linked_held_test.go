package s3api_test

import (
	"bufio"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"

	"mayfly/internal/agent/protocol"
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
		is("200").says("Code: SlowDown SlowDown")
	c.do("HEAD /refs/c", "").is("404")
}

func TestAGatewayThatItsLinkedBucketDeniesEverythingAnswers503(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	for denied, want := range map[string]string{"/refs/k": "403", "/refs": "503"} {
		c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
			denies := strings.HasPrefix(r.URL.Path, denied)
			if denies {
				refuse(w, http.StatusForbidden, "AccessDenied")
			}
			return denies
		})
		var calls sync.WaitGroup // each takes seconds
		for _, method := range []string{"HEAD", "GET", "PUT", "DELETE"} {
			calls.Go(func() {
				if got := c.do(method+" /refs/k", ""); strconv.Itoa(got.status) != want {
					t.Errorf("with %s denied, %s got %d", denied, method, got.status)
				}
			})
		}
		calls.Wait()
	}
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
