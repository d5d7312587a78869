package store

import (
	"context"
	"errors"
	"slices"

	"mayfly/internal/catalog"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// CreateUpload opens a multipart upload, and returns its id.
func (s *Store) CreateUpload(ctx context.Context, b object.BucketRef, u object.Upload) (string, error) {
	u.Initiated = now()
	u.ID = object.NewUploadID(u.Initiated, stripe.NewContentID())
	return u.ID, s.commit(ctx, catalog.CreateUpload{Bucket: b, Upload: u})
}

// Upload returns an open upload.
func (s *Store) Upload(ctx context.Context, b object.BucketRef, key, id string) (object.Upload, error) {
	u, _, err := s.catalog.Upload(ctx, b, key, id)
	return u, err
}

// Uploads returns a page of a bucket's open uploads.
func (s *Store) Uploads(ctx context.Context, b object.BucketRef, q object.Query) (object.Page[object.Upload], error) {
	return s.catalog.ListUploads(ctx, b, q)
}

// PutPart writes a part, in place of any earlier one of that number.
func (s *Store) PutPart(ctx context.Context, b object.BucketRef, key, id string, number int, body Body) (object.Part, error) {
	if number < 1 || number > object.MaxParts {
		return object.Part{}, object.ErrInvalidPart
	}
	_, snapshot, err := s.catalog.Upload(ctx, b, key, id)
	if err != nil {
		return object.Part{}, err
	}
	content, _ := object.UploadContent(id)
	defer s.pins.hold(content)()
	blob := stripe.NewPart(content, number, body.Size, s.tier.PartShape(number, body.Size))
	// A tiny first part is too small to be followed, so it is a whole tiny object.
	part, err := s.receive(ctx, blob, body, number == 1)
	if err != nil {
		return object.Part{}, err
	}
	part.Number = number
	return part, s.commit(ctx, catalog.PutPart{Bucket: b, Key: key, ID: id, Part: part, Began: snapshot.Head.Number})
}

// Parts returns an upload and the first of its parts whose numbers are above after.
func (s *Store) Parts(ctx context.Context, b object.BucketRef, key, id string, after, limit int) (u object.Upload, parts []object.Part, truncated bool, err error) {
	u, snapshot, err := s.catalog.Upload(ctx, b, key, id)
	if err != nil || limit <= 0 {
		return u, nil, false, err
	}
	limit = min(limit, object.MaxParts)
	parts, err = snapshot.Parts(ctx, u, after, limit+1)
	return u, parts[:min(limit, len(parts))], len(parts) > limit, err
}

// Complete makes the chosen parts the key's version; finish computes its digest.
// Repeating it gives the same version, for as long as the key holds it.
func (s *Store) Complete(ctx context.Context, b object.BucketRef, key, id string, chosen []object.ChosenPart, c object.Condition,
	finish func(object.Upload, []object.Part) (object.Digest, error)) (object.Version, error) {

	content, _ := object.UploadContent(id)
	u, uploaded, _, err := s.Parts(ctx, b, key, id, 0, object.MaxParts)
	if errors.Is(err, object.ErrNoSuchUpload) {
		return s.completed(ctx, b, key, content, chosen)
	}
	if err != nil {
		return object.Version{}, err
	}
	parts, err := pick(uploaded, chosen)
	if err != nil {
		return object.Version{}, err
	}
	v := object.Version{
		Key: key, Modified: now(), Attributes: u.Attributes, Parts: parts,
		Content: content, Blobs: catalog.BlobsOf(parts...), Inline: parts[0].Inline,
	}
	for _, p := range parts {
		v.Size += p.Size
	}
	if v.Digest, err = finish(u, parts); err != nil {
		return object.Version{}, err
	}
	err = s.commitVersion(ctx, catalog.Complete{Bucket: b, ID: id, Version: v, If: c}, &v)
	if errors.Is(err, object.ErrTooLarge) {
		// The SHA-512s of nearly MaxParts parts overflow a record. Better lose them than the upload.
		for i := range v.Parts {
			v.Parts[i].Checksum = object.Checksum{}
		}
		err = s.commitVersion(ctx, catalog.Complete{Bucket: b, ID: id, Version: v, If: c}, &v)
	}
	return v, err
}

// completed returns the key's version if it came from these parts of this upload.
func (s *Store) completed(ctx context.Context, b object.BucketRef, key string, content stripe.ContentID, chosen []object.ChosenPart) (object.Version, error) {
	found, err := s.catalog.Lookup(ctx, b, key)
	if err != nil {
		return object.Version{}, err
	}
	v := found.Version
	same := func(p object.Part, c object.ChosenPart) bool { return p.Number == c.Number }
	if v == nil || v.Content != content || len(chosen) == 0 || !slices.EqualFunc(v.Parts, chosen, same) {
		return object.Version{}, object.ErrNoSuchUpload
	}
	return *v, nil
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
	if slices.ContainsFunc(parts[:len(parts)-1], func(p object.Part) bool { return p.Size < object.MinPartSize }) {
		return nil, object.ErrEntityTooSmall
	}
	return parts, nil
}

// Abort closes an upload and gives up its parts.
func (s *Store) Abort(ctx context.Context, b object.BucketRef, key, id string) error {
	if _, ok := object.UploadContent(id); !ok {
		return object.ErrNoSuchUpload
	}
	return s.commit(ctx, catalog.Abort{Bucket: b, Key: key, ID: id})
}
