package clock

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"mayfly/internal/base/knownissue"
)

// A sync skips an edit of the same size that is older than the object's date.
func TestAGatewayThatStartsDuringALeapDatesNoWriteAhead(t *testing.T) {
	var c Clock
	leapt := time.Now().Add(14 * time.Minute).UTC().Format(http.TimeFormat)
	c.Note(time.Now(), &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Date": {leapt}}})
	var failure error
	if ahead := time.Until(c.Steady()); ahead > time.Minute {
		failure = fmt.Errorf("a write is dated %v ahead", ahead.Round(time.Minute))
	}
	knownissue.Expect(t, "bugs/start-in-a-leap-hides-edits.md", failure)
}
