package audit

import "testing"

func TestARenameIsBilledAsAChange(t *testing.T) {
	if w := (Entry{Operation: "RenameObject", Status: 200}).Work(); w.Changes != 1 {
		t.Errorf("its work is %+v", w)
	}
}
