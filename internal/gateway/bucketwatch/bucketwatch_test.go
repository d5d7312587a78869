package bucketwatch

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/base/knownissue"
	"mayfly/internal/base/sleep"
	"mayfly/internal/cluster/membership"
	"mayfly/internal/object"
)

// moodyBucket gives each kind of request a fixed outcome.
type moodyBucket struct {
	backing.Bucket
	get, put   error
	gets, puts int
}

func (b *moodyBucket) Get(context.Context, string) ([]byte, error) {
	b.gets++
	return nil, b.get
}

func (b *moodyBucket) Put(context.Context, string, object.Encryption, ...[]byte) error {
	b.puts++
	return b.put
}

func (b *moodyBucket) List(context.Context, string, string) (backing.Page, error) {
	return backing.Page{}, nil
}

func newWatch(bucket *moodyBucket, othersCan bool) *Watch {
	watched := backing.WithWatching(bucket)
	return &Watch{
		Bucket: watched, Evidence: watched.Evidence, Logger: slog.New(slog.DiscardHandler),
		OthersCan:   func(context.Context, ProbeRequest) bool { return othersCan },
		StrayServer: func(context.Context) error { return nil },
	}
}

func TestTheBucketIsLostIfItFailsOrRefusesButNotIfItIsBusy(t *testing.T) {
	for name, c := range map[string]struct {
		bucket moodyBucket
		lost   bool
	}{
		"well":           {moodyBucket{get: backing.ErrNotFound}, false},
		"busy":           {moodyBucket{get: backing.ErrThrottled, put: backing.ErrThrottled}, false},
		"failing":        {moodyBucket{get: backingtest.ErrInjected, put: backingtest.ErrInjected}, true},
		"refuses writes": {moodyBucket{put: backing.ErrRejected}, true},
		"refuses reads":  {moodyBucket{get: backing.ErrRejected}, true},
	} {
		for _, othersCan := range []bool{false, true} {
			bucket := c.bucket
			r := newWatch(&bucket, othersCan)
			_, _ = r.Bucket.Get(t.Context(), "a client's")
			_ = r.Bucket.Put(t.Context(), "a client's", backing.AnyEncryption)
			for range 3 { // the verdict must last when the clients have gone
				r.Check(t.Context())
				if loss := r.loss.Load(); (loss != nil) != c.lost || c.lost && loss.Alone != othersCan {
					t.Errorf("%s, and othersCan is %v: got %+v", name, othersCan, loss)
				}
			}
			bucket = moodyBucket{}
			r.Check(t.Context())
			if loss := r.loss.Load(); loss != nil {
				t.Errorf("%s: the bucket is back, and still %+v", name, loss)
			}
		}
	}
}

func TestOnlyAnIdleGatewayProbesAndItDoesNotWrite(t *testing.T) {
	var bucket moodyBucket
	r := newWatch(&bucket, true)
	_ = r.Bucket.Put(t.Context(), "a client's", backing.AnyEncryption)
	for range 3 {
		r.Check(t.Context())
	}
	if bucket.gets != 2 || bucket.puts != 1 {
		t.Errorf("one client's write and two idle periods made %d reads and %d writes", bucket.gets, bucket.puts)
	}
}

func TestTheBucketIsLostIfWritesVanishThoughReadsAreAnswered(t *testing.T) {
	bucket := moodyBucket{put: backing.ErrStalled}
	r := newWatch(&bucket, true)
	_ = r.Bucket.Put(t.Context(), "a client's", backing.AnyEncryption)
	for i := range 2 * vanishAfter {
		_, _ = r.Bucket.Get(t.Context(), "a client's")
		r.Check(t.Context())
		if lost := r.loss.Load() != nil; lost != (i+1 >= vanishAfter) {
			t.Errorf("after %d checks, lost is %v", i+1, lost)
		}
	}
	bucket.put = nil
	r.Check(t.Context())
	if loss := r.loss.Load(); loss != nil {
		t.Errorf("writes are answered again, and still %+v", loss)
	}
}

