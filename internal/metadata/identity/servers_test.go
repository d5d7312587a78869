package identity_test

import (
	"errors"
	"testing"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/identity"
	"mayfly/internal/stripe"
)

func TestAnOlderStoreShowsOverHowManyServersItIsSpread(t *testing.T) {
	ctx := t.Context()
	for right := 1; right <= 3; right++ {
		servers := []backing.Bucket{backingtest.New(), backingtest.New(), backingtest.New()}
		for first := range 256 {
			blob := stripe.NewBlob(stripe.ContentID{byte(first), 1}, 5000, stripe.Shape{Data: 10, Rows: 64})
			must(t, backing.Spread(servers[:right]...).Put(ctx, blob.SegmentKeys()[0]))
		}
		if right > 1 {
			must(t, servers[0].Put(ctx, "probe/server-ID-0"))
		}
		for given := 1; given <= 3; given++ {
			err := identity.CheckServers(ctx, backing.Spread(servers[:given]...), "ID")
			if errors.Is(err, identity.ErrMismatch) != (given != right) {
				t.Errorf("a store on %d servers is given %d: %v", right, given, err)
			}
		}
		must(t, identity.NoteServers(ctx, servers[0], 1)) // the operator has joined them
		must(t, identity.CheckServers(ctx, servers[0], "ID"))
	}
}
