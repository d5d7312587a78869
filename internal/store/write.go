package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"mayfly/internal/backing"
	"mayfly/internal/datapath"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// maxAbandoned blobs may wait to be reported to the log. See journal/four-failed-runs.md.
const maxAbandoned = 8192

// Body is the bytes of a PUT or a part.
type Body struct {
	Reader io.Reader
	Size   int64
	Client string // whose share of the write backlog it uses
	User   string // whose share of the fleet's memory it uses
	// Spread says that its sender spreads bodies evenly over the gateways, as an agent does.
	Spread bool
	// Encryption, if set, is what the bucket must confirm for each segment. Even a tiny body then gets a
	// segment, because the log's bytes are written again into checkpoints, and onto the catalog's disks.
	Encryption object.Encryption
	// SourceStamp is for a part that is copied from its upload's own key. See object.Part.
	SourceStamp uint64
	// Copied is for a part too.
	Copied object.CopiedRange
	// Finish checks that Size bytes have been read, that the body ends there, and
	// that it is what the client meant to send. It is called before the commit.
	Finish func() (object.Digest, error)
}

// Put writes an object, if c holds of the key when the write is committed.
func (w *Write) Put(ctx context.Context, b object.BucketRef, key string, a object.Attributes, c object.Condition, body Body) (object.Version, error) {
	if err := w.checkDate(ctx, catalog.Put{Bucket: b, Version: object.Version{Key: key}}); err != nil {
		return object.Version{}, err
	}
	// The commit is judged afresh. This look spares an upload that is bound to fail.
	found, err := w.store.catalog.Lookup(ctx, b, key)
	if err == nil {
		err = c.Check(found.Version)
	}
	if err != nil {
		return object.Version{}, err
	}
	began := found.Entry // the rest may be large, and is not held while the body arrives

	content := newContent(body.User)
	defer w.store.inUse.hold(content)()
	var part object.Part
	bytes := w.store.log.RestingOn(func(ctx context.Context) error { return w.store.checkBody(ctx, part) })
	part, err = w.store.receive(ctx, w.store.chooseHome(w.store.tier.NewBlob(content, body.Size), body), body, true)
	if err != nil {
		w.store.abandon(part)
		return object.Version{}, err
	}

	v := object.Version{
		Key: key, Size: part.Size, Digest: part.Digest, Attributes: a,
		Content: content, Blobs: catalog.BlobsOf(part), Inline: part.Inline,
	}
	err = w.commitVersion(ctx, catalog.Put{Bucket: b, Version: v, If: c, Began: began}, bytes, &v)
	w.store.abandonUnlessJudged(part, err)
	return v, err
}

// chooseHome makes this gateway the home of a blob's first stripe, since its bytes arrive here anyway. It does not
// for a client that may send everything to one gateway, and would then fill only that one's shards.
func (s *Store) chooseHome(blob stripe.Blob, body Body) stripe.Blob {
	if !body.Spread {
		return blob
	}
	return s.tier.AtHome(blob)
}

// checkBody fails if the bucket has lost bytes that receive has stored.
func (s *Store) checkBody(ctx context.Context, part object.Part) error {
	gone, err := s.log.Lacking(ctx, catalog.BlobsOf(part))
	if len(gone) > 0 {
		return fmt.Errorf("%w: the bucket has lost bytes of the body", object.ErrUnavailable)
	}
	return err
}

// receive takes in a body, and returns once its bytes are durable or inline.
// What a failure leaves in the bucket is named by nothing, and the collector finds it. After a
// failure the part has a blob only if some of that may be in the bucket.
func (s *Store) receive(ctx context.Context, blob stripe.Blob, body Body, mayInline bool) (part object.Part, err error) {
	if s.catalog.Full(ctx) {
		return part, object.ErrCatalogFull
	}
	part.Size = body.Size
	switch {
	case body.Size == 0:
	case body.Size <= object.MaxInline && mayInline && body.Encryption.Algorithm == "":
		part.Inline = make([]byte, body.Size)
		_, err = io.ReadFull(body.Reader, part.Inline)
	default:
		part.Blob = blob
		err = s.tier.Write(backing.RequireEncryption(ctx, body.Encryption), blob, body.Client, body.Reader)
		if errors.Is(err, datapath.ErrNothingSent) {
			part.Blob = stripe.Blob{}
		}
	}
	if err == nil {
		part.Digest, err = body.Finish()
	} else if errors.Is(ctx.Err(), context.Canceled) {
		// A client that only closed its sending side is still listening, and
		// should hear of a bad body rather than be told to send it again.
		_, bad := body.Finish()
		err = cmp.Or(bad, err)
	}
	if err != nil {
		s.tier.Forget(catalog.BlobsOf(part))
		return part, fmt.Errorf("storing the body: %w", err)
	}
	part.Modified = s.now()
	return part, nil
}

