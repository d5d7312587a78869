package s3api_test

import (
	"bufio"
	"net/http"
	"strings"
	"testing"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/protocol"
	"mayfly/internal/stripe"
)

func (c client) rename(from, to string, headers ...string) answer {
	return c.do("PUT /bkt/"+to+"?renameObject", "", append(headers, "X-Amz-Rename-Source: "+from)...)
}

func TestARenameMovesAllOfAnObjectAndNoBytes(t *testing.T) {
	t.Parallel()
	s, c := withBucket(t)
	body := strings.Repeat("bytes", 10_000)
	c.do("PUT /bkt/a%20b", body, "X-Amz-Meta-A: b", "X-Amz-Tagging: t=v", "X-Amz-Grant-Read: id=bob").is("200")
	c.do("PUT /bkt/d", "replaced").is("200")
	date := c.do("HEAD /bkt/a%20b", "").header.Get("Last-Modified")
	s.bucket.SetHook(func(call backingtest.Call) backingtest.Fault {
		if _, isSegment := stripe.ParseSegmentKey(call.Key); isSegment && call.Op != "head" {
			t.Errorf("a rename sent %v", call)
		}
		return backingtest.None
	})
	c.rename("a%20b", "c").is("200")
	c.rename("c", "d").is("200")
	c.rename("/bkt/d", "bkt/e").is("200")
	c.rename("bkt/e", "f").is("200")
	c.rename("f", "f").is("200")
	s.bucket.SetHook(nil)
	c.do("GET /bkt", "").says("Key: f")
	c.as("bob").do("GET /bkt/f", "").holds(body).has("ETag: "+etagOf(body), "X-Amz-Meta-A: b", "Last-Modified: "+date)
	c.do("GET /bkt/f?tagging", "").says("Value: v")
}

func TestARefusedRenameChangesNothing(t *testing.T) {
	t.Parallel()
	_, c := withBucket(t)
	c.do("PUT /bkt/from", "from").is("200")
	c.do("PUT /bkt/to", "to").is("200")
	const past, future = "Sat, 01 Jan 2000 00:00:00 GMT", "Fri, 01 Jan 2100 00:00:00 GMT"
	for _, prefix := range []string{"", "X-Amz-Rename-Source-"} {
		for _, condition := range []string{"If-None-Match: *", "If-Match: " + etagOf("other"), "If-Unmodified-Since: " + past, "If-Modified-Since: " + future} {
			c.rename("from", "to", prefix+condition).is("412 PreconditionFailed")
		}
		c.rename("from", "to", prefix+"If-Modified-Since: soon").is("400 InvalidArgument")
	}
	c.rename("from", "new", "If-Modified-Since: "+past).is("412 PreconditionFailed")
	c.rename("from", "new", "If-Match: "+etagOf("to")).is("404 NoSuchKey")
	c.rename("absent", "to").is("404 NoSuchKey")
	for _, source := range []string{"", "/", "/bkt/", "%zz", "%ff", "from?versionId=null"} {
		c.rename(source, "to").is("400 InvalidArgument")
	}
	c.rename("from", "to", "X-Amz-Client-Token: "+strings.Repeat("t", 65)).is("400 InvalidArgument")
	c.rename("from", "to", "X-Amz-Meta-A: b").is("501 NotImplemented")
	c.do("PUT /bkt/to?renameObject", "body", "X-Amz-Rename-Source: from").is("400 InvalidRequest")
	c.do("GET /bkt/to", "").holds("to")

	c.rename("from", "to", "If-Match: "+etagOf("to"), "X-Amz-Rename-Source-If-Match: "+etagOf("from")).is("200")
	c.do("GET /bkt/to", "").holds("from")
}

func TestARenameWithAClientTokenTakesEffectOnce(t *testing.T) {
	t.Parallel()
	ada := newSite(t).gateway(issuesKeys)
	ada.do("PUT /bkt", "").is("200")
	limited := ada.assume(allowing(`"s3:GetObject","s3:PutObject","s3:DeleteObject"`, `"*"`))
	for name, c := range map[string]client{"owner": ada, "session": limited} {
		token := "X-Amz-Client-Token: " + name
		c.rename("from", name, token, "If-None-Match: *").is(map[string]string{"owner": "404 NoSuchKey", "session": denied}[name])
		c.do("PUT /bkt/from", "first").is("200")
		c.rename("from", name, token, "If-None-Match: *").is("200")
		c.rename("from", name, token, "If-None-Match: *").is("200")
		c.do("PUT /bkt/from", "second").is("200")
		c.rename("from", name, token, "If-None-Match: *").is("200")
		c.rename("from", name, token).is("400 IdempotencyParameterMismatch")
		c.rename("from", "elsewhere", token, "If-None-Match: *").is("400 IdempotencyParameterMismatch")
		c.do("GET /bkt/"+name, "").holds("first")
		c.do("GET /bkt/from", "").holds("second")
		c.do("DELETE /bkt/from", "").is("204")
	}
}

