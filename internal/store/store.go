// Package store is the read path and the write path, as the S3 front end uses them.
//
// A write stores its bytes under a fresh id, and commits a record that names them. It takes effect, and
// returns, only once the bucket holds both (commit.go). A read looks its key up once, and from then on
// asks only for the ids that it found, which are kept from collection until it
// is closed.
//
// An error that is an object.Refusal means that nothing changed. After any other,
// a write may or may not have taken effect. It may even do so later, but never after a
// write of the same key that was sent once the error was known (commit.go).
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"mayfly/internal/base/clock"
	"mayfly/internal/base/seal"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// Tier moves the bytes of blobs.
type Tier interface {
	NewBlob(content stripe.ContentID, size int64) stripe.Blob
	PartShape(number int, size int64) stripe.Shape
	// AtHome returns a fresh attempt at the same blob, whose first stripe has its home on this gateway if any can.
	AtHome(blob stripe.Blob) stripe.Blob
	// Write reads exactly the blob's size, and returns nil once the bucket holds it.
	Write(ctx context.Context, blob stripe.Blob, by Writer, body io.Reader) error
	// Confirm returns nil only if a blob that Write has stored is in the right bucket, and not in a copy of it.
	// At S3 itself that needs no request, unless witnessed is set: the leader then looks for the blob all the same.
	Confirm(ctx context.Context, blob stripe.Blob, witnessed bool) error
	// Open returns a range of the blobs laid end to end.
	Open(ctx context.Context, blobs []stripe.Blob, offset, length int64, intent Intent) (Stream, error)
	// Follow is a hint that a download has asked for the bytes before blockEnd, and will go on to end.
	Follow(download string, blobs []stripe.Blob, blockEnd, end int64) (done func())
	// Expect is a hint that a range of a blob is about to be read, through any gateway.
	Expect(ctx context.Context, blob stripe.Blob, offset, length int64, intent Intent)
	// Forget is a hint that blobs will not be read.
	Forget(blobs []stripe.Blob)
}

// Stream is a range of an object's bytes.
type Stream interface {
	io.ReadCloser
	io.WriterTo
}

// Config is what a Store is made of.
type Config struct {
	Catalog   *catalog.Catalog
	CommitLog *commitlog.Log
	Tier      Tier
	Memory    Memory       // nil if nothing bounds it
	Clock     *clock.Clock // nil for this machine's alone
	// Secret opens the uploads' ids that 62376a93 has sealed.
	Secret string
}

// Store reads and changes buckets and objects. It is safe for concurrent use, and no answer rests on state that outlives a request.
type Store struct {
	catalog *catalog.Catalog
	log     *commitlog.Log
	tier    Tier
	clock   *clock.Clock
	ids     seal.Key
	inUse   *inUse
	layouts *layouts

	abandoned      chan catalog.Attempt
	bucketListings chan struct{} // holds one token for each that is under way
}

const (
	maxBucketListings = 4
	longestBucketWait = 8 * time.Second
)

// New returns a Store.
func New(cfg Config) *Store {
	return &Store{
		catalog: cfg.Catalog, log: cfg.CommitLog, tier: cfg.Tier, clock: cfg.Clock, ids: seal.Key{Secret: cfg.Secret, Label: "mayfly upload id v1"}, inUse: newInUse(), layouts: newLayouts(cfg.Memory),
		abandoned: make(chan catalog.Attempt, maxAbandoned), bucketListings: make(chan struct{}, maxBucketListings),
	}
}

// now is as precise as the catalog, so that a writer is told the time that readers will see.
func (s *Store) now() time.Time { return time.UnixMilli(s.clock.Steady().UnixMilli()).UTC() }

// born returns this machine's time if a date that has just been given is behind it, and otherwise zero. See catalog/age.go.
// The bucket tells its time in whole seconds, so a smaller lag shows nothing.
func born(date time.Time) time.Time {
	if own := time.UnixMilli(time.Now().UnixMilli()).UTC(); own.Sub(date) > time.Second {
		return own
	}
	return time.Time{}
}

