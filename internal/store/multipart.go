package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// CreateUpload opens a multipart upload, and returns its id.
func (w *Write) CreateUpload(ctx context.Context, b object.BucketRef, u object.Upload) (string, error) {
	return w.CreateMarkedUpload(ctx, b, u, "")
}

// CreateMarkedUpload is CreateUpload for an id that ends in a mark, such as object.EarlyMark.
func (w *Write) CreateMarkedUpload(ctx context.Context, b object.BucketRef, u object.Upload, mark string) (string, error) {
	if w.earlier != nil {
		return w.earlier.Made, nil
	}
	if err := w.store.tryQuota(ctx, catalog.TryQuota{Bucket: b, Key: u.Key}); err != nil { // or all its parts would be sent in vain
		return "", err
	}
	u.Initiated = w.store.now()
	u.Born = born(u.Initiated)
	u.ID = object.NewUploadID(u.Initiated, newContent(ctx)) + mark
	return u.ID, w.commit(ctx, catalog.CreateUpload{Bucket: b, Upload: u})
}

// findUpload returns an open upload, and a snapshot from which to read its parts.
func (s *Store) findUpload(ctx context.Context, b object.BucketRef, key, id string) (object.Upload, *catalog.Snapshot, error) {
	if err := s.logPromised(ctx, b, key, id); err != nil {
		return object.Upload{}, nil, err
	}
	return s.catalog.Upload(ctx, b, key, id)
}

// Upload returns an open upload.
func (s *Store) Upload(ctx context.Context, b object.BucketRef, key, id string) (object.Upload, error) {
	u, _, err := s.findUpload(ctx, b, key, id)
	return u, err
}

// Uploads returns a page of a bucket's open uploads.
func (s *Store) Uploads(ctx context.Context, b object.BucketRef, q object.Query) (object.Page[object.Upload], error) {
	return s.catalog.ListUploads(ctx, b, q)
}

// Complete makes the chosen parts the key's version; finish computes its digest.
// Repeating it gives the same version, for as long as the key holds it.
// After object.ErrLoanRemains, call Repay and then Complete again.
func (w *Write) Complete(ctx context.Context, b object.BucketRef, key, id string, chosen []object.ChosenPart, c object.Condition,
	finish func(object.Upload, []object.Part) (object.Digest, error)) (object.Version, error) {

	if v, made := w.MadeEarlier(key); made {
		v.Parts = make([]object.Part, len(chosen))
		return v, nil
	}
	content, wellFormed := object.UploadContent(id)
	if !wellFormed {
		return object.Version{}, object.ErrNoSuchUpload
	}
	var refused []object.Part
	for range maxRereads {
		u, records, position, err := w.store.partsAndLoan(ctx, b, key, id)
		if errors.Is(err, object.ErrNoSuchUpload) {
			return w.completed(ctx, b, key, content, chosen)
		}
		if err != nil {
			return object.Version{}, err
		}
		w.noteRead(b, position)
		loan, uploaded := object.SplitLoan(records)
		parts, err := pick(uploaded, chosen)
		if err != nil {
			return object.Version{}, err
		}
		if slices.EqualFunc(parts, refused, sameAttempt) {
			return object.Version{}, object.ErrInvalidPart
		}
		v, err := w.completeFrom(ctx, b, key, u, parts, loan, c, finish)
		if !errors.Is(err, object.ErrInvalidPart) {
			return v, err
		}
		// The log refuses attempts that have been replaced since we read them, even by the same bytes.
		refused = parts
	}
	return object.Version{}, fmt.Errorf("%w: the parts keep being sent again", object.ErrUnavailable)
}

const maxRereads = 8

func sameAttempt(a, b object.Part) bool {
	return a.Blob == b.Blob && a.Borrowed == b.Borrowed && a.Offset == b.Offset && a.Size == b.Size
}

// completeFrom commits a version that is made of these very attempts at its parts. The loan may be nil.
func (w *Write) completeFrom(ctx context.Context, b object.BucketRef, key string, u object.Upload, parts []object.Part, loan *object.Part, c object.Condition,
	finish func(object.Upload, []object.Part) (object.Digest, error)) (_ object.Version, err error) {

	id := u.ID
	content, _ := object.UploadContent(id)
	v := object.Version{
		Key: key, Modified: u.Initiated, Attributes: u.Attributes, Parts: parts, PartMD5s: object.MD5sOf(parts),
		Content: content, Blobs: catalog.BlobsOf(parts...), Inline: parts[0].Inline,
	}
	var ranges []object.CopiedRange
	for _, p := range parts {
		v.Size += p.Size
		ranges = append(ranges, p.Copied)
	}
	if err := object.CheckCopiedRanges(ranges); err != nil {
		return object.Version{}, err
	}
	for i := range parts {
		if parts[i].Borrowed && loan != nil {
			parts[i].Loan = loan.Loan // for finish
		}
	}
	v.Digest, err = finish(u, parts)
	if err != nil {
		return object.Version{}, err
	}
	c, err = requireSource(c, u, parts)
	if err != nil {
		return object.Version{}, err
	}
	if err := w.store.checkCondition(ctx, b, key, id, c); err != nil {
		return object.Version{}, err
	}
	if loan != nil {
		v.Upload = content
		v.Content = loan.Loan[0].Content
		if v.Blobs = blobsWithLoan(u, parts, loan); v.Blobs == nil {
			return object.Version{}, object.ErrLoanRemains
		}
	}
	err = w.commitComplete(ctx, b, id, &v, c)
	if errors.Is(err, object.ErrTooLarge) {
		v.PartMD5s = nil // they only spare a copy some hashing
		err = w.commitComplete(ctx, b, id, &v, c)
	}
	if errors.Is(err, object.ErrTooLarge) {
		// The SHA-512s of nearly MaxParts parts overflow a record. Better lose them than the upload.
		for i := range v.Parts {
			v.Parts[i].Checksum = object.Checksum{}
		}
		err = w.commitComplete(ctx, b, id, &v, c)
	}
	return v, err
}

