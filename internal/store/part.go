package store

// How a part is written without waiting for the bucket twice.
//
// A write normally stores its segments and then commits a record that names them. Each step is
// a trip to the bucket, so an upload in parts would take half as long again as on S3. A part's
// record is therefore committed at the same time as its segments are stored. The price is that
// the record can exist although the segments do not, so a part is in one of three states:
//
//	absent       It has no record.
//	unconfirmed  Its body passed every check, and AnnouncePart has recorded it. The part
//	             exists if the bucket holds all its segments, and otherwise it does not.
//	confirmed    The log says that the bucket holds all its segments.
//
// Once the announcement and the segments are both durable, the writer hands ConfirmPart to the
// appender, and answers its client without waiting for the log. The confirmation only saves others
// a look at the bucket. Whoever finds an unconfirmed part and needs to know takes that look.
//
// Only the first attempt at a part can be announced. Any later one is committed by PutPart
// after its segments are durable, so an attempt that fails never displaces another.
//
// For example, a client uploads part 3 and then completes the upload.
//
//  1. At 10 ms the body has arrived. The gateway sends the segments and the announcement.
//  2. At 75 ms the announcement is applied. A listing would now look for the segments, miss
//     one, and leave the part out.
//  3. At 100 ms the last segment is durable. The gateway hands over the confirmation and answers.
//  4. At 102 ms the client completes the upload. Its gateway sees part 3 unconfirmed, and commits
//     Complete anyway. The appender has been holding the confirmation back, and puts it
//     into the log just ahead of the Complete, so that succeeds.
//
// Had the writer died in step 3 with its confirmation unsent, the log would have refused
// Complete. The second gateway would then have found the segments in the bucket, confirmed the
// part itself, and committed Complete again.
//
// See journal/parts-beside-their-commit.md.

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// These are round numbers that were not measured.
const (
	// maxAnnounced is the largest part that is announced. It bounds the segments that
	// someone may have to look for, and a commit adds little to the time of a larger part.
	maxAnnounced = 256 << 20
	// parallelChecks is how many unconfirmed parts one request looks for at once.
	parallelChecks = 16
	// beganWithin is how old a reading of the log's position may be that says when a part
	// began. An older one is safe too: the collector only refuses the part that much sooner.
	beganWithin = time.Second
)

// PutPart writes a part, in place of any earlier one of that number. The log judges whether
// the upload is open, so a caller should look first if it wants to spare a body that is bound to fail.
func (w *Write) PutPart(ctx context.Context, b object.BucketRef, key, id string, number int, body Body) (object.Part, error) {
	if number < 1 || number > object.MaxParts {
		return object.Part{}, object.ErrInvalidPart
	}
	content, wellFormed := object.UploadContent(id)
	if !wellFormed {
		return object.Part{}, object.ErrNoSuchUpload
	}
	began, err := w.store.catalog.RecentEntry(ctx, beganWithin)
	if err != nil {
		return object.Part{}, err
	}
	defer w.store.inUse.hold(content)()
	blob := w.store.chooseHome(stripe.NewPart(content, number, body.Size, w.store.tier.PartShape(number, body.Size)), body)
	op := catalog.PutPart{
		Bucket: b, Key: key, ID: id, Began: began,
		Part: object.Part{Number: number, Size: body.Size, Blob: blob, Copied: body.Copied},
	}
	if err := w.checkDate(ctx, op); err != nil {
		return object.Part{}, err
	}

	// An announcement claims nothing of the bucket, so any catalog may take it. The answer does, as does a plain commit.
	opening := w.store.catalog.LastOpening()
	bytes := w.store.log.RestingOn(func(ctx context.Context) error { return w.store.checkBody(ctx, op.Part) })
	early := &announcement{}
	if body.Size > object.MaxInline && body.Size <= maxAnnounced && body.SourceStamp == 0 {
		body, early = w.announceAtEnd(ctx, catalog.AnnouncePart(op), body)
	}
	// A tiny first part is too small to be followed, so it is a whole tiny object.
	op.Part, err = w.store.receive(ctx, blob, body, number == 1)
	if err != nil {
		early.abandon()
		w.store.abandon(op.Part)
		return object.Part{}, err
	}
	op.Part.Number = number
	op.Part.SourceStamp = body.SourceStamp
	op.Part.Copied = body.Copied

	announced, err := early.wait()
	if err == nil && !announced {
		_, err = w.commitOne(ctx, op, bytes)
	}
	if announced && w.store.catalog.LastOpening() != opening {
		err = w.store.checkBody(ctx, op.Part)
	}
	w.store.abandonUnlessJudged(op.Part, err)
	if err != nil || !announced {
		return op.Part, err
	}
	w.store.log.CommitSoon(ctx, catalog.Confirmation(early.part))
	return early.part, nil
}

// announcement is the commit of an AnnouncePart. The zero value is one that is never sent.
type announcement struct {
	sending sync.WaitGroup
	cancel  context.CancelFunc // nil until it is being sent

	// These are valid once sending is done.
	part object.Part
	err  error
}

// announceAtEnd returns a body that has op committed as soon as its last byte is read, provided
// that it passes its checks. The caller must wait for the announcement or abandon it.
func (w *Write) announceAtEnd(ctx context.Context, op catalog.AnnouncePart, body Body) (Body, *announcement) {
	a := &announcement{part: op.Part}
	body.Finish = sync.OnceValues(body.Finish)
	send := func(ctx context.Context) (err error) {
		a.part.Digest, err = body.Finish()
		if err != nil {
			return err
		}
		a.part.Modified = w.store.now()
		op.Part = a.part
		return w.commit(ctx, op)
	}
	body.Reader = &endWatcher{from: body.Reader, left: body.Size, atEnd: func() {
		ctx, cancel := context.WithCancel(ctx)
		a.cancel = cancel
		a.sending.Go(func() {
			defer cancel()
			a.err = send(ctx)
		})
	}}
	return body, a
}

