package s3api_test

import (
	"testing"
	"testing/synctest"
	"time"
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
