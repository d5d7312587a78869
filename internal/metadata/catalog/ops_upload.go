package catalog

import (
	"bytes"
	"slices"
	"time"

	"mayfly/internal/metadata/catalog/codec"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// openUpload returns the content of an upload that is still open.
func (s *state) openUpload(b object.BucketRef, key, id string) (stripe.ContentID, error) {
	if _, err := s.bucket(b); err != nil {
		return stripe.ContentID{}, err
	}
	return contentOfUpload(s.upload(b, key, id), key, id)
}

// contentOfUpload is given the record that was found at uploadKey, or nil. A key may have a NUL, so another key and id
// can spell the same name. Parts are kept by content alone, so that must come from a record which is the one meant.
func contentOfUpload(found *object.Upload, key, id string) (stripe.ContentID, error) {
	if found == nil || found.Key != key || found.ID != id {
		return stripe.ContentID{}, object.ErrNoSuchUpload
	}
	content, _ := object.UploadContent(found.ID)
	return content, nil
}

// upload returns the record at uploadKey, or nil. Only openUpload checks that it is the one meant.
func (s *state) upload(b object.BucketRef, key, id string) *object.Upload {
	return load(s, uploadKey(b.Name, key, id), codeUploadRecord)
}

func (s *state) parts(content stripe.ContentID) []object.Part {
	var parts []object.Part
	for _, p := range s.all(partsOf(content)) {
		parts = append(parts, *parse(s, p, codePartRecord))
	}
	return parts
}

// closingScope is that of an op that ends an upload.
func closingScope(bucket, key, id string) scope {
	sc := scope{bucket: bucket, reads: []string{bucketKey(bucket), uploadKey(bucket, key, id)}, undoes: []string{anyPartOf(id)}}
	sc.changes = []string{uploadKey(bucket, key, id)}
	if content, ok := object.UploadContent(id); ok {
		sc.scans = []Range{under(partsOf(content))}
	}
	return sc
}

// fewParts are deleted one by one, since every later read of the entry is compared with each range
// that it clears.
const fewParts = 100

// closeUpload is given all of the upload's parts, with its loan. It ends that, and leaves the parts' own blobs to its caller.
func (s *state) closeUpload(bucket, key, id string, content stripe.ContentID, parts []object.Part) {
	s.count(bucket, Amount{}.minus(amountOfParts(parts...)))
	s.put(uploadKey(bucket, key, id), nil)
	s.forgetParts(content, parts)
}

// forgetParts is the share of closeUpload that needs no upload's record.
func (s *state) forgetParts(content stripe.ContentID, parts []object.Part) {
	s.head.Parts -= int64(len(parts))
	if loan, _ := object.SplitLoan(parts); loan != nil {
		s.drop(loan.Loan)
	}
	if len(parts) > fewParts {
		s.clear(under(partsOf(content)))
		return
	}
	for _, p := range parts {
		s.put(partKey(content, p.Number), nil)
	}
}

// BlobsOf returns the blobs of those parts that have one.
func BlobsOf(parts ...object.Part) []stripe.Blob {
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
	// Promise is set only in a command of 62376a93, and is its first id. Its sender has looked up the upload's Stamp. See promised.go.
	Promise CommandID
}

func (o CreateUpload) code(c *codec.Coder) Op {
	codeRef(c, &o.Bucket)
	codeUploadRecord(c, &o.Upload)
	codeID(c, &o.Promise)
	return o
}

func (o CreateUpload) scope() scope {
	name := o.Bucket.Name
	return scope{
		bucket: name, reads: []string{bucketKey(name), versionKey(name, o.Upload.Key)}, makes: []string{uploadsOf(name)}, upload: o.Upload.ID,
		grows: true, oversize: len(uploadKey(name, o.Upload.Key, o.Upload.ID)) > maxKey,
	}
}

func (o CreateUpload) apply(s *state) error {
	if _, err := s.bucket(o.Bucket); err != nil {
		return err
	}
	if o.Promise == (CommandID{}) {
		o.Upload.Stamp = object.StampOf(load(s, versionKey(o.Bucket.Name, o.Upload.Key), summariseVersion))
	}
	s.put(uploadKey(o.Bucket.Name, o.Upload.Key, o.Upload.ID), codec.Encode(o.Upload, codeUploadRecord))
	return nil
}

// PutPart records an attempt at a part, and releases the one before. If it is
// refused, its own blob is released.
type PutPart struct {
	Bucket  object.BucketRef
	Key, ID string
	Part    object.Part
	Began   uint64 // as in Put
	// Repays says that the part has the bytes of one that needs the upload's loan. It is refused if that has been replaced.
	Repays bool
}

func (o PutPart) code(c *codec.Coder) Op {
	codeRef(c, &o.Bucket)
	c.Text(&o.Key)
	c.Hash(&o.ID)
	codePartRecord(c, &o.Part)
	codec.Number(c, &o.Began)
	c.Flag(&o.Repays)
	return o
}

func (o PutPart) scope() scope {
	content, _ := object.UploadContent(o.ID)
	name := o.Bucket.Name
	part := partOf(o.ID, o.Part.Number)
	return scope{
		bucket:   name,
		reads:    []string{bucketKey(name), uploadKey(name, o.Key, o.ID), partKey(content, o.Part.Number), tombstoneKey(o.Part.Blob.Content, o.Part.Blob.Attempt)},
		key:      o.Key,
		changes:  []string{partKey(content, o.Part.Number)},
		made:     &Copied{o.Part.Size, o.Part.Digest},
		undoes:   []string{part},
		makes:    []string{part, anyPartOf(o.ID), uploadsOf(name)},
		brings:   BlobsOf(o.Part),
		grows:    true,
		oversize: o.Part.Number < 1 || o.Part.Number > object.MaxParts, // a release could not hold them all
	}
}

func (o PutPart) apply(s *state) error {
	content, err := s.openUpload(o.Bucket, o.Key, o.ID)
	if err == nil {
		err = s.admit(BlobsOf(o.Part), o.Began)
	}
	if err == nil && o.Part.IsOwed(content) && s.upload(o.Bucket, o.Key, o.ID).Continues != o.Part.Blob.Content {
		err = object.ErrCondemned // the loan has ended, so no version could have this blob
	}
	old := load(s, partKey(content, o.Part.Number), codePartRecord)
	var leaving Amount
	if err == nil && o.Repays {
		err = takeOver(&o.Part, old, content)
		if loan := load(s, partKey(content, object.LoanNumber), codePartRecord); loan != nil {
			leaving = amountOfParts(*loan) // it ends as soon as its parts are stored
		}
	}
	if err == nil {
		err = s.checkQuotasWithout(leaving, o.Bucket.Name, growthBy(o.Part, old))
	}
	if err != nil {
		s.release(BlobsOf(o.Part))
		return err
	}
	s.release(s.replacePart(o.Bucket.Name, content, old, o.Part))
	return nil
}

// growthBy is what a part adds in the place of old, which may be nil.
func growthBy(next object.Part, old *object.Part) Amount {
	if old == nil {
		return amountOfParts(next)
	}
	return amountOfParts(next).minus(amountOfParts(*old))
}

// replacePart records a part of the upload of a content, in the place of old, which may be nil.
// The caller must release what it returns.
func (s *state) replacePart(bucket string, content stripe.ContentID, old *object.Part, next object.Part) (replaced []stripe.Blob) {
	s.count(bucket, growthBy(next, old))
	if old != nil {
		replaced = BlobsOf(*old)
	} else {
		s.head.Parts++
	}
	s.put(partKey(content, next.Number), codec.Encode(next, codePartRecord))
	return replaced
}

// Complete turns an upload into a version, and releases the parts left out. The
// sender builds the version from the parts that it read; if one has been sent
// again since, the answer is ErrInvalidPart. Completing twice succeeds.
type Complete struct {
	Bucket  object.BucketRef
	ID      string
	Version object.Version
	If      object.Condition
}

func (o Complete) code(c *codec.Coder) Op {
	codeRef(c, &o.Bucket)
	c.Hash(&o.ID)
	c.Text(&o.Version.Key)
	codeVersion(c, &o.Version)
	codeCondition(c, &o.If)
	return o
}

func (o Complete) scope() scope {
	sc := closingScope(o.Bucket.Name, o.Version.Key, o.ID)
	key := keyScope(o.Bucket, o.Version.Key)
	sc.reads = append(append(sc.reads, key.reads...), shareKey(o.Version.Content))
	sc.undoes = append(sc.undoes, key.undoes...)
	sc.makes = key.makes
	sc.key = key.key
	sc.changes = append(sc.changes, key.changes...)
	sc.made = &Copied{o.Version.Size, o.Version.Digest}
	sc.oversize = oversize(o.Version.Digest)
	return sc
}

func (o Complete) dated(now time.Time) Op {
	o.Version.Completed = now
	return o
}

func (o Complete) apply(s *state) error {
	v := o.Version
	old, err := s.version(o.Bucket, v.Key)
	if err != nil {
		return err
	}
	if old != nil && old.UploadedAs() == v.UploadedAs() && old.ETag == v.ETag {
		s.dated = old.Written()
		return nil
	}
	content, err := s.openUpload(o.Bucket, v.Key, o.ID)
	if err != nil {
		return err
	}
	parts := s.parts(content)
	chosen, unused := choose(parts, v.Parts)
	loan, _ := object.SplitLoan(parts)
	if err := s.checkChosen(chosen, loan, old, v); err != nil {
		return err
	}
	if o.If.Stamp != 0 { // a copy onto itself, whose parts an earlier release may have copied
		o.If.Stamp = s.upload(o.Bucket, v.Key, o.ID).RequiredStamp(o.If.Stamp)
	}
	if err := o.If.Check(old); err != nil {
		return err
	}
	if err := s.checkQuotas(o.Bucket.Name, amountOf(&v).minus(amountOf(old)).minus(amountOfParts(parts...))); err != nil {
		return err
	}
	s.release(BlobsOf(unused...))
	if loan != nil {
		s.shed(without(loan.Loan, v.Blobs), old, &v)
		s.replaceByCopy(o.Bucket.Name, v.Key, old, &v) // before the loan ends, which may be all that keeps the bytes
	} else {
		s.replace(o.Bucket.Name, v.Key, old, &v)
	}
	s.closeUpload(o.Bucket.Name, v.Key, o.ID, content, parts)
	return nil
}

// checkChosen fails unless v is made of exactly the chosen parts, as they are now.
func (s *state) checkChosen(chosen []object.Part, loan *object.Part, old *object.Version, v object.Version) error {
	if len(chosen) == 0 || len(chosen) != len(v.Parts) {
		return object.ErrInvalidPart
	}
	blobs := BlobsOf(chosen...)
	if loan != nil {
		blobs = s.blobsWithLoan(chosen, loan, old)
		// An intent has room to drop only one content, which is that of the version that it replaces.
		if s.staging != nil || blobs == nil {
			return object.ErrLoanRemains
		}
		if !slices.EqualFunc(chosen, v.Parts, func(a, b object.Part) bool { return a.Size == b.Size }) {
			return object.ErrInvalidPart
		}
	} else if slices.ContainsFunc(chosen, owedBy(v.UploadedAs())) { // the loan's record has been lost
		return object.ErrInvalidPart
	}
	if !slices.Equal(blobs, v.Blobs) || !bytes.Equal(chosen[0].Inline, v.Inline) {
		return object.ErrInvalidPart
	}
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

func (o Abort) code(c *codec.Coder) Op {
	codeRef(c, &o.Bucket)
	c.Text(&o.Key)
	c.Hash(&o.ID)
	return o
}

func (o Abort) scope() scope { return closingScope(o.Bucket.Name, o.Key, o.ID) }

func (o Abort) apply(s *state) error {
	content, err := s.openUpload(o.Bucket, o.Key, o.ID)
	if err != nil {
		return err
	}
	parts := s.parts(content)
	s.release(BlobsOf(parts...))
	s.closeUpload(o.Bucket.Name, o.Key, o.ID, content, parts)
	return nil
}

// ExpireUpload is Abort for a lifecycle rule, which it must not outlive.
type ExpireUpload struct {
	Abort
	BucketStamp uint64
}

func (o ExpireUpload) code(c *codec.Coder) Op {
	o.Abort = o.Abort.code(c).(Abort)
	codec.Number(c, &o.BucketStamp)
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

func (o DropUpload) code(c *codec.Coder) Op {
	c.Text(&o.Bucket)
	c.Text(&o.Key)
	c.Hash(&o.ID)
	return o
}

func (o DropUpload) scope() scope { return closingScope(o.Bucket, o.Key, o.ID) }

func (o DropUpload) apply(s *state) error {
	if s.get(bucketKey(o.Bucket)) != nil {
		return object.ErrBucketExists
	}
	content, err := contentOfUpload(load(s, uploadKey(o.Bucket, o.Key, o.ID), codeUploadRecord), o.Key, o.ID)
	if err != nil {
		return err
	}
	parts := s.parts(content)
	s.release(BlobsOf(parts...))
	s.closeUpload(o.Bucket, o.Key, o.ID, content, parts)
	return nil
}
