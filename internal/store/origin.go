package store

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
)

// request is what the store knows of the request that a write came in. catalog/origin.go says what for.
type request struct {
	origin catalog.Origin
	// The request counts as sent at the later of its date and whatever else shows. Both are in Unix seconds.
	sent, arrived int64
	sources       []catalog.Op // ops whose subjects are what it copies
	dateChecked   atomic.Bool
}

type requestKey struct{}

// WithOrigin returns a context for the writes of a request that arrived at the given time. They fail
// with object.ErrSuperseded if the log shows that its client has gone on to a later request.
func WithOrigin(ctx context.Context, origin catalog.Origin, arrived time.Time) context.Context {
	r := &request{origin: origin, sent: int64(origin.Signed), arrived: arrived.Unix()}
	r.origin.Signed = min(origin.Signed, uint64(r.arrived))
	return context.WithValue(ctx, requestKey{}, r)
}

// NoteSentAt says that the request of WithOrigin may well have been sent as late as this, whatever its date.
func NoteSentAt(ctx context.Context, sent time.Time) {
	r := requestOf(ctx)
	r.sent = max(r.sent, sent.Unix())
}

// NoteSource says that the request of WithOrigin copies a key's bytes, and so must not come after a later write of that.
func NoteSource(ctx context.Context, b object.BucketRef, key string) {
	requestOf(ctx).sources = []catalog.Op{catalog.SetObject{Bucket: b, Key: key}}
}

// NoteGuest says that the request of WithOrigin rests on its bucket's ACL, which the function given
// to WithWaiting reads. If the ACL changes before the commit, that function is called again.
func NoteGuest(ctx context.Context) { requestOf(ctx).origin.Guest = true }

func requestOf(ctx context.Context) *request {
	if r, given := ctx.Value(requestKey{}).(*request); given {
		return r
	}
	return new(request)
}

// checkDate refuses a request that has arrived after a write which was signed clearly later. Only a
// request's first call looks. A write with a body makes it before it takes the body in, so
// that a slow upload is not refused for what happened while it was arriving.
func (s *Store) checkDate(ctx context.Context, ops ...catalog.Op) error {
	r := requestOf(ctx)
	checked := r.dateChecked.Swap(true)
	prompt := r.arrived-r.sent < catalog.ClearlyLater // so nothing before it was signed clearly later
	if checked || prompt || r.origin.Signed == 0 {
		return nil
	}
	later, err := s.catalog.SignedLater(ctx, catalog.Origin{Signer: r.origin.Signer, Signed: uint64(r.sent)}, slices.Concat(ops, r.sources))
	if later {
		return object.ErrSuperseded
	}
	return err
}
