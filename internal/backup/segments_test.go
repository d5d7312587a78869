package backup

import (
	"context"
	"errors"
	"maps"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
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
		trusting := s.config(to)
		trusting.Recheck = None
		_, err := Run(t.Context(), trusting)
		must(t, err)
		to.SetHook(nil)
		expectOneOf(t, to, s.written)
	})
}

func TestABackupMendsASegmentThatHasRottedInPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, to := newSite(t, "a", "b"), backingtest.New()
		s.backUp(to)
		copySpoilt(t, to, to, segmentsIn(to)[0])
		cfg := s.config(undatedSegments{to})
		cfg.HasSum = func(context.Context, string, uint32) bool { return true } // a server tells the sum that it once stored
		if result, err := Run(t.Context(), cfg); err != nil || result.Copied != 1 {
			t.Errorf("%d segments are copied: %v", result.Copied, err)
		}
		expectOneOf(t, to, s.written)
	})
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

// misreading changes a bit in so many downloads of segments.
type misreading struct {
	backing.Bucket
	left *atomic.Int64
}

func (m misreading) Get(ctx context.Context, key string) ([]byte, error) {
	data, err := m.Bucket.Get(ctx, key)
	if _, isSegment := stripe.ParseSegmentKey(key); isSegment && err == nil && m.left.Add(-1) >= 0 {
		return append([]byte{^data[0]}, data[1:]...), nil
	}
	return data, err
}

func TestAWrongDownloadCostsNoSegmentOfAFinishedBackup(t *testing.T) {
	for wrong, want := range map[int64]error{1: nil, 100: ErrBytesLost} {
		synctest.Test(t, func(t *testing.T) {
			s, to, left := newSite(t, "a"), backingtest.New(), new(atomic.Int64)
			s.backUp(to)
			must(t, s.bucket.Delete(t.Context(), segmentsIn(to)...))
			left.Store(wrong)
			if _, err := Run(t.Context(), s.config(misreading{to, left})); !errors.Is(err, want) {
				t.Errorf("after %d wrong downloads, the backup ends with %v", wrong, err)
			}
			expectOneOf(t, to, s.written)
		})
	}
}

func TestAMendThatFailsLeavesWhatIsSoundOfARottedSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, to := newSite(t, "a"), backingtest.New()
		s.backUp(to)
		rotted := segmentsIn(to)[0]
		copySpoilt(t, to, to, rotted)
		to.SetHook(func(c backingtest.Call) backingtest.Fault {
			if c.Op == "put" && c.Key == rotted {
				return backingtest.Fail
			}
			return backingtest.None
		})
		_, ended := Run(t.Context(), s.config(to))
		if _, err := to.Get(t.Context(), rotted); ended == nil || err != nil {
			t.Errorf("the backup ends with %v, and its segment then gives %v", ended, err)
		}
	})
}
