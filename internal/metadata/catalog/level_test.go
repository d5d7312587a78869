package catalog_test

import (
	"errors"
	"testing"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
)

func TestALeadersFirstEntryHasTheLevelOfItsBuild(t *testing.T) {
	c, _ := readyCatalog(t, memkv.New())
	snapshot, err := c.Snapshot(t.Context())
	must(t, err)
	judge, err := snapshot.TakeOver(t.Context(), catalog.Term{})
	must(t, err)
	if e, _, err := judge.Decide(t.Context(), nil); err != nil || e.Totals.Level != catalog.Level {
		t.Errorf("the judge has made %+v: %v", e, err)
	}
}

func TestNothingOfALaterLevelIsAppliedOrRead(t *testing.T) {
	c, head := readyCatalog(t, memkv.New())
	e, _, err := c.NewJudge(head).Decide(t.Context(), nil)
	must(t, err)
	e.Totals.Level = catalog.Level + 1
	if applied, err := c.Apply(t.Context(), head, []catalog.Entry{e}); !errors.Is(err, catalog.ErrLaterLevel) || applied.Head != head {
		t.Errorf("applying gives %+v: %v", applied.Head, err)
	}
	later := head
	later.Level = catalog.Level + 1
	must(t, c.Move(t.Context(), head, later))
	if _, err := c.Bucket(t.Context(), "b"); !errors.Is(err, catalog.ErrLaterLevel) {
		t.Errorf("reading gives %v", err)
	}
}
