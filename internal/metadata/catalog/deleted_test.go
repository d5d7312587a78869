package catalog_test

import (
	"testing"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/object"
)

func TestAKeyIsKnownNeverToHaveBeenDeletedAmongManyThatWere(t *testing.T) {
	others := catalog.KeysInTheDeletionSlotOf(bucket.Name, "k", 100) // as after 400,000 deletes
	for _, earlierLeaderAt := range []int{-1, 3, 50, len(others) - 1} {
		c, head := readyCatalog(t, memkv.New())
		made := newChainOn(c, head)
		applied, err := c.Apply(t.Context(), head, made.entries)
		must(t, err)
		for i, key := range others {
			e, _, err := c.NewJudge(applied.Head).Decide(t.Context(), []catalog.Command{
				made.command(catalog.Put{Bucket: bucket, Version: object.Version{Key: key}}), made.command(catalog.Delete{Bucket: bucket, Key: key}),
			})
			must(t, err)
			if i == earlierLeaderAt {
				catalog.DropFilters(&e)
			}
			applied, err = c.Apply(t.Context(), applied.Head, []catalog.Entry{e})
			must(t, err)
		}
		for _, key := range append([]string{"k"}, others...) {
			if got, err := c.NeverDeleted(t.Context(), bucket.Name, key); err != nil || got != (key == "k" && earlierLeaderAt < 0) {
				t.Errorf("with an earlier leader at %d, that %q was never deleted is %v: %v", earlierLeaderAt, key, got, err)
			}
		}
	}
}
