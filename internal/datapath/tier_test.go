package datapath_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/datapath/limits"
	"mayfly/internal/datapath/reading"
	"mayfly/internal/datapath/writing"
	"mayfly/internal/fleet"
	"mayfly/internal/fleet/link/linktest"
	"mayfly/internal/fleet/wire"
	"mayfly/internal/stripe"
)

func TestConfigurationDoesNotChangeAnswers(t *testing.T) {
	for _, o := range []options{
		usual(),
		{shape: stripe.Shape{Data: 10, Rows: 64}, parity: 4, slots: 14, memory: 1 << 30, cache: 4 << 20},
		{shape: stripe.Shape{Data: 1, Rows: 7}, parity: 1, slots: 2, memory: 1 << 30},
		{shape: stripe.Shape{Data: 6, Rows: 33}, parity: 2, slots: 3, memory: 1 << 30}, // too few instances
		{shape: stripe.Shape{Data: 6, Rows: 33}, memory: 1 << 20},                      // none, and hardly any memory
	} {
		t.Run(fmt.Sprint(o), func(t *testing.T) {
			r := newRig(t, o, 5_242_881, 0, 1, 16385, 3_000_000, 131_073)
			r.must(r.readAll())
			var wg sync.WaitGroup
			for seed := range uint64(4) {
				wg.Go(func() {
					draw := rand.New(rand.NewPCG(seed, 0))
					for range 20 {
						offset := draw.Int64N(int64(len(r.data)))
						if err := r.read(offset, draw.Int64N(int64(len(r.data))-offset+1)>>draw.IntN(16)); err != nil {
							t.Error(err)
						}
					}
				})
			}
			wg.Wait()
			r.settle()
		})
	}
}

func TestMemoryAloneSurvivesParityManyFaults(t *testing.T) {
	for name, hit := range map[string]func(*linktest.Platform, wire.Slot){
		"kill":      (*linktest.Platform).Kill,
		"duplicate": (*linktest.Platform).Duplicate,
		"cut":       func(p *linktest.Platform, s wire.Slot) { p.Copies(s)[0].Mute.Store(true) },
		"corrupt":   func(p *linktest.Platform, s wire.Slot) { p.Copies(s)[0].Corrupt.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, usual(), 6_000_000)
			r.breakBucket()
			hit(r.platform, 0)
			hit(r.platform, 3)
			r.must(r.readAll())
			if name != "duplicate" && r.Stats().Decoded == 0 {
				t.Fatal("the fault did not bite")
			}
			r.settle()
		})
	}
}

func TestCorruptParityNeverReachesTheReader(t *testing.T) {
	r := newRig(t, usual(), 6_000_000)
	r.platform.Kill(0)
	r.platform.Kill(5)
	r.platform.Copies(4)[0].Corrupt.Store(true)
	r.must(r.readAll())
	r.settle()
	if blamed := slices.Compact(r.directory.reports[fleet.Corrupt]); len(blamed) > 1 || len(blamed) == 1 && blamed[0] != 4 {
		t.Fatalf("blamed columns %v", blamed)
	}
	r.breakBucket()
	if err := r.readAll(); !errors.Is(err, limits.ErrUnavailable) {
		t.Fatalf("with nothing right to read, got %v", err)
	}
}

func TestAReadFallsBackToTheBucketInMidStream(t *testing.T) {
	for name, hit := range map[string]func(*rig, wire.Slot){
		"kill":     func(r *rig, s wire.Slot) { r.platform.Kill(s) },
		"cut":      func(r *rig, s wire.Slot) { r.platform.Copies(s)[0].Mute.Store(true) },
		"platform": func(r *rig, s wire.Slot) { r.platform.Kill(s); r.platform.SetDown(true) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, usual(), 12_000_000)
			s, err := r.Reader.Open(t.Context(), r.blobs, 0, 12_000_000, reading.Intent{Skim: true})
			r.must(err)
			defer s.Close()
			for slot := range wire.Slot(6) {
				hit(r, slot)
			}
			got, err := io.ReadAll(s)
			if err != nil || !bytes.Equal(got, r.data) || r.Stats().BucketBytes == 0 {
				t.Fatalf("read %d bytes, %v, %+v", len(got), err, r.Stats())
			}
		})
	}
}

func TestAMissComesBackIntoMemory(t *testing.T) {
	r := newRig(t, usual(), 2_000_000)
	r.Writer.Forget(r.blobs)
	r.must(r.readAll())
	r.eventually("the stripe is placed", func() bool {
		location, _ := r.directory.Locate(t.Context(), r.blobs[0].Stripe(0), fleet.Use{})
		return location.Holders != nil
	})
	r.breakBucket()
	r.must(r.readAll())
}