// Abandoned yields blobs that may have segments in the bucket, and whose writes have failed. No
// client was told that they are stored. Condemning one does nothing to it if its commit got there first.
func (s *Store) Abandoned() <-chan catalog.Attempt { return s.abandoned }

// abandonUnlessJudged abandons a part whose commit has failed, unless the log has seen to its bytes.
func (s *Store) abandonUnlessJudged(part object.Part, err error) {
	refusal, refused := errors.AsType[object.Refusal](err)
	judged := refused && refusal != object.ErrOvertaken && refusal != object.ErrSuperseded
	if err != nil && !judged {
		s.abandon(part)
	}
}

// abandon takes note of a part whose write has failed.
func (s *Store) abandon(part object.Part) {
	if part.Blob == (stripe.Blob{}) {
		return
	}
	select {
	case s.abandoned <- catalog.Attempt{Content: part.Blob.Content, Attempt: part.Blob.Attempt}:
	default: // the sweep finds it all the same, but has to trust the catalog
	}
}

// Copy makes key share another key's bytes, in one step. Of the new version it
// returns the key, size, time and digest.
func (w *Write) Copy(ctx context.Context, b object.BucketRef, key string, c object.Condition, from object.Copy) (object.Version, error) {
	bytes := w.store.log.RestingOn(func(ctx context.Context) error { return w.store.checkSource(ctx, from) })
	if err := w.store.checkSource(ctx, from); err != nil {
		return object.Version{}, err
	}
	result, err := w.commitCopy(ctx, catalog.Copy{Bucket: b, Key: key, If: c, Source: from}, bytes)
	w.store.RedateIfRefused(ctx, err, from.From, from.FromKey, from.FromIf)
	if err != nil {
		return object.Version{}, err
	}
	return object.Version{Key: key, Size: result.Copied.Size, Modified: result.Modified, Digest: result.Copied.Digest}, nil
}

// SetObject changes the tags or ACL of a key's version, if c holds of it.
func (w *Write) SetObject(ctx context.Context, b object.BucketRef, key string, c object.Condition, settings object.Settings) error {
	return w.commit(ctx, catalog.SetObject{Bucket: b, Key: key, Settings: settings, If: c})
}

// Delete removes a key. An absent key counts as deleted, whatever the condition.
func (w *Write) Delete(ctx context.Context, b object.BucketRef, key string, c object.Condition) error {
	err := w.commit(ctx, catalog.Delete{Bucket: b, Key: key, If: c})
	w.store.RedateIfRefused(ctx, err, b, key, c)
	return err
}

// DeleteMany deletes each key by itself, and returns an error, or nil, for each.
func (w *Write) DeleteMany(ctx context.Context, b object.BucketRef, deletions []object.Deletion) ([]error, error) {
	ops := make([]catalog.Op, len(deletions))
	for i, d := range deletions {
		ops[i] = catalog.Delete{Bucket: b, Key: d.Key, If: d.If}
	}
	results, err := w.commitAll(ctx, ops, commitlog.Footing{})
	if err != nil {
		return nil, err
	}
	errs := make([]error, len(results))
	gone := 0
	for i, r := range results {
		errs[i] = r.Err()
		w.store.RedateIfRefused(ctx, errs[i], b, deletions[i].Key, deletions[i].If)
		if r.Refusal == object.ErrNoSuchBucket || r.Refusal == object.ErrBucketReplaced {
			gone++
		}
	}
	if gone > 0 && gone == len(errs) {
		return nil, errs[0]
	}
	return errs, nil
}