// checkCondition refuses a Complete early if its condition is bound to fail. Otherwise the appender would read all the
// upload's parts for nothing, while other commits wait. If it passes here, the log still judges it.
func (s *Store) checkCondition(ctx context.Context, b object.BucketRef, key, id string, c object.Condition) error {
	if len(c.Match) == 0 && len(c.NoneMatch) == 0 {
		return nil
	}
	found, err := s.catalog.Lookup(ctx, b, key)
	if err != nil {
		return unlessRefusal(err)
	}
	refusal := c.Check(found.Version)
	if refusal == nil {
		return nil
	}
	// An earlier try may have succeeded just now. If the upload is still open, none had when we saw the key.
	if _, err := s.Upload(ctx, b, key, id); err != nil {
		return unlessRefusal(err)
	}
	return refusal
}

// requireSource adds to c that the key still holds the version from which parts were copied, if any were.
// A copy onto itself must not undo a write or a delete that landed after its upload began.
func requireSource(c object.Condition, u object.Upload, parts []object.Part) (object.Condition, error) {
	for _, p := range parts {
		if p.SourceStamp == 0 {
			continue
		}
		required := u.RequiredStamp(p.SourceStamp) // a gateway of an earlier release may have copied the part
		if c.Stamp != 0 && c.Stamp != required {
			return c, object.ErrPreconditionFailed
		}
		c.Stamp = required
		if c.Match == nil {
			c.Match = []string{object.Any} // a stamp alone would accept an absent key
		}
	}
	return c, nil
}

// commitComplete gives v the time of the try that took effect.
func (w *Write) commitComplete(ctx context.Context, b object.BucketRef, id string, v *object.Version, c object.Condition) error {
	look := func(ctx context.Context) error { return w.store.checkParts(ctx, b, v.Key, id, v.Blobs) }
	mayStage := len(v.Blobs) > 0 && v.UploadedAs() == v.Content
	result, err := w.commitBesideLook(ctx, catalog.Complete{Bucket: b, ID: id, Version: *v, If: c}, mayStage, look)
	v.Completed = result.Modified
	return err
}

// completed returns the key's version if it came from these parts of this upload.
func (w *Write) completed(ctx context.Context, b object.BucketRef, key string, content stripe.ContentID, chosen []object.ChosenPart) (object.Version, error) {
	found, err := w.store.catalog.Lookup(ctx, b, key)
	if err != nil {
		return object.Version{}, err
	}
	v := found.Version
	same := func(p object.Part, c object.ChosenPart) bool { return p.Number == c.Number }
	if v == nil || v.UploadedAs() != content || len(chosen) == 0 || !slices.EqualFunc(v.Parts, chosen, same) {
		return object.Version{}, object.ErrNoSuchUpload
	}
	// The first try may have failed because its entry went to a copy of the bucket. An empty commit shows that entries
	// reach the right bucket now.
	return *v, w.commit(ctx, catalog.Collected{})
}

// pick returns the chosen parts, if they can make an object.
func pick(uploaded []object.Part, chosen []object.ChosenPart) ([]object.Part, error) {
	if len(chosen) == 0 {
		return nil, object.ErrInvalidPart
	}
	for i := 1; i < len(chosen); i++ {
		if chosen[i].Number <= chosen[i-1].Number {
			return nil, object.ErrInvalidPartOrder
		}
	}
	parts := make([]object.Part, len(chosen))
	for i, c := range chosen {
		at, found := slices.BinarySearchFunc(uploaded, c.Number, func(p object.Part, n int) int { return p.Number - n })
		if !found || uploaded[at].ETag != c.ETag || c.Checksum != "" && c.Checksum != uploaded[at].Checksum.Value {
			return nil, object.ErrInvalidPart
		}
		parts[i] = uploaded[at]
	}
	for i, p := range parts[:len(parts)-1] {
		if p.Size < object.MinShortPart || p.Size < object.MinPartSize && !chosen[i].Short {
			return nil, object.ErrEntityTooSmall
		}
	}
	return parts, nil
}

// Abort closes an upload and gives up its parts.
func (w *Write) Abort(ctx context.Context, b object.BucketRef, key, id string) error {
	if _, ok := object.UploadContent(id); !ok {
		return object.ErrNoSuchUpload
	}
	if err := w.store.logPromised(ctx, b, key, id); err != nil {
		return err
	}
	return w.commit(ctx, catalog.Abort{Bucket: b, Key: key, ID: id})
}
