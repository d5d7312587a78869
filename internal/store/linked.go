package store

// The log does not know what a linked bucket holds. But it does record who asked for each change there, and when. So it
// can tell, as for any other write, whether the client has given the change up. linked/order.go does the rest.

import (
	"cmp"
	"context"
	"slices"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/object"
)

// ExpectLinked refuses a change of those names if a later request has superseded it. Call it before the body is read.
func (w *Write) ExpectLinked(ctx context.Context, names []string) error {
	return w.checkDate(ctx, changesOf(names)...)
}

// AdmitLinked fails if a later attempt at the same call has been recorded.
func (w *Write) AdmitLinked(ctx context.Context) error {
	superseded, err := w.store.catalog.Superseded(ctx, w.currentOrigin())
	if superseded {
		return object.ErrSuperseded
	}
	return err
}

// RecordLinked logs the attempt's number and the date of a change's request. ExpectLinked and AdmitLinked then refuse
// earlier requests. Its fence overtakes no other write, because linked changes are ordered by their locks.
func (w *Write) RecordLinked(ctx context.Context, names []string) error {
	ops := changesOf(names)
	if err := w.checkDate(ctx, ops...); err != nil {
		return err
	}
	commands, position, err := w.commandsFor(ctx, ops)
	if err != nil {
		return err
	}
	results, err := w.store.log.CommitFenced(ctx, &catalog.Fence{Wanted: position, Origin: w.currentOrigin()}, commitlog.BytesCheck{}, commands)
	for _, result := range results {
		err = cmp.Or(err, result.Err())
	}
	return err
}

func changesOf(names []string) (ops []catalog.Op) {
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		ops = append(ops, catalog.ChangeLinked{Name: name})
	}
	return ops
}

// SetLinkedSource is catalog.SetLinkedSource.
func (s *Store) SetLinkedSource(ctx context.Context, upload, etag string) error {
	_, err := s.log.Commit(ctx, catalog.SetLinkedSource{Upload: upload, ETag: etag})
	return err
}

// ReplaceNote is catalog.ReplaceNote.
func (s *Store) ReplaceNote(ctx context.Context, name, old, text string) error {
	_, err := s.log.Commit(ctx, catalog.ReplaceNote{Name: name, Old: old, New: text})
	return err
}

// LinkedSource returns the ETag that an upload's key must still have when it is completed, or "".
func (s *Store) LinkedSource(ctx context.Context, upload string) (string, error) {
	return s.catalog.LinkedSource(ctx, upload)
}

// Notes is catalog.Notes.
func (s *Store) Notes(ctx context.Context, names ...string) (map[string]string, error) {
	return s.catalog.Notes(ctx, names...)
}

// SetNotes is SetLinkedSource for several names, in one trip to the log.
func (s *Store) SetNotes(ctx context.Context, notes map[string]string) error {
	if len(notes) == 0 {
		return nil
	}
	var ops []catalog.Op
	for name, text := range notes {
		ops = append(ops, catalog.SetLinkedSource{Upload: name, ETag: text})
	}
	results, err := s.log.CommitAll(ctx, ops)
	for _, result := range results {
		err = cmp.Or(err, result.Err())
	}
	return err
}

// IsLinked reports whether some gateway has reserved a name for a linked bucket.
func (s *Store) IsLinked(ctx context.Context, name string) (bool, error) {
	return s.catalog.IsLinked(ctx, name)
}
