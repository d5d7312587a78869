package datapath_test

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/datapath"
	"mayfly/internal/datapath/reading"
	"mayfly/internal/datapath/writing"
	"mayfly/internal/fleet"
	"mayfly/internal/stripe"
)

// meter counts what is asked of the store's bucket, and stands for a linked bucket with one object.
type meter struct {
	backing.Bucket
	linked          stripe.Blob
	data            []byte
	requests, bytes atomic.Int64
	used            atomic.Int64 // the bytes that the directory was told were read
}

type meteredDirectory struct {
	fleet.Directory
	used *atomic.Int64
}

func (d meteredDirectory) Locate(ctx context.Context, s stripe.Stripe, use fleet.Use) (fleet.Location, error) {
	d.used.Add(int64(use.Bytes))
	return d.Directory.Locate(ctx, s, use)
}

func (m *meter) GetRange(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	m.requests.Add(1)
	m.bytes.Add(length)
	return m.Bucket.GetRange(ctx, key, offset, length)
}

func (m *meter) ReadStripe(_ context.Context, s stripe.Stripe, from, to int) (io.ReadCloser, error) {
	m.requests.Add(1)
	m.bytes.Add(int64(to - from))
	return io.NopCloser(bytes.NewReader(m.data[int64(s.ID.Index)*m.linked.Stride():][from:to])), nil
}

func (*meter) BucketOf(stripe.ContentID) string { return "refs" }

// newColdRig has one object of the given shape, which is in a bucket alone.
func newColdRig(t *testing.T, shape stripe.Shape, size int64, linked bool, cache int64) (*rig, *meter) {
	m := &meter{data: make([]byte, size), linked: stripe.LinkedBlob(stripe.NewContentID(), size, shape)}
	rand.NewChaCha8([32]byte{2}).Read(m.data)
	r, _ := newEmptyBucketRig(t, 1e12, func(cfg *datapath.Config) {
		m.Bucket, cfg.Directory = cfg.Bucket, meteredDirectory{cfg.Directory, &m.used}
		cfg.Bucket, cfg.Linked, cfg.MemoryLimit, cfg.CacheSize = m, m, 1<<30, cache
	})
	r.blobs, r.data = []stripe.Blob{m.linked}, m.data
	if !linked {
		r.blobs[0] = stripe.NewBlob(stripe.NewContentID(), size, shape)
		r.must(r.Writer.Write(t.Context(), r.blobs[0], writing.Options{}, bytes.NewReader(r.data)))
		time.Sleep(time.Minute) // until it is no longer young
		r.Reader.EmptyCache()
	}
	return r, m
}

func TestASeekIntoAColdObjectMovesLittleMoreThanItsBytes(t *testing.T) {
	for _, linked := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const size = 3_000_001
			r, m := newColdRig(t, stripe.Shape{Data: 10, Rows: 10}, size, linked, 0)
			draw := rand.New(rand.NewPCG(1, 1))
			for i := range 100 {
				length := 1 + draw.Int64N(100_000)
				offset := draw.Int64N(size - length)
				if i%10 == 0 {
					offset = size - length
				}
				m.bytes.Store(0)
				r.must(r.readWithoutHanging(offset, length))
				if moved := m.bytes.Load(); moved > length+2*stripe.MaxCell+200 {
					t.Errorf("linked %v: %d bytes at %d moved %d", linked, length, offset, moved)
				}
			}
		})
	}
}

func TestACacheKeepsASeeksCellsAndThenWholeRows(t *testing.T) {
	for _, linked := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r, m := newColdRig(t, stripe.Shape{Data: 10, Rows: 10}, 100*stripe.MaxCell, linked, 64<<20)
			for _, step := range []struct{ cell, cellsMoved int64 }{{3, 1}, {3, 0}, {4, 10}, {9, 0}, {3, 0}, {10, 10}, {55, 1}} {
				m.bytes.Store(0)
				r.must(r.readWithoutHanging(step.cell*stripe.MaxCell+5, 4096))
				if moved := m.bytes.Load() / stripe.MaxCell; moved != step.cellsMoved {
					t.Errorf("linked %v: a read in cell %d moved %d cells, not %d", linked, step.cell, moved, step.cellsMoved)
				}
			}
		})
	}
}