func TestAGatewayThatCannotAskGoesByTheRoster(t *testing.T) {
	lasting := &Loss{since: time.Now().Add(-2 * noticeTime)}
	fresh := &Loss{since: time.Now().Add(time.Hour)}
	members := []membership.Gateway{{Name: "self"}, {Name: "other"}}
	if !OthersKeepBucket(lasting, "self", members) || OthersKeepBucket(fresh, "self", members) {
		t.Error("the roster counts once the others have had time to notice, and only then")
	}
	members[1].NoBucket = true
	if OthersKeepBucket(lasting, "self", members) {
		t.Error("an outage for all is taken for this gateway's alone")
	}
}

// withoutTheLog refuses only the reads of entries.
type withoutTheLog struct{ backing.Bucket }

func (b withoutTheLog) Get(ctx context.Context, key string) ([]byte, error) {
	if strings.HasPrefix(key, "log/") {
		return nil, backing.ErrRejected
	}
	return b.Bucket.Get(ctx, key)
}

func TestTheBucketIsLostIfOnlyTheReadsOfEntriesAreRefused(t *testing.T) {
	bucket := withoutTheLog{backingtest.New()}
	watched := backing.WithWatching(bucket)
	r := newWatch(nil, true)
	r.Bucket = watched
	r.Evidence = watched.Evidence
	_ = watched.Put(t.Context(), "a client's", backing.AnyEncryption)
	_, _ = watched.Also(bucket).Get(t.Context(), "log/1")
	r.Check(t.Context())
	if r.loss.Load() == nil {
		t.Error("the gateway stays ready")
	}
}

func TestTheBucketIsLostIfOneOfItsServersDoesNotHoldTheStore(t *testing.T) {
	r := newWatch(&moodyBucket{}, false)
	r.StrayServer = func(context.Context) error { return backing.ErrNotOurs }
	r.Check(t.Context())
	if loss := r.loss.Load(); loss == nil || loss.Cause != backing.ErrNotOurs {
		t.Errorf("the loss is %v", loss)
	}
}

// listsOnly is refused every object that exists.
type listsOnly struct{ backing.Bucket }

func (b listsOnly) Get(ctx context.Context, key string) ([]byte, error) {
	_, err := b.Bucket.Get(ctx, key)
	return nil, cmp.Or(err, backing.ErrRejected)
}

func TestTheBucketIsLostIfNoEntryThatExistsCanBeRead(t *testing.T) {
	failing := backingtest.New()
	failing.SetHook(func(c backingtest.Call) backingtest.Fault {
		if c.Op == "get" && strings.HasPrefix(c.Key, "log/") {
			return backingtest.Fail
		}
		return backingtest.None
	})
	for name, bucket := range map[string]backing.Bucket{"refused": listsOnly{backingtest.New()}, "failing": failing} {
		busy := &busyMeanwhile{Bucket: bucket}
		watched := backing.WithWatching(busy)
		busy.watched = watched
		r := newWatch(nil, true)
		r.Bucket = watched
		r.Evidence = watched.Evidence
		for check := 1; check <= 6; check++ {
			_ = watched.Put(t.Context(), "log/1", backing.AnyEncryption, []byte("entry"))
			_, _ = watched.Also(bucket).Get(t.Context(), "log/1")
			r.Check(t.Context())
			if check >= 3 && r.loss.Load() == nil {
				t.Errorf("%s: the gateway is ready at check %d", name, check)
			}
		}
	}
}

// busyMeanwhile has a client's write answered during each read.
type busyMeanwhile struct {
	backing.Bucket
	watched *backing.Watched
}

func (b *busyMeanwhile) Get(ctx context.Context, key string) ([]byte, error) {
	_ = b.watched.Put(ctx, "a client's", backing.AnyEncryption)
	return b.Bucket.Get(ctx, key)
}

// choosy fails some writes, and takes the rest.
type choosy struct {
	backing.Bucket
	fails func(key string, size int) error
}

func (b *choosy) Put(ctx context.Context, key string, required object.Encryption, body ...[]byte) error {
	return cmp.Or(b.fails(key, len(body[0])), b.Bucket.Put(ctx, key, required, body...))
}

