package catalog

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"mayfly/internal/metadata/catalog/codec"
	"mayfly/internal/object"
)

// Each page is a call to a member, so scans that read everything take large ones.
const (
	scanPage = 2000
	bulkPage = 40_000
)

// The last sharedBuckets records of leastSharedBucket bytes or more are kept decoded.
const (
	sharedBuckets     = 4
	leastSharedBucket = 4 << 10
)

// Snapshot is the catalog at one moment. It can be read for as long as the KV
// keeps that revision, which is until no scan has used it for minutes.
type Snapshot struct {
	Head     Head
	catalog  *Catalog
	revision int64
	record   []byte        // of the head
	bucket   object.Bucket // set by readIn
}

// Snapshot returns the catalog as it is now.
func (c *Catalog) Snapshot(ctx context.Context) (*Snapshot, error) {
	s, _, err := c.read(ctx)
	return s, err
}

// read fetches keys and the head in one round trip.
func (c *Catalog) read(ctx context.Context, keys ...string) (*Snapshot, [][]byte, error) {
	var values [][]byte
	s, err := c.readWith(func() (head []byte, revision int64, err error) {
		if values, revision, err = c.kv.Get(ctx, append(keys, headKey)...); err != nil {
			return nil, 0, err
		}
		return values[len(keys)], revision, nil
	})
	if err != nil {
		return nil, nil, err
	}
	return s, values[:len(keys)], nil
}

// readWith fails unless the head that fetch has read is that of a catalog which may answer.
func (c *Catalog) readWith(fetch func() (head []byte, revision int64, err error)) (*Snapshot, error) {
	asked := time.Now()
	before := c.Furthest()
	opened := c.opened.Load()
	record, revision, err := fetch()
	if err != nil {
		return nil, err
	}
	head, err := ParseHead(record)
	if err == nil && !head.Ready && !c.beforeReady {
		err = ErrNotReady
	}
	if expected := c.Store(); err == nil && expected != 0 && head.Store != expected {
		err = ErrOtherStore
	}
	if err == nil && head.Epoch < opened {
		err = ErrReplaced
	}
	if err == nil {
		err = c.noteSighting(before, Sighting{head.Opening, head.Number})
	}
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !asked.Before(c.seenAt) {
		c.seen = head.Number
		c.seenAt = asked
	}
	return &Snapshot{Head: head, catalog: c, revision: revision, record: record}, nil
}

// Age is the time since the latest read that succeeded was sent.
func (c *Catalog) Age() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Since(c.seenAt)
}

// RecentEntry returns an entry that has been applied, and was the last at most age before
// the call. Every read tells one, so a busy gateway need not ask.
func (c *Catalog) RecentEntry(ctx context.Context, age time.Duration) (uint64, error) {
	c.mu.Lock()
	seen := c.seen
	fresh := time.Since(c.seenAt) < age
	c.mu.Unlock()
	if fresh {
		return seen, nil
	}
	s, err := c.Snapshot(ctx)
	if err != nil {
		return 0, err
	}
	return s.Head.Number, nil
}

// readIn is read, for keys of a bucket that must still be the one meant.
func (c *Catalog) readIn(ctx context.Context, ref object.BucketRef, keys ...string) (*Snapshot, [][]byte, error) {
	s, values, err := c.read(ctx, append(keys, bucketKey(ref.Name))...)
	if err != nil {
		return nil, nil, err
	}
	return s, values, s.enter(ref, values[len(keys)])
}

// enter sets the snapshot's bucket, whose record must be that of the one meant.
func (s *Snapshot) enter(ref object.BucketRef, record []byte) (err error) {
	if s.bucket, err = s.catalog.parseBucket(record); err != nil {
		return err
	}
	return checkBucket(&s.bucket, ref)
}

