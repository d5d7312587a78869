package s3api_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/protocol"
)

const askID = protocol.AskVersionHeader + ": 1"

func (a answer) id() string {
	a.t.Helper()
	id := a.header.Get(protocol.VersionHeader)
	if id == "" {
		a.t.Errorf("%s: the answer, a %d, has no id", a.asked, a.status)
	}
	return id
}

func (c client) idAt(path string) string { c.t.Helper(); return c.do("HEAD "+path, "", askID).id() }

// inBothKinds runs a test with the path of a key in an own bucket, and then in a linked one.
func inBothKinds(t *testing.T, test func(t *testing.T, c *linkRig, path string)) {
	t.Parallel()
	for _, bucket := range []string{"bkt", "refs"} {
		t.Run(bucket, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { test(t, newLinkRig(t), "/"+bucket+"/k") })
		})
	}
}

func TestEachChangeMakesAnIDThatReadsTellAndConditionsTake(t *testing.T) {
	inBothKinds(t, func(t *testing.T, c *linkRig, path string) {
		body := strings.Repeat("same", 5000)
		source := "X-Amz-Copy-Source: " + path
		complete := func(mark, condition string, part ...string) answer {
			upload := path + "?uploadId=" + c.do("POST "+path+"?uploads", "", mark).all("UploadId")
			sent := body
			if part != nil {
				sent = ""
			}
			c.do("PUT "+upload+"&partNumber=1", sent, part...).is("200")
			return c.do("POST "+upload, onePart(etagOf(body)), condition, askID)
		}
		changes := []func(mark, condition string) answer{
			func(mark, condition string) answer { return c.do("PUT "+path, body, mark, condition, askID) },
			func(mark, condition string) answer {
				return c.do("PUT "+path, "", source, "X-Amz-Metadata-Directive: REPLACE", mark, condition, askID)
			},
			func(mark, condition string) answer { return complete(mark, condition) },
			func(mark, condition string) answer { return complete(mark, condition, source) },
		}
		first := c.do("PUT "+path, body, askID).id()
		old, now := first, c.do("PUT "+path, body, "X-Amz-Meta-Mark: equal bytes", askID).id()
		for i, change := range changes {
			mark := "X-Amz-Meta-Mark: " + strings.Repeat("m", i+1)
			change(mark, "If-Match: "+old).is("412 PreconditionFailed")
			old, now = now, change(mark, "If-Match: "+now).is("200").id()
			c.do("HEAD "+path, "", askID).has(protocol.VersionHeader + ": " + now)
			for range 2 { // a linked key's first read is passed on
				c.do("GET "+path, "", askID, "If-Match: "+now).holds(body).has(protocol.VersionHeader + ": " + now)
			}
			c.do("GET "+path, "", askID, "Range: bytes=1-2").has(protocol.VersionHeader + ": " + now)
			c.do("GET "+path, "", "If-Match: "+old).is("412 PreconditionFailed")
			c.do("PUT "+path+"2", "", source, "X-Amz-Copy-Source-If-Match: "+old).is("412 PreconditionFailed")
			c.do("PUT "+path+"2", "", source, "X-Amz-Copy-Source-If-Match: "+now).is("200")
			c.do("DELETE "+path, "", "If-Match: "+old).is("412 PreconditionFailed")
		}
		c.do("HEAD "+path, "").has(protocol.VersionHeader + ": ")
		c.do("DELETE "+path, "", "If-Match: "+now).is("204")
		c.do("DELETE "+path, "", "If-Match: "+now).is("204")
		c.do("PUT "+path, body, "If-Match: "+now).is("404 NoSuchKey")
		time.Sleep(time.Second)
		if c.do("PUT "+path, body, askID).id() == first {
			t.Error("a key that was made anew has its first id again")
		}
	})
}

func TestTagsAndRenamesChangeAnOwnVersionsID(t *testing.T) {
	t.Parallel()
	_, c := withBucket(t)
	put := c.do("PUT /bkt/a", "bytes", askID).id()
	c.do("DELETE /bkt/a?tagging", "").is("204")
	c.rename("a", "b", "X-Amz-Rename-Source-If-Match: "+put).is("412 PreconditionFailed")
	untagged := c.idAt("/bkt/a")
	moved := c.rename("a", "b", "X-Amz-Rename-Source-If-Match: "+untagged, askID).is("200").id()
	c.rename("b", "a", "X-Amz-Rename-Source-If-Match: "+moved).is("200")
	c.do("DELETE /bkt/a", "", "If-Match: "+untagged).is("412 PreconditionFailed")
}

func TestALinkedIDIsJudgedUnderTheLock(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	id := c.do("PUT /refs/k", "same", askID).id()
	var looked atomic.Bool
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method != http.MethodHead || r.URL.Path != "/refs/k" || looked.Swap(true) {
			return false
		}
		for name, values := range c.direct.do("HEAD /refs/k", "").header {
			w.Header()[name] = values
		}
		c.do("PUT /refs/k", "same", "X-Amz-Meta-Mode: 600").is("200")
		return true
	})
	c.do("PUT /refs/k", "appended", "If-Match: "+id).is("412 PreconditionFailed")
	c.direct.do("GET /refs/k", "").holds("same").has("X-Amz-Meta-Mode: 600")
}

func TestACopyOntoItselfKeepsGrantsAndClassIfAsked(t *testing.T) {
	inBothKinds(t, func(t *testing.T, c *linkRig, path string) {
		bucket := c.client
		if strings.HasPrefix(path, "/refs") {
			bucket = c.direct
		}
		bucket.do("PUT "+path, "shared", "X-Amz-Grant-Read: id=bob", "X-Amz-Storage-Class: STANDARD_IA", "X-Amz-Tagging: t=v").is("200")
		touch := []string{"X-Amz-Copy-Source: " + path, "X-Amz-Metadata-Directive: REPLACE", "X-Amz-Meta-Mtime: 1", protocol.KeepHeader + ": true"}
		c.do("PUT "+path+"2", "", touch...).is("400 InvalidRequest")
		c.do("PUT "+path, "", append(touch, "X-Amz-Storage-Class: STANDARD")...).is("400 InvalidRequest")
		c.do("PUT "+path, "", touch...).is("200")
		bucket.as("bob").do("GET "+path, "").holds("shared").has("X-Amz-Meta-Mtime: 1", "X-Amz-Storage-Class: STANDARD_IA", "X-Amz-Tagging-Count: 1")
	})
}
