package agent

import (
	"net/http/httptest"
	"testing"
)

// Otherwise an outage of the bucket would not be told within 10 s.
func TestTheRepeatOfACompleteKeepsItsDeadlineUnlessItCopies(t *testing.T) {
	for _, copies := range []bool{false, true} {
		u := newUpload(httptest.NewRecorder(), httptest.NewRequest("POST", "/bkt/k?uploadId=1", nil))
		u.lostGateway = true
		u.copies = copies
		if u.allowTimeToCopy(); (u.arrived.Load() == nil) != copies {
			t.Errorf("if it copies is %v, its deadline counts from %v", copies, u.arrived.Load())
		}
	}
}
