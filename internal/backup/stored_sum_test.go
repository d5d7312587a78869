package backup

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
)

func TestABackupSeesRotBehindAChecksumThatItsServerOnlyRepeats(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, to := newSite(t), backingtest.New()
		copySpoilt(t, s.bucket, s.bucket, s.put("a").Blobs[0].SegmentKeys()[0])
		cfg := s.config(to)
		cfg.CopyOnServer = func(ctx context.Context, key string, _ uint32) error {
			data, err := s.bucket.Get(ctx, key)
			return errors.Join(err, to.Put(ctx, key, backing.AnyEncryption, data))
		}
		if _, err := Run(t.Context(), cfg); !errors.Is(err, ErrBytesLost) {
			t.Errorf("a backup of spoilt bytes gives %v", err)
		}
	})
}
