package datapath_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/base/buffer"
	"mayfly/internal/datapath/admission"
	"mayfly/internal/datapath/limits"
	"mayfly/internal/datapath/spool"
	"mayfly/internal/datapath/writing"
	"mayfly/internal/stripe"
)

// earlyRig is a writer whose segments may leave early, for a server in memory.
type earlyRig struct {
	*writing.Writer
	shared             *limits.Shared
	allowed            atomic.Bool
	requests, received atomic.Int64
	stored             sync.Map // bodies by key
}

func newEarlyRig(t *testing.T) *earlyRig {
	r := &earlyRig{}
	r.allowed.Store(true)
	listener, server := backingtest.Listen(1<<20), &http.Server{Handler: r}
	go server.Serve(listener)
	t.Cleanup(func() {
		server.Close()
		time.Sleep(time.Minute) // for every timer
	})
	bucket := backing.WithAnnouncing(backing.WithGuard(backing.NewS3(backing.Config{
		Endpoint: "http://s3.test", Region: "us-east-1", Bucket: "bucket",
		Credentials: credentials.NewStaticCredentialsProvider("key", "secret", ""),
		Dial:        func(ctx context.Context, _, _ string) (net.Conn, error) { return listener.DialContext(ctx) },
	}), func(context.Context, int, backing.Bucket) error { return nil }))
	shared := &limits.Shared{Buffers: &buffer.Pool{Limit: 1 << 30}, Spool: &spool.Disk{}, MemoryLimit: 1 << 30}
	r.shared = shared
	r.Writer = writing.New(shared, writing.Config{
		Bucket: bucket, Early: writing.Early{Bucket: bucket, Allowed: r.allowed.Load}, Directory: &directory{}, Gate: admission.NewGate(1 << 30),
		Shapes: writing.Shapes{Full: stripe.Shape{Data: 5, Rows: 128}}, Key: stripe.NewKey(clusterSecret),
		MakeRoom: func() {}, Keep: func(_ context.Context, _ stripe.Stripe, data stripe.Grid) { shared.Free(data) },
	})
	return r
}

func (r *earlyRig) Write(p []byte) (int, error) { r.received.Add(int64(len(p))); return len(p), nil }

func (r *earlyRig) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	w.Header().Set("ETag", `"1"`)
	if request.Method != http.MethodPut {
		return
	}
	r.requests.Add(1)
	if body, err := io.ReadAll(io.TeeReader(request.Body, r)); err == nil {
		r.stored.Store(strings.TrimPrefix(request.URL.Path, "/bucket/"), body)
	}
}

// pacedBody yields 64 KiB in each pause, and calls beforeLast before its last bytes.
type pacedBody struct {
	*bytes.Reader
	pause      time.Duration
	beforeLast func()
}

func (b pacedBody) Read(p []byte) (int, error) {
	time.Sleep(b.pause)
	p = p[:min(len(p), 64<<10)]
	if b.Len() <= len(p) {
		b.beforeLast()
	}
	return b.Reader.Read(p)
}

func TestAPartsFirstColumnsLeaveWhileItArrivesAndCostNoFurtherRequest(t *testing.T) {
	for name, c := range map[string]struct {
		pause          time.Duration
		allowed, early bool
	}{
		"a prompt sender":    {time.Millisecond, true, true},
		"a throttled bucket": {time.Millisecond, false, false},
		"a slow sender":      {time.Second / 10, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newEarlyRig(t)
				r.allowed.Store(c.allowed)
				blob := r.NewBlob(stripe.NewContentID(), 8<<20)
				s, data := blob.Stripe(0), bytes.Repeat([]byte("abcdefg"), 2<<20)[:blob.Size]
				var early int64
				body := pacedBody{bytes.NewReader(data), c.pause, func() { early = r.received.Load() }}
				if err := r.Writer.Write(t.Context(), blob, writing.Options{}, body); err != nil {
					t.Fatal(err)
				}
				if c.early && early < 2*int64(s.ChunkSize())*9/10 || !c.early && early > 0 || r.requests.Load() != 2 {
					t.Errorf("%d bytes left early, and there were %d requests", early, r.requests.Load())
				}
				for _, segment := range s.Segments() {
					if body, ok := r.stored.Load(segment.Key); !ok || !s.VerifySegment(segment, body.([]byte)) {
						t.Errorf("segment %d is missing or wrong", segment.Number)
					}
				}
			})
		})
	}
}

