package s3api_test

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"mayfly/internal/base/knownissue"
)

// A fix must also pass TestLateAttemptsOnNewConnectionsDoNotPassForASlowClock, and so needs a sign that tells the two apart.
func TestAClientWhoseClockIsBehindSucceedsOnNewConnections(t *testing.T) {
	t.Parallel()
	_, c := withBucket(t)
	c.do("PUT /bkt/k", "on time").is("200")
	failure := errors.New("all three attempts were refused")
	for attempt := 1; attempt <= 3 && failure != nil; attempt++ {
		r := c.signedAt(time.Now().Add(-5*time.Minute), "DELETE /bkt/k", "", "Amz-Sdk-Invocation-Id: one", fmt.Sprint("Amz-Sdk-Request: attempt=", attempt))
		if c.sendAlone(r).status == http.StatusNoContent {
			failure = nil
		}
	}
	knownissue.Expect(t, "bugs/slow-clock-behind-a-proxy.md", failure)
}
