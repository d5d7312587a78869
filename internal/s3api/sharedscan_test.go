package s3api

import (
	"errors"
	"testing"

	"mayfly/internal/object"
)

func TestAListingSharesOnlyALikeScanThatBeganAfterItArrivedAndSucceeded(t *testing.T) {
	var s sharedScans
	list := func(arrived uint64, prefix, own string, err error) string {
		page, _ := s.page(t.Context(), arrived, scanQuery{Query: object.Query{Prefix: prefix}}, func() (object.Page[object.Version], error) {
			return object.Page[object.Version]{Next: own}, err
		})
		return page.Next
	}
	early := s.arrive()
	list(early, "a", "first", nil)
	list(early, "failed", "first", errors.New("its client left"))
	if got := list(early, "a", "own", nil); got != "first" {
		t.Error("a like listing that had waited made its own scan")
	}
	for name, got := range map[string]string{
		"an earlier scan":  list(s.arrive(), "a", "own", nil),
		"another prefix's": list(early, "b", "own", nil),
		"one that failed":  list(early, "failed", "own", nil),
	} {
		if got != "own" {
			t.Errorf("a listing took %s", name)
		}
	}
}
