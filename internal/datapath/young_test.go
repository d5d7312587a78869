package datapath_test

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/cluster/rpc"
	"mayfly/internal/datapath"
	"mayfly/internal/datapath/limits"
	"mayfly/internal/datapath/placing"
	"mayfly/internal/datapath/reading"
	"mayfly/internal/fleet"
	"mayfly/internal/fleet/link"
	"mayfly/internal/stripe"
)

// placements is a directory that notes when each stripe is placed, and gives it no instances.
type placements struct {
	noInstances
	hangs bool

	mu    sync.Mutex
	times []time.Time
}

func (*placements) Expect(stripe.Stripe) bool { return true }

func (d *placements) Place(ctx context.Context, _ stripe.Stripe, _ fleet.Reason) ([]fleet.Target, error) {
	if d.hangs {
		<-ctx.Done()
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.times = append(d.times, time.Now())
	return nil, ctx.Err()
}

// newFakeClockRig needs no sockets.
func newFakeClockRig(t *testing.T, d *placements, memory int64) *rig {
	return newFakeClockRigWithCache(t, d, memory, 0)
}

func newFakeClockRigWithCache(t *testing.T, d *placements, memory, cache int64) *rig {
	d.directory = &directory{}
	logger := slog.New(slog.DiscardHandler)
	r := &rig{T: t, directory: d.directory, bucket: backingtest.New(), random: rand.NewChaCha8([32]byte{1})}
	r.Tier = datapath.New(datapath.Config{
		Bucket: r.bucket, Hub: link.New(link.Config{Logger: logger}), Directory: d,
		Peers: reading.Peers{Server: rpc.NewServer(clusterSecret)}, Shape: usual().shape, MemoryLimit: memory, CacheSize: cache, Logger: logger,
	})
	t.Cleanup(func() { time.Sleep(time.Minute) }) // for the tier's timers
	return r
}

func TestANewStripeIsServedOnItsWayToInstancesForTwoSecondsAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newFakeClockRig(t, &placements{hangs: true}, 1<<30)
		began := time.Now()
		r.write(6_000_000)
		if took := time.Since(began); took != 0 {
			t.Errorf("the write waited %v for instances", took)
		}
		r.breakBucket()
		time.Sleep(time.Second)
		r.must(r.readAll())
		time.Sleep(time.Second)
		if s := r.Stats(); s.YoungBytes+s.CachedBytes+s.ReadBuffers != 0 {
			t.Errorf("a gateway with no cache still has bytes: %+v", s)
		}
		if err := r.readAll(); !errors.Is(err, limits.ErrUnavailable) {
			t.Errorf("after 2 s, got %v", err)
		}
	})
}

func TestShortRangesAreServedFromTheWholePiecesOfAHome(t *testing.T) {
	const size = 6_000_000
	readRanges := func(r *rig) {
		r.breakBucket()
		draw := rand.New(rand.NewPCG(1, 1))
		for range 100 {
			offset := draw.Int64N(size)
			length := 1 + draw.Int64N(size-offset)>>draw.IntN(16)
			// On a crowded machine another gateway may give up on the home, which is no fault.
			r.eventually("the range comes from the home", func() bool { return r.read(offset, length) == nil })
		}
	}
	synctest.Test(t, func(t *testing.T) {
		young := newFakeClockRig(t, &placements{}, 1<<30)
		young.write(size)
		readRanges(young)
	})
	o := usual()
	o.slots, o.cache = 0, 2*size
	cached := newRig(t, o, size)
	cached.options.cache = 0
	readRanges(cached.through(cached.addGateway()))
}

func TestNewStripesArePlacedInBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stripes, seconds = 120, 4
		d := &placements{}
		r := newFakeClockRig(t, d, 1<<30)
		for range stripes {
			r.write(1000)
			time.Sleep(seconds * time.Second / stripes)
		}
		time.Sleep(placing.YoungLife)
		synctest.Wait()
		placed := len(d.times)
		if batches := len(slices.Compact(d.times)); placed != stripes || batches > seconds+2 {
			t.Errorf("%d of %d stripes were placed, in %d batches", placed, stripes, batches)
		}
	})
}