// CreateBucket makes a bucket with b's name, owner and settings.
func (w *Write) CreateBucket(ctx context.Context, b object.Bucket) error {
	if w.TookEffectEarlier() {
		return nil
	}
	// Even a refused command overtakes concurrent writes of the bucket. So another user's try is refused here, before
	// the log.
	old, err := w.store.catalog.Bucket(ctx, b.Name)
	if err == nil && old.Owner != b.Owner {
		return object.ErrBucketExists
	}
	if err != nil && !errors.Is(err, object.ErrNoSuchBucket) {
		return err
	}
	b.Created = w.store.now()
	err = w.commit(ctx, catalog.CreateBucket{Bucket: b})
	if !errors.Is(err, object.ErrUploadsRemain) {
		return err
	}
	if err := w.store.dropAbandoned(ctx, b.Name, longestDropBeforeCreate); err != nil {
		return err
	}
	return w.commit(ctx, catalog.CreateBucket{Bucket: b})
}

// Bucket returns the bucket that has a name now.
func (s *Store) Bucket(ctx context.Context, name string) (object.Bucket, error) {
	return s.catalog.Bucket(ctx, name)
}

// Buckets returns everyone's buckets, sorted by name and without their settings. The catalog still has to send the
// settings, which can be large, so only a few calls run at once.
func (s *Store) Buckets(ctx context.Context) ([]object.Bucket, error) {
	snapshot, err := s.catalog.Snapshot(ctx)
	if err != nil {
		return nil, err
	}
	select {
	case s.bucketListings <- struct{}{}:
		defer func() { <-s.bucketListings }()
		return snapshot.ListBuckets(ctx)
	case <-time.After(longestBucketWait):
		return nil, object.ErrBusy
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// SetBucket changes a bucket's settings.
func (w *Write) SetBucket(ctx context.Context, b object.BucketRef, settings object.Settings) error {
	return w.commit(ctx, w.store.changeOfBucket(ctx, b, settings))
}

// SetBucketIf is SetBucket, but fails with object.ErrPreconditionFailed unless the bucket's lifecycle rules have that name (object.NameOfRules).
func (w *Write) SetBucketIf(ctx context.Context, b object.BucketRef, settings object.Settings, rules string) error {
	return w.commit(ctx, catalog.SetBucketIf{SetBucket: w.store.changeOfBucket(ctx, b, settings), Rules: rules})
}

func (s *Store) changeOfBucket(ctx context.Context, b object.BucketRef, settings object.Settings) catalog.SetBucket {
	op := catalog.SetBucket{Bucket: b, Settings: settings}
	if s.catalog.Full(ctx) {
		now, err := s.Bucket(ctx, b.Name)
		op.NoLarger = err == nil && catalog.Fits(settings, object.Settings{ACL: &now.ACL, Tags: &now.Tags, Lifecycle: &now.Lifecycle, CORS: &now.CORS})
	}
	return op
}

// DeleteBucket removes a bucket that has no objects. As on S3, open uploads do not
// prevent it, and end with it. If it is refused, they are untouched.
func (w *Write) DeleteBucket(ctx context.Context, b object.BucketRef) error {
	if err := w.store.catalog.TrySearch(ctx, b.Name); err != nil {
		return err
	}
	if err := w.commit(ctx, catalog.DeleteBucket{Bucket: b}); err != nil {
		return err
	}
	// The bucket is gone whatever happens here. The collector drops what this leaves.
	_ = w.store.dropAbandoned(ctx, b.Name, longestDropAfterDelete)
	return nil
}

// A bucket may have had any number of open uploads, and its client must not wait for them all. A DeleteBucket has nothing
// to wait for. A CreateBucket cannot succeed before they are gone, but each of its attempts drops more.
const (
	longestDropAfterDelete  = time.Second
	longestDropBeforeCreate = 10 * time.Second
)

// dropAbandoned gives up the uploads that were open when a bucket was deleted. It returns object.ErrBusy if some are left after so long.
func (s *Store) dropAbandoned(ctx context.Context, bucket string, limit time.Duration) error {
	for began := time.Now(); ; {
		drops, err := s.catalog.Abandoned(ctx, bucket)
		if err != nil || len(drops) == 0 {
			return err
		}
		if time.Since(began) > limit {
			return fmt.Errorf("%w: the uploads of the last bucket of this name are still being dropped", object.ErrBusy)
		}
		results, err := s.log.CommitAll(ctx, drops)
		for _, result := range results {
			err = cmp.Or(err, unlessRefusal(result.Err())) // after a refusal, the upload is not listed again
		}
		if err != nil {
			return err
		}
	}
}
