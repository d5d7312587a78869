package identity_test

import (
	"context"
	"errors"
	"sync"
	"testing"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/identity"
)

func TestOnlyTheCatalogsVeryServersPassTheProof(t *testing.T) {
	a, b, replica := backingtest.New(), backingtest.New(), backingtest.New()
	for name, c := range map[string]struct {
		node, catalog backing.Bucket
		want          error
	}{
		"the same":          {a, a, nil},
		"the same two":      {backing.Spread(a, b), backing.Spread(a, b), nil},
		"a replica":         {replica, a, identity.ErrUnseen},
		"a replica of one":  {backing.Spread(a, replica), backing.Spread(a, b), identity.ErrUnseen},
		"a server too many": {backing.Spread(a, b), a, identity.ErrUnseen},
		"a server too few":  {a, backing.Spread(a, b), identity.ErrUnseen},
		"another order":     {backing.Spread(b, a), backing.Spread(a, b), identity.ErrUnseen},
	} {
		err := identity.Prove(t.Context(), c.node, func(ctx context.Context, question []byte) ([]byte, error) {
			return identity.Testify(ctx, c.catalog, question)
		})
		if left := len(a.Keys()) + len(b.Keys()) + len(replica.Keys()); !errors.Is(err, c.want) || left > 0 {
			t.Errorf("%s: %v, and %d objects are left", name, err, left)
		}
	}
}

// The question waits while the members are stopped, and meanwhile the bucket is put back.
func TestARestoreThatTakesTheTokenDoesNotFailTheProof(t *testing.T) {
	bucket := backingtest.New()
	putBack := sync.OnceFunc(bucket.Snapshot())
	err := identity.Prove(t.Context(), bucket, func(ctx context.Context, question []byte) ([]byte, error) {
		putBack()
		return identity.Testify(ctx, bucket, question)
	})
	must(t, err)
}
