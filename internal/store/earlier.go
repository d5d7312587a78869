package store

// A Complete, a copy and a rename name bytes that earlier requests have stored. If the bucket has lost those since,
// the commit would be acknowledged without them, and the version that it replaced would be collected.
// So all three look for them. See journal/bugs/restore-under-running-members.md.
//
// Bytes may also be missing because they were released and collected after their record was read. So the
// record is read again, and if it no longer names them, the log judges the commit as it would have.

import (
	"context"
	"fmt"
	"slices"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// commitBesideLook commits op if look finds its bytes in the bucket. To save a trip, it may stage op while look runs.
func (w *Write) commitBesideLook(ctx context.Context, op catalog.Op, mayStage bool, look func(context.Context) error) (catalog.Result, error) {
	if !mayStage {
		return w.commitAfterLook(ctx, op, look)
	}
	if err := w.checkDate(ctx, op); err != nil {
		return catalog.Result{}, err
	}
	c := &commit{Write: w, bytes: w.store.log.NewBytesCheck(look)}
	return c.beside(ctx, op, inBackground(ctx, look))
}

// commitAfterLook is commitBesideLook for an op that cannot be staged.
func (w *Write) commitAfterLook(ctx context.Context, op catalog.Op, look func(context.Context) error) (catalog.Result, error) {
	if err := w.checkDate(ctx, op); err != nil {
		return catalog.Result{}, err
	}
	c := &commit{Write: w, bytes: w.store.log.NewBytesCheck(look)}
	if err := look(ctx); err != nil {
		return catalog.Result{}, err
	}
	return c.plainlyOne(ctx, op)
}

func (w *Write) commitBesideSource(ctx context.Context, op catalog.Copy) (catalog.Result, error) {
	found, err := w.store.catalog.Lookup(ctx, op.Source.From, op.Source.FromKey)
	if err := unlessRefusal(err); err != nil {
		return catalog.Result{}, err
	}
	anyBytes := found.Version != nil && len(found.Version.Blobs) > 0
	return w.commitBesideLook(ctx, op, anyBytes, func(ctx context.Context) error { return w.store.checkSource(ctx, op.Source) })
}

// checkParts fails if the bucket has lost one of the blobs that an upload is to be completed with.
func (s *Store) checkParts(ctx context.Context, b object.BucketRef, key, id string, blobs []stripe.Blob) error {
	gone, err := s.log.Lacking(ctx, blobs)
	if err != nil || len(gone) == 0 {
		return err
	}
	_, now, _, err := s.partsAndLoan(ctx, b, key, id)
	for _, p := range now {
		if slices.ContainsFunc(p.Loan, func(b stripe.Blob) bool { return slices.Contains(gone, b) }) {
			return fmt.Errorf("%w: the bucket has lost bytes of the source", object.ErrUnavailable)
		}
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
	if err == nil && object.SameBytes(now.Version, found.Version) {
		return fmt.Errorf("%w: the bucket has lost bytes of the source", object.ErrUnavailable)
	}
	return unlessRefusal(err)
}

// unlessRefusal drops an error that is a refusal, because the log will judge the commit and refuse it itself.
func unlessRefusal(err error) error {
	if isRefusal(err) {
		return nil
	}
	return err
}
