package oldcatalog

import (
	"bytes"
	"slices"

	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// openUpload returns the content of an upload that is still open.
func (s *state) openUpload(b object.BucketRef, key, id string) (stripe.ContentID, error) {
	content, ok := object.UploadContent(id)
	if _, err := s.bucket(b); err != nil {
		return content, err
	}
	if !ok || s.get(uploadKey(b.Name, key, id)) == nil {
		return content, object.ErrNoSuchUpload
	}
	return content, nil
}

func (s *state) parts(content stripe.ContentID) []object.Part {
	var parts []object.Part
	for p := range s.ascending(under(partsOf(content))) {
		parts = append(parts, *parse(s, p, codePartRecord))
	}
	return parts
}

// closeUpload is given all of the upload's parts.
func (s *state) closeUpload(bucket, key, id string, content stripe.ContentID, parts []object.Part) {
	s.put(uploadKey(bucket, key, id), nil)
	for _, p := range parts {
		s.put(partKey(content, p.Number), nil)
	}
}

// blobsOf returns the blobs of those parts that have one.
func blobsOf(parts ...object.Part) []stripe.Blob {
	var blobs []stripe.Blob
	for _, p := range parts {
		if p.Blob.Size > 0 {
			blobs = append(blobs, p.Blob)
		}
	}
	return blobs
}

// CreateUpload opens a multipart upload, under an id that was never used.
type CreateUpload struct {
	Bucket object.BucketRef
	Upload object.Upload
}

func (o CreateUpload) code(c *coder) Op {
	codeRef(c, &o.Bucket)
	codeUpload(c, &o.Upload)
	return o
}

func (o CreateUpload) apply(s *state) error {
	if _, err := s.bucket(o.Bucket); err != nil {
		return err
	}
	if s.third {
		o.Upload.Stamp = s.head.Stamp
	}
	s.put(uploadKey(o.Bucket.Name, o.Upload.Key, o.Upload.ID), encode(o.Upload, codeUploadRecord))
	return nil
}

// PutPart records an attempt at a part, and releases the one before. If it is
// refused, its own blob is released.
type PutPart struct {
	Bucket  object.BucketRef
	Key, ID string
	Part    object.Part
	Began   uint64 // as in Put
}

func (o PutPart) code(c *coder) Op {
	codeRef(c, &o.Bucket)
	c.Text(&o.Key)
	c.Hash(&o.ID)
	codePart(c, &o.Part)
	if c.third {
		number(c, &o.Part.SourceStamp)
	}
	if c.copiedRange {
		codeCopiedRange(c, &o.Part.Copied)
	}
	number(c, &o.Began)
	return o
}

// copiedRangeMark stands first in a command whose part has a copied range, and no kind may be given its number.
const copiedRangeMark = 122

func (o PutPart) apply(s *state) error {
	content, err := s.openUpload(o.Bucket, o.Key, o.ID)
	if err == nil {
		err = s.admit(blobsOf(o.Part), o.Began)
	}
	if err != nil {
		s.release(blobsOf(o.Part))
		return err
	}
	key := partKey(content, o.Part.Number)
	if old := load(s, key, codePartRecord); old != nil {
		s.release(blobsOf(*old))
	}
	s.put(key, encode(o.Part, codePartRecord))
	return nil
}

// Complete turns an upload into a version, and releases the parts left out. The
// sender builds the version from the parts that it read; if one has been sent
// again since, or is unconfirmed, the answer is ErrInvalidPart. Completing twice succeeds.
type Complete struct {
	Bucket  object.BucketRef
	ID      string
	Version object.Version
	If      object.Condition
}

func (o Complete) code(c *coder) Op {
	codeRef(c, &o.Bucket)
	c.Hash(&o.ID)
	c.Text(&o.Version.Key)
	codeWritten(c, &o.Version)
	codeCondition(c, &o.If)
	return o
}

func (o Complete) apply(s *state) error {
	v := o.Version
	old, err := s.version(o.Bucket, v.Key)
	if err != nil {
		return err
	}
	if old != nil && old.Content == v.Content && old.ETag == v.ETag {
		return nil
	}
	content, err := s.openUpload(o.Bucket, v.Key, o.ID)
	if err != nil {
		return err
	}
	parts := s.parts(content)
	chosen, unused := choose(parts, v.Parts)
	if len(chosen) == 0 || len(chosen) != len(v.Parts) || !slices.Equal(blobsOf(chosen...), v.Blobs) || !bytes.Equal(chosen[0].Inline, v.Inline) {
		return object.ErrInvalidPart
	}
	if slices.ContainsFunc(chosen, func(p object.Part) bool { return p.Unconfirmed }) {
		return object.ErrInvalidPart
	}
	if err := s.holds(o.If, old); err != nil {
		return err
	}
	s.release(blobsOf(unused...))
	s.closeUpload(o.Bucket.Name, v.Key, o.ID, content, parts)
	s.replace(o.Bucket.Name, v.Key, old, &v)
	return nil
}

// choose splits parts into those whose numbers are wanted and the rest. Both lists ascend.
func choose(parts, wanted []object.Part) (chosen, unused []object.Part) {
	for _, p := range parts {
		if len(chosen) < len(wanted) && wanted[len(chosen)].Number == p.Number {
			chosen = append(chosen, p)
		} else {
			unused = append(unused, p)
		}
	}
	return chosen, unused
}

// Abort closes an upload and releases its parts.
type Abort struct {
	Bucket  object.BucketRef
	Key, ID string
}

func (o Abort) code(c *coder) Op {
	codeRef(c, &o.Bucket)
	c.Text(&o.Key)
	c.Hash(&o.ID)
	return o
}

func (o Abort) apply(s *state) error {
	content, err := s.openUpload(o.Bucket, o.Key, o.ID)
	if err != nil {
		return err
	}
	parts := s.parts(content)
	s.release(blobsOf(parts...))
	s.closeUpload(o.Bucket.Name, o.Key, o.ID, content, parts)
	return nil
}

// ExpireUpload is Abort for a lifecycle rule, which it must not outlive.
type ExpireUpload struct {
	Abort
	BucketStamp uint64
}

func (o ExpireUpload) code(c *coder) Op {
	o.Abort = o.Abort.code(c).(Abort)
	number(c, &o.BucketStamp)
	return o
}

func (o ExpireUpload) apply(s *state) error {
	b, err := s.bucket(o.Bucket)
	if err != nil {
		return err
	}
	if b.Stamp != o.BucketStamp {
		return object.ErrPreconditionFailed
	}
	return o.Abort.apply(s)
}

// DropUpload is Abort for an upload that a deleted bucket has left behind.
type DropUpload struct{ Bucket, Key, ID string }

func (o DropUpload) code(c *coder) Op {
	c.Text(&o.Bucket)
	c.Text(&o.Key)
	c.Hash(&o.ID)
	return o
}

func (o DropUpload) apply(s *state) error {
	if s.get(bucketKey(o.Bucket)) != nil {
		return object.ErrBucketExists
	}
	if s.get(uploadKey(o.Bucket, o.Key, o.ID)) == nil {
		return object.ErrNoSuchUpload
	}
	content, _ := object.UploadContent(o.ID)
	parts := s.parts(content)
	s.release(blobsOf(parts...))
	s.closeUpload(o.Bucket, o.Key, o.ID, content, parts)
	return nil
}
