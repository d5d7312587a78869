package test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"mayfly/internal/metadata/identity"
	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/labtest"
)

func (s notedStore) stored(key string) []byte {
	object, err := backing(s.c).GetObject(s.t.Context(), &s3.GetObjectInput{Bucket: &s.c.Backing.Bucket, Key: &key})
	must(s.t, err)
	data, err := io.ReadAll(object.Body)
	must(s.t, errors.Join(err, object.Body.Close()))
	return data
}

// forgetSite leaves the last epoch as release 62376a93 would have opened it, and returns the key of that record.
func (s notedStore) forgetSite() string {
	keys := storedKeys(s.t, s.c, s.c.Backing.Bucket, "epochs/")
	opened := keys[slices.IndexFunc(keys, func(key string) bool { return strings.HasSuffix(key, ".opened") })]
	plant(s.t, s.c, s.c.Backing.Bucket, opened, s.stored(strings.TrimSuffix(opened, ".opened")))
	return opened
}

// startAndCountPauses returns once the store serves.
func (s notedStore) startAndCountPauses() int {
	must(s.t, s.c.API.Heal(s.t.Context()))
	s.e.eventuallyHolds(s.t, "later", []byte("later"))
	return len(storedKeys(s.t, s.c, s.c.Backing.Bucket, identity.PausePrefix))
}

func TestMembersWithoutNotesPauseTheRulesOfAStoreWithoutASite(t *testing.T) {
	s := newNotedStore(t)
	s.forgetSite()
	for _, note := range s.notes {
		must(t, errors.Join(os.RemoveAll(note), os.RemoveAll(note+".latest")))
	}
	if s.startAndCountPauses() == 0 {
		t.Error("the rules run")
	}
}

func TestMembersWithNotesGoOnWithoutASiteAndTheNextLeaderRecordsOne(t *testing.T) {
	s := newNotedStore(t)
	s.forgetSite()
	if s.startAndCountPauses() > 0 {
		t.Error("the rules are paused")
	}
	labtest.Eventually(t, patience, func() error { return s.e.put(t.Context(), "new", nil) })
	s.awaitNotes() // so all three vote, and the leader's death does not end the epoch
	opened := s.forgetSite()
	inject(t, s.c, labapi.Fault{Role: labapi.RoleCatalog, Action: labapi.Kill, Names: []string{leader(t, s.c)}})
	labtest.Eventually(t, patience, func() error {
		if record := s.stored(opened); !bytes.Contains(record, []byte(`"bucket":`)) {
			return fmt.Errorf("the epoch's record is still %s", record)
		}
		return nil
	})
}
