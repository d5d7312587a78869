package tables

// This file turns tables into a checkpoint.

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/sstable"
	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/checkpoint"
)

// parallelUploads is how many tables are in memory, on their way to the bucket.
const parallelUploads = 4

func isTable(name string) bool { return strings.HasSuffix(name, ".sst") }

// Save stores the tables in the bucket, as they are after the last batch, or a later one. Those
// whose hash is among stored are only named. It returns a manifest that is yet to be written.
func (t *Tables) Save(ctx context.Context, bucket backing.Bucket, stored []checkpoint.Table) (m checkpoint.Manifest, err error) {
	frozen, names, err := t.freeze()
	defer os.RemoveAll(frozen)
	if err != nil {
		return m, err
	}
	head, err := t.headOf(frozen)
	if err != nil {
		return m, err
	}
	return t.saveFrozen(ctx, bucket, checkpoint.New(checkpoint.PartPrefix, head.Position), frozen, names, stored)
}

// saveFrozen returns the new manifest m with the files that freeze has named.
func (t *Tables) saveFrozen(ctx context.Context, bucket backing.Bucket, m checkpoint.Manifest, frozen string, names []string, stored []checkpoint.Table) (_ checkpoint.Manifest, err error) {
	for _, name := range names {
		if !isTable(name) && !strings.HasPrefix(name, "OPTIONS") {
			if m.Files[name], err = t.readSound(filepath.Join(frozen, name)); err != nil {
				return m, err
			}
		}
	}
	m.Tables, err = t.upload(ctx, bucket, m.Folder, frozen, slices.DeleteFunc(names, func(name string) bool { return !isTable(name) }), stored)
	return m, err
}

// upload stores the named tables of the directory frozen in the bucket, but for those whose hash is among stored.
func (t *Tables) upload(ctx context.Context, bucket backing.Bucket, folder, frozen string, names []string, stored []checkpoint.Table) ([]checkpoint.Table, error) {
	byHash := map[string]checkpoint.Table{}
	for _, table := range stored {
		byHash[table.Hash] = table
	}
	hashes := map[string]string{} // which spare reading the tables that have not changed
	for _, table := range *t.saved.Load() {
		hashes[table.Name] = table.Hash
	}
	tables := make([]checkpoint.Table, len(names))
	uploads, ctx := errgroup.WithContext(ctx)
	uploads.SetLimit(parallelUploads)
	for i, name := range names {
		uploads.Go(func() (err error) {
			table, found := byHash[hashes[name]]
			if !found && ctx.Err() == nil {
				data, err := t.readSound(filepath.Join(frozen, name))
				if err != nil {
					return err
				}
				if table, found = byHash[checkpoint.HashOf(data)]; !found {
					if table, err = checkpoint.Upload(ctx, bucket, folder, name, data); err != nil {
						return err
					}
				}
			}
			table.Name = name
			tables[i] = table
			return ctx.Err()
		})
	}
	if err := uploads.Wait(); err != nil {
		return nil, err
	}
	t.saved.Store(&tables)
	return tables, nil
}

// freeze links the files, as they are after the last batch or a later one, into a new directory, which the caller removes.
func (t *Tables) freeze() (dir string, names []string, err error) {
	dir = t.dir + ".frozen-" + rand.Text()
	err = t.use(func() error {
		if err := t.flush(); err != nil {
			return err
		}
		return errors.Join(t.db.Checkpoint(dir), t.Err())
	})
	if err == nil {
		names, err = t.files.List(dir)
	}
	if err != nil && !isFull(err) {
		t.fail(err) // nothing else reads Pebble's manifest back, so its damage shows only here
	}
	slices.Sort(names)
	return dir, names, err
}

// headOf reads the head from the frozen files themselves, since batches were being applied meanwhile.
func (t *Tables) headOf(frozen string) (head catalog.Head, err error) {
	o := t.options()
	o.ReadOnly = true
	o.DisableTableStats = true
	o.CacheSize = 1 << 20
	db, err := pebble.Open(frozen, o)
	if err != nil {
		t.failUnlessFetching(err)
		return head, err
	}
	defer db.Close()
	head, err = headIn(db)
	if err == nil && !head.Ready {
		err = catalog.ErrNotReady
	}
	return head, err
}

func headIn(db *pebble.DB) (catalog.Head, error) {
	record, closer, err := db.Get([]byte(catalog.HeadKey))
	if err != nil {
		return catalog.Head{}, err
	}
	defer closer.Close()
	return catalog.ParseSavedHead(record)
}

// readSound returns a file that is to leave this member, and fails the tables if it is damaged. Otherwise a block
// that nobody reads would reach the checkpoint, and every member as they restart in turn.
func (t *Tables) readSound(path string) ([]byte, error) {
	data, err := t.readFile(path)
	switch {
	case err != nil:
	case isTable(path):
		err = t.checkTable(data)
	case strings.HasPrefix(filepath.Base(path), "MANIFEST"):
		err = checkManifest(data)
	}
	if err != nil {
		t.failUnlessFetching(err)
		return nil, fmt.Errorf("%s: %w", filepath.Base(path), err)
	}
	return data, nil
}

func (t *Tables) readFile(path string) ([]byte, error) {
	file, err := t.files.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, info.Size())
	_, err = io.ReadFull(io.NewSectionReader(file, 0, info.Size()), data)
	return data, err
}

func (t *Tables) checkTable(data []byte) error {
	options := t.options()
	options.EnsureDefaults()
	table, err := sstable.NewMemReader(data, options.MakeReaderOptions())
	if err != nil {
		return err
	}
	return errors.Join(table.ValidateBlockChecksums(), table.Close())
}

func checkManifest(data []byte) error {
	for records := record.NewReader(bytes.NewReader(data), 0); ; {
		next, err := records.Next()
		if err == io.EOF {
			return nil
		}
		if err == nil {
			_, err = io.Copy(io.Discard, next)
		}
		if err != nil {
			return err
		}
	}
}

// CheckDir fails unless tables can be frozen under dir, which is new. Without hard links, Pebble would copy them all for each
// checkpoint, and could not copy those that have yet to be downloaded.
func CheckDir(dir string) error {
	file, link := filepath.Join(dir, "link-test"), filepath.Join(dir, "link-test.2")
	defer os.Remove(file)
	defer os.Remove(link)
	if err := os.WriteFile(file, nil, 0o600); err != nil {
		return err
	}
	if err := os.Link(file, link); err != nil {
		return fmt.Errorf("the catalog's directory must be on a file system with hard links, such as ext4 or XFS: %w", err)
	}
	return nil
}
