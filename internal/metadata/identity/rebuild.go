package identity

import (
	"context"
	"errors"

	"mayfly/internal/backing"
	"mayfly/internal/object"
)

// ForRebuild returns a member's bucket, but with a guard on each look for a segment at a further server. A rebuild takes
// a 404 for proof that the segment is gone, and must not believe a server that has started on an empty folder.
//
// A member's other requests must reach a wrong server too, so that Prove can say what is wrong.
func (w *Way) ForRebuild(bucket backing.Bucket) backing.Bucket {
	return labelledLooks{bucket, backing.WithGuard(w.Bare, w.findAnyLabel)}
}

// findAnyLabel passes a server without its label if the first has none either. Then no gateway has labelled them
// yet, or the operator has given that server's data up.
func (w *Way) findAnyLabel(ctx context.Context, place int, server backing.Bucket) error {
	if w.known.Load() == nil { // a store without an id has no labels
		return nil
	}
	lacking := w.findLabel(ctx, place, server)
	if errors.Is(lacking, backing.ErrNotOurs) && errors.Is(w.seeLabel(ctx, 0, backing.Servers(w.Bucket)[0]), backing.ErrNotFound) {
		return nil
	}
	return lacking
}

type labelledLooks struct {
	backing.Bucket
	guarded backing.Bucket
}

func (l labelledLooks) to(key string) backing.Bucket {
	if backing.PlaceOf(l.guarded, key) == 0 {
		return l.Bucket
	}
	return backing.WithRejectionsRepeated(l.guarded)
}

func (l labelledLooks) Head(ctx context.Context, key string, required object.Encryption) (int64, error) {
	return l.to(key).Head(ctx, key, required)
}

func (l labelledLooks) List(ctx context.Context, prefix, after string) (backing.Page, error) {
	return l.to(prefix).List(ctx, prefix, after)
}
