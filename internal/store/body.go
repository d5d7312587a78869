package store

// This file takes in the body of a PUT or a part.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"mayfly/internal/datapath/writing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// maxAbandoned is how many blobs of failed writes may wait to be reported to the log. Any more are left to the
// collector's sweep. See journal/runs/four-failed-runs.md.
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
	// UnderKMS says that the bucket uses a KMS key. A tiny body then gets a segment too. A segment stays under the key
	// that it was written with, so the body becomes unreadable when that key is refused.
	UnderKMS bool
	// SourceStamp is set for a part that is copied from its upload's own key. It is the stamp that the Complete must find there.
	SourceStamp uint64
	// Copied says where a copied part came from, if its client did not name the source by ETag.
	Copied object.CopiedRange
	// Continues, if set, is the content in which the part is stored, in place of its upload's own. It is
	// object.Upload.Continues, as the request read it, and may be out of date.
	Continues stripe.ContentID
	// Finish checks that Size bytes have been read, that the body ends there, and
	// that it is what the client meant to send. It is called before the commit.
	Finish func() (object.Digest, error)
	// CheckStored, if set, can refuse the bytes once they are in the bucket.
	CheckStored func(stripe.Blob) error

	mayCommit func(context.Context) error // see writing.Options

	repays bool // the body is the bytes of a borrowed part, and replaces that part; see catalog.PutPart
}

// received is a body that has passed its checks. Its last segments may still be on their way to the bucket.
type received struct {
	object.Part
	change  *commit
	storing *pending // nil if the body is inline
}

// receive reads a body to its end, and begins to store it in the part's blob unless it is tiny. It fills in the part's
// size, digest and date. The caller must then call commit.
func (w *Write) receive(ctx context.Context, part object.Part, body Body) (_ *received, err error) {
	s := w.store
	if s.catalog.Full(ctx) {
		return nil, object.ErrCatalogFull
	}
	part.Size = body.Size
	part.Blob = s.blobFor(part, body)
	recheck := func(ctx context.Context) error { return s.checkBody(ctx, catalog.BlobsOf(part)) }
	r := &received{Part: part, change: &commit{Write: w, bytes: s.log.NewBytesCheck(recheck), stored: part.Blob, encryption: body.Encryption}}

	if part.Blob.Size > 0 {
		r.storing, err = s.storeUpToLastByte(ctx, part.Blob, body)
	} else if body.Size > 0 {
		r.Inline = make([]byte, body.Size)
		_, err = io.ReadFull(body.Reader, r.Inline)
	}
	// A client that only closed its sending side is still listening, and should hear of a bad body rather than be told to
	// send it again.
	if err == nil || errors.Is(ctx.Err(), context.Canceled) {
		var bad error
		r.Digest, bad = body.Finish()
		err = cmp.Or(bad, err)
	}
	if err != nil {
		return nil, r.giveUp(err)
	}
	r.Modified = s.now()
	return r, nil
}

// blobFor returns the blob that is to hold a part's body, or the zero blob if the body goes into the part's record.
func (s *Store) blobFor(part object.Part, body Body) stripe.Blob {
	// A tiny first part can be inline too. It is below the least size of a part, so no other can follow it.
	if body.Size == 0 || body.Size <= object.MaxInline && part.Number <= 1 && body.Encryption.Algorithm == "" && !body.UnderKMS {
		return stripe.Blob{}
	}
	if body.Spread {
		// Make this gateway the first stripe's home, since the bytes are here anyway. That is done only for senders
		// that spread their writes: one that sends everything here would fill only this gateway's shards.
		return s.tier.AtHome(part.Blob)
	}
	return part.Blob
}

// storeUpToLastByte returns as soon as the body's last byte has been read, or the storing has ended.
func (s *Store) storeUpToLastByte(ctx context.Context, blob stripe.Blob, body Body) (*pending, error) {
	watched := &endWatcher{from: body.Reader, left: body.Size, ended: make(chan struct{})}
	storing := inBackground(ctx, func(ctx context.Context) error {
		err := s.tier.Write(ctx, blob, Writer{MayCommit: body.mayCommit, Encryption: body.Encryption}, watched)
		if err == nil && body.CheckStored != nil {
			err = body.CheckStored(blob)
		}
		return err
	})
	select {
	case <-watched.ended:
		return storing, nil
	case <-storing.done:
		return storing, storing.err
	}
}

// commit makes op take effect, once the bucket holds the body that it names.
func (r *received) commit(ctx context.Context, op catalog.Op) (catalog.Result, error) {
	if r.storing == nil {
		return r.change.plainlyOne(ctx, op)
	}
	result, err := r.change.beside(ctx, op, r.storing)
	if failure := r.storing.wait(); failure != nil {
		return result, r.giveUp(failure)
	}
	// If the log has judged the op and refused it, the log has also released the bytes.
	if err != nil && (!isRefusal(err) || isUnjudged(err)) {
		r.change.store.abandon(catalog.BlobsOf(r.Part))
	}
	return result, err
}

// giveUp cleans up after a body that is bad, or could not be stored. It returns once nothing reads the body any more.
func (r *received) giveUp(cause error) error {
	if r.storing != nil {
		s, blobs := r.change.store, catalog.BlobsOf(r.Part)
		sentNothing := errors.Is(r.storing.wait(), writing.ErrNothingSent)
		s.tier.Forget(blobs)
		if !sentNothing {
			s.abandon(blobs)
		}
	}
	return fmt.Errorf("storing the body: %w", cause)
}

// isUnjudged reports whether a refusal came before the op itself was looked at.
func isUnjudged(err error) bool {
	refusal, _ := errors.AsType[object.Refusal](err)
	return slices.Contains([]object.Refusal{object.ErrOvertaken, object.ErrSuperseded, object.ErrCatalogFull, object.ErrTooLarge}, refusal)
}

// endWatcher closes ended when the last of so many bytes has been read. After that it leaves
// its source alone, so another goroutine may use that.
type endWatcher struct {
	from  io.Reader
	left  int64
	ended chan struct{}
}

func (w *endWatcher) Read(p []byte) (int, error) {
	if w.left == 0 {
		return 0, io.EOF
	}
	n, err := w.from.Read(p[:min(int64(len(p)), w.left)])
	w.left -= int64(n)
	if w.left == 0 {
		close(w.ended)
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
// are stored. It is safe to have the log mark one as garbage: if its commit took effect after all, the log ignores the request.
func (s *Store) Abandoned() <-chan catalog.Attempt { return s.abandoned }

func (s *Store) abandon(blobs []stripe.Blob) {
	for _, blob := range blobs {
		select {
		case s.abandoned <- catalog.Attempt{Content: blob.Content, Attempt: blob.Attempt}:
		default: // the sweep finds it all the same, but has to trust the catalog
		}
	}
}
