package catalog_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/object"
)

// largestRead notes the most bytes that one read has returned.
type largestRead struct {
	*memkv.KV
	bytes int
}

func (kv *largestRead) Peek(ctx context.Context, keys ...string) ([][]byte, int64, error) {
	values, revision, err := kv.KV.Peek(ctx, keys...)
	size := 0
	for _, value := range values {
		size += len(value)
	}
	kv.bytes = max(kv.bytes, size)
	return values, revision, err
}

func TestWhatIsReadAtOnceDoesNotGrowWithTheEntries(t *testing.T) {
	const objects, recordSize = 1000, 10 << 10
	kv := &largestRead{KV: memkv.New()}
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
	if err != nil || e.Totals.Objects != -objects || kv.bytes > objects*recordSize/4 {
		t.Errorf("%d objects were deleted, with %d bytes read at once: %v", -e.Totals.Objects, kv.bytes, err)
	}
}
