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

// largestRead notes the most bytes that one Get has returned.
type largestRead struct {
	*memkv.KV
	bytes int
}

func (kv *largestRead) Get(ctx context.Context, keys ...string) ([][]byte, int64, error) {
	values, revision, err := kv.KV.Get(ctx, keys...)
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
	e := catalog.Entry{Number: 1}
	for i := range objects {
		v := object.Version{Key: fmt.Sprint(i), Attributes: object.Attributes{ACL: strings.Repeat("-", recordSize)}}
		records = append(records, catalog.VersionRecord(b.Name, v))
		command := catalog.Command{Op: catalog.Delete{Bucket: b.BucketRef, Key: v.Key}}
		copy(command.ID.Nonce[:], v.Key)
		e.Commands = append(e.Commands, command)
	}
	if err := errors.Join(c.Move(t.Context(), catalog.Head{}, head), c.Load(t.Context(), head, records)); err != nil {
		t.Fatal(err)
	}
	applied, err := c.Apply(t.Context(), head, []catalog.Entry{e})
	if err != nil || applied.Head.Objects != -objects || kv.bytes > objects*recordSize/4 {
		t.Errorf("%d objects were deleted, with %d bytes read at once: %v", -applied.Head.Objects, kv.bytes, err)
	}
}