func TestOnlyAColdReadThatIsInNoHurrySavesRequests(t *testing.T) {
	full := stripe.Shape{Data: 10, Rows: 64}
	large := full
	large.LargeSegments = true
	for name, c := range map[string]struct {
		shape            stripe.Shape
		linked           bool
		urgent, leisured int64
	}{
		"three segments": {full, false, 10, 3},
		"one segment":    {large, false, 10, 2},
		"linked":         {full, true, 12, 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			r, m := newColdRig(t, c.shape, full.StripeSize(), c.linked, 0)
			for slack, want := range map[time.Duration]int64{0: c.urgent, 200 * time.Millisecond: c.leisured} {
				m.requests.Store(0)
				s, err := r.Reader.Open(t.Context(), r.blobs, 0, full.StripeSize(), reading.Intent{Slack: slack})
				r.must(err)
				got, err := io.ReadAll(s)
				s.Close()
				if err != nil || !bytes.Equal(got, r.data) || m.requests.Load() != want {
					t.Errorf("%s, with a slack of %v: %d requests for %d bytes (%v), and wanted %d", name, slack, m.requests.Load(), len(got), err, want)
				}
			}
		})
	}
}

func TestASmallColdFileTakesARequestForEachMiB(t *testing.T) {
	for size, want := range map[int64]int64{300_000: 1, 1_000_000: 1, 2_000_000: 2} {
		synctest.Test(t, func(t *testing.T) {
			r, m := newColdRig(t, stripe.Shape{Data: 10, Rows: 64}, size, false, 0)
			r.must(r.readWithoutHanging(0, size))
			if got := m.requests.Load(); got != want {
				t.Errorf("%d bytes took %d requests", size, got)
			}
		})
	}
}

func TestADownloadInRangesReadsAColdStripeOnce(t *testing.T) {
	const size, ranges = 8_000_000, 10
	for _, atOnce := range []int{1, ranges} {
		synctest.Test(t, func(t *testing.T) {
			r, m := newColdRig(t, stripe.Shape{Data: 10, Rows: 64}, size, false, 0)
			var all errgroup.Group
			all.SetLimit(atOnce)
			for i := range int64(ranges) {
				all.Go(func() error {
					const length = size / ranges
					s, err := r.Reader.Open(t.Context(), r.blobs, i*length, length, reading.IntentOf(size, length, false))
					if err != nil {
						return err
					}
					defer s.Close()
					got, err := io.ReadAll(s)
					if err == nil && !bytes.Equal(got, r.data[i*length:][:length]) {
						t.Errorf("range %d has wrong bytes", i)
					}
					return err
				})
			}
			r.must(all.Wait())
			if m.requests.Load() != 10 || m.bytes.Load() > size+size/100 {
				t.Errorf("%d at once: %d requests for %d bytes", atOnce, m.requests.Load(), m.bytes.Load())
			}
			time.Sleep(2 * time.Second)
			if held := r.Stats().ReadBuffers; held != 0 {
				t.Errorf("%d at once: %d bytes are still held", atOnce, held)
			}
		})
	}
}

