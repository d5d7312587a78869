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

// move renames as a mount does, onto a key that must be absent unless the headers say otherwise.
func (c client) move(from, id, to, token string, headers ...string) answer {
	c.t.Helper()
	if headers == nil {
		headers = []string{"If-None-Match: *"}
	}
	return c.do("PUT /refs/"+to+"?renameObject", "",
		append(headers, "X-Amz-Rename-Source: "+from, "X-Amz-Rename-Source-If-Match: "+id, "X-Amz-Meta-"+protocol.WriteName+": "+token, askID)...)
}

func TestALinkedRenameKeepsAllThatItsSourceHas(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	for _, body := range []string{"", strings.Repeat("bytes", 100_000)} {
		has := []string{"X-Amz-Meta-A: b", "X-Amz-Storage-Class: STANDARD_IA", "Expires: Sun, 01 Jan 2040 00:00:00 GMT", "Content-Type: text/x"}
		c.direct.do("PUT /refs/a", body, append(has, "X-Amz-Tagging: t=v", "X-Amz-Grant-Read: id=bob")...).is("200")
		moved := c.move("a", c.idAt("/refs/a"), "b", "token", "X-Amz-Meta-Mode: 600").is("200").has("ETag: " + etagOf(body))
		c.direct.as("bob").do("GET /refs/b", "").holds(body).has(append(has, "X-Amz-Meta-Mode: 600", "X-Amz-Tagging-Count: 1")...)
		c.do("HEAD /refs/b", "", askID).has(protocol.VersionHeader + ": " + moved.id())
		c.direct.do("GET /refs", "").says("Key: b")
	}
}

func TestALinkedRenameOrTouchKeepsTheKMSKey(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	const keyHeader = "X-Amz-Server-Side-Encryption-Aws-Kms-Key-Id"
	c.direct.do("PUT /refs/a", "secret").is("200")
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		w.Header().Set("X-Amz-Server-Side-Encryption", "aws:kms")
		w.Header().Set(keyHeader, "patients")
		if r.Method == http.MethodPut && r.Header.Get(keyHeader) == "patients" && r.Header.Get("X-Amz-Server-Side-Encryption") == "aws:kms" {
			refuse(w, http.StatusBadRequest, "Seen") // the second site has no KMS
			return true
		}
		return false
	})
	c.move("a", c.idAt("/refs/a"), "b", "token").is("400 Seen")
	c.do("PUT /refs/a", "", "X-Amz-Copy-Source: /refs/a", "X-Amz-Metadata-Directive: REPLACE", protocol.KeepHeader+": true").is("400 Seen")
}

func TestARefusedLinkedRenameChangesNothing(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	for _, key := range []string{"a", "b", "fixed/c"} {
		c.direct.do("PUT /refs/"+key, key).is("200")
	}
	a, b := c.idAt("/refs/a"), c.idAt("/refs/b")
	c.move("a", a, "b", "token").is("412 PreconditionFailed")
	c.move("a", a, "b", "token", "If-Match: "+a).is("412 PreconditionFailed")
	c.move("a", b, "new", "token").is("412 PreconditionFailed")
	c.move("absent", a, "new", "token").is("404 NoSuchKey")
	c.move("a", a, "a", "token").is("400 InvalidRequest")
	c.move("a", etagOf("a"), "new", "token").is("400 InvalidRequest")
	c.move("a", a, "new", "token", "If-Unmodified-Since: Sat, 01 Jan 2000 00:00:00 GMT").is("400 InvalidRequest")
	c.move("a", a, "new", "").is("501 NotImplemented")
	c.move("fixed/c", c.idAt("/refs/fixed/c"), "new", "token").is("403 AccessDenied")
	c.move("a", a, "fixed/new", "token").is("403 AccessDenied")
	c.move("../a", a, "new", "token").is("403 AccessDenied")
	c.as("bob").move("a", a, "new", "token").is("403 AccessDenied")
	c.direct.do("GET /refs", "").says("Key: a b fixed/c")
	c.direct.do("GET /refs/b", "").holds("b")
}

func TestLinkedRenamesThatCrossLeaveOneCopy(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newLinkRig(t)
		todo := c.do("PUT /refs/todo", "the only copy", askID).id()
		rivals := make(chan answer, 2)
		var crossed atomic.Bool
		c.onRequest(func(_ http.ResponseWriter, r *http.Request) bool {
			if r.Method == http.MethodDelete && !crossed.Swap(true) {
				doing := c.idAt("/refs/doing")
				go func() { rivals <- c.move("doing", doing, "todo", "back", "X-Amz-Meta-Mode: 600") }()
				go func() { rivals <- c.move("todo", todo, "stolen", "twice") }()
				time.Sleep(time.Second)
			}
			return false
		})
		c.move("todo", todo, "doing", "there").is("200")
		if a, b := <-rivals, <-rivals; (a.status == http.StatusOK) == (b.status == http.StatusOK) {
			t.Errorf("%s got %d, and %s got %d", a.asked, a.status, b.asked, b.status)
		}
		c.direct.do("GET /refs", "").says("Key: todo")
		c.direct.do("GET /refs/todo", "").holds("the only copy")
	})
}

func TestARepeatedLinkedRenameFinishesItsWorkAndUndoesNothing(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newLinkRig(t)
		halfDone := func(from, to string) (id string) {
			id = c.do("PUT /refs/"+from, "first", askID).id()
			c.holdBack(http.MethodDelete) // and never deliver it
			c.move(from, id, to, "token").is("503 ServiceUnavailable")
			c.do("PUT /refs/"+from, "too soon").is("503 SlowDown")
			c.locks.lapse()
			return id
		}
		id := halfDone("a", "b")
		c.move("a", id, "b", "token").is("200").has(protocol.VersionHeader + ": ")
		c.direct.do("GET /refs", "").says("Key: b")
		c.do("PUT /refs/a", "first", "X-Amz-Meta-By: another").is("200")
		c.move("a", id, "b", "token").is("200")
		c.direct.do("GET /refs", "").says("Key: a b")

		id = halfDone("c", "d")
		c.do("PUT /refs/d", "appended").is("200")
		c.move("c", id, "d", "token").is("412 PreconditionFailed")
		c.direct.do("GET /refs/d", "").holds("appended")
		c.direct.do("GET /refs/c", "").holds("first")
	})
}
