package commitlog

// A commit must not take effect if a restore of the bucket has taken away the bytes that it names.

import (
	"cmp"
	"context"
	"fmt"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/stripe"
)

// BytesCheck lets a commit notice that the catalog was rebuilt after its bytes were stored, and look for them again. The
// zero value is for a commit that names no bytes.
type BytesCheck struct {
	opening catalog.Opening
	recheck func(context.Context) error
}

// NewBytesCheck returns the check for commits that name bytes in the bucket. Call it before those are stored or looked for.
//
// A restore of the bucket can take those bytes away. If no entry was written after the restored snapshot, the log shows
// no sign of that. So a catalog that was rebuilt after this call accepts the commands only once recheck has returned
// nil. recheck must not return an object.Refusal, which would promise that nothing changed: the old catalog may have
// logged an earlier try.
func (l *Log) NewBytesCheck(recheck func(context.Context) error) BytesCheck {
	unknown := catalog.Opening{Nonce: 1} // matches no catalog; the zero value would match all
	return BytesCheck{cmp.Or(l.cfg.Catalog.LastOpening(), unknown), recheck}
}

// Lacking returns those blobs of one content that the bucket does not hold whole. A client's commit that
// names the bytes of an earlier one asks first: a bucket that is restored may lose them before its log shows a gap.
func (l *Log) Lacking(ctx context.Context, blobs []stripe.Blob) ([]stripe.Blob, error) {
	// A rebuild may follow a restore, so a search that began before one must not answer for a call after it.
	return l.searches.Lacking(ctx, fmt.Sprint(l.cfg.Catalog.LastOpening()), blobs)
}
