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

// BorrowPart is PutPart for a borrowed part. It is refused with object.ErrCannotBorrow if the upload has a loan of other
// bytes, or has none and cannot get one.
type BorrowPart struct {
	Bucket  object.BucketRef
	Key, ID string
	Part    object.Part
	From    Lender
}

// Lender is the version in which the sender has found a part's bytes.
type Lender struct {
	Bucket  object.BucketRef
	Key     string
	Content stripe.ContentID
	Size    int64
}

func (o BorrowPart) code(c *codec.Coder) Op {
	codeRef(c, &o.Bucket)
	c.Text(&o.Key)
	c.Hash(&o.ID)
	codePartRecord(c, &o.Part)
	codeRef(c, &o.From.Bucket)
	c.Text(&o.From.Key)
	c.Fixed(o.From.Content[:])
	codec.Number(c, &o.From.Size)
	return o
}

func (o BorrowPart) scope() scope {
	content, _ := object.UploadContent(o.ID)
	loan := partKey(content, object.LoanNumber)
	sc := PutPart{Bucket: o.Bucket, Key: o.Key, ID: o.ID, Part: o.Part}.scope()
	sc.reads = append(sc.reads, loan, bucketKey(o.From.Bucket.Name), versionKey(o.From.Bucket.Name, o.From.Key))
	sc.changes = append(sc.changes, loan)
	return sc
}

func (o BorrowPart) apply(s *state) error {
	content, err := s.openUpload(o.Bucket, o.Key, o.ID)
	if err != nil {
		return err
	}
	loan := load(s, partKey(content, object.LoanNumber), codePartRecord)
	switch {
	case loan == nil:
		err = o.takeLoan(s, content)
	case !o.From.has(loan.Loan, loan.Size):
		err = object.ErrCannotBorrow
	}
	if err != nil {
		return err
	}
	s.replacePart(o.Bucket.Name, content, load(s, partKey(content, o.Part.Number), codePartRecord), o.Part)
	return nil
}

func (l Lender) has(blobs []stripe.Blob, size int64) bool {
	return len(blobs) > 0 && blobs[0].Content == l.Content && size == l.Size
}

func (o BorrowPart) takeLoan(s *state, content stripe.ContentID) error {
	source, _ := s.version(o.From.Bucket, o.From.Key) // nil if its bucket is gone
	if source == nil || !o.From.has(source.Blobs, source.Size) {
		return object.ErrCannotBorrow
	}
	// If the parts turn out not to be the whole source, they are stored beside the loan. A quota should not first refuse that at the Complete.
	if s.checkQuotas(o.Bucket.Name, Amount{Bytes: 2 * source.Size}) != nil {
		return object.ErrCannotBorrow
	}
	s.keep(o.From.Content)
	s.replacePart(o.Bucket.Name, content, nil, object.Part{Number: object.LoanNumber, Size: source.Size, Loan: source.Blobs})
	return nil
}

func isBorrowed(p object.Part) bool { return p.Borrowed }

// takeOver gives a part that has been stored all that its client was told of the borrowed one, which it must equal.
func takeOver(stored, borrowed *object.Part) error {
	if borrowed == nil || !borrowed.Borrowed || borrowed.Size != stored.Size || borrowed.Digest != stored.Digest {
		return object.ErrInvalidPart
	}
	stored.Modified = borrowed.Modified
	stored.SourceStamp = borrowed.SourceStamp
	stored.Copied = borrowed.Copied
	return nil
}

// EndLoan ends an upload's loan, if it has one. It is refused with object.ErrLoanRemains while any part is borrowed.
type EndLoan struct {
	Bucket  object.BucketRef
	Key, ID string
}

func (o EndLoan) code(c *codec.Coder) Op { return EndLoan(Abort(o).code(c).(Abort)) }

func (o EndLoan) scope() scope {
	content, _ := object.UploadContent(o.ID)
	sc := closingScope(o.Bucket.Name, o.Key, o.ID)
	sc.changes = []string{partKey(content, object.LoanNumber)}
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
	if slices.ContainsFunc(parts, isBorrowed) {
		return object.ErrLoanRemains
	}
	s.head.Parts--
	s.count(o.Bucket.Name, Amount{}.minus(amountOfParts(*loan)))
	s.put(partKey(content, object.LoanNumber), nil)
	s.drop(loan.Loan)
	return nil
}
