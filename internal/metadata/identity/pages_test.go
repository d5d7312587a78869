package identity_test

import (
	"errors"
	"reflect"
	"testing"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/identity"
)

func TestShortPagesHideNothingOfAStore(t *testing.T) {
	ctx, bucket := t.Context(), newStore(t)
	_, err := identity.MarkOpened(ctx, bucket, "b", 1)
	must(t, err)
	_, err = identity.Challenge(ctx, bucket)
	must(t, errors.Join(err, identity.NoteServers(ctx, bucket, 1), identity.NoteServers(ctx, bucket, 2)))
	want, err := identity.ReadEpochs(ctx, bucket)
	must(t, err)

	bucket.ShortenPages(1)
	if got, err := identity.ReadEpochs(ctx, bucket); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("the epochs are %+v (%v), want %+v", got, err, want)
	}
	if err := identity.CheckServers(ctx, bucket, ""); !errors.Is(err, identity.ErrMismatch) {
		t.Errorf("the record of a second server is missed: %v", err)
	}
}

func TestShortPagesHideNoPartOfAStore(t *testing.T) {
	bucket := backingtest.New()
	bucket.ShortenPages(1)
	for _, key := range []string{"-applied/1", "README", "checkpoint-parts/1/a/0"} {
		must(t, bucket.Put(t.Context(), key, backing.AnyEncryption))
	}
	if identity.CheckVacant(t.Context(), bucket) == nil {
		t.Error("half a copy passes for a vacant bucket")
	}
}

func TestLeftoverChallengesHideNoEpoch(t *testing.T) {
	const challenges = backing.MaxKeys + 1
	bucket := newStore(t)
	for range challenges {
		_, err := identity.Challenge(t.Context(), bucket)
		must(t, err)
	}
	got, err := identity.ReadEpochs(t.Context(), bucket)
	if err != nil || got.Last.Store == "" || len(got.Challenges) != challenges {
		t.Errorf("the store's id is %q, beside %d challenges (%v)", got.Last.Store, len(got.Challenges), err)
	}
}
