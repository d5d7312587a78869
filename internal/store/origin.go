package store

import (
	"context"
	"sync/atomic"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
)

// request is what the store knows of the request that a write came in. catalog/origin.go says what for.
type request struct {
	origin catalog.Origin
	signed uint64 // as the client gave it, which may be after its arrival
	// suspect is set while the request's date has yet to be compared with the catalog's.
	suspect atomic.Bool
}

type requestKey struct{}

// WithOrigin returns a context for the writes of a request that arrived at the given time. They fail
// with object.ErrSuperseded if the log shows that its client has gone on to a later request.
func WithOrigin(ctx context.Context, origin catalog.Origin, arrived time.Time) context.Context {
	r := &request{origin: origin, signed: origin.Signed}
	if origin.Signed > 0 {
		// If the clocks agree that it was signed just now, nothing was signed clearly later.
		lag := arrived.Unix() - int64(origin.Signed)
		r.suspect.Store(max(lag, -lag) >= catalog.ClearlyLater)
	}
	r.origin.Signed = min(origin.Signed, uint64(arrived.Unix()))
	return context.WithValue(ctx, requestKey{}, r)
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
	first := r.suspect.Swap(false)
	if !first {
		return nil
	}
	later, err := s.catalog.SignedLater(ctx, catalog.Origin{Signer: r.origin.Signer, Signed: r.signed}, ops)
	if later {
		return object.ErrSuperseded
	}
	return err
}
