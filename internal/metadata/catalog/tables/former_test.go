package tables_test

import (
	"archive/zip"
	"io/fs"
	"testing"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/catalog/tables"
	"mayfly/internal/metadata/commitlog/history"
)

// The members compare that catalog with their notes before they rebuild.
func TestACheckpointOfFormatSevenNamesTheCatalogThatSavedIt(t *testing.T) {
	ctx, bucket := t.Context(), backingtest.New()
	fixture, err := zip.OpenReader("../../../../test/testdata/bucket-b4d63ebe.zip")
	must(t, err)
	defer fixture.Close()
	for _, file := range fixture.File {
		data, err := fs.ReadFile(fixture, file.Name)
		must(t, err)
		must(t, bucket.Put(ctx, file.Name, backing.AnyEncryption, data))
	}
	m, err := history.NewestCheckpoint(ctx, bucket)
	must(t, err)
	if head, err := tables.SaverOf(ctx, bucket, m); err != nil || !head.Ready || head.Epoch != 1 || head.Position != m.Position {
		t.Errorf("its saver is %+v: %v", head, err)
	}
}