func TestAClientThatMayHangUpIsGivenTimeToDoSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 3_000_000
		r, m := newColdRig(t, stripe.Shape{Data: 10, Rows: 64}, size, false, 0)
		drain := func(patience time.Duration) []byte { // as sockets do
			ctx, hangUp := context.WithTimeout(t.Context(), patience)
			defer hangUp()
			s, err := r.Reader.Open(ctx, r.blobs, 0, size, reading.Intent{Skim: true})
			r.must(err)
			defer s.Close()
			got, _ := io.ReadAll(s)
			return got
		}
		for range 2 {
			if got := drain(10 * time.Millisecond); len(got) == 0 || !bytes.HasPrefix(r.data, got) || m.bytes.Load() > 600_000 {
				t.Errorf("the client got %d bytes, and %d have been fetched", len(got), m.bytes.Load())
			}
		}
		if got := drain(time.Second); !bytes.Equal(got, r.data) {
			t.Errorf("a client that read on got %d bytes", len(got))
		}
		time.Sleep(time.Second)
		if held := r.Stats().ReadBuffers; held != 0 {
			t.Errorf("%d bytes are still held", held)
		}
	})
}

func TestASmallReadTakesOneCellFromOneHolderButOutlivesIt(t *testing.T) {
	t.Parallel()
	r := newRig(t, usual(), sharedSize)
	r.breakBucket()
	for _, reader := range []*rig{r, r.through(r.addGateway())} {
		r.eventually("a read takes only its cell", func() bool { // on a crowded machine its holder may be late
			before := r.Stats().MemoryBytes + reader.Stats().PeerBytes
			r.must(reader.read(2, 4096))
			r.settle()
			return r.Stats().MemoryBytes+reader.Stats().PeerBytes-before < 3*stripe.MaxCell
		})
	}
	r.platform.Kill(0)
	r.must(r.read(2, 4096))
}

func TestAColdRegionIsFetchedFurtherThanAHeaderAndIsNotCopied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, offset = 10_000_000, 1_000_000
		r, m := newColdRig(t, stripe.Shape{Data: 10, Rows: 64}, size, false, 0)
		s, err := r.Reader.Open(t.Context(), r.blobs, offset, size-offset, reading.Intent{Skim: true})
		r.must(err)
		defer s.Close()
		time.Sleep(100 * time.Millisecond)
		if moved, uses := m.bytes.Load(), m.used.Load(); moved < 8<<20 || moved > 8<<20+500_000 || uses > 700_000 {
			t.Errorf("%d bytes were fetched before the client read any, and %d counted as read", moved, uses)
		}
		if got, err := io.ReadAll(s); err != nil || !bytes.Equal(got, r.data[offset:]) {
			t.Errorf("a client that read on got %d bytes, and %v", len(got), err)
		}
	})
}

func TestAReadFindsTheBytesThatWereExpectedAndOthersAreLetGo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, offset, length = 4_000_000, 900_000, 3_000_000
		r, m := newColdRig(t, stripe.Shape{Data: 10, Rows: 10}, size, true, 0)
		for _, comes := range []bool{true, false} {
			m.requests.Store(0)
			r.Reader.Expect(t.Context(), r.blobs[0], offset, length, reading.Intent{})
			time.Sleep(80 * time.Millisecond)
			expected := m.requests.Load()
			if comes {
				r.must(r.readWithoutHanging(offset, length))
			}
			time.Sleep(time.Second)
			if held := r.Stats().ReadBuffers; expected == 0 || m.requests.Load() != expected || held != 0 {
				t.Errorf("%d requests were sent early, and %d in all; %d bytes are still held", expected, m.requests.Load(), held)
			}
		}
	})
}

func TestExpectedBytesAreFetchedAtTheirHome(t *testing.T) {
	t.Parallel()
	r := newRig(t, usual(), sharedSize)
	before := r.directory.lookups.Load()
	other := r.addGateway()
	r.eventually("the home asks for the holders", func() bool {
		other.Reader.Expect(t.Context(), r.blobs[0], 0, 4096, reading.Intent{})
		return r.directory.lookups.Load() > before
	})
	if stats := other.Stats(); stats.PeerBytes+stats.MemoryBytes+stats.BucketBytes > 0 {
		t.Errorf("the other gateway fetched some itself: %+v", stats.ReadStats)
	}
}
