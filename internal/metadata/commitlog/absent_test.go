package commitlog_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"mayfly/internal/backing"
	"mayfly/internal/base/knownissue"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/internal/store/storetest"
)

// halfWritten is a bucket whose server died after it had taken one key, and before it had stored the object.
type halfWritten struct {
	backing.Bucket
	key string
}

func (b halfWritten) Create(ctx context.Context, key string, body ...[]byte) error {
	if key == b.key {
		return backing.ErrExists
	}
	return b.Bucket.Create(ctx, key, body...)
}

func (b halfWritten) Get(ctx context.Context, key string) ([]byte, error) {
	if key == b.key {
		return nil, fmt.Errorf("get %s: %w", key, backing.ErrNotFound)
	}
	return b.Bucket.Get(ctx, key)
}

func rebuildWithHalfWritten(t *testing.T, key string) (err error) {
	synctest.Test(t, func(t *testing.T) {
		r := storetest.New(t)
		grow(t, r, 5)
		err = rebuild.Recover(t.Context(), quiet, catalog.New(memkv.New()), halfWritten{without(t, r), key}, 1)
	})
	return err
}

func TestAKeyThatIsTakenButAbsentIsNamed(t *testing.T) {
	for _, key := range []string{entryKey(2), copyKey(2)} {
		said := fmt.Sprint(rebuildWithHalfWritten(t, key))
		if !strings.Contains(said, "refuses to create a key that it does not have") || !strings.Contains(said, key) {
			t.Errorf("%s: the rebuild says %q", key, said)
		}
	}
}

func TestARebuildGetsPastAKeyThatIsTakenButAbsent(t *testing.T) {
	knownissue.Expect(t, "bugs/key-taken-but-absent.md", rebuildWithHalfWritten(t, copyKey(2)))
}
