package link_test

import (
	"bytes"
	"crypto/rand"
	"slices"
	"sync"
	"testing"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/fleet/link"
	"mayfly/internal/fleet/link/linktest"
	"mayfly/internal/fleet/wire"
	"mayfly/internal/stripe"
)

// securedRig has an instance behind TLS, and a tap on its sockets.
type securedRig struct {
	*rig
	key stripe.Key

	mu   sync.Mutex
	seen []byte
}

func newSecuredRig(t *testing.T) *securedRig {
	r := &securedRig{rig: &rig{T: t, platform: linktest.New(t, 2<<20)}, key: stripe.NewKey("a secret")}
	r.platform.TLS = true
	r.hub, _ = r.platform.NewHub()
	r.inst = r.adopt(r.hub, 1)
	r.platform.Copies(7)[0].Tap.Store(new(func(b []byte) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.seen = append(r.seen, b...)
	}))
	return r
}

// deal makes the rig's chunk, of a stripe with one column.
func (r *securedRig) deal(key stripe.Key, size int64) {
	s := stripe.NewBlob(stripe.NewContentID(), size, stripe.Shape{Data: 1, Rows: 256, Key: key.ID}).Stripe(0)
	data := make([]byte, s.Size)
	rand.Read(data)
	r.chunk, r.bytes = stripe.Chunk{Stripe: s}, make([]byte, s.ChunkSize())
	key.Deal(s.Whole(), data, [][]byte{r.bytes})
}

func (r *securedRig) store() error {
	s, err := r.hub.Wake(r.Context(), r.inst)
	r.must(err)
	defer s.Close()
	return s.Put(r.Context(), r.chunk, [][]byte{r.bytes[:7], r.bytes[7:]}, nil)
}

// take returns what has crossed since the last call.
func (r *securedRig) take() (seen []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	seen, r.seen = r.seen, nil
	return seen
}

// tapped is take, but fails if that shows the chunk's bytes.
func (r *securedRig) tapped() []byte {
	r.Helper()
	seen := r.take()
	for at := 0; at+16 < len(r.bytes); at += 50_000 {
		if bytes.Contains(seen, r.bytes[at:at+16]) {
			r.Fatalf("the bytes at %d crossed in the clear", at)
		}
	}
	return seen
}

// isSealedOnce reads the chunk twice, and reports whether its end crossed as the same bytes.
func (r *securedRig) isSealedOnce(hub *link.Hub) bool {
	r.Helper()
	r.must(r.read(hub, r.inst))
	first := r.tapped()
	r.must(r.read(hub, r.inst))
	return bytes.Contains(r.tapped(), first[len(first)-2000:][:16])
}

func TestAChunkIsSealedOnceAndNeverCrossesInTheClear(t *testing.T) {
	r := newSecuredRig(t)
	r.deal(r.key, 600_001)
	r.must(r.store())
	other, _ := r.platform.NewHub()
	if !r.isSealedOnce(r.hub) || !r.isSealedOnce(other) {
		t.Error("it was encrypted anew for a read")
	}

	s, err := r.hub.Wake(t.Context(), r.inst)
	r.must(err)
	defer s.Close()
	var reads sync.WaitGroup
	for _, offset := range []int{0, 1, 15, 16, 17, 4095, 65_537, len(r.bytes) - 1000} { // all at once, so that bodies and records follow closely
		for _, length := range []int{0, 1, 1000} {
			reads.Add(1)
			s.Get(wire.Range{Chunk: r.chunk.ID(), Offset: offset, Length: length}, func(b []byte, err error) {
				defer reads.Done()
				if err != nil || !bytes.Equal(b, r.bytes[offset:][:length]) {
					t.Errorf("%d bytes at %d are wrong (%v)", length, offset, err)
				}
			})
		}
	}
	reads.Wait()
	if chunks, err := r.hub.Inventory(t.Context(), r.inst); err != nil || !slices.Equal(chunks, []stripe.Chunk{r.chunk}) {
		t.Errorf("it holds %v (%v)", chunks, err)
	}
}

func TestEachCopyOfAChunkHasItsOwnKey(t *testing.T) {
	r := newSecuredRig(t)
	r.deal(r.key, 20_000)
	r.must(r.store())
	first := r.tapped()
	r.must(r.store())
	if bytes.Contains(r.tapped(), first[len(first)-2000:][:16]) {
		t.Error("both crossed as the same bytes")
	}
}

func TestAChunkWithShortTagsTravelsInsideTLS(t *testing.T) {
	r := newSecuredRig(t)
	r.deal(stripe.Key{}, 200_000)
	r.must(r.store())
	if r.isSealedOnce(r.hub) {
		t.Error("it crossed outside")
	}
}

func TestAChunkFromAPlainLinkLeavesInsideTLS(t *testing.T) {
	r := newSecuredRig(t)
	secured := r.hub
	r.platform.TLS = false
	r.hub, _ = r.platform.NewHub()
	r.deal(r.key, 200_000)
	r.must(r.store())
	r.take()
	if r.isSealedOnce(secured) {
		t.Error("it crossed outside")
	}
}

func TestAnInstanceSealsWhatItFillsFromTheBucket(t *testing.T) {
	r := newSecuredRig(t)
	r.deal(r.key, 200_000)
	bucket := backingtest.New()
	bucket.Serve(t)
	segment := r.chunk.Stripe.Segments()[0]
	r.must(bucket.Put(t.Context(), segment.Key, backing.AnyEncryption, r.bytes))
	url, err := bucket.Presign(t.Context(), segment.Key, 1<<40)
	r.must(err)
	r.must(r.hub.Fill(t.Context(), r.inst, wire.Fill{Chunk: r.chunk, URLs: []string{url}}))
	r.take() // this bucket speaks plain HTTP
	if !r.isSealedOnce(r.hub) {
		t.Error("it was encrypted anew for a read")
	}
}

func TestASealedChunkThatIsChangedOnTheWayFailsItsTags(t *testing.T) {
	r := newSecuredRig(t)
	r.deal(r.key, 200_000)
	r.must(r.store())
	for _, corrupt := range []bool{true, false} {
		r.platform.Copies(7)[0].Corrupt.Store(corrupt)
		b, err := get(t.Context(), r.hub, r.inst, r.chunk)
		if err != nil || r.key.Authentic(r.chunk.Stripe.Whole(), 0, b) == corrupt {
			t.Errorf("with corruption %v, the tags say otherwise (%v)", corrupt, err)
		}
	}
}

func TestASealedChunkThatDoesNotFitLeavesTheSocketInStep(t *testing.T) {
	r := newSecuredRig(t)
	r.deal(r.key, 20_000)
	r.must(r.store())
	s, err := r.hub.Wake(t.Context(), r.inst)
	r.must(err)
	defer s.Close()
	socket := s.Socket()
	r.deal(r.key, 2<<20+1)
	r.want(r.store(), link.ErrFailed)
	r.deal(r.key, 20_000)
	r.must(r.store())
	r.must(r.read(r.hub, r.inst))
	if s.Socket() != socket {
		t.Error("the socket was replaced")
	}
}
