package s3api_test

import (
	"bufio"
	"net/http"
	"testing"

	"mayfly/internal/agent/protocol"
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