func TestTheBucketIsLostIfOnlySegmentsCannotBeStored(t *testing.T) {
	for name, fails := range map[string]func(string, int) error{
		"by their folders": func(key string, _ int) error { return map[bool]error{true: backing.ErrRejected}[key[2] == '/'] },
		"by their size":    func(_ string, size int) error { return map[bool]error{true: backing.ErrStalled}[size > 9000] },
	} {
		bucket := &choosy{backingtest.New(), fails}
		watched := backing.WithWatching(bucket)
		r := newWatch(nil, true)
		r.Bucket = watched
		r.Evidence = watched.Evidence
		_ = watched.Put(t.Context(), "ab/segment", backing.AnyEncryption, make([]byte, 50_000))
		for check := 1; check <= 6; check++ {
			_ = watched.Put(t.Context(), "log/1", backing.AnyEncryption, []byte("entry"))
			r.Check(t.Context())
			if lost := r.loss.Load() != nil; lost != (check >= vanishAfter) {
				t.Errorf("%s: after %d checks, lost is %v", name, check, lost)
			}
		}
		bucket.fails = func(string, int) error { return nil }
		r.Check(t.Context())
		if loss := r.loss.Load(); loss != nil {
			t.Errorf("%s: segments are taken again, and still %+v", name, loss)
		}
	}
}

// slowSegments stores a segment in 4 s, and all else at once.
type slowSegments struct{ backing.Bucket }

func (b slowSegments) Put(ctx context.Context, key string, required object.Encryption, body ...[]byte) error {
	if key[2] == '/' && !sleep.For(ctx, 4*time.Second) {
		return ctx.Err()
	}
	return b.Bucket.Put(ctx, key, required, body...)
}

func TestAnIdleGatewayKeepsABucketThatStoresSegmentsSlowly(t *testing.T) {
	var failure error
	synctest.Test(t, func(t *testing.T) {
		watched := backing.WithWatching(slowSegments{backingtest.New()})
		r := newWatch(nil, true)
		r.Bucket = watched
		r.Evidence = watched.Evidence
		asked, cancel := context.WithTimeout(t.Context(), ProbeTimeout)
		defer cancel()
		_ = backing.ProbeSegment(asked, watched) // for a peer
		for range 2 * vanishAfter {
			r.Check(t.Context())
		}
		if loss := r.loss.Load(); loss != nil {
			failure = loss.Cause
		}
	})
	if failure != nil {
		t.Fatal(failure)
	}
}

// Otherwise the gateway that asks would take itself for the only one without the bucket.
func TestAGatewayTellsOfASegmentThatItCouldNotStoreForAPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newWatch(nil, true)
		r.Bucket = slowSegments{backingtest.New()}
		_ = r.probeSegmentForPeer(t.Context(), 0)
		time.Sleep(noticeTime - time.Second)
		if !r.InDoubt() {
			t.Error("the failure is forgotten before the peer asks again")
		}
		time.Sleep(time.Second)
		if r.InDoubt() {
			t.Error("the failure is remembered though nobody asks")
		}

		_ = r.probeSegmentForPeer(t.Context(), 0)
		r.Bucket = backingtest.New()
		gone, cancel := context.WithCancel(t.Context())
		cancel()
		if err := r.probeSegmentForPeer(gone, 0); err != nil || r.InDoubt() {
			t.Errorf("segments are stored again, and the peer has stopped waiting: %v", err)
		}
	})
}

// The usual probe is smaller than what such a proxy lets through.
func TestTheBucketIsLostIfOnlySmallSegmentsCanBeStored(t *testing.T) {
	limit := 1 << 20
	watched := backing.WithWatching(&choosy{backingtest.New(), func(_ string, size int) error {
		return map[bool]error{true: backing.ErrRejected}[size > limit]
	}})
	r := newWatch(nil, true)
	r.Bucket = watched
	r.Evidence = watched.Evidence
	_ = watched.Put(t.Context(), "ab/segment", backing.AnyEncryption, make([]byte, 4<<20))
	for range 10 { // no further write comes to a gateway that is unready
		r.Check(t.Context())
	}
	if r.loss.Load() == nil {
		t.Error("the gateway stays ready")
	}
	if r.probeSegmentForPeer(t.Context(), r.failedSize) == nil {
		t.Error("another gateway behind the same proxy would say that it can store the segment")
	}
	limit = 8 << 20
	r.Check(t.Context())
	if loss := r.loss.Load(); loss != nil {
		t.Errorf("the limit is lifted, and still %+v", loss)
	}
}

