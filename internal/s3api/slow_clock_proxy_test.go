package s3api_test

import (
	"testing"
	"time"
)

// Until then it is refused, as TestLateAttemptsOnNewConnectionsDoNotPassForASlowClock demands.
func TestASlowClockSucceedsOnNewConnectionsOnceItHasReachedTheOtherWrite(t *testing.T) {
	t.Parallel()
	_, c := withBucket(t)
	other := time.Now().Add(-5 * time.Minute)
	c.sendAlone(c.signedAt(other, "PUT /bkt/k", "")).is("200")
	c.sendAlone(c.signedAt(other.Add(-time.Second), "DELETE /bkt/k", "")).is("503 ServiceUnavailable")
	c.sendAlone(c.signedAt(other, "DELETE /bkt/k", "")).is("204")
}
