package gc

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

const (
	// maxListed bounds the list of leaks in a Report, whose counts are complete.
	maxListed = 1000
	// auditedAtOnce is the blobs of one piece of an audit. Each takes about 200 bytes.
	auditedAtOnce = 8 << 20
	auditListings = 16
)

// Report compares the catalog with the bucket.
type Report struct {
	Objects int64 `json:"objects"`
	Uploads int64 `json:"open_uploads"`

	// Live is what objects and open uploads need, and the bucket has.
	Live Amount `json:"live"`
	// Released waits in the collector's queue, or was released during the audit.
	Released Amount `json:"released"`
	// Recent is unknown to the catalog, but may be a write in flight.
	Recent Amount `json:"recent"`
	// Leaked is unknown to the catalog, and old. A sweep will delete it.
	Leaked Amount `json:"leaked"`
	Leaks  []Leak `json:"leaks"`
	// AllLeaks is Leaks without the bound, for salvage: each may be an acknowledged write.
	AllLeaks []Leak `json:"-"`

	// MissingSegments are needed, and not in the bucket. That is lost data.
	MissingSegments int64 `json:"missing_segments"`
	// SpoiltSegments are needed, and have the wrong size or, if they were read, wrong bytes. That is lost data too.
	SpoiltSegments int64    `json:"spoilt_segments"`
	DamagedCount   int64    `json:"damaged_count"`
	Damaged        []Damage `json:"damaged"`
	// Unread are those whose bytes the bucket would not send. They may well be sound.
	Unread []Unread `json:"unread,omitempty"`
}

// Unread is an object, or an open upload, that could not be checked.
type Unread struct {
	Bucket string `json:"bucket"`
	Key    string `json:"key"`
	Upload string `json:"upload,omitempty"`
	Error  string `json:"error"`
}

// Amount measures segments in the bucket.
type Amount struct {
	Segments int64 `json:"segments"`
	Bytes    int64 `json:"bytes"`
}

func (a *Amount) add(b Amount) {
	a.Segments += b.Segments
	a.Bytes += b.Bytes
}

// Leak is a blob that is in the bucket only.
type Leak struct {
	Amount
	Example string `json:"example"` // one of its segments
}

// Damage is an object, or an open upload, with segments missing or spoilt.
type Damage struct {
	Bucket  string `json:"bucket"`
	Key     string `json:"key"`
	Upload  string `json:"upload,omitempty"`
	Missing int64  `json:"missing_segments"`
	Spoilt  int64  `json:"spoilt_segments"`
}

// Audit changes nothing, and may run beside live traffic: it lists the bucket
// between two snapshots. A blob is missing only if both need it, and leaked only
// if neither names it and it was last written before cutoff. It checks that
// segments exist and have their sizes, and does not read them. It takes a large store in pieces, some minutes at a time.
func Audit(ctx context.Context, cat *catalog.Catalog, bucket backing.Bucket, cutoff time.Time) (Report, error) {
	return audit(ctx, cat, bucket, cutoff, false, auditedAtOnce)
}

// AuditBytes is Audit, and also reads every segment and verifies it against its writer's checksums.
func AuditBytes(ctx context.Context, cat *catalog.Catalog, bucket backing.Bucket, cutoff time.Time) (Report, error) {
	return audit(ctx, cat, bucket, cutoff, true, auditedAtOnce)
}

func audit(ctx context.Context, cat *catalog.Catalog, bucket backing.Bucket, cutoff time.Time, read bool, blobsAtOnce int) (Report, error) {
	snapshot, err := cat.Snapshot(ctx)
	if err != nil {
		return Report{}, err
	}
	pieces, err := Pieces(ctx, snapshot, blobsAtOnce)
	if err != nil {
		return Report{}, err
	}
	r := Report{Leaks: []Leak{}, Damaged: []Damage{}}
	for _, minutes := range pieces {
		if err := r.add(ctx, cat, bucket, minutes, cutoff, read); err != nil {
			return Report{}, err
		}
	}
	slices.SortFunc(r.Leaks, func(a, b Leak) int { return cmp.Compare(b.Bytes, a.Bytes) })
	r.AllLeaks = r.Leaks
	r.Leaks = r.Leaks[:min(len(r.Leaks), maxListed)]
	return r, nil
}