// parseBucket lets its callers share a large record, whose rules and tags nobody may change.
// A thousand rules take a megabyte, and many requests may arrive at once.
func (c *Catalog) parseBucket(record []byte) (object.Bucket, error) {
	if record == nil {
		return object.Bucket{}, object.ErrNoSuchBucket
	}
	if len(record) < leastSharedBucket {
		return codec.Decode(record, codeBucket)
	}
	sum := sha256.Sum256(record)
	if b, known := c.largeBuckets.Get(sum); known {
		return b, nil
	}
	b, err := codec.Decode(record, codeBucket)
	if err == nil {
		c.largeBuckets.Add(sum, b)
	}
	return b, err
}

func parseVersion(key string, record []byte) (*object.Version, error) {
	if record == nil {
		return nil, nil
	}
	v, err := codec.Decode(record, codeVersion)
	v.Key = key
	return &v, err
}

// Bucket returns the bucket that has a name now.
func (c *Catalog) Bucket(ctx context.Context, name string) (object.Bucket, error) {
	b, _, err := c.BucketAt(ctx, name)
	return b, err
}

// BucketAt is Bucket, and also returns the last entry that had been applied.
func (c *Catalog) BucketAt(ctx context.Context, name string) (_ object.Bucket, entry uint64, _ error) {
	s, values, err := c.read(ctx, bucketKey(name))
	if err != nil {
		return object.Bucket{}, 0, err
	}
	b, err := c.parseBucket(values[0])
	return b, s.Head.Number, err
}

// TrySearch tries, within a lookup's time, the scan with which the judge checks that a bucket is empty. After millions
// of its keys were deleted, that scan is slow for some minutes. It is better that it fails here than that it holds up
// all writes in the log.
func (c *Catalog) TrySearch(ctx context.Context, bucket string) error {
	_, _, err := c.kv.Scan(ctx, Query{Range: under(versionKey(bucket, "")), Limit: 1})
	return err
}

// Found is what one read tells of a key.
type Found struct {
	Bucket  object.Bucket
	Version *object.Version // nil if the key is absent
	Entry   uint64          // the last one applied
}

// Lookup reads a key, its bucket and the head in one round trip.
func (c *Catalog) Lookup(ctx context.Context, b object.BucketRef, key string) (Found, error) {
	s, values, err := c.readIn(ctx, b, versionKey(b.Name, key))
	if err != nil {
		return Found{}, err
	}
	v, err := parseVersion(key, values[0])
	if v != nil {
		v.Rebuilt = s.Head.Opening.Time()
	}
	return Found{Bucket: s.bucket, Version: v, Entry: s.Head.Number}, err
}

// Upload returns an open upload, and a snapshot from which to read its parts.
func (c *Catalog) Upload(ctx context.Context, b object.BucketRef, key, id string) (object.Upload, *Snapshot, error) {
	if _, ok := object.UploadContent(id); !ok {
		id = "" // which no upload has, and which keeps a long id out of the read
	}
	s, values, err := c.readIn(ctx, b, uploadKey(b.Name, key, id))
	if err != nil {
		return object.Upload{}, nil, err
	}
	if values[0] == nil {
		return object.Upload{}, nil, object.ErrNoSuchUpload
	}
	u, err := codec.Decode(values[0], codeUploadRecord)
	if err == nil {
		_, err = contentOfUpload(&u, key, id)
	}
	if err != nil {
		return object.Upload{}, nil, err
	}
	return u, s, nil
}

// Released returns the first releases whose ids are above after.
func (c *Catalog) Released(ctx context.Context, after uint64, limit int) ([]Release, error) {
	s, err := c.Snapshot(ctx)
	if err != nil {
		return nil, err
	}
	return collect(ctx, s, Range{releaseKey(after + 1), under(releaseKeys).To}, limit, codeRelease)
}

// Parts returns the first parts of an upload whose numbers are above after.
func (s *Snapshot) Parts(ctx context.Context, u object.Upload, after, limit int) ([]object.Part, error) {
	content, _ := object.UploadContent(u.ID)
	first := partKey(content, min(max(after, 0), object.MaxParts)+1)
	return collect(ctx, s, Range{first, under(partsOf(content)).To}, limit, codePartRecord)
}

