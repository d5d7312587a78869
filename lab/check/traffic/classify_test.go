package traffic

import (
	"net/http"
	"testing"

	"github.com/aws/smithy-go"

	"mayfly/lab/check/history"
)

func TestARefusalInTheBodyOfASlowAnswerCountsOnlyWithACondition(t *testing.T) {
	for conditional, want := range map[bool]history.Outcome{true: history.Refused, false: history.Failed} {
		op := history.Op{Kind: history.Complete, Status: http.StatusOK, IfAbsent: conditional}
		if got := classify(&op, &smithy.GenericAPIError{Code: "PreconditionFailed"}, true); got != want {
			t.Errorf("with a condition: %v. Got %v, want %v", conditional, got, want)
		}
	}
}
