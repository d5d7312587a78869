package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"mayfly/internal/datapath/writing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// maxAbandoned blobs may wait to be reported to the log. See journal/runs/four-failed-runs.md.
const maxAbandoned = 8192

// Body is the bytes of a PUT or a part.
type Body struct {
	Reader io.Reader
	Size   int64
	// Spread says that its sender spreads bodies evenly over the gateways, as an agent does.
	Spread bool
	// Unhurried says that the client of a part goes on before the part is durable.
	Unhurried bool
	// Encryption, if set, is what the bucket must confirm for each segment. Even a tiny body then gets a
	// segment, because the log's bytes are written again into checkpoints, and onto the catalog's disks.
	Encryption object.Encryption
	// UnderKMS also gives a tiny body a segment, which stays under today's key, and so is refused when that is.
	UnderKMS bool
	// SourceStamp is for a part that is copied from its upload's own key. See object.Part.
	SourceStamp uint64
	// Copied is for a part too.
	Copied object.CopiedRange
	// Finish checks that Size bytes have been read, that the body ends there, and
	// that it is what the client meant to send. It is called before the commit.
	Finish func() (object.Digest, error)
	// CheckStored, if set, can refuse the bytes once they are in the bucket.
	CheckStored func(stripe.Blob) error
}

// Put writes an object, if c holds of the key when the write is committed.
func (w *Write) Put(ctx context.Context, b object.BucketRef, key string, a object.Attributes, c object.Condition, body Body) (object.Version, error) {
	if v, made := w.MadeEarlier(key); made {
		return v, body.discard()
	}
	if err := w.checkDate(ctx, catalog.Put{Bucket: b, Version: object.Version{Key: key}}); err != nil {
		return object.Version{}, err
	}
	began, err := w.tryPut(ctx, b, key, c)
	if err == nil {
		err = w.store.tryQuotaForBody(ctx, catalog.TryQuota{Bucket: b, Key: key, Size: body.Size})
	}
	if err != nil {
		return object.Version{}, err
	}

	content := newContent(ctx)
	defer w.store.inUse.hold(content)()
	versionOf := func(part object.Part) object.Version {
		return object.Version{
			Key: key, Size: part.Size, Digest: part.Digest, Attributes: a,
			Content: content, Blobs: catalog.BlobsOf(part), Inline: part.Inline,
		}
	}
	part, result, err := w.storeAndCommit(ctx, object.Part{Blob: w.store.tier.NewBlob(content, body.Size)}, body, func(part object.Part) catalog.Op {
		return catalog.Put{Bucket: b, Version: versionOf(part), If: c, Began: began}
	})
	v := versionOf(part)
	v.Modified = result.Modified
	return v, err
}

// tryPut spares an upload that is bound to fail, and returns the log's position. The commit is judged afresh.
func (w *Write) tryPut(ctx context.Context, b object.BucketRef, key string, c object.Condition) (position uint64, _ error) {
	if read := w.bucketRead.Load(); read != nil && read.bucket == b && len(c.Match) == 0 && len(c.NoneMatch) == 0 {
		return read.position, nil
	}
	found, err := w.store.catalog.Lookup(ctx, b, key)
	if err == nil {
		err = c.Check(found.Version)
	}
	return found.Entry, err
}

// storeAndCommit takes in the body of a PUT or a part, and commits the op that opOf makes of it.
// It fills in the part's size, digest and date, and stores its blob unless the body is tiny.
func (w *Write) storeAndCommit(ctx context.Context, part object.Part, body Body, opOf func(object.Part) catalog.Op) (object.Part, catalog.Result, error) {
	s := w.store
	if s.catalog.Full(ctx) {
		return object.Part{}, catalog.Result{}, object.ErrCatalogFull
	}
	part.Size = body.Size
	// A tiny first part can be inline too. It is below the least size of a part, so no other can follow it.
	if body.Size == 0 || body.Size <= object.MaxInline && part.Number <= 1 && body.Encryption.Algorithm == "" && !body.UnderKMS {
		part.Blob = stripe.Blob{}
	} else if body.Spread {
		// Make this gateway the first stripe's home, since the bytes are here anyway. That is done only for senders
		// that spread their writes: one that sends everything here would fill only this gateway's shards.
		part.Blob = s.tier.AtHome(part.Blob)
	}
	blobs := catalog.BlobsOf(part)
	c := &commit{Write: w, bytes: s.log.NewBytesCheck(func(ctx context.Context) error { return s.checkBody(ctx, blobs) })}
	part, err := c.receive(ctx, part, body, opOf)
	if err == nil && len(blobs) > 0 && body.CheckStored != nil {
		err = body.CheckStored(part.Blob)
	}
	if err != nil {
		c.withdraw()
		s.tier.Forget(blobs)
		if !errors.Is(err, writing.ErrNothingSent) {
			s.abandon(blobs)
		}
		return object.Part{}, catalog.Result{}, fmt.Errorf("storing the body: %w", err)
	}
	op := opOf(part)
	result, err := c.finish(ctx, op, func() error {
		if len(blobs) == 0 {
			return nil
		}
		return s.tier.Confirm(ctx, part.Blob, catalog.NeedsClaim(op))
	})
	// With any other refusal, the log has released the bytes.
	if err != nil && (!isRefusal(err) || isUnjudged(err)) {
		s.abandon(blobs)
	}
	return part, result, err
}