// PartsAndLoan returns all the records of an upload's parts. Its loan comes first, if it has one.
func (s *Snapshot) PartsAndLoan(ctx context.Context, u object.Upload) ([]object.Part, error) {
	content, _ := object.UploadContent(u.ID)
	return collect(ctx, s, under(partsOf(content)), object.MaxParts+1, codePartRecord)
}

// Buckets visits every bucket, by name.
func (s *Snapshot) Buckets(ctx context.Context, visit func(object.Bucket) error) error {
	buckets, err := collect(ctx, s, under(bucketKeys), math.MaxInt, codeBucket)
	for i := 0; i < len(buckets) && err == nil; i++ {
		err = visit(buckets[i])
	}
	return err
}

// ListBuckets returns every bucket, by name, without its settings.
func (s *Snapshot) ListBuckets(ctx context.Context) ([]object.Bucket, error) {
	return collect(ctx, s, under(bucketKeys), math.MaxInt, skimBucket)
}

// Uploads visits a bucket's open uploads.
func (s *Snapshot) Uploads(ctx context.Context, bucket string, visit func(object.Upload) error) error {
	return visitAll(ctx, s, uploadsOf(bucket), codeUploadRecord, visit)
}

// Abandoned returns the ops that drop the first page of uploads that were open when
// a bucket was deleted. There are none while a bucket has the name.
func (c *Catalog) Abandoned(ctx context.Context, bucket string) ([]Op, error) {
	s, values, err := c.read(ctx, bucketKey(bucket))
	if err != nil || values[0] != nil {
		return nil, err
	}
	uploads, err := collect(ctx, s, under(uploadsOf(bucket)), object.MaxPage, codeUploadRecord)
	drops := make([]Op, len(uploads))
	for i, u := range uploads {
		drops[i] = DropUpload{Bucket: bucket, Key: u.Key, ID: u.ID}
	}
	return drops, err
}

// Abandoned visits the op that drops each upload whose bucket has been deleted.
func (s *Snapshot) Abandoned(ctx context.Context, visit func(DropUpload) error) error {
	exists := map[string]bool{}
	err := s.Buckets(ctx, func(b object.Bucket) error {
		exists[b.Name] = true
		return nil
	})
	if err != nil {
		return err
	}
	return s.each(ctx, under(uploadKeys), func(p Pair) error {
		bucket, _, _ := strings.Cut(p.Key[len(uploadKeys):], "/")
		if exists[bucket] {
			return nil
		}
		u, err := codec.Decode(p.Value, codeUploadRecord)
		if err != nil {
			return err
		}
		return visit(DropUpload{Bucket: bucket, Key: u.Key, ID: u.ID})
	})
}

// Tombstones visits the blobs that were condemned before an entry was applied.
func (s *Snapshot) Tombstones(ctx context.Context, before uint64, visit func(Attempt) error) error {
	return s.each(ctx, under(condemnedKey), func(p Pair) error {
		condemned, err := codec.Decode(p.Value, codec.Number[uint64])
		if err != nil || condemned >= before {
			return err
		}
		return visit(attemptAt(p.Key))
	})
}

// Versions visits the versions of a bucket's keys that start with prefix.
func (s *Snapshot) Versions(ctx context.Context, bucket, prefix string, visit func(object.Version) error) error {
	return s.each(ctx, VersionRecords(bucket, prefix), AsVersions(bucket, visit))
}

// BucketRecords is the keys of all buckets' records.
func BucketRecords() Range { return under(bucketKeys) }

// AsBuckets decodes such records for visit, without their settings.
func AsBuckets(visit func(object.Bucket) error) func(Pair) error {
	return func(p Pair) error {
		b, err := codec.Decode(p.Value, skimBucket)
		if err != nil {
			return err
		}
		return visit(b)
	}
}

