package tables_test

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/tables"
	"mayfly/internal/metadata/commitlog/checkpoint"
)

// silent answers no read.
type silent struct{ backing.Bucket }

func (silent) Get(ctx context.Context, _ string) ([]byte, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestACheckpointThatNeedsACompactionOpensWithoutTheBucket(t *testing.T) {
	bucket, m := built(t)
	layers, err := tables.NewScratch(t.Context(), bucket, m)
	must(t, err)
	defer layers.Close()
	for range 8 {
		must(t, layers.Write(t.Context(), catalog.Batch{Writes: []catalog.Pair{{Key: key(0)}, {Key: key(builtRecords)}}}))
		m, err = layers.SaveAs(t.Context(), bucket, checkpoint.New(checkpoint.PartPrefix, m.Position), m.Tables)
		must(t, err)
	}
	for range 30 {
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		opened, err := tables.OpenCheckpoint(ctx, filepath.Join(t.TempDir(), "tables"), silent{bucket}, m)
		must(t, err)
		must(t, ctx.Err())
		opened.Close()
	}
}