func TestARenameThatAnAgentRepeatsTakesEffectOnce(t *testing.T) {
	t.Parallel()
	_, c := withBucket(t)
	c.do("PUT /bkt/from", "first").is("200")
	agent := c.dial()
	defer agent.Close()
	must(t, c.request("PUT /bkt/to?renameObject", "", "X-Amz-Rename-Source: from", protocol.AskHeader+": 1").Write(agent))
	answers := bufio.NewReader(agent)
	question, err := http.ReadResponse(answers, nil)
	must(t, err)
	_, err = agent.Write([]byte{protocol.Waiting})
	must(t, err)
	receive(t, answers).is("200")

	c.do("PUT /bkt/from", "second").is("200")
	c.rename("from", "to", protocol.RepeatHeader+": 0 "+question.Header.Get(protocol.WriteHeader)).is("200")
	c.do("GET /bkt/to", "").holds("first")
	c.do("GET /bkt/from", "").holds("second")
}

func TestARenameNeedsTheRightsOfACopyAndADelete(t *testing.T) {
	t.Parallel()
	logged, lineOf := audited()
	ada := newSite(t).gateway(issuesKeys, logged)
	ada.do("PUT /bkt", "", "X-Amz-Grant-Write: id=bob", "X-Amz-Grant-Read: id=bob").is("200")
	for key, header := range map[string]string{"secret": "A: b", "run/plain": "A: b", "run/tagged": "X-Amz-Tagging: t=v", "run/shared": "X-Amz-Grant-Read: id=bob"} {
		ada.do("PUT /bkt/"+key, key, header).is("200")
	}
	const run = `"arn:aws:s3:::bkt/run/*"`
	for _, actions := range []string{`"s3:GetObject","s3:PutObject"`, `"s3:GetObject","s3:DeleteObject"`, `"s3:PutObject","s3:DeleteObject"`} {
		ada.assume(allowing(actions, run)).rename("run/plain", "run/new").is(denied)
	}
	task := ada.assume(allowing(`"s3:GetObject","s3:PutObject","s3:DeleteObject"`, run))
	if line := lineOf(task.rename("secret", "run/new").is(denied)); line.Operation != "RenameObject" || line.CopySource != "bkt/secret" {
		t.Errorf("the log has %+v", line)
	}
	task.rename("run/plain", "secret").is(denied)
	task.rename("run/tagged", "run/new").is(denied)
	task.rename("run/shared", "run/new").is(denied)
	task.rename("run/plain", "run/new").is("200")
	ada.assume(allowing(`"s3:*"`, run)).rename("run/tagged", "run/new").is("200")

	ada.as("ada-reads").rename("secret", "new").is(denied)
	ada.as("bob").rename("secret", "new").is(denied)
	ada.as("bob").rename("run/shared", "new").is("200")
	ada.do("PUT /bkt?acl", "", "X-Amz-Grant-Write: id=bob").is("200")
	ada.as("bob").rename("new", "newer").is(denied)
}

func TestARenameOfLostBytesReplacesNothing(t *testing.T) {
	t.Parallel()
	s, c := withBucket(t)
	c.do("PUT /bkt/from", strings.Repeat("lost", 10_000)).is("200")
	c.do("PUT /bkt/to", "kept").is("200")
	must(t, s.bucket.Delete(t.Context(), s.segments()...))
	c.rename("from", "to").is("503 ServiceUnavailable")
	c.do("GET /bkt/to", "").holds("kept")
}

// segments returns the keys of all that the bucket has.
func (s *site) segments() (keys []string) {
	page, err := s.bucket.List(s.t.Context(), "", "")
	must(s.t, err)
	for _, e := range page.Entries {
		if _, isSegment := stripe.ParseSegmentKey(e.Key); isSegment {
			keys = append(keys, e.Key)
		}
	}
	return keys
}

func TestARenameMovesNoOtherKeyThanItNames(t *testing.T) {
	t.Parallel()
	_, c := withBucket(t)
	for _, key := range []string{"a", "/a", "other/a"} {
		c.do("PUT /bkt/"+key, key).is("200")
	}
	c.rename("/other/a", "to").is("400 InvalidArgument")
	c.rename("/a", "to").is("400 InvalidArgument")
	c.do("GET /bkt", "").says("Key: /a a other/a")
	c.rename("%2Fa", "/b").is("200")
	c.rename("/bkt//b", "to").is("200")
	c.do("GET /bkt/to", "").holds("/a")
}
