package checkpoint

// This file finds out what a checkpoint has lost.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
)

const (
	// keysPerListing leaves room in a page for other keys between those that are looked for.
	keysPerListing   = 800
	parallelRequests = 16
)

// Missing returns, in order, the keys of the parts, the draft and their copies that the bucket does not list.
// It knows where each page of the listing begins, so it asks for many at once.
func (m Manifest) Missing(ctx context.Context, bucket backing.Bucket) ([]string, error) {
	if !m.Exists() {
		return nil, nil
	}
	keys := BothCopies(m.Folder + draftName)
	for _, part := range m.Parts() {
		keys = append(keys, BothCopies(part.Key)...)
	}
	slices.Sort(keys)
	listed := make([]bool, len(keys))
	listings, ctx := errgroup.WithContext(ctx)
	listings.SetLimit(parallelRequests)
	salvaged, _ := slices.BinarySearch(keys, SalvagePrefix)
	for _, run := range []struct {
		prefix   string
		from, to int
	}{{PartPrefix, 0, salvaged}, {SalvagePrefix, salvaged, len(keys)}} {
		for from := run.from; from < run.to; from += keysPerListing {
			to := min(from+keysPerListing, run.to)
			listings.Go(func() error { return tick(ctx, bucket, run.prefix, keys[from:to], listed[from:to]) })
		}
	}
	if err := listings.Wait(); err != nil {
		return nil, err
	}
	var missing []string
	for i, key := range keys {
		if !listed[i] {
			missing = append(missing, key)
		}
	}
	return missing, nil
}

// tick sets listed for those of the sorted keys that the bucket lists.
func tick(ctx context.Context, bucket backing.Bucket, prefix string, keys []string, listed []bool) error {
	beyond := errors.New("the listing has passed the last key")
	err := backing.Walk(ctx, bucket, prefix, keys[0][:len(keys[0])-1], func(e backing.Entry) error {
		if i, found := slices.BinarySearch(keys, e.Key); found {
			listed[i] = true
		}
		if e.Key >= keys[len(keys)-1] {
			return beyond
		}
		return nil
	})
	if errors.Is(err, beyond) {
		return nil
	}
	return err
}

// CheckWhole returns ErrIncomplete if a part has lost both its copies. Only reading shows damage,
// and a rebuild does not wait for all parts to be read. So it reads only the newest few, which are all of a small store.
// They are no more than one whole part, since a rebuild that is interrupted reads them again.
func (m Manifest) CheckWhole(ctx context.Context, bucket backing.Bucket) error {
	missing, err := m.Missing(ctx, bucket)
	if err != nil {
		return err
	}
	for i := 1; i < len(missing); i++ {
		if key := missing[i-1]; missing[i] == key+CopySuffix && !strings.HasSuffix(key, draftName) {
			return fmt.Errorf("%w: %s is missing, and %s is missing", ErrIncomplete, key, missing[i])
		}
	}
	parts := m.Parts()
	first := len(parts)
	for size := 0; first > max(0, len(parts)-parallelRequests) && size+parts[first-1].Size <= PartSize; first-- {
		size += parts[first-1].Size
	}
	return readAll(ctx, bucket, parts[first:])
}

func readAll(ctx context.Context, bucket backing.Bucket, parts []Object) error {
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(parallelRequests)
	for _, part := range parts {
		reads.Go(func() error {
			_, err := part.Read(ctx, bucket)
			return err
		})
	}
	return reads.Wait()
}

// Verify reads a whole table, and returns ErrIncomplete if a part of it has no sound copy.
func (t Table) Verify(ctx context.Context, bucket backing.Bucket) error {
	return readAll(ctx, bucket, Manifest{Tables: []Table{t}}.Parts())
}

// Drafts returns the folders under prefix that have a draft, oldest first, from a checkpoint's number on.
func Drafts(ctx context.Context, bucket backing.Bucket, prefix string, from uint64) (folders []string, err error) {
	err = backing.Walk(ctx, bucket, prefix, numbered(prefix, from), func(e backing.Entry) error {
		if folder, _, ok := FolderOf(e.Key); ok && strings.HasPrefix(e.Key, folder+draftName) {
			folders = append(folders, folder)
		}
		return nil
	})
	return slices.Compact(folders), err
}

// Reusable returns those tables of the base that have both copies of every part. It fails if bucket is not the caller's.
func (r Request) Reusable(ctx context.Context, bucket backing.Bucket) ([]Table, error) {
	if _, err := bucket.Head(ctx, r.Token, backing.AnyEncryption); err != nil {
		return nil, fmt.Errorf("this member does not find %s, which a gateway has just stored: %w", r.Token, err)
	}
	if r.Base == "" {
		return nil, nil
	}
	base, err := InFolder(ctx, bucket, r.Base)
	if err != nil {
		return nil, err
	}
	whole, err := base.WholeTables(ctx, bucket)
	return slices.DeleteFunc(whole, func(t Table) bool { return slices.Contains(r.Damaged, t.Hash) }), err
}

// WholeTables returns those tables that have both copies of every part.
func (m Manifest) WholeTables(ctx context.Context, bucket backing.Bucket) ([]Table, error) {
	missing, err := m.Missing(ctx, bucket)
	return slices.DeleteFunc(slices.Clone(m.Tables), func(t Table) bool {
		i, _ := slices.BinarySearch(missing, t.Prefix)
		return i < len(missing) && strings.HasPrefix(missing[i], t.Prefix)
	}), err
}
