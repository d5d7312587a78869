package backup

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/object"
)

// earlierKey is a target that refuses to read some objects, until they have been deleted or replaced.
type earlierKey struct {
	backing.Bucket
	under sync.Map
}

// underEarlierKey refuses all that a target holds by now.
func underEarlierKey(to *backingtest.Fake) *earlierKey {
	e := &earlierKey{Bucket: to}
	for _, key := range to.Keys() {
		e.under.Store(key, true)
	}
	return e
}

var errDisabled = errors.Join(backing.ErrRejected, object.ErrKeyRefused)

func (e *earlierKey) Get(ctx context.Context, key string) ([]byte, error) {
	if _, refused := e.under.Load(key); refused {
		return nil, errDisabled
	}
	return e.Bucket.Get(ctx, key)
}

func (e *earlierKey) GetRange(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	if _, refused := e.under.Load(key); refused {
		return nil, errDisabled
	}
	return e.Bucket.GetRange(ctx, key, offset, length)
}

func (e *earlierKey) Delete(ctx context.Context, keys ...string) error {
	for _, key := range keys {
		e.under.Delete(key)
	}
	return e.Bucket.Delete(ctx, keys...)
}

func (e *earlierKey) replace(ctx context.Context, key string, data []byte) error {
	e.under.Delete(key)
	return e.Put(ctx, key, backing.AnyEncryption, data)
}

func TestABackupReplacesWhatItsTargetHasUnderADisabledKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, to := newSite(t, "a", "b"), backingtest.New()
		s.checkpoint()
		s.backUp(to)
		disabled := underEarlierKey(to)
		s.backUp(to) // with a new default key, while the earlier one is still enabled
		cfg := s.config(disabled)
		cfg.ReplaceSegment = disabled.replace
		_, err := Run(t.Context(), cfg)
		must(t, err)
		for _, key := range to.Keys() {
			if _, err := disabled.Get(t.Context(), key); err != nil {
				t.Errorf("%s: %v", key, err)
			}
		}
		expectOneOf(t, to, s.written)
	})
}

func TestATargetWhoseRecordIsUnderADisabledKeyIsTakenOnlyByItsOwnHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, to := newSite(t, "a"), backingtest.New()
		putBack, err := open(t, copyOf(t, s.bucket))
		must(t, err)
		s.checkpoint()
		s.backUp(to)
		before, disabled := to.Keys(), underEarlierKey(to)
		for _, other := range []*site{newSite(t, "a"), putBack} {
			if _, err := Run(t.Context(), other.config(disabled)); !errors.Is(err, ErrRefused) || !slices.Equal(to.Keys(), before) {
				t.Errorf("the backup ends with %v, and leaves %q of %q", err, to.Keys(), before)
			}
		}
		cfg := s.config(disabled)
		cfg.ReplaceSegment, cfg.Recheck = disabled.replace, None
		_, err = Run(t.Context(), cfg)
		must(t, err)
		for _, key := range to.Keys() {
			_, err := disabled.Get(t.Context(), key)
			must(t, err)
		}
		expectOneOf(t, to, s.written)
	})
}
