package backup

import (
	"context"
	"errors"
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/base/knownissue"
	"mayfly/internal/stripe"
)

func copySpoilt(t *testing.T, from, to backing.Bucket, key string) {
	data, err := from.Get(t.Context(), key)
	must(t, errors.Join(err, to.Delete(t.Context(), key), to.Put(t.Context(), key, backing.AnyEncryption, []byte{^data[0]}, data[1:])))
}

func TestASpoiltSegmentThatAnUnfinishedRunLeftDoesNotReplaceASoundVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, to := newSite(t, "a"), backingtest.New()
		s.backUp(to)
		first := maps.Clone(s.written)
		key := s.put("a").Blobs[0].SegmentKeys()[0]
		copySpoilt(t, s.bucket, to, key)
		copySpoilt(t, s.bucket, s.bucket, key)
		if _, err := Run(t.Context(), s.config(to)); !errors.Is(err, ErrBytesLost) {
			t.Errorf("the backup ends with %v", err)
		}
		expectOneOf(t, to, first)
	})
}

func TestABackupMendsAnOverwrittenSegmentAndReadsNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, to := newSite(t, "a", "b"), backingtest.New()
		s.backUp(to)
		time.Sleep(time.Second)
		s.backUp(to)
		key := segmentsIn(to)[0]
		copySpoilt(t, to, to, key)
		to.SetHook(func(c backingtest.Call) backingtest.Fault {
			if _, isSegment := stripe.ParseSegmentKey(c.Key); isSegment && c.Key != key {
				t.Errorf("it sends %+v", c)
			}
			return backingtest.None
		})
		s.backUp(to)
		to.SetHook(nil)
		expectOneOf(t, to, s.written)
	})
}

func TestABackupMendsASegmentThatHasRottedInPlace(t *testing.T) {
	var failure error
	synctest.Test(t, func(t *testing.T) {
		s, to := newSite(t, "a"), backingtest.New()
		s.backUp(to)
		copySpoilt(t, to, to, segmentsIn(to)[0])
		if s.backUp(undatedSegments{to}).Copied == 0 {
			failure = errors.New("the spoilt segment stays")
		}
	})
	knownissue.Expect(t, "bugs/backup-misses-rot-in-its-target.md", failure)
}

// undatedSegments makes an overwrite look like damage on the server's disks.
type undatedSegments struct{ backing.Bucket }

func (u undatedSegments) List(ctx context.Context, prefix, after string) (backing.Page, error) {
	page, err := u.Bucket.List(ctx, prefix, after)
	for i, e := range page.Entries {
		if _, isSegment := stripe.ParseSegmentKey(e.Key); isSegment {
			page.Entries[i].Modified = time.Time{}
		}
	}
	return page, err
}
