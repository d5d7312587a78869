package datapath_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/base/knownissue"
	"mayfly/internal/base/sleep"
	"mayfly/internal/cluster/rpc"
	"mayfly/internal/datapath"
	"mayfly/internal/datapath/limits"
	"mayfly/internal/datapath/reading"
	"mayfly/internal/datapath/writing"
	"mayfly/internal/fleet"
	"mayfly/internal/fleet/link"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// narrowBucket sends so many bytes a second in all, and nothing if that is zero.
type narrowBucket struct {
	backing.Bucket
	mu   sync.Mutex
	rate float64
	free time.Time
	sent int

	stalled map[string]bool // keys whose GETs get no answer
	// midAnswer makes those get a few bytes first.
	midAnswer  bool
	bothWays   atomic.Bool // uploads share the rate
	rejectNext atomic.Bool // upload
}

func (b *narrowBucket) setRate(rate float64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.rate = rate
}

// pace returns when n more bytes have had time to pass.
func (b *narrowBucket) pace(ctx context.Context, n int) error {
	b.mu.Lock()
	wait, err := 8*time.Second, backing.ErrStalled // two attempts
	if b.rate > 0 {
		wait, err = max(0, time.Until(b.free))+time.Duration(float64(n)/b.rate*float64(time.Second)), nil
		b.free = time.Now().Add(wait)
		b.sent += n
	}
	b.mu.Unlock()
	select {
	case <-time.After(wait + 1): // the race detector can crash on a fake timer that is due at once
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (b *narrowBucket) Put(ctx context.Context, key string, required object.Encryption, body ...[]byte) error {
	for _, bytes := range body {
		for left := len(bytes); left > 0 && b.bothWays.Load(); left -= 16 << 10 {
			if err := b.pace(ctx, min(left, 16<<10)); err != nil {
				return err
			}
		}
	}
	if b.rejectNext.Swap(false) {
		return backing.ErrRejected
	}
	return b.Bucket.Put(ctx, key, required, body...)
}

func (b *narrowBucket) GetRange(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	if b.stalled[key] && b.midAnswer {
		return io.NopCloser(io.MultiReader(bytes.NewReader(make([]byte, 2000)), narrowBody{io.NopCloser(new(bytes.Buffer)), ctx, new(narrowBucket)})), nil
	}
	if b.stalled[key] {
		return nil, new(narrowBucket).pace(ctx, 0)
	}
	if err := b.pace(ctx, 0); err != nil {
		return nil, err
	}
	body, err := b.Bucket.GetRange(ctx, key, offset, length)
	return narrowBody{body, ctx, b}, err
}

type narrowBody struct {
	io.ReadCloser
	ctx    context.Context
	bucket *narrowBucket
}

func (b narrowBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p[:min(len(p), 16<<10)])
	if failure := b.bucket.pace(b.ctx, n); failure != nil {
		return 0, failure
	}
	return n, err
}

// zeros is a linked bucket, as narrow as another, whose objects are all zeros.
type zeros struct{ *narrowBucket }

// inSoundBucket is the one object of a second linked bucket, which is fast.
func inSoundBucket() stripe.ContentID { return stripe.ContentID{1} }

func (zeros) BucketOf(content stripe.ContentID) string {
	if content == inSoundBucket() {
		return "sound"
	}
	return "narrow"
}

func (z zeros) ReadStripe(ctx context.Context, s stripe.Stripe, from, to int) (io.ReadCloser, error) {
	if s.ID.Content == inSoundBucket() {
		return io.NopCloser(bytes.NewReader(make([]byte, to-from))), nil
	}
	return narrowBody{io.NopCloser(bytes.NewReader(make([]byte, to-from))), ctx, z.narrowBucket}, nil
}

// noInstances is a directory of a fleet that has lost them all.
type noInstances struct{ *directory }

func (noInstances) Locate(context.Context, stripe.Stripe, fleet.Use) (fleet.Location, error) {
	return fleet.Location{}, nil
}

const coldReaders, coldSize = 40, 40 * 4 * stripe.MaxCell

// newBucketRig has a stripe for each reader, all in the bucket alone, and memory for eight. It needs no sockets.
func newBucketRig(t *testing.T, rate float64, changes ...func(*datapath.Config)) (*rig, *narrowBucket) {
	r, bucket := newEmptyBucketRig(t, rate, changes...)
	r.data = make([]byte, coldReaders*coldSize)
	rand.NewChaCha8([32]byte{}).Read(r.data)
	for i := range coldReaders {
		r.blobs = append(r.blobs, r.Writer.NewBlob(stripe.NewContentID(), coldSize))
		r.must(r.Writer.Write(t.Context(), r.blobs[i], writing.Options{}, bytes.NewReader(r.data[i*coldSize:])))
	}
	return r, bucket
}

func newEmptyBucketRig(t *testing.T, rate float64, changes ...func(*datapath.Config)) (*rig, *narrowBucket) {
	bucket := &narrowBucket{Bucket: backingtest.New(), rate: rate}
	logger := slog.New(slog.DiscardHandler)
	cfg := datapath.Config{
		Bucket: bucket, Linked: zeros{bucket}, Hub: link.New(link.Config{Logger: logger}), Directory: noInstances{&directory{}},
		Peers: reading.Peers{Server: rpc.NewServer(clusterSecret)}, Shape: usual().shape, MemoryLimit: 64 << 20, Logger: logger,
	}
	for _, change := range changes {
		change(&cfg)
	}
	r := &rig{T: t, Tier: datapath.New(cfg)}
	t.Cleanup(func() { time.Sleep(time.Minute) }) // for the tier's timers
	return r, bucket
}

// readWithoutHanging reads a range, and fails the test if it ever waits 30 s for a byte.
func (r *rig) readWithoutHanging(offset, length int64) error {
	heard := time.Now()
	checkSilence := func() {
		if waited := time.Since(heard); waited >= 30*time.Second {
			r.Errorf("a reader waited for %v", waited)
		}
		heard = time.Now()
	}
	defer checkSilence()
	s, err := r.Reader.Open(r.Context(), r.blobs, offset, length, reading.Intent{})
	if err != nil {
		return err
	}
	defer s.Close()
	got := make([]byte, min(length, 1<<20))
	for want := r.data[offset:][:length]; len(want) > 0 && err == nil; {
		var n int
		n, err = s.Read(got)
		checkSilence()
		if !bytes.HasPrefix(want, got[:n]) {
			return errors.New("wrong bytes")
		}
		want = want[n:]
	}
	return err
}

func TestASlowBucketFailsNoReadAndLeavesMemoryForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, bucket := newBucketRig(t, 1e6)
		var readers sync.WaitGroup
		for i := range int64(2 * coldReaders) { // two of each stripe, one from a little way in
			readers.Go(func() {
				if err := r.readWithoutHanging(i/2*coldSize+i%2, coldSize-i%2*coldSize/2); err != nil {
					t.Error(err)
				}
			})
		}
		time.Sleep(3 * time.Second)
		for range 10 {
			if r.ShortOfMemory() {
				t.Error("a read from instances would have to wait for memory")
			}
			time.Sleep(3 * time.Second)
		}
		readers.Wait()
		if bucket.sent > len(r.data)*5/4 {
			t.Errorf("the bucket sent %d bytes of %d", bucket.sent, len(r.data))
		}
		r.settle()
	})
}