// VersionRecords is the keys of the records of a bucket's objects that start with prefix.
func VersionRecords(bucket, prefix string) Range { return under(versionKey(bucket, prefix)) }

// AsVersions decodes such records for visit.
func AsVersions(bucket string, visit func(object.Version) error) func(Pair) error {
	base := versionKey(bucket, "")
	return func(p Pair) error {
		v, err := parseVersion(p.Key[len(base):], p.Value)
		if err != nil {
			return err
		}
		return visit(*v)
	}
}

// Versions is Snapshot.Versions in pieces, each from a snapshot of its own, so that it holds no old state however long it takes.
// It visits every key that exists throughout, with a version that the key had during the call.
func (c *Catalog) Versions(ctx context.Context, bucket, prefix string, visit func(object.Version) error) error {
	return c.VersionsFrom(ctx, bucket, prefix, "", visit)
}

// VersionsFrom is Versions without the keys before first.
func (c *Catalog) VersionsFrom(ctx context.Context, bucket, prefix, first string, visit func(object.Version) error) error {
	each := AsVersions(bucket, visit)
	rest := VersionRecords(bucket, prefix)
	for rest.From = max(rest.From, versionKey(bucket, first)); rest.From < rest.To; {
		s, err := c.Snapshot(ctx)
		if err != nil {
			return err
		}
		piece, end, err := s.Page(ctx, rest, bulkPage)
		s.Leave(ctx, Range{end, rest.To})
		for i := 0; i < len(piece) && err == nil; i++ {
			err = each(piece[i])
		}
		if err != nil {
			return err
		}
		rest.From = end
	}
	return nil
}

// HasReceipts reports whether the catalog holds at least so many.
func (s *Snapshot) HasReceipts(ctx context.Context, count int) (bool, error) {
	enough := errors.New("enough")
	err := s.each(ctx, under(receiptKeys), func(Pair) error {
		count--
		if count <= 0 {
			return enough
		}
		return nil
	})
	if errors.Is(err, enough) {
		return true, nil
	}
	return false, err
}

// Records visits all that a checkpoint must hold beside the head, in key order.
func (s *Snapshot) Records(ctx context.Context, visit func(Pair) error) error {
	return s.each(ctx, AllRecords(), visit)
}

func visitAll[T any](ctx context.Context, s *Snapshot, prefix string, code func(*codec.Coder, *T), visit func(T) error) error {
	return s.each(ctx, under(prefix), func(p Pair) error {
		v, err := codec.Decode(p.Value, code)
		if err != nil {
			return fmt.Errorf("catalog key %q: %w", p.Key, err)
		}
		return visit(v)
	})
}

// each visits a range in large pages, which suits upkeep. Reads that a client waits for use collect.
func (s *Snapshot) each(ctx context.Context, r Range, visit func(Pair) error) error {
	c := cursor{snapshot: s, rest: r, page: bulkPage, bulk: true}
	for p, ok := c.next(ctx); ok; p, ok = c.next(ctx) {
		if err := visit(p); err != nil {
			s.Leave(ctx, c.rest)
			return err
		}
	}
	if c.err != nil {
		return c.err
	}
	// Upkeep may take long, and must not go on to act for a catalog that has been replaced meanwhile.
	now, err := s.catalog.Snapshot(ctx)
	if err == nil && now.Head.Epoch != s.Head.Epoch {
		err = ErrNotReady
	}
	return err
}

func collect[T any](ctx context.Context, s *Snapshot, r Range, limit int, code func(*codec.Coder, *T)) ([]T, error) {
	var items []T
	c := cursor{snapshot: s, rest: r, page: min(limit, scanPage)}
	for len(items) < limit {
		p, ok := c.next(ctx)
		if !ok {
			break
		}
		v, err := codec.Decode(p.Value, code)
		if err != nil {
			return nil, err
		}
		items = append(items, v)
	}
	return items, c.err
}
