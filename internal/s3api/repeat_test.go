package s3api_test

import (
	"bufio"
	"errors"
	"net/http"
	"testing"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/protocol"
	"mayfly/internal/s3api"
)

// The keys stand for one whose role is changed between the tries, or on one gateway before the other.
func TestARepeatedBatchKnowsItsKeysThoughItsRightsHaveChanged(t *testing.T) {
	t.Parallel()
	wide := newSite(t).gateway(issuesKeys)
	narrow := wide.assume(allowing(`"s3:DeleteObject"`, `"arn:aws:s3:::bkt/b"`))
	wide.do("PUT /bkt", "").is("200")
	wide.do("PUT /bkt/a", "old").is("200")
	wide.do("PUT /bkt/b", "old").is("200")
	const batch = "<Delete><Object><Key>a</Key></Object><Object><Key>b</Key></Object></Delete>"

	agent := narrow.dial()
	defer agent.Close()
	must(t, narrow.request("POST /bkt?delete", batch, protocol.AskHeader+": 1").Write(agent))
	var id string
	for answers := bufio.NewReader(agent); ; {
		answer, err := http.ReadResponse(answers, nil)
		must(t, err)
		if answer.StatusCode != http.StatusProcessing {
			break
		}
		id = answer.Header.Get(protocol.WriteHeader)
		_, err = agent.Write([]byte{protocol.Waiting})
		must(t, err)
	}
	wide.do("PUT /bkt/b", "new", "If-None-Match: *").is("200")

	wide.do("POST /bkt?delete", batch, protocol.RepeatHeader+": 0 "+id).is("200").says("Key: a b", "Code: ")
	wide.do("GET /bkt/a", "").is("404 NoSuchKey")
	other := wide.assume(allowing(`"s3:DeleteObject"`, `"arn:aws:s3:::bkt/a"`))
	other.do("POST /bkt?delete", batch, protocol.RepeatHeader+": 0 "+id).is("200").says("Key: a b", "Code: ") // AccessDenied would say that b was kept
	wide.do("GET /bkt/b", "").holds("new")
}

func TestOnlyWhoMayWriteHasAnEarlierTryRecalled(t *testing.T) {
	t.Parallel()
	s, closed := withBucket(t)
	open := s.gateway(func(c *s3api.Config) { c.AllowPublicACLs = true })
	open.do("PUT /pub", "", "X-Amz-Acl: public-read-write").is("200")
	entries := func() int {
		page, err := s.bucket.List(t.Context(), "log/", "")
		must(t, err)
		return len(page.Entries)
	}
	id := catalog.CommandID{Seen: 1}
	repeat := func(c client, line string) answer {
		id = id.Plus(1)
		return c.do(line, "", protocol.RepeatHeader+": 0 "+id.String())
	}

	ada := s.gateway(issuesKeys)
	ada.do("PUT /bkt/k", "").is("200")
	reader, elsewhere := ada.assume(allowing(`"s3:GetObject"`, `"*"`)), ada.assume(allowing(`"s3:PutObject"`, `"arn:aws:s3:::bkt/run/*"`))

	before := entries()
	for _, c := range []client{closed.as("bob"), reader, elsewhere} {
		for _, line := range []string{"PUT /bkt/k", "PUT /bkt/k?acl", "DELETE /bkt", "POST /bkt?delete"} {
			repeat(c, line).is("403 AccessDenied").has(protocol.UnmadeHeader + ": ")
		}
	}
	for _, c := range []client{closed.as(""), open.as(""), closed.as("ada-reads")} {
		repeat(c, "PUT /bkt/k").is("403 AccessDenied").has(protocol.UnmadeHeader + ": ")
		repeat(c, "PUT /absent/k").is("403 AccessDenied")
	}
	repeat(closed.as(""), "PUT /pub/k").is("403 AccessDenied")
	if added := entries() - before; added > 0 {
		t.Errorf("callers who may not write have added %d objects to the log", added)
	}
	repeat(open.as(""), "PUT /pub/k").is("200").has(protocol.UnmadeHeader + ": 1")
}

func TestAStrangerIsNotToldWhyWritesAreRefused(t *testing.T) {
	t.Parallel()
	c := newSite(t).gateway(func(c *s3api.Config) {
		c.AllowWrite = func() error { return errors.New("the bucket has the rule tidy-up") }
	})
	c.do("PUT /bkt", "").is("503 ServiceUnavailable")
	c.as("").do("PUT /bkt", "").is("403 AccessDenied")
}