// wait reports whether the part was announced. After an error that is unknown, and the blob
// must not be committed in another way: PutPart would release it as the earlier attempt.
func (a *announcement) wait() (announced bool, err error) {
	a.sending.Wait()
	_, refused := errors.AsType[object.Refusal](a.err)
	if a.cancel == nil || refused {
		return false, nil
	}
	return a.err == nil, a.err
}

// abandon stops waiting for the commit, which may still take effect.
func (a *announcement) abandon() {
	if a.cancel != nil {
		a.cancel()
	}
	a.sending.Wait()
}

// endWatcher calls atEnd when the last of so many bytes has been read. After that it leaves
// its source alone, so atEnd may hand the source to another goroutine.
type endWatcher struct {
	from  io.Reader
	left  int64
	atEnd func()
}

func (w *endWatcher) Read(p []byte) (int, error) {
	if w.left == 0 {
		return 0, io.EOF
	}
	n, err := w.from.Read(p[:min(int64(len(p)), w.left)])
	w.left -= int64(n)
	if w.left == 0 {
		w.atEnd()
	}
	return n, err
}

// Parts returns an upload and the first of its parts whose numbers are above after.
func (s *Store) Parts(ctx context.Context, b object.BucketRef, key, id string, after, limit int) (u object.Upload, parts []object.Part, truncated bool, err error) {
	if limit <= 0 {
		u, err = s.Upload(ctx, b, key, id)
		return u, nil, false, err
	}
	limit = min(limit, object.MaxParts)
	u, parts, err = s.partRecords(ctx, b, key, id, after, limit+1)
	if err == nil && slices.ContainsFunc(parts, unconfirmed) {
		parts, err = s.existingParts(backing.RequireEncryption(ctx, u.Encryption()), b, key, id, after)
	}
	return u, parts[:min(limit, len(parts))], len(parts) > limit, err
}

func unconfirmed(p object.Part) bool { return p.Unconfirmed }

// partRecords is Parts as the catalog has them, the unconfirmed ones included.
func (s *Store) partRecords(ctx context.Context, b object.BucketRef, key, id string, after, limit int) (object.Upload, []object.Part, error) {
	u, snapshot, err := s.catalog.Upload(ctx, b, key, id)
	if err != nil {
		return u, nil, err
	}
	parts, err := snapshot.Parts(ctx, u, after, limit)
	return u, parts, err
}

// existingParts returns all the parts above after that are confirmed or are in the bucket.
//
// A segment can be missing for two reasons: it has not arrived, or its part was acknowledged,
// replaced and collected after we read the record. Leaving the part out is right only in the
// first case, so we read the records again, and start over if a missing part was replaced.
func (s *Store) existingParts(ctx context.Context, b object.BucketRef, key, id string, after int) ([]object.Part, error) {
	for {
		_, parts, err := s.partRecords(ctx, b, key, id, after, object.MaxParts)
		if err != nil {
			return nil, err
		}
		missing, err := s.missingBlobs(ctx, parts)
		if err != nil || len(missing) == 0 {
			return parts, err
		}
		_, later, err := s.partRecords(ctx, b, key, id, after, object.MaxParts)
		if err != nil {
			return nil, err
		}
		isMissing := func(p object.Part) bool { return missing[p.Blob] }
		replaced := len(missing) - count(later, isMissing)
		if replaced == 0 {
			return slices.DeleteFunc(parts, isMissing), nil
		}
	}
}

func count(parts []object.Part, match func(object.Part) bool) (n int) {
	for _, p := range parts {
		if match(p) {
			n++
		}
	}
	return n
}

// missingBlobs returns the blobs of those unconfirmed parts that the bucket does not hold whole.
func (s *Store) missingBlobs(ctx context.Context, parts []object.Part) (map[stripe.Blob]bool, error) {
	var mu sync.Mutex
	missing := map[stripe.Blob]bool{}
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(parallelChecks)
	for _, p := range parts {
		if !p.Unconfirmed {
			continue
		}
		checks.Go(func() error {
			durable, err := s.tier.Durable(ctx, p.Blob)
			if !durable {
				mu.Lock()
				defer mu.Unlock()
				missing[p.Blob] = true
			}
			return err
		})
	}
	return missing, checks.Wait()
}

// confirmDurable confirms those of an upload's unconfirmed parts that the bucket holds whole.
// It reads their records afresh, since their writers' confirmations may only have been late.
func (s *Store) confirmDurable(ctx context.Context, b object.BucketRef, key, id string) error {
	_, parts, err := s.partRecords(ctx, b, key, id, 0, object.MaxParts)
	if errors.Is(err, object.ErrNoSuchUpload) {
		return nil
	}
	if err != nil {
		return err
	}
	missing, err := s.missingBlobs(ctx, parts)
	if err != nil {
		return err
	}
	var confirmations []catalog.Op
	for _, p := range parts {
		if p.Unconfirmed && !missing[p.Blob] {
			confirmations = append(confirmations, catalog.Confirmation(p))
		}
	}
	if len(confirmations) == 0 {
		return nil
	}
	results, err := s.log.CommitAll(ctx, confirmations)
	for _, r := range results {
		err = errors.Join(err, r.Err())
	}
	return err
}