// isUnjudged reports whether a refusal came before the op itself was looked at.
func isUnjudged(err error) bool {
	refusal, _ := errors.AsType[object.Refusal](err)
	return slices.Contains([]object.Refusal{object.ErrOvertaken, object.ErrSuperseded, object.ErrCatalogFull, object.ErrTooLarge}, refusal)
}

// receive returns once the body has passed its checks, and its bytes are durable or inline. It stages the
// write as soon as the last byte has been read, when the last segments are still on their way.
func (c *commit) receive(ctx context.Context, part object.Part, body Body, opOf func(object.Part) catalog.Op) (_ object.Part, err error) {
	var whole object.Part
	var bad error
	var finishing sync.WaitGroup
	finish := sync.OnceFunc(func() {
		finishing.Go(func() {
			whole = part
			whole.Digest, bad = body.Finish()
			whole.Modified = c.store.now()
		})
	})
	verified := func() (object.Part, error) {
		finish()
		finishing.Wait()
		return whole, bad
	}
	if part.Blob.Size > 0 {
		watched := &endWatcher{from: body.Reader, left: body.Size, atEnd: func() {
			c.stage(ctx, body.Encryption, func() (catalog.Op, error) {
				whole, err := verified()
				return opOf(whole), err
			})
		}}
		err = c.store.tier.Write(ctx, part.Blob, Writer{Encryption: body.Encryption}, watched)
	} else if body.Size > 0 {
		part.Inline = make([]byte, body.Size)
		_, err = io.ReadFull(body.Reader, part.Inline)
	}
	if err == nil {
		return verified()
	}
	if errors.Is(ctx.Err(), context.Canceled) {
		// A client that only closed its sending side is still listening, and
		// should hear of a bad body rather than be told to send it again.
		_, bad := verified()
		err = cmp.Or(bad, err)
	}
	return part, err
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

// discard reads a body that is not needed, because a client expects no success before it has sent all of it.
func (b Body) discard() error {
	_, err := io.CopyN(io.Discard, b.Reader, b.Size)
	return err
}

// checkBody fails if the bucket has lost bytes that receive has stored.
func (s *Store) checkBody(ctx context.Context, blobs []stripe.Blob) error {
	gone, err := s.log.Lacking(ctx, blobs)
	if len(gone) > 0 {
		return fmt.Errorf("%w: the bucket has lost bytes of the body", object.ErrUnavailable)
	}
	return err
}

// Abandoned yields the blobs of failed writes, which may have left segments in the bucket. No client was told that they
// are stored. It is safe to condemn one: if its commit took effect after all, the log ignores that.
func (s *Store) Abandoned() <-chan catalog.Attempt { return s.abandoned }

func (s *Store) abandon(blobs []stripe.Blob) {
	for _, blob := range blobs {
		select {
		case s.abandoned <- catalog.Attempt{Content: blob.Content, Attempt: blob.Attempt}:
		default: // the sweep finds it all the same, but has to trust the catalog
		}
	}
}

// Copy makes key share another key's bytes, in one step. Of the new version it
// returns the key, size, time and digest.
func (w *Write) Copy(ctx context.Context, b object.BucketRef, key string, c object.Condition, from object.Copy) (object.Version, error) {
	if v, made := w.MadeEarlier(key); made {
		return v, nil
	}
	result, err := w.commitBesideSource(ctx, catalog.Copy{Bucket: b, Key: key, If: c, Source: from})
	if err != nil {
		return object.Version{}, err
	}
	return object.Version{Key: key, Size: result.Copied.Size, Modified: result.Modified, Digest: result.Copied.Digest}, nil
}

// SetObject changes the tags or ACL of a key's version, if c holds of it.
func (w *Write) SetObject(ctx context.Context, b object.BucketRef, key string, c object.Condition, settings object.Settings) error {
	op := catalog.SetObject{Bucket: b, Key: key, Settings: settings, If: c}
	if w.store.catalog.Full(ctx) {
		now, err := w.store.Head(ctx, b, key)
		op.NoLarger = err == nil && catalog.Fits(settings, object.Settings{ACL: &now.ACL, Tags: &now.Tags})
	}
	return w.commit(ctx, op)
}

// Delete removes a key. An absent key counts as deleted, whatever the condition.
func (w *Write) Delete(ctx context.Context, b object.BucketRef, key string, c object.Condition) error {
	return w.commit(ctx, catalog.Delete{Bucket: b, Key: key, If: c})
}

// DeleteMany deletes each key by itself, and returns an error, or nil, for each.
func (w *Write) DeleteMany(ctx context.Context, b object.BucketRef, deletions []object.Deletion) ([]error, error) {
	ops := make([]catalog.Op, len(deletions))
	for i, d := range deletions {
		ops[i] = catalog.Delete{Bucket: b, Key: d.Key, If: d.If}
	}
	ops, err := w.withoutRepeats(ctx, ops)
	if err != nil {
		return nil, err
	}
	errs := make([]error, len(ops))
	refused := 0
	for i, d := range deletions {
		if d.Refusal != nil && ops[i] != nil { // unless an earlier try has deleted it
			errs[i] = d.Refusal
			ops[i] = nil
			refused++
		}
	}
	results, err := w.commitAll(ctx, ops)
	if err != nil {
		return nil, err
	}
	var gone []error
	for i, r := range results {
		errs[i] = cmp.Or(errs[i], r.Err())
		if r.Refusal == object.ErrNoSuchBucket || r.Refusal == object.ErrBucketReplaced {
			gone = append(gone, r.Err())
		}
	}
	if len(gone) > 0 && len(gone)+refused == len(errs) {
		return nil, gone[0]
	}
	return errs, nil
}