// add audits the contents of some minutes.
func (r *Report) add(ctx context.Context, cat *catalog.Catalog, bucket backing.Bucket, minutes stripe.Minutes, cutoff time.Time, read bool) error {
	books := ledger{}
	before, err := cat.Snapshot(ctx)
	if err != nil {
		return err
	}
	if _, err := before.BlobsIn(ctx, minutes, func(b stripe.Blob) error { books.of(attemptOf(b)).expect(b); return nil }); err != nil {
		return err
	}
	err = WalkSegments(ctx, bucket, minutes, auditListings, func(a catalog.Attempt, e backing.Entry) error {
		books.of(a).found(e, cutoff)
		return nil
	})
	if err == nil && read {
		err = books.verify(ctx, bucket)
	}
	if err != nil {
		return err
	}
	after, err := cat.Snapshot(ctx)
	if err != nil {
		return err
	}
	if _, err := after.BlobsIn(ctx, minutes, func(b stripe.Blob) error { books.of(attemptOf(b)).namedAfter = true; return nil }); err != nil {
		return err
	}
	r.Objects, r.Uploads = 0, 0 // each piece counts them all
	if err := after.Buckets(ctx, func(b object.Bucket) error { return r.checkBucket(ctx, after, b.Name, books) }); err != nil {
		return err
	}
	r.sum(books)
	return nil
}

type ledger map[catalog.Attempt]*account

// account is what the audit knows of one blob.
type account struct {
	blob                    stripe.Blob // if namedBefore
	spoilt                  int64       // segments
	absent                  int64       // segments that a read did not find, listed or not
	unread                  error       // why a segment could not be read
	stored                  Amount
	example                 string // unless namedBefore
	namedBefore, namedAfter bool
	needed, recent          bool
}

func (l ledger) of(a catalog.Attempt) *account {
	if l[a] == nil {
		l[a] = &account{}
	}
	return l[a]
}

func (a *account) expect(b stripe.Blob) {
	a.blob = b
	a.namedBefore = true
}

func (a *account) found(e backing.Entry, cutoff time.Time) {
	var segment stripe.Segment
	belongs := !isPlug(e)
	if a.namedBefore { // another key in its folder must not make up for a missing segment
		_, segment, belongs = e.SegmentOf(a.blob)
	}
	if !belongs {
		return
	}
	a.stored.add(Amount{1, e.Size})
	a.recent = a.recent || e.Modified.After(cutoff)
	if !a.namedBefore {
		a.example = e.Key
	} else if segment.Size != e.Size {
		a.spoilt++
	}
}

func (r *Report) checkBucket(ctx context.Context, snapshot *catalog.Snapshot, bucket string, books ledger) error {
	err := snapshot.Versions(ctx, bucket, "", func(v object.Version) error {
		r.Objects++
		r.check(Damage{Bucket: bucket, Key: v.Key}, v.Blobs, books)
		return nil
	})
	if err != nil {
		return err
	}
	return snapshot.Uploads(ctx, bucket, func(u object.Upload) error {
		r.Uploads++
		parts, err := snapshot.PartsAndLoan(ctx, u)
		r.check(Damage{Bucket: bucket, Key: u.Key, Upload: u.ID}, catalog.BlobsKeptBy(parts...), books)
		return err
	})
}

// check looks at the blobs of one object or upload.
func (r *Report) check(owner Damage, blobs []stripe.Blob, books ledger) {
	var unread error
	for _, b := range blobs {
		a := books[attemptOf(b)]
		if a == nil { // it belongs to another piece
			continue
		}
		if a.namedBefore { // or else the listing may have passed before it was written
			missing := max(a.absent, int64(len(b.SegmentKeys()))-a.stored.Segments)
			owner.Missing += missing
			owner.Spoilt += a.spoilt
			if !a.needed { // copies share their blobs
				r.MissingSegments += missing
				r.SpoiltSegments += a.spoilt
			}
		}
		a.needed = true
		unread = cmp.Or(unread, a.unread)
	}
	if unread != nil {
		r.Unread = append(r.Unread, Unread{owner.Bucket, owner.Key, owner.Upload, unread.Error()})
	}
	if owner.Missing+owner.Spoilt == 0 {
		return
	}
	r.DamagedCount++
	r.Damaged = append(r.Damaged, owner)
}

func (r *Report) sum(books ledger) {
	for a := range maps.Values(books) {
		switch {
		case a.needed:
			r.Live.add(a.stored)
		case a.namedBefore, a.namedAfter:
			r.Released.add(a.stored)
		case a.stored.Segments == 0: // only plugs
		case a.recent:
			r.Recent.add(a.stored)
		default:
			r.Leaked.add(a.stored)
			r.Leaks = append(r.Leaks, Leak{a.stored, a.example})
		}
	}
}