func TestAnAbandonedSkimFetchesLittle(t *testing.T) {
	r := newRig(t, usual(), 20_000_000)
	s, err := r.Reader.Open(t.Context(), r.blobs, 1_000_001, 18_999_999, reading.Intent{Skim: true})
	r.must(err)
	_, err = io.ReadFull(s, make([]byte, 50_000))
	r.must(err)
	s.Close()
	r.settle()
	if stats := r.Stats(); stats.MemoryBytes+stats.BucketBytes > 2<<20 {
		t.Fatalf("fetched too much: %+v", stats)
	}
}

func TestAWriteFailsIfAnyOfItsSegmentsDoes(t *testing.T) {
	for _, fault := range []backingtest.Fault{backingtest.Fail, backingtest.LoseReply, backingtest.Throttle} {
		for n := 1; n <= 3; n++ {
			r := newRig(t, usual())
			r.bucket.SetHook(backingtest.Nth(n, fault))
			err := r.Writer.Write(t.Context(), r.Writer.NewBlob(stripe.NewContentID(), 6_000_000), writing.Options{}, r.random)
			if !errors.Is(err, limits.ErrUnavailable) && !errors.Is(err, limits.ErrBusy) {
				t.Fatalf("fault %v at call %d: got %v", fault, n, err)
			}
			r.settle()
		}
	}
}

func TestAShortBodyFailsTheWrite(t *testing.T) {
	r := newRig(t, usual())
	for _, sent := range []int64{0, 2_000_000, 5_999_999} {
		err := r.Writer.Write(t.Context(), r.Writer.NewBlob(stripe.NewContentID(), 6_000_000), writing.Options{}, io.LimitReader(r.random, sent))
		if !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Fatalf("after %d bytes got %v", sent, err)
		}
	}
	r.settle()
}

func TestNoWriteIsRefusedForWantOfInstances(t *testing.T) {
	o := usual()
	o.memory = 50 << 20 // room for four of these writes
	r := newRig(t, o)
	r.directory.stuck = true
	var writers sync.WaitGroup
	for range 12 {
		writers.Go(func() {
			const size = 2_500_000
			if err := r.Writer.Write(t.Context(), r.Writer.NewBlob(stripe.NewContentID(), size), writing.Options{}, bytes.NewReader(make([]byte, size))); err != nil {
				t.Error(err)
			}
		})
	}
	writers.Wait()
	r.settle()
}

// stalledClient takes nothing until the test ends.
type stalledClient struct{ ctx context.Context }

func (c stalledClient) Write([]byte) (int, error) {
	<-c.ctx.Done()
	return 0, c.ctx.Err()
}

func TestStalledReadersGiveUpTheirReadAheadToOthers(t *testing.T) {
	const readers, apart = 16, 6_000_000
	o := usual()
	o.memory = 64 << 20
	r := newRig(t, o, readers*apart)
	ctx, hangUp := context.WithCancel(t.Context())
	var stalled sync.WaitGroup
	for i := range int64(readers) {
		offset := i * apart
		s, err := r.Reader.Open(ctx, r.blobs, offset, readers*apart-offset, reading.Intent{})
		r.must(err)
		stalled.Go(func() {
			defer s.Close()
			s.WriteTo(stalledClient{ctx})
		})
	}
	r.must(r.readAll())
	hangUp()
	stalled.Wait()
	r.settle()
}

func TestRangesOfAColdStripeShareOneFetch(t *testing.T) {
	o := usual()
	o.shape, o.slots = stripe.Shape{Data: 10, Rows: 64}, 0
	r := newRig(t, o, 10_000_000)
	r.Writer.Forget(r.blobs)
	open, before := make(chan struct{}), r.bucket.Calls()
	r.bucket.SetHook(func(backingtest.Call) (none backingtest.Fault) { <-open; return none })
	var readers sync.WaitGroup
	for i := range int64(10) {
		readers.Go(func() {
			if err := r.read(i*1_000_000, 1_000_000); err != nil {
				t.Error(err)
			}
		})
	}
	r.eventually("all ranges are waiting", func() bool { return r.Stats().Streams == 10 })
	time.Sleep(100 * time.Millisecond)
	close(open)
	readers.Wait()
	if requests := r.bucket.Calls() - before; requests > 40 {
		t.Fatalf("%d requests", requests)
	}
	r.settle()
}