func TestASlowLinkedBucketFailsNoReadAndLeavesMemoryForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _ := newBucketRig(t, 1e6)
		clear(r.data)
		r.blobs = []stripe.Blob{stripe.LinkedBlob(stripe.NewContentID(), int64(len(r.data)), usual().shape)}
		var readers sync.WaitGroup
		for i := range int64(coldReaders) {
			readers.Go(func() {
				if err := r.readWithoutHanging(i*coldSize, coldSize); err != nil {
					t.Error(err)
				}
			})
		}
		for range 10 {
			time.Sleep(3 * time.Second)
			if r.ShortOfMemory() {
				t.Error("a read from instances would have to wait for memory")
			}
		}
		readers.Wait()
		r.settle()
	})
}

// readFromEachStripe reads so many bytes of every stripe at once, from a bucket of that rate. It returns a refusal, if there was one.
// The first reader comes earlier than the others by warning.
func readFromEachStripe(t *testing.T, rate float64, length int64, warning time.Duration) error {
	refusals := make([]error, coldReaders)
	synctest.Test(t, func(t *testing.T) {
		r, _ := newBucketRig(t, rate)
		var readers sync.WaitGroup
		for i := range int64(coldReaders) {
			readers.Go(func() {
				refusals[i] = r.readWithoutHanging(i*coldSize, length)
				if refusals[i] != nil && !errors.Is(refusals[i], limits.ErrBusy) {
					t.Error(refusals[i])
				}
			})
			if i == 0 {
				time.Sleep(warning)
			}
		}
		readers.Wait()
	})
	return cmp.Or(refusals...)
}

