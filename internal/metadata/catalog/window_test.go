package catalog_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/object"
)

// rounds takes a second over each read, and adds up the bytes of those that run at once.
type rounds struct {
	*memkv.KV
	mu    sync.Mutex
	bytes map[time.Time]int
}

func newRounds() *rounds { return &rounds{KV: memkv.New(), bytes: map[time.Time]int{}} }

func (kv *rounds) Peek(ctx context.Context, keys ...string) ([][]byte, int64, error) {
	time.Sleep(time.Second)
	values, revision, err := kv.KV.Peek(ctx, keys...)
	kv.mu.Lock()
	defer kv.mu.Unlock()
	kv.bytes[time.Now()] += len(slices.Concat(values...))
	return values, revision, err
}

func TestWhatIsReadAtOnceDoesNotGrowWithTheEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const objects, recordSize = 1000, 10 << 10
		kv := newRounds()
		c := catalog.New(kv)
		head := catalog.Head{Epoch: 1, Ready: true}
		b := object.Bucket{BucketRef: object.BucketRef{Name: "b", Incarnation: 1}}
		records := []catalog.Pair{catalog.BucketRecord(b)}
		var deletes []catalog.Command
		for i := range objects {
			v := object.Version{Key: fmt.Sprint(i), Attributes: object.Attributes{ACL: strings.Repeat("-", recordSize)}}
			records = append(records, catalog.VersionRecord(b.Name, v))
			command := catalog.Command{Op: catalog.Delete{Bucket: b.BucketRef, Key: v.Key}}
			copy(command.ID.Nonce[:], v.Key)
			deletes = append(deletes, command)
		}
		if err := errors.Join(c.Move(t.Context(), catalog.Head{}, head), c.Load(t.Context(), head, records)); err != nil {
			t.Fatal(err)
		}
		e, _, err := c.NewJudge(head).Decide(t.Context(), deletes)
		most := slices.Max(slices.Collect(maps.Values(kv.bytes)))
		if err != nil || e.Totals.Objects != -objects || most > objects*recordSize/4 {
			t.Errorf("%d objects were deleted, with %d bytes read at once: %v", -e.Totals.Objects, most, err)
		}
	})
}