func TestOnlyTheLastThreeStripesOfALongBodyLeaveEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stripes = 5
		r := newEarlyRig(t)
		stride := r.NewBlob(stripe.NewContentID(), 1).Shape.StripeSize()
		blob := r.NewBlob(stripe.NewContentID(), stripes*stride)
		var pieces []io.Reader
		var early []bool
		var earlier int64 // the bytes of the stripes before
		for i := range stripes {
			pieces = append(pieces, pacedBody{bytes.NewReader(make([]byte, stride)), time.Millisecond, sync.OnceFunc(func() {
				early = append(early, r.received.Load() > earlier)
				earlier += int64(blob.Stripe(i).ChunkSize()) * int64(blob.Shape.Data)
			})})
		}
		if err := r.Writer.Write(t.Context(), blob, writing.Options{}, io.MultiReader(pieces...)); err != nil {
			t.Fatal(err)
		}
		if want := []bool{false, false, true, true, true}; !slices.Equal(early, want) {
			t.Errorf("which stripes left early: %v, want %v", early, want)
		}
		if requests := r.requests.Load(); requests != int64(len(blob.Segments())) {
			t.Errorf("%d segments took %d requests", len(blob.Segments()), requests)
		}
		for i := range stripes {
			for _, segment := range blob.Stripe(i).Segments() {
				if body, ok := r.stored.Load(segment.Key); !ok || !blob.Stripe(i).VerifySegment(segment, body.([]byte)) {
					t.Errorf("segment %d of stripe %d is missing or wrong", segment.Number, i)
				}
			}
		}
	})
}

func TestOnlyALoneWriteSendsTheFirstOfSeveralStripesEarly(t *testing.T) {
	for writers, wantEarly := range map[int]bool{1: true, 4: false} {
		synctest.Test(t, func(t *testing.T) {
			r := newEarlyRig(t)
			stride := r.NewBlob(stripe.NewContentID(), 1).Shape.StripeSize()
			var writes sync.WaitGroup
			for range writers {
				writes.Go(func() {
					most := pacedBody{bytes.NewReader(make([]byte, stride/2)), time.Millisecond, func() {}}
					err := r.Writer.Write(t.Context(), r.NewBlob(stripe.NewContentID(), 2*stride), writing.Options{}, most)
					if !errors.Is(err, io.ErrUnexpectedEOF) {
						t.Errorf("a short body gave %v", err)
					}
				})
			}
			writes.Wait()
			if early := r.received.Load(); early > 0 != wantEarly {
				t.Errorf("of %d writes, %d bytes left early", writers, early)
			}
		})
	}
}

func TestABodyThatBreaksOffLeavesNoSegmentThoughSomeOfItHasLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newEarlyRig(t)
		blob := r.NewBlob(stripe.NewContentID(), 8<<20)
		most := pacedBody{bytes.NewReader(make([]byte, blob.Size-1)), time.Millisecond, func() {}}
		err := r.Writer.Write(t.Context(), blob, writing.Options{}, io.MultiReader(most, iotest.ErrReader(io.ErrClosedPipe)))
		time.Sleep(time.Minute)
		if !errors.Is(err, writing.ErrNothingSent) || r.received.Load() == 0 {
			t.Errorf("%d bytes left, and the write returned %v", r.received.Load(), err)
		}
		for key := range r.stored.Range {
			t.Errorf("%s was stored", key)
		}
	})
}

// measuringBody notes the largest buffer that it is given.
type measuringBody struct{ largest int }

func (b *measuringBody) Read(p []byte) (int, error) {
	b.largest = max(b.largest, len(p))
	return len(p), nil
}

func TestASenderInACrowdCanHoldOnlyASmallBuffer(t *testing.T) {
	for others, want := range map[int64]int{0: 256 << 10, 1000: 64 << 10} {
		synctest.Test(t, func(t *testing.T) {
			r, body := newEarlyRig(t), &measuringBody{}
			r.shared.Writes.Add(others)
			err := r.Writer.Write(t.Context(), r.NewBlob(stripe.NewContentID(), 1<<20), writing.Options{}, body)
			if err != nil || body.largest != want {
				t.Errorf("beside %d writes it was given a buffer of %d bytes (%v)", others, body.largest, err)
			}
		})
	}
}
