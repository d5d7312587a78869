package catalog

// The commands that begin and end an upload's loan (object/loan.go). Neither is ever staged.
//
// A loan is a record among its upload's parts. So whatever counts, saves, clears or closes those has the loan too. It has
// one of its content's shares, from the step that finds a version of that content until closeUpload or EndLoan.

import (
	"slices"

	"mayfly/internal/metadata/catalog/codec"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// BlobsKeptBy returns all that some records of parts keep from the collector: their own blobs, and those of a loan.
func BlobsKeptBy(records ...object.Part) []stripe.Blob {
	blobs := BlobsOf(records...)
	if loan, _ := object.SplitLoan(records); loan != nil {
		blobs = append(blobs, loan.Loan...)
	}
	return blobs
}

// MaxBorrowed is the most parts of one BorrowParts. With their fences they make less than a page of writes.
const MaxBorrowed = 256

// BorrowParts is PutPart for borrowed parts, which have different numbers. It is refused with object.ErrCannotBorrow if the
// upload has a loan of other bytes, or has none and cannot get one.
type BorrowParts struct {
	Bucket  object.BucketRef
	Key, ID string
	Parts   []object.Part
	From    Lender
}

// Lender is the version in which the sender has found the parts' bytes.
type Lender struct {
	Bucket object.BucketRef
	Key    string
	Blobs  stripe.ContentID // see stripe.NameOf
}

func (o BorrowParts) code(c *codec.Coder) Op {
	codeRef(c, &o.Bucket)
	c.Text(&o.Key)
	c.Hash(&o.ID)
	codec.List(c, &o.Parts, codePartRecord)
	codeRef(c, &o.From.Bucket)
	c.Text(&o.From.Key)
	c.Fixed(o.From.Blobs[:])
	return o
}

func (o BorrowParts) scope() scope {
	if len(o.Parts) == 0 || len(o.Parts) > MaxBorrowed {
		return scope{oversize: true}
	}
	content, _ := object.UploadContent(o.ID)
	loan := partKey(content, object.LoanNumber)
	sc := PutPart{Bucket: o.Bucket, Key: o.Key, ID: o.ID, Part: o.Parts[0]}.scope()
	sc.reads = append(sc.reads, loan, bucketKey(o.From.Bucket.Name), versionKey(o.From.Bucket.Name, o.From.Key))
	sc.changes = append(sc.changes, loan)
	for _, p := range o.Parts[1:] {
		sc.reads = append(sc.reads, partKey(content, p.Number))
		sc.changes = append(sc.changes, partKey(content, p.Number))
		sc.undoes = append(sc.undoes, partOf(o.ID, p.Number))
		sc.makes = append(sc.makes, partOf(o.ID, p.Number))
		sc.oversize = sc.oversize || p.Number < 1 || p.Number > object.MaxParts
	}
	return sc
}

func (o BorrowParts) apply(s *state) error {
	content, err := s.openUpload(o.Bucket, o.Key, o.ID)
	if err != nil {
		return err
	}
	loan := load(s, partKey(content, object.LoanNumber), codePartRecord)
	switch {
	case loan == nil:
		err = o.takeLoan(s, content)
	case stripe.NameOf(loan.Loan) != o.From.Blobs:
		err = object.ErrCannotBorrow
	}
	if err != nil {
		return err
	}
	var replaced []stripe.Blob
	for _, p := range o.Parts {
		old := load(s, partKey(content, p.Number), codePartRecord)
		replaced = append(replaced, s.replacePart(o.Bucket.Name, content, old, p)...)
	}
	s.release(replaced)
	return nil
}

func (o BorrowParts) takeLoan(s *state, content stripe.ContentID) error {
	source, _ := s.version(o.From.Bucket, o.From.Key) // nil if its bucket is gone
	if source == nil || len(source.Blobs) == 0 || stripe.NameOf(source.Blobs) != o.From.Blobs {
		return object.ErrCannotBorrow
	}
	// If the parts turn out not to be the whole source, they are stored beside the loan. A quota should not first refuse that at the Complete.
	if s.checkQuotas(o.Bucket.Name, Amount{Bytes: 2 * source.Size}) != nil {
		return object.ErrCannotBorrow
	}
	s.keep(source.Content)
	s.replacePart(o.Bucket.Name, content, nil, object.Part{Number: object.LoanNumber, Size: source.Size, Loan: source.Blobs})
	if o.From.Bucket == o.Bucket && o.From.Key == o.Key && s.isLentOnly(source) && source.MayBeContinued() {
		s.setContinued(o.Bucket, o.Key, o.ID, source.Content)
	}
	return nil
}

// isLentOnly reports whether a version, of which some upload has a loan, shares its content with nothing else.
func (s *state) isLentOnly(v *object.Version) bool {
	others := load(s, shareKey(v.Content), codec.Number[int])
	return others != nil && *others == 1
}

func (s *state) setContinued(b object.BucketRef, key, id string, content stripe.ContentID) {
	u := s.upload(b, key, id)
	u.Continues = content
	record := UploadRecord(b.Name, *u)
	s.put(record.Key, record.Value)
}

// blobsWithLoan returns those of a version that has a loan's content and takes the place of old, or nil if the parts cannot make one.
func (s *state) blobsWithLoan(parts []object.Part, loan *object.Part, old *object.Version) []stripe.Blob {
	if loan.IsMadeOf(parts) {
		return loan.Loan
	}
	// The blobs that it leaves out will be released, so nothing else may name them.
	if old == nil || !slices.Equal(old.Blobs, loan.Loan) || !s.isLentOnly(old) {
		return nil
	}
	return loan.ContinuedBy(parts)
}

// shed releases the blobs that v leaves out of its loan, and counts them.
func (s *state) shed(blobs []stripe.Blob, old, v *object.Version) {
	s.release(blobs)
	if old != nil && old.Content == v.Content {
		v.Shed = old.Shed
	}
	for _, b := range blobs {
		v.Shed += b.Size
	}
}

func without(all, kept []stripe.Blob) []stripe.Blob {
	isKept := make(map[stripe.Blob]bool, len(kept))
	for _, b := range kept {
		isKept[b] = true
	}
	return slices.DeleteFunc(slices.Clone(all), func(b stripe.Blob) bool { return isKept[b] })
}

func owedBy(upload stripe.ContentID) func(object.Part) bool {
	return func(p object.Part) bool { return p.IsOwed(upload) }
}

// takeOver gives a part that has been stored all that its client was told of the one that needed the loan, which it must equal.
func takeOver(stored, owed *object.Part, upload stripe.ContentID) error {
	if owed == nil || !owed.IsOwed(upload) || owed.Size != stored.Size || owed.Digest != stored.Digest {
		return object.ErrInvalidPart
	}
	stored.Modified = owed.Modified
	stored.SourceStamp = owed.SourceStamp
	stored.Copied = owed.Copied
	return nil
}

// EndLoan ends an upload's loan, if it has one. It is refused with object.ErrLoanRemains while any part needs that.
type EndLoan struct {
	Bucket  object.BucketRef
	Key, ID string
}

func (o EndLoan) code(c *codec.Coder) Op { return EndLoan(Abort(o).code(c).(Abort)) }

func (o EndLoan) scope() scope {
	content, _ := object.UploadContent(o.ID)
	sc := closingScope(o.Bucket.Name, o.Key, o.ID)
	sc.changes = append(sc.changes, partKey(content, object.LoanNumber))
	return sc
}

func (o EndLoan) apply(s *state) error {
	content, err := s.openUpload(o.Bucket, o.Key, o.ID)
	if err != nil {
		return err
	}
	loan, parts := object.SplitLoan(s.parts(content))
	if loan == nil {
		return nil
	}
	if slices.ContainsFunc(parts, owedBy(content)) {
		return object.ErrLoanRemains
	}
	s.head.Parts--
	s.count(o.Bucket.Name, Amount{}.minus(amountOfParts(*loan)))
	s.put(partKey(content, object.LoanNumber), nil)
	s.setContinued(o.Bucket, o.Key, o.ID, stripe.ContentID{})
	s.drop(loan.Loan)
	return nil
}
