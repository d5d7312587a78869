package identity_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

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
			must(t, backing.Spread(servers[:right]...).Put(ctx, blob.SegmentKeys()[0], backing.AnyEncryption))
		}
		if right > 1 {
			must(t, servers[0].Put(ctx, "probe/server-ID-0", backing.AnyEncryption))
		}
		for given := 1; given <= 3; given++ {
			err := identity.CheckServers(ctx, backing.Spread(servers[:given]...), "ID")
			if errors.Is(err, identity.ErrMismatch) != (given != right) {
				t.Errorf("a store on %d servers is given %d: %v", right, given, err)
			}
			if err != nil && !strings.HasSuffix(err.Error(), "the only object under servers/") {
				t.Errorf("the advice is garbled: %v", err)
			}
		}
		must(t, identity.NoteServers(ctx, servers[0], 1)) // the operator has joined them
		must(t, identity.CheckServers(ctx, servers[0], "ID"))
	}
}

// Before format 3 there were no labels. A listing of a large store shows only the first folder of each digit.
func TestAStoreWithoutLabelsShowsItsListOfServers(t *testing.T) {
	ctx := t.Context()
	for right := 1; right <= 4; right++ {
		for _, onlyFirstFolders := range []bool{false, true} {
			servers := []backing.Bucket{backingtest.New(), backingtest.New(), backingtest.New(), backingtest.New()}[:right]
			spread, shown := backing.Spread(servers...), map[string]bool{}
			for n := range 2000 {
				key := stripe.NewBlob(stripe.ContentID{byte(n), byte(n >> 8)}, 5000, stripe.Shape{Data: 10, Rows: 64}).SegmentKeys()[0]
				listing := fmt.Sprint(backing.PlaceOf(spread, key), key[:1])
				if !onlyFirstFolders || !shown[listing] {
					must(t, spread.Put(ctx, key, backing.AnyEncryption))
				}
				shown[listing] = true
			}
			must(t, identity.CheckServers(ctx, spread, "ID"))
			if err := identity.CheckServers(ctx, servers[0], "ID"); errors.Is(err, identity.ErrMismatch) != (right > 1) {
				t.Errorf("a store on %d servers is given the first: %v", right, err)
			}
			slices.Reverse(servers[1:])
			if err := identity.CheckServers(ctx, backing.Spread(servers...), "ID"); errors.Is(err, identity.ErrMismatch) != (right > 2) {
				t.Errorf("a store on %d servers is given all but the first in reverse: %v", right, err)
			}
		}
	}
}

func TestTheChecksOfServersOutlastAPassingFault(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		first, second := backingtest.New(), backingtest.New()
		must(t, identity.NoteServers(ctx, first, 2))
		failOnce := func() {
			for _, server := range []*backingtest.Fake{first, second} {
				server.SetHook(func(c backingtest.Call) backingtest.Fault {
					if c.N == 1 {
						return backingtest.Fail
					}
					return backingtest.None
				})
			}
		}
		failOnce()
		must(t, identity.CheckServers(ctx, backing.Spread(first, second), "ID"))
		failOnce()
		must(t, identity.CheckOrder(ctx, backing.Spread(first, second)))
		failOnce()
		if err := identity.CheckServers(ctx, first, "ID"); !errors.Is(err, identity.ErrMismatch) {
			t.Errorf("one server of two gives %v", err)
		}
	})
}
