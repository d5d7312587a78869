package store

import (
	"cmp"
	"context"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// beganWithin is how stale the log position may be that a part records as its start. A staler one would be safe too:
// the part would only be refused as too old that much sooner.
const beganWithin = time.Second

// packedAfter is how far into an upload its unhurried parts begin to take one PUT for each stripe, and not two. That halves
// their fees, and delays only the Complete. An upload's first parts may be its last. See journal/early-parts.md.
const packedAfter = 64e6

// PutPart writes a part, in place of any earlier one of that number. The log judges whether
// the upload is open, so a caller should look first if it wants to spare a body that is bound to fail.
func (w *Write) PutPart(ctx context.Context, b object.BucketRef, key, id string, number int, body Body) (object.Part, error) {
	if v, made := w.MadeEarlier(key); made {
		return object.Part{Number: number, Size: v.Size, Digest: v.Digest, Modified: w.store.now()}, body.discard()
	}
	if number < 1 || number > object.MaxParts {
		return object.Part{}, object.ErrInvalidPart
	}
	content, wellFormed := object.UploadContent(id)
	if !wellFormed {
		return object.Part{}, object.ErrNoSuchUpload
	}
	began, err := w.store.catalog.RecentEntry(ctx, beganWithin)
	if err == nil && !body.repays { // whose room only the judge can tell, since it depends on the loan
		err = w.store.tryQuotaForBody(ctx, catalog.TryQuota{Bucket: b, Key: key, Upload: id, Part: number, Size: body.Size})
	}
	if err != nil {
		return object.Part{}, err
	}
	content = cmp.Or(body.Continues, content)
	defer w.store.inUse.hold(content)()
	shape := w.store.tier.PartShape(number, body.Size)
	shape.LargeSegments = shape.LargeSegments || body.Unhurried && int64(number)*body.Size > packedAfter
	blob := stripe.NewPart(content, number, body.Size, shape)
	op := catalog.PutPart{Bucket: b, Key: key, ID: id, Began: began, Repays: body.repays}
	op.Part = object.Part{Number: number, Blob: blob, SourceStamp: body.SourceStamp, Copied: body.Copied}
	if err := w.checkDate(ctx, op); err != nil {
		return object.Part{}, err
	}
	in, err := w.receive(ctx, op.Part, body)
	if err != nil {
		return object.Part{}, err
	}
	op.Part = in.Part
	_, err = in.commit(ctx, op)
	return op.Part, err
}

// Parts returns an upload and the first of its parts whose numbers are above after.
func (s *Store) Parts(ctx context.Context, b object.BucketRef, key, id string, after, limit int) (u object.Upload, parts []object.Part, truncated bool, err error) {
	if limit <= 0 {
		u, err = s.Upload(ctx, b, key, id)
		return u, nil, false, err
	}
	limit = min(limit, object.MaxParts)
	u, snapshot, err := s.findUpload(ctx, b, key, id)
	if err == nil {
		parts, err = snapshot.Parts(ctx, u, after, limit+1)
	}
	return u, parts[:min(limit, len(parts))], len(parts) > limit, err
}

func (s *Store) partsAndLoan(ctx context.Context, b object.BucketRef, key, id string) (_ object.Upload, _ []object.Part, position uint64, _ error) {
	u, snapshot, err := s.findUpload(ctx, b, key, id)
	if err != nil {
		return u, nil, 0, err
	}
	parts, err := snapshot.PartsAndLoan(ctx, u)
	return u, parts, snapshot.Head.Number, err
}
