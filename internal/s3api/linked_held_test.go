package s3api_test

import (
	"bufio"
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"mayfly/internal/agent/protocol"
	"mayfly/internal/base/knownissue"
)

func TestAPausedAgentHoldsUpNoOtherClientOfALinkedKey(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	agent := c.dial()
	defer agent.Close()
	must(t, c.request("PUT /refs/k", "first", protocol.AskHeader+": 1").Write(agent))
	question, err := http.ReadResponse(bufio.NewReader(agent), nil)
	must(t, err)
	if question.StatusCode != http.StatusProcessing {
		t.Fatalf("the agent got %s, and no question", question.Status)
	}

	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	var failure error
	answer, err := c.http.Do(c.request("PUT /refs/k", "second").WithContext(ctx))
	if errors.Is(err, context.DeadlineExceeded) {
		failure = errors.New("another client's PUT was still waiting after 3 s")
	} else {
		must(t, err)
		answer.Body.Close()
	}
	knownissue.Expect(t, "bug-faulty-node-holds-linked-keys.md", failure)
}