func TestNoReadFailsWhileTheBucketCanSendEachACellInTime(t *testing.T) {
	for length, warning := range map[int64]time.Duration{1000: 0, 300_000: 3 * time.Second} {
		if err := readFromEachStripe(t, 50e3, length, warning); err != nil {
			t.Errorf("reads of %d bytes: %v", length, err)
		}
	}
}

func TestNoLinkedReadFailsWhileItsBucketCanSendEachACellInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _ := newEmptyBucketRig(t, 50e3)
		r.data = make([]byte, coldReaders*coldSize)
		r.blobs = []stripe.Blob{stripe.LinkedBlob(stripe.NewContentID(), int64(len(r.data)), usual().shape)}
		var readers sync.WaitGroup
		for i := range int64(coldReaders) {
			readers.Go(func() {
				if err := r.readWithoutHanging(i*coldSize, 100_000); err != nil {
					t.Error(err)
				}
			})
			if i == 0 {
				time.Sleep(3 * time.Second)
			}
		}
		readers.Wait()
	})
}

// The bucket needs 66 s to send each reader a cell. See docs/limits.md.
func TestReadsThatTheBucketCannotServeInTimeGetSlowDownAndNoneHangs(t *testing.T) {
	if err := readFromEachStripe(t, 10e3, 1000, 0); !errors.Is(err, limits.ErrBusy) {
		t.Errorf("got %v", err)
	}
}

// Many of the ranges overlap, and lie across cells and rows.
func TestThousandsOfRangesShareASlowBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _ := newBucketRig(t, 3e6)
		random := rand.New(rand.NewPCG(1, 1))
		var readers sync.WaitGroup
		for range 2000 {
			offset, length := random.Int64N(int64(len(r.data))-100_000), 1+random.Int64N(100_000)
			readers.Go(func() {
				if err := r.readWithoutHanging(offset, length); err != nil {
					t.Errorf("%d+%d: %v", offset, length, err)
				}
			})
		}
		readers.Wait()
		r.settle()
	})
}

func TestALinkedBucketThatIsGoneHoldsUpNoReadOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _ := newBucketRig(t, 0)
		clear(r.data)
		const half = coldReaders / 2 * coldSize
		r.blobs = []stripe.Blob{stripe.LinkedBlob(stripe.NewContentID(), half, usual().shape), stripe.LinkedBlob(inSoundBucket(), half, usual().shape)}
		var readers sync.WaitGroup
		for i := range int64(coldReaders / 2) {
			readers.Go(func() { _ = r.readWithoutHanging(i*coldSize, coldSize) })
		}
		time.Sleep(3 * time.Second)
		for i := range int64(coldReaders / 2) {
			time.Sleep(time.Second)
			began := time.Now()
			if err := r.readWithoutHanging(half+i*coldSize, coldSize); err != nil || time.Since(began) > 3*time.Second {
				t.Errorf("a read of the sound bucket took %v: %v", time.Since(began), err)
			}
		}
		readers.Wait()
		r.settle()
	})
}

func TestInAnOutageColdReadsFailInTimeAndLeaveMemoryForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, bucket := newBucketRig(t, 0)
		var readers sync.WaitGroup
		for i := range int64(coldReaders) {
			readers.Go(func() {
				if err := r.readWithoutHanging(i*coldSize, coldSize); !errors.Is(err, limits.ErrUnavailable) {
					t.Errorf("got %v", err)
				}
			})
		}
		time.Sleep(3 * time.Second)
		if r.ShortOfMemory() {
			t.Error("a read from instances would have to wait for memory")
		}
		readers.Wait()
		bucket.setRate(1e9)
		r.must(r.readAll())
		r.settle()
	})
}

func TestOneLongReadUsesASlowBucketWellAndSpeedsUpWithIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, bucket := newBucketRig(t, 200e3)
		var reader sync.WaitGroup
		reader.Go(func() {
			if err := r.readWithoutHanging(0, int64(len(r.data))); err != nil {
				t.Error(err)
			}
		})
		time.Sleep(time.Minute)
		if served := r.Stats().ServedBytes; served < 10e6 {
			t.Errorf("the reader got %d bytes of the 12 MB that the bucket could send", served)
		}
		bucket.setRate(100e6)
		recovered := time.Now()
		reader.Wait()
		if took := time.Since(recovered); took > 3*time.Second {
			t.Errorf("the rest took %v", took)
		}
		r.settle()
	})
}

