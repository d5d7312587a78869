package catalog_test

import (
	"testing"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
)

// An obstacle is what allows `mayfly salvage` to replace the store's history, which it must
// never do beside a catalog that serves.
func TestAStallIsNotTakenForAStuckRebuild(t *testing.T) {
	c, head := catalog.New(memkv.New()), catalog.Head{Epoch: 1, Ready: true}
	if err := c.Move(t.Context(), catalog.Head{}, head); err != nil {
		t.Fatal(err)
	}
	if err := c.NoteStall(t.Context(), head); err != nil {
		t.Fatal(err)
	}
	if noted, err := c.StallNoted(t.Context()); !noted || err != nil {
		t.Errorf("the stall was not noted: %v", err)
	}
	if obstacle, err := c.Obstacle(t.Context()); obstacle != "" || err != nil {
		t.Errorf("a catalog that serves has the obstacle %q: %v", obstacle, err)
	}
}
