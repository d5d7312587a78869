package commitlog_test

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/metadata/recovery/rebuild"
)

func TestARebuildMustReachEveryNotedEntry(t *testing.T) { synctest.Test(t, reachEveryNotedEntry) }

func reachEveryNotedEntry(t *testing.T) {
	r := checkpointed(t)
	head, err := r.Catalog.Head(t.Context())
	must(t, err)
	exact := rebuild.Noted{Number: head.Number, Hash: head.Hash}
	old := rebuild.Noted{Number: 1, Hash: catalog.Hash{1}} // the checkpoint has left it behind
	for name, test := range map[string]struct {
		note rebuild.Noted
		want error
	}{
		"the last entry":    {exact, nil},
		"an old disk":       {old, nil},
		"a later entry":     {rebuild.Noted{Number: head.Number + 1}, rebuild.ErrLacksNoted},
		"another's history": {rebuild.Noted{Number: head.Number, Hash: catalog.Hash{1}}, rebuild.ErrLacksNoted},
	} {
		bucket, c := without(t, r), catalog.New(memkv.New())
		before := bucket.Keys()
		err := rebuild.Recover(t.Context(), quiet, c, bucket, 2, exact, test.note, old)
		obstacle, _ := c.Obstacle(t.Context())
		if !errors.Is(err, test.want) || rebuild.IsLacksNoted(obstacle) != (err != nil) {
			t.Errorf("with a note of %s, the rebuild gives %v, and gateways are told %q", name, err, obstacle)
		}
		if err != nil && !slices.Equal(bucket.Keys(), before) {
			t.Errorf("with a note of %s, the rebuild has changed the bucket", name)
		}
	}
}
