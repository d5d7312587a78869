package tables

// This file makes a checkpoint of records that are not in tables, such as those of a migration or a salvage.

import (
	"context"
	"errors"
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/checkpoint"
)

// A built table is an eighth as large as all before it, within these bounds. So one that is lost takes only a share of a small store.
const leastBuiltTable = 64 << 10

// Build stores records as the tables of m, which has none yet. It uses no disk, and memory for a few tables.
func Build(ctx context.Context, bucket backing.Bucket, m *checkpoint.Manifest, records catalog.Records) error {
	b := builder{fs: vfs.NewMem(), options: baseOptions()}
	b.options.FS = b.fs
	b.options.CacheSize = 1 << 20
	b.options.DisableAutomaticCompactions = true
	b.options.DisableTableStats = true
	b.options.EventListener = &pebble.EventListener{TableIngested: func(info pebble.TableIngestInfo) {
		for _, table := range info.Tables {
			b.lastName = table.FileNum.String() + ".sst"
		}
	}}
	var err error
	if b.db, err = pebble.Open("", b.options); err != nil {
		return err
	}
	uploads, ctx := errgroup.WithContext(ctx)
	uploads.SetLimit(2 * parallelUploads)
	var tables []*checkpoint.Table
	err = b.cut(ctx, records, func(name string, data []byte) {
		table := new(checkpoint.Table)
		tables = append(tables, table)
		uploads.Go(func() (err error) {
			*table, err = checkpoint.Upload(ctx, bucket, m.Folder, name, data)
			return err
		})
	})
	if err := errors.Join(uploads.Wait(), err, b.db.Close()); err != nil {
		return err
	}
	for _, table := range tables {
		m.Tables = append(m.Tables, *table)
	}
	return b.smallFiles(m.Files)
}

// builder gives its tables to a Pebble in memory, whose only job is to write the manifest that names them.
type builder struct {
	fs       *vfs.MemFS
	options  *pebble.Options
	db       *pebble.DB
	lastName string // that Pebble gave a table
}

func newTableWriter(to *objstorage.MemObj) *sstable.Writer {
	options := baseOptions()
	options.EnsureDefaults()
	return sstable.NewWriter(to, options.MakeWriterOptions(len(options.Levels)-1, format.MaxTableFormat()))
}

// cut divides records into tables.
func (b *builder) cut(ctx context.Context, records catalog.Records, emit func(name string, data []byte)) error {
	var file *objstorage.MemObj
	var table *sstable.Writer
	var written uint64
	finish := func() error {
		err := table.Close()
		table = nil
		if err == nil {
			err = b.ingest(file.Data())
		}
		if err == nil {
			written += uint64(file.Size())
			emit(b.lastName, file.Data())
		}
		return errors.Join(err, ctx.Err())
	}
	err := records(ctx, func(p catalog.Pair) error {
		if table == nil {
			file = &objstorage.MemObj{}
			table = newTableWriter(file)
		}
		if err := table.Set([]byte(p.Key), p.Value); err != nil || table.Raw().EstimatedSize() < min(max(written/8, leastBuiltTable), tableSize) {
			return err
		}
		return finish()
	})
	switch {
	case table == nil:
		return err
	case err != nil:
		return errors.Join(err, table.Close())
	}
	return finish()
}

// ingest empties the file afterwards. Pebble never reads it again, since no later table overlaps it.
func (b *builder) ingest(data []byte) error {
	if err := writeFile(b.fs, "next", data); err != nil {
		return err
	}
	if err := b.db.Ingest(context.Background(), []string{"next"}); err != nil {
		return err
	}
	return writeFile(b.fs, b.lastName, nil)
}

func (b *builder) smallFiles(files map[string][]byte) error {
	names, err := b.fs.List("")
	if err != nil {
		return err
	}
	for _, name := range names {
		if !strings.HasPrefix(name, "MANIFEST") && !strings.HasPrefix(name, "marker.") {
			continue
		}
		file, err := b.fs.Open(name)
		if err != nil {
			return err
		}
		files[name], err = io.ReadAll(file)
		if err := errors.Join(err, file.Close()); err != nil {
			return err
		}
	}
	return nil
}
