package store

// This file is a gateway's share of copies in parts that store no bytes. See object/loan.go.

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/datapath/trace"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// repaidAtOnce is as many parts as the AWS CLI would have copied at a time.
const repaidAtOnce = 10

// BorrowParts is PutPart for up to catalog.MaxBorrowed parts whose Size, Offset and Digest are those of ranges of the source.
// It dates them. After object.ErrCannotBorrow, the caller can still store the bytes.
func (w *Write) BorrowParts(ctx context.Context, b object.BucketRef, key, id string, parts []object.Part, source *Reading) error {
	for i := range parts {
		parts[i].Borrowed = true
		parts[i].Modified = w.store.now()
	}
	from := catalog.Lender{Bucket: source.Bucket.BucketRef, Key: source.Version.Key, Blobs: stripe.NameOf(source.Version.Blobs)}
	return w.commit(ctx, catalog.BorrowParts{Bucket: b, Key: key, ID: id, Parts: parts, From: from})
}

// BodyOfBorrowed opens a part's bytes, which are at its Offset in the source, to be stored in its upload's own content.
type BodyOfBorrowed func(ctx context.Context, u object.Upload, part object.Part, source *Reading) (_ Body, release func(), _ error)

// Repay stores the bytes of the parts that need an upload's loan, and ends that. No client can tell the difference, so this is
// no client's write. It may be interrupted, or run on several gateways at once. If parts are borrowed meanwhile, the loan remains.
func (s *Store) Repay(ctx context.Context, b object.BucketRef, key, id string, open BodyOfBorrowed) error {
	found := s.inUse.lookingUp()
	u, records, _, err := s.partsAndLoan(ctx, b, key, id)
	loan, parts := object.SplitLoan(records)
	if err != nil || loan == nil {
		found()
		return unlessRefusal(err)
	}
	source := s.Resume(Excerpt{Blobs: loan.Loan})
	defer source.Close()
	found()

	if err := s.tryQuotaForLoan(ctx, b, u, loan, parts); err != nil {
		return err
	}
	content, _ := object.UploadContent(u.ID)
	repaying, wanted := errgroup.WithContext(trace.NewContext(ctx, nil)) // the request's trace is for one goroutine
	repaying.SetLimit(repaidAtOnce)
	for _, part := range parts {
		if !part.IsOwed(content) || wanted.Err() != nil {
			continue
		}
		repaying.Go(func() error {
			from := source.Again()
			if !part.Borrowed {
				from = s.Resume(Excerpt{Blobs: []stripe.Blob{part.Blob}})
				defer from.Close()
			}
			body, release, err := open(wanted, u, part, from)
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

// tryQuotaForLoan refuses to begin storing borrowed parts that will not all fit. The judge lets each pass as if the loan had
// ended, so to stop halfway would leave the account over its quota.
func (s *Store) tryQuotaForLoan(ctx context.Context, b object.BucketRef, u object.Upload, loan *object.Part, parts []object.Part) error {
	size, last := borrowedIn(parts)
	if size <= loan.Size {
		return nil
	}
	refusal := s.tryQuota(ctx, catalog.TryQuota{Bucket: b, Key: u.Key, Upload: u.ID, Part: last, Size: size - loan.Size})
	if !isRefusal(refusal) {
		return refusal
	}
	// Another gateway may have stored some meanwhile, which were then counted twice.
	_, now, _, err := s.partsAndLoan(ctx, b, u.Key, u.ID)
	if left, _ := borrowedIn(now); err != nil || left != size {
		return unlessRefusal(err)
	}
	return refusal
}

// borrowedIn returns the size of the borrowed parts, and the number of the last.
func borrowedIn(parts []object.Part) (size int64, last int) {
	for _, p := range parts {
		if p.Borrowed {
			size += p.Size
			last = p.Number
		}
	}
	return size, last
}

// blobsWithLoan returns those of a version that has the loan's content, or nil if the parts cannot make one.
func blobsWithLoan(u object.Upload, parts []object.Part, loan *object.Part) []stripe.Blob {
	switch {
	case loan.IsMadeOf(parts):
		return loan.Loan
	case u.Continues == loan.Loan[0].Content:
		return loan.ContinuedBy(parts)
	}
	return nil
}