func TestABucketThatIsSilentGetsOneLargeProbeAtMost(t *testing.T) {
	probes := 0
	watched := backing.WithWatching(&choosy{backingtest.New(), func(key string, size int) error {
		switch {
		case key == "ab/segment":
			return backing.ErrPlugged
		case size > 1<<20:
			probes++
			return backing.ErrStalled
		}
		return nil
	}})
	r := newWatch(nil, true)
	r.Bucket = watched
	r.Evidence = watched.Evidence
	_ = watched.Put(t.Context(), "ab/segment", backing.AnyEncryption, make([]byte, 4<<20))
	for range 10 {
		r.Check(t.Context())
		if loss := r.loss.Load(); loss != nil || probes > 1 {
			t.Fatalf("after %d large probes: %+v", probes, loss)
		}
	}
}

func TestAGatewayWhoseSegmentsAloneAreAllThrottledHasLostTheBucket(t *testing.T) {
	for _, othersCan := range []bool{false, true} {
		bucket := moodyBucket{put: backing.ErrThrottled}
		r := newWatch(&bucket, othersCan)
		_ = r.Bucket.Put(t.Context(), "00/segment", backing.AnyEncryption)
		for i := range 2 * vanishAfter {
			r.Check(t.Context())
			if loss, want := r.Loss(), othersCan && i+1 >= vanishAfter; (loss != nil) != want || want && !loss.Alone {
				t.Errorf("after %d checks, and othersCan is %v: got %+v", i+1, othersCan, loss)
			}
		}
		bucket.put = nil
		bucket.Bucket = backingtest.New() // which takes the probe's delete
		if r.Check(t.Context()); r.Loss() != nil {
			t.Errorf("segments are stored again, and still %+v", r.Loss())
		}
	}
}

// losingLargeBodies never answers a large PUT.
type losingLargeBodies struct{ backing.Bucket }

func (b losingLargeBodies) Put(ctx context.Context, key string, required object.Encryption, body ...[]byte) error {
	if len(body[0]) > 100_000 {
		<-ctx.Done()
		return ctx.Err()
	}
	return b.Bucket.Put(ctx, key, required, body...)
}

func TestAGatewayWhoseLargeSegmentsAloneHangHasLostTheBucket(t *testing.T) {
	var failure error
	synctest.Test(t, func(t *testing.T) {
		r, watched := newWatch(&moodyBucket{}, true), backing.WithWatching(losingLargeBodies{backingtest.New()})
		r.Bucket = watched
		r.Evidence = watched.Evidence
		for range 10 {
			go watched.Put(t.Context(), "00/segment", backing.AnyEncryption, make([]byte, 900_000))
			time.Sleep(Interval)
			r.Check(t.Context())
		}
		if r.Loss() == nil {
			failure = errors.New("after ten checks the gateway is still ready")
		}
	})
	knownissue.Expect(t, "bugs/gateway-whose-large-segments-hang-stays.md", failure)
}

func TestAGatewayWhoseListingsAloneFailHasLostTheBucket(t *testing.T) {
	bucket := backingtest.New()
	bucket.SetHook(func(c backingtest.Call) backingtest.Fault {
		if c.Op == "list" {
			return backingtest.Fail
		}
		return backingtest.None
	})
	r, watched := newWatch(&moodyBucket{}, true), backing.WithWatching(bucket)
	r.Bucket = watched
	r.Evidence = watched.Evidence
	var failure error
	for range 20 {
		_, failure = watched.List(t.Context(), "log/", "")
		r.Check(t.Context())
	}
	if r.Loss() != nil {
		failure = nil
	}
	knownissue.Expect(t, "bugs/upkeep-stays-without-listings.md", failure)
}
