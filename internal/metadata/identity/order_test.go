package identity_test

import (
	"errors"
	"testing"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/identity"
	"mayfly/internal/stripe"
)

func TestABackupsServersAreRefusedInAnotherOrderButNotForAStraySegment(t *testing.T) {
	ctx, a, b, c := t.Context(), backingtest.New(), backingtest.New(), backingtest.New()
	for first := range 256 {
		blob := stripe.NewBlob(stripe.ContentID{byte(first), 1}, 5000, stripe.Shape{Data: 10, Rows: 64})
		must(t, backing.Spread(a, b, c).Put(ctx, blob.SegmentKeys()[0], backing.AnyEncryption))
	}
	must(t, c.Put(ctx, b.Keys()[0], backing.AnyEncryption))
	must(t, identity.CheckOrder(ctx, backing.Spread(a, b, c)))
	if err := identity.CheckOrder(ctx, backing.Spread(a, c, b)); !errors.Is(err, identity.ErrMismatch) {
		t.Error(err)
	}
}
