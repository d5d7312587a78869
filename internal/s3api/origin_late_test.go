package s3api_test

import (
	"errors"
	"testing"
	"time"

	"mayfly/internal/base/knownissue"
)

// TestDatesRefuseNothingElse lets such a write through, for a client whose clock is slow. A fix must change that.
func TestAClearlyLateWriteUndoesNoCallThatWasSignedASecondLater(t *testing.T) {
	t.Parallel()
	_, c := withBucket(t)
	signed := time.Now().Add(-10 * time.Second)
	held := c.signedAt(signed, "PUT /bkt/k", "given up")
	c.sendAlone(c.signedAt(signed.Add(time.Second), "DELETE /bkt/k", "")).is("204")
	c.sendAlone(held)
	var failure error
	if c.do("GET /bkt/k", "").body == "given up" {
		failure = errors.New("a PUT that arrived 10 s late has brought a deleted key back")
	}
	knownissue.Expect(t, "bugs/late-write-without-a-sign.md", failure)
}
