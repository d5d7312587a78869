package s3api_test

import (
	"errors"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/base/knownissue"
)

// TestDatesRefuseNothingElse lets such a write through, for a client whose clock is slow. A fix must change that.
func TestAClearlyLateWriteUndoesNoCallThatWasSignedASecondLater(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		_, c := withBucket(t)
		signed := time.Now().Add(-10 * time.Second)
		held := c.signedAt(signed, "PUT /bkt/k", "given up")
		c.sendAlone(c.signedAt(signed.Add(time.Second), "DELETE /bkt/k", "")).is("204")
		c.sendAlone(held).is("503 ServiceUnavailable")
		c.do("GET /bkt/k", "").is("404 NoSuchKey")
	})
}

func TestAPromptRequestOfTheGoSDKMayBeTwoSecondsEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newSite(t).gateway()
		c.do("PUT /bkt", "").is("200")
		c.do("PUT /bkt/k", "").is("200")
		c.send(c.signedAt(time.Now().Add(-2*time.Second), "DELETE /bkt/k", "", "User-Agent: aws-sdk-go-v2/1.39")).is("204")
	})
}

func TestAHeldWriteOfAFastClockUndoesNoLaterCallOfThatClock(t *testing.T) {
	var failure error
	synctest.Test(t, func(t *testing.T) {
		_, c := withBucket(t)
		held := c.signedAt(time.Now().Add(time.Minute), "PUT /bkt/k", "given up")
		time.Sleep(6 * time.Second)
		c.sendAlone(c.signedAt(time.Now().Add(time.Minute), "DELETE /bkt/k", "")).is("204")
		time.Sleep(4 * time.Second)
		if c.sendAlone(held).status == http.StatusOK {
			failure = errors.New("the held write has revived a key whose delete was signed 6 s after it")
		}
	})
	knownissue.Expect(t, "bugs/held-write-of-a-fast-clock.md", failure)
}
