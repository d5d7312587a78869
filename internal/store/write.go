package store

import (
	"cmp"
	"context"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
)

// Put writes an object, if c holds of the key when the write is committed.
func (w *Write) Put(ctx context.Context, b object.BucketRef, key string, a object.Attributes, c object.Condition, body Body) (object.Version, error) {
	if v, made := w.MadeEarlier(key); made {
		return v, body.discard()
	}
	if err := w.checkDate(ctx, catalog.Put{Bucket: b, Version: object.Version{Key: key}}); err != nil {
		return object.Version{}, err
	}
	began, err := w.tryPut(ctx, b, key, c)
	if err == nil {
		err = w.store.tryQuotaForBody(ctx, catalog.TryQuota{Bucket: b, Key: key, Size: body.Size})
	}
	if err != nil {
		return object.Version{}, err
	}

	if len(c.Match) > 0 || len(c.NoneMatch) > 0 {
		body.mayCommit = func(ctx context.Context) error { return w.store.recheck(ctx, b, key, c) }
	}
	content := newContent(ctx)
	defer w.store.inUse.hold(content)()
	in, err := w.receive(ctx, object.Part{Blob: w.store.tier.NewBlob(content, body.Size)}, body)
	if err != nil {
		return object.Version{}, err
	}
	v := object.Version{Key: key, Size: in.Size, Digest: in.Digest, Attributes: a, Content: content, Blobs: catalog.BlobsOf(in.Part), Inline: in.Inline}
	result, err := in.commit(ctx, catalog.Put{Bucket: b, Version: v, If: c, Began: began})
	v.Modified = result.Modified
	return v, err
}

// tryPut checks the bucket and the condition before the body is read, so that no upload is made in vain. The commit
// checks both again. It returns the number of the last entry that the log has applied.
func (w *Write) tryPut(ctx context.Context, b object.BucketRef, key string, c object.Condition) (position uint64, _ error) {
	if read := w.bucketRead.Load(); read != nil && read.bucket == b && len(c.Match) == 0 && len(c.NoneMatch) == 0 {
		return read.position, nil
	}
	found, err := w.store.catalog.Lookup(ctx, b, key)
	if err == nil {
		err = c.Check(found.Version)
	}
	return found.Entry, err
}

// recheck fails if a condition has stopped holding. A write may be refused for that as long as some of its bytes have not
// been sent, since its intent cannot take effect without them. A catalog that is slow to answer decides nothing.
func (s *Store) recheck(ctx context.Context, b object.BucketRef, key string, c object.Condition) error {
	const patience = 250 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	found, err := s.catalog.Lookup(ctx, b, key)
	if err != nil {
		return nil
	}
	return c.Check(found.Version)
}

// Copy makes key share another key's bytes, in one step. Of the new version it
// returns the key, size, time and digest.
func (w *Write) Copy(ctx context.Context, b object.BucketRef, key string, c object.Condition, from object.Copy) (object.Version, error) {
	if v, made := w.MadeEarlier(key); made {
		return v, nil
	}
	result, err := w.commitBesideSource(ctx, catalog.Copy{Bucket: b, Key: key, If: c, Source: from})
	if err != nil {
		return object.Version{}, err
	}
	return object.Version{Key: key, Size: result.Copied.Size, Modified: result.Modified, Digest: result.Copied.Digest}, nil
}

// Rename moves a version to another key, in one step.
func (w *Write) Rename(ctx context.Context, b object.BucketRef, order object.Rename) error {
	source := object.Copy{From: b, FromKey: order.From}
	_, err := w.commitAfterLook(ctx, catalog.Rename{Bucket: b, Rename: order}, func(ctx context.Context) error { return w.store.checkSource(ctx, source) })
	return err
}

// SetObject changes the tags or ACL of a key's version, if c holds of it.
func (w *Write) SetObject(ctx context.Context, b object.BucketRef, key string, c object.Condition, settings object.Settings) error {
	op := catalog.SetObject{Bucket: b, Key: key, Settings: settings, If: c}
	if w.store.catalog.Full(ctx) {
		now, err := w.store.Head(ctx, b, key)
		op.NoLarger = err == nil && catalog.Fits(settings, object.Settings{ACL: &now.ACL, Tags: &now.Tags})
	}
	return w.commit(ctx, op)
}

// Delete removes a key. An absent key counts as deleted, whatever the condition.
func (w *Write) Delete(ctx context.Context, b object.BucketRef, key string, c object.Condition) error {
	return w.commit(ctx, catalog.Delete{Bucket: b, Key: key, If: c})
}

// DeleteMany deletes each key by itself, and returns an error, or nil, for each.
func (w *Write) DeleteMany(ctx context.Context, b object.BucketRef, deletions []object.Deletion) ([]error, error) {
	ops := make([]catalog.Op, len(deletions))
	for i, d := range deletions {
		ops[i] = catalog.Delete{Bucket: b, Key: d.Key, If: d.If}
	}
	ops, err := w.withoutRepeats(ctx, ops)
	if err != nil {
		return nil, err
	}
	errs := make([]error, len(ops))
	refused := 0
	for i, d := range deletions {
		if d.Refusal != nil && ops[i] != nil { // unless an earlier try has deleted it
			errs[i] = d.Refusal
			ops[i] = nil
			refused++
		}
	}
	results, err := w.commitAll(ctx, ops)
	if err != nil {
		return nil, err
	}
	var gone []error
	for i, r := range results {
		errs[i] = cmp.Or(errs[i], r.Err())
		if r.Refusal == object.ErrNoSuchBucket || r.Refusal == object.ErrBucketReplaced {
			gone = append(gone, r.Err())
		}
	}
	if len(gone) > 0 && len(gone)+refused == len(errs) {
		return nil, gone[0]
	}
	return errs, nil
}
