package member

import (
	"testing"

	"mayfly/internal/metadata/identity"
)

func TestNoNewStoreIsOpenedWhileAFounderRemembersAnother(t *testing.T) {
	founders := []Status{{Name: "restarted"}, {Name: "running", Store: identity.Store{ID: "OURS"}}}
	for id, allowed := range map[string]bool{"OURS": true, "": false, "THEIRS": false} {
		err := holdsTheirStore(identity.Epochs{Last: EpochRecord{Store: id}}, founders)
		if allowed != (err == nil) {
			t.Errorf("the bucket has the id %q: %v", id, err)
		}
	}
}
