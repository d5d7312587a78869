package catalog_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/object"
)

// partlyLost cannot read the version of the key "lost".
type partlyLost struct{ catalog.KV }

func (kv partlyLost) Peek(ctx context.Context, keys ...string) ([][]byte, int64, error) {
	if slices.ContainsFunc(keys, func(key string) bool { return strings.HasSuffix(key, "/lost") }) {
		return nil, 0, catalog.ErrUnreadable
	}
	return kv.KV.Peek(ctx, keys...)
}

func TestACommandWhoseRecordsAreLostFailsAlone(t *testing.T) {
	c, head := readyCatalog(t, partlyLost{memkv.New()})
	log := newChainOn(c, head)
	create := func(key string) catalog.Command {
		return log.command(catalog.Put{Bucket: bucket, Version: object.Version{Key: key}, If: object.Condition{NoneMatch: []string{object.Any}}})
	}
	log.add(create("taken"))
	applied, err := c.Apply(t.Context(), head, log.entries)
	must(t, err)

	e, _, err := c.NewJudge(applied.Head).Decide(t.Context(), []catalog.Command{create("lost"), create("new"), create("taken"), create("lost"), create("new")})
	must(t, err)
	for i, want := range []error{object.ErrUnavailable, nil, object.ErrPreconditionFailed, object.ErrUnavailable, object.ErrPreconditionFailed} {
		if got := e.Verdicts[i].Result.Err(); !errors.Is(got, want) {
			t.Errorf("command %d gets %v, want %v", i, got, want)
		}
	}
	if e.Totals.Objects != 2 {
		t.Errorf("the entry leaves %d objects", e.Totals.Objects)
	}
}

// lostAt cannot scan any range that has a key.
type lostAt struct {
	catalog.KV
	key string
}

func (kv lostAt) Scan(ctx context.Context, q catalog.Query) ([]catalog.Pair, bool, error) {
	if q.Contains(kv.key) {
		return nil, false, catalog.ErrUnreadable
	}
	return kv.KV.Scan(ctx, q)
}

func TestANewLeaderDoesWithoutNothingButTheMissingKeys(t *testing.T) {
	for key, what := range map[string]string{"#": "voids", "$": "promises", "i": "intents", "h": "missing keys"} {
		c, _ := readyCatalog(t, lostAt{memkv.New(), key})
		snapshot, err := c.Snapshot(t.Context())
		must(t, err)
		_, err = snapshot.TakeOver(t.Context(), catalog.Term{})
		if mayGoOn := key == "h"; mayGoOn && err != nil || !mayGoOn && !errors.Is(err, catalog.ErrUnreadable) {
			t.Errorf("a leader that cannot read the %s gets %v", what, err)
		}
	}
}
