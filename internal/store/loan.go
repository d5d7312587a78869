package store

// This file is a gateway's share of copies in parts that store no bytes. See object/loan.go.

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
)

// repaidAtOnce is as many parts as the AWS CLI would have copied at a time.
const repaidAtOnce = 10

// BorrowPart is PutPart for a part whose Size, Offset and Digest are those of a range of the source. After
// object.ErrCannotBorrow, the caller can still store the bytes.
func (w *Write) BorrowPart(ctx context.Context, b object.BucketRef, key, id string, part object.Part, source *Reading) (object.Part, error) {
	part.Borrowed = true
	part.Modified = w.store.now()
	v := &source.Version
	from := catalog.Lender{Bucket: source.Bucket.BucketRef, Key: v.Key, Content: v.Content, Size: v.Size}
	return part, w.commit(ctx, catalog.BorrowPart{Bucket: b, Key: key, ID: id, Part: part, From: from})
}

// BodyOfBorrowed opens a borrowed part's bytes, which are in the loan, to be stored as a part of its upload.
type BodyOfBorrowed func(u object.Upload, part object.Part, loan *Reading) (_ Body, release func(), _ error)

// Repay stores the bytes of an upload's borrowed parts, and ends its loan. No client can tell the difference, so this is
// no client's write. It may be interrupted, or run on several gateways at once. If parts are borrowed meanwhile, the loan remains.
func (s *Store) Repay(ctx context.Context, b object.BucketRef, key, id string, open BodyOfBorrowed) error {
	found := s.inUse.lookingUp()
	u, records, err := s.partsAndLoan(ctx, b, key, id)
	loan, parts := object.SplitLoan(records)
	if err != nil || loan == nil {
		found()
		return unlessRefusal(err)
	}
	source := s.Resume(Excerpt{Blobs: loan.Loan})
	defer source.Close()
	found()

	repaying, wanted := errgroup.WithContext(ctx)
	repaying.SetLimit(repaidAtOnce)
	for _, part := range parts {
		if !part.Borrowed || wanted.Err() != nil {
			continue
		}
		repaying.Go(func() error {
			body, release, err := open(u, part, source.Again())
			if err != nil {
				return err
			}
			defer release()
			body.repays = true
			_, err = s.NewWrite(operator(ctx.Err), catalog.Origin{}, s.now()).PutPart(wanted, b, key, id, part.Number, body)
			if errors.Is(err, object.ErrInvalidPart) { // somebody else has stored or replaced it
				return nil
			}
			return err
		})
	}
	if err = repaying.Wait(); err == nil {
		_, err = s.log.Commit(ctx, catalog.EndLoan{Bucket: b, Key: key, ID: id})
	}
	if errors.Is(err, object.ErrLoanRemains) || errors.Is(err, object.ErrNoSuchUpload) { // the caller's Complete finds out what follows
		return nil
	}
	return err
}
