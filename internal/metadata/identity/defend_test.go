package identity_test

import (
	"errors"
	"testing"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/metadata/identity"
	"mayfly/internal/store/storetest"
)

func TestAGatewayAnswersAChallengeOnlyForACatalogThatServes(t *testing.T) {
	r := storetest.New(t)
	for _, c := range []*catalog.Catalog{catalog.New(memkv.New()), r.Catalog} {
		key, err := identity.Challenge(t.Context(), r.Backing)
		if err != nil {
			t.Fatal(err)
		}
		_ = identity.Defend(t.Context(), r.Backing, c)
		if _, err := r.Backing.Get(t.Context(), key); (err != nil) != (c == r.Catalog) {
			t.Errorf("the catalog serves: %v; the challenge gives %v", c == r.Catalog, err)
		}
	}
}

func TestAGatewayServesNothingFromACatalogThatWasReplaced(t *testing.T) {
	r := storetest.New(t)
	for _, want := range []error{nil, catalog.ErrReplaced} { // the rig's epoch is the first
		epochs, readErr := identity.ReadEpochs(t.Context(), r.Backing)
		_, appendErr := epochs.Append(t.Context(), r.Backing, identity.EpochRecord{})
		_, openErr := identity.MarkOpened(t.Context(), r.Backing, "b", epochs.Last.Epoch+1)
		if err := errors.Join(readErr, appendErr, openErr, identity.Defend(t.Context(), r.Backing, r.Catalog)); err != nil {
			t.Fatal(err)
		}
		if _, err := r.Catalog.Snapshot(t.Context()); !errors.Is(err, want) {
			t.Errorf("after epoch %d, a read gives %v", epochs.Last.Epoch+1, err)
		}
	}
}