func TestWritersGetMostOfASlowBucketBesideColdReads(t *testing.T) {
	const rate, length = 4e6, 20 * time.Second
	var failure error
	synctest.Test(t, func(t *testing.T) {
		r, bucket := newBucketRig(t, rate)
		bucket.bothWays.Store(true)
		ctx, stop := context.WithTimeout(t.Context(), length)
		defer stop()
		var written atomic.Int64
		var clients sync.WaitGroup
		for i := range int64(coldReaders) {
			clients.Go(func() {
				if err := r.readWithoutHanging(i*coldSize, coldSize); err != nil {
					t.Error(err)
				}
			})
		}
		for range 4 {
			clients.Go(func() {
				for r.Writer.Write(ctx, r.Writer.NewBlob(stripe.NewContentID(), coldSize), writing.Options{}, bytes.NewReader(r.data)) == nil {
					written.Add(coldSize)
				}
			})
		}
		<-ctx.Done()
		if share := float64(written.Load()) / rate / length.Seconds(); share < 0.7 {
			failure = fmt.Errorf("%.2f of the bandwidth became objects, and %.2f was read", share, float64(r.Stats().ServedBytes)/rate/length.Seconds())
		}
		clients.Wait()
	})
	knownissue.Expect(t, "bugs/cold-reads-take-the-writers-bandwidth.md", failure)
}

func TestAWriteThatCannotCommitAnyMoreTakesNothingOfASlowBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, bucket := newBucketRig(t, 1e6)
		bucket.bothWays.Store(true)
		write := func(mayCommit func(context.Context) error) error {
			return r.Writer.Write(t.Context(), r.Writer.NewBlob(stripe.NewContentID(), coldSize), writing.Options{MayCommit: mayCommit}, bytes.NewReader(r.data))
		}
		var others sync.WaitGroup
		for range 3 {
			others.Go(func() {
				if err := write(nil); err != nil {
					t.Error(err)
				}
			})
		}
		time.Sleep(3 * time.Second)
		err := write(func(context.Context) error { return object.ErrPreconditionFailed })
		others.Wait()
		if !errors.Is(err, object.ErrPreconditionFailed) || !errors.Is(err, writing.ErrNothingSent) || bucket.sent >= 4*coldSize {
			t.Errorf("got %v, and the bucket took %d bytes", err, bucket.sent)
		}
		r.settle()
	})
}

// lateBucket answers each GET after a fixed time, however many it is sent.
type lateBucket struct {
	backing.Bucket
	by time.Duration
}

func (b lateBucket) GetRange(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	sleep.For(ctx, b.by)
	return b.Bucket.GetRange(ctx, key, offset, length)
}

func TestABucketThatIsOnlyLateFailsNoReadAndGetsLargeRequests(t *testing.T) {
	for _, late := range []time.Duration{1500 * time.Millisecond, 2500 * time.Millisecond, 3500 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			r, _ := newBucketRig(t, 1e9, func(cfg *datapath.Config) {
				inTurn := backing.WithTurns(lateBucket{cfg.Bucket, late})
				cfg.Bucket, cfg.Lateness = inTurn, inTurn.Lateness
			})
			began := time.Now()
			var readers sync.WaitGroup
			for i := range int64(coldReaders) {
				readers.Go(func() {
					if err := r.readWithoutHanging(i*coldSize, coldSize); err != nil {
						t.Errorf("%v late: %v", late, err)
					}
				})
			}
			readers.Wait()
			if took := time.Since(began); took > 40*late { // memory alone allows no fewer than ten trips
				t.Errorf("%v late, the reads took %v", late, took)
			}
		})
	}
}

func TestOneRejectedSegmentFailsNoOtherWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, bucket := newBucketRig(t, 100e6)
		bucket.bothWays.Store(true)
		bucket.rejectNext.Store(true)
		var failed atomic.Int64
		var writers sync.WaitGroup
		for range 20 {
			writers.Go(func() {
				if r.Writer.Write(t.Context(), r.Writer.NewBlob(stripe.NewContentID(), coldSize), writing.Options{}, bytes.NewReader(r.data)) != nil {
					failed.Add(1)
				}
			})
		}
		writers.Wait()
		if failed.Load() != 1 {
			t.Errorf("%d writes failed", failed.Load())
		}
	})
}