func TestAFullYoungGenerationLeavesStripesToRecovery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const memory, stripes, size = 64 << 20, 20, 1 << 20
		r := newFakeClockRig(t, &placements{hangs: true}, memory)
		began := time.Now()
		r.write(slices.Repeat([]int64{size}, stripes)...)
		young, unplaced := r.Stats().YoungBytes, r.directory.unplaced.Load()
		if young == 0 || young > memory/8 || young/size+unplaced != stripes || time.Since(began) != 0 {
			t.Errorf("%d bytes are young and %d stripes are left to recovery, after %v", young, unplaced, time.Since(began))
		}
		r.settle()
	})
}

func TestYoungStripesMayTakeHalfOfALargeCacheAndStayLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cache, stripes, size = 32 << 20, 20, 1 << 20
		r := newFakeClockRigWithCache(t, &placements{hangs: true}, 2*cache, cache)
		r.write(slices.Repeat([]int64{size}, stripes)...)
		time.Sleep(placing.YoungLife + time.Second)
		if s := r.Stats(); s.YoungBytes < cache/2-2*size || s.YoungBytes > cache/2 || s.CachedBytes < s.YoungBytes || s.CachedBytes > cache {
			t.Errorf("%d bytes are young, and %d cached", s.YoungBytes, s.CachedBytes)
		}
		time.Sleep(2 * time.Second)
		if young := r.Stats().YoungBytes; young != 0 {
			t.Errorf("%d bytes are young for longer than the directory waits for them", young)
		}
	})
}

func TestADrainingGatewayPutsItsYoungStripesIntoInstances(t *testing.T) {
	o := usual()
	o.batches = true
	r := newRig(t, o)
	r.write(200_000)
	r.Placer.Drain()
	if young := r.Stats().YoungBytes; young != 0 {
		t.Fatalf("%d bytes are still young", young)
	}
	r.breakBucket()
	r.must(r.readAll())
}

func TestAStripeThatIsWrittenElsewhereGoesToItsHome(t *testing.T) {
	o := usual()
	o.cache = 64 << 20
	home := newRig(t, o)
	home.options.cache = 0
	writer := home.through(home.addGateway())
	// On a crowded machine the writer may give up on the home, which is no fault.
	home.eventually("the home takes a stripe", func() bool {
		writer.blobs, writer.data = nil, nil
		before := home.Stats().PeerBytes
		writer.write(sharedSize)
		writer.settle()
		return home.Stats().PeerBytes-before == sharedSize
	})
	home.settle()
	home.breakBucket()
	readUntilShared(writer.through(home.addGateway()))
	if fetched := home.Stats().MemoryBytes; fetched != 0 {
		t.Errorf("the home fetched %d bytes", fetched)
	}
	home.Reader.EmptyCache()
	writer.must(writer.readAll()) // so the home has put it into instances
}

func TestAnEvictionReachesYoungAndCachedStripes(t *testing.T) {
	for _, cache := range []int64{0, 64 << 20} {
		o := usual()
		o.cache = cache
		r := newRig(t, o)
		r.directory.stuck = true
		r.write(sharedSize)
		r.must(r.addGateway().Placer.EvictAt(t.Context(), *r.directory.home.Load(), r.blobs[0].Stripe(0)))
		if s := r.Stats(); s.YoungBytes+s.CachedBytes+s.ReadBuffers != 0 {
			t.Errorf("with a cache of %d, bytes are left: %+v", cache, s)
		}
		r.breakBucket()
		if err := r.readAll(); !errors.Is(err, limits.ErrUnavailable) {
			t.Errorf("with a cache of %d, got %v", cache, err)
		}
	}
}
