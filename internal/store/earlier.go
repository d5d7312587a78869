package store

// A Complete and a copy name bytes that earlier requests have stored. If the bucket has lost those since,
// the commit would be acknowledged without them, and the version that it replaced would be collected.
// So both look first. See journal/bugs/restore-under-running-members.md.
//
// Bytes may also be missing because they were released and collected after their record was read. So the
// record is read again, and if it no longer names them, the log judges the commit as it would have.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
)

// checkParts fails if the bucket has lost one of the parts. It leaves out those that are
// unconfirmed: the log refuses them unless someone has just seen their segments (part.go).
func (s *Store) checkParts(ctx context.Context, b object.BucketRef, key, id string, parts []object.Part) error {
	gone, err := s.log.Lacking(ctx, catalog.BlobsOf(slices.DeleteFunc(slices.Clone(parts), unconfirmed)...))
	if err != nil || len(gone) == 0 {
		return err
	}
	_, now, err := s.partRecords(ctx, b, key, id, 0, object.MaxParts)
	for _, p := range now {
		if slices.Contains(gone, p.Blob) {
			return fmt.Errorf("%w: the bucket has lost bytes of part %d", object.ErrUnavailable, p.Number)
		}
	}
	return unlessRefusal(err)
}

// checkSource fails if the bucket has lost bytes of the version that would be copied.
func (s *Store) checkSource(ctx context.Context, from object.Copy) error {
	found, err := s.catalog.Lookup(ctx, from.From, from.FromKey)
	if err != nil || found.Version == nil {
		return unlessRefusal(err)
	}
	gone, err := s.log.Lacking(ctx, found.Version.Blobs)
	if err != nil || len(gone) == 0 {
		return err
	}
	now, err := s.catalog.Lookup(ctx, from.From, from.FromKey)
	if err == nil && now.Version != nil && now.Version.Content == found.Version.Content {
		return fmt.Errorf("%w: the bucket has lost bytes of the source", object.ErrUnavailable)
	}
	return unlessRefusal(err)
}

// unlessRefusal leaves a refusal to the log.
func unlessRefusal(err error) error {
	if _, refused := errors.AsType[object.Refusal](err); refused {
		return nil
	}
	return err
}
