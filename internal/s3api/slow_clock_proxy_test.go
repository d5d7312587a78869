package s3api_test

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

// Until then it is refused, as TestLateAttemptsOnNewConnectionsDoNotPassForASlowClock demands.
func TestASlowClockSucceedsOnNewConnectionsOnceItHasReachedTheOtherWrite(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		_, c := withBucket(t)
		other := time.Now().Add(-5 * time.Minute)
		c.sendAlone(c.signedAt(other, "PUT /bkt/k", "")).is("200")
		c.sendAlone(c.signedAt(other.Add(-time.Second), "DELETE /bkt/k", "")).is("503 ServiceUnavailable")
		c.sendAlone(c.signedAt(other, "DELETE /bkt/k", "")).is("204")
	})
}

func TestASlowClockSucceedsOnNewConnectionsAtItsFourthAttempt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		_, c := withBucket(t)
		c.do("PUT /bkt/k", "on time").is("200")
		for call := range 5 { // a starved machine can make this client miss its step
			attempt := func(number int) answer {
				id, numbered := fmt.Sprint("Amz-Sdk-Invocation-Id: ", call), fmt.Sprint("Amz-Sdk-Request: attempt=", number)
				return c.sendAlone(c.signedAt(time.Now().Add(-5*time.Minute), "PUT /bkt/k", "behind", id, numbered))
			}
			for number := 1; number <= 3; number++ {
				attempt(number).is("503 ServiceUnavailable")
			}
			if attempt(4).status == http.StatusOK {
				break
			}
		}
		c.do("GET /bkt/k", "").holds("behind")
	})
}
