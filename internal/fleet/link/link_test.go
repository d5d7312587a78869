package link_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"sync"
	"testing"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/fleet/link"
	"mayfly/internal/fleet/link/linktest"
	"mayfly/internal/fleet/wire"
	"mayfly/internal/stripe"
)

func generation(term uint64) wire.Generation { return wire.Generation{Epoch: 1, Term: term} }

type rig struct {
	*testing.T
	platform *linktest.Platform
	hub      *link.Hub
	address  string
	inst     wire.Instance
	chunk    stripe.Chunk
	bytes    []byte
}

// newRig returns an instance that holds one chunk.
func newRig(t *testing.T) *rig {
	r := &rig{T: t, platform: linktest.New(t, 1<<20)}
	r.hub, r.address = r.platform.NewHub()
	r.inst = r.adopt(r.hub, 1)
	r.chunk, r.bytes = r.put(r.hub, r.inst)
	return r
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) want(err, want error) {
	r.Helper()
	if !errors.Is(err, want) {
		r.Fatalf("got %v, want %v", err, want)
	}
}

func (r *rig) adopt(hub *link.Hub, term uint64) wire.Instance {
	inst, _, err := hub.Adopt(r.Context(), 7, generation(term))
	r.must(err)
	return inst
}

func (r *rig) put(hub *link.Hub, inst wire.Instance) (stripe.Chunk, []byte) {
	c := stripe.Chunk{Stripe: stripe.NewBlob(stripe.NewContentID(), 200_000, stripe.Shape{Data: 1, Rows: 64}).Stripe(0)}
	b := make([]byte, c.Stripe.ChunkSize())
	rand.Read(b)
	s, err := hub.Wake(r.Context(), inst)
	r.must(err)
	defer s.Close()
	r.must(s.Put(r.Context(), c, [][]byte{b}, nil))
	return c, b
}

func get(ctx context.Context, hub *link.Hub, inst wire.Instance, c stripe.Chunk) ([]byte, error) {
	s, err := hub.Wake(ctx, inst)
	if err != nil {
		return nil, err
	}
	defer s.Close()
	return getFrom(s, c)
}

func getFrom(s *link.Session, c stripe.Chunk) (b []byte, err error) {
	done := make(chan struct{})
	s.Get(wire.Range{Chunk: c.ID(), Length: c.Stripe.ChunkSize()}, func(got []byte, failure error) {
		b, err = got, failure
		close(done)
	})
	<-done
	return b, err
}

func (r *rig) read(hub *link.Hub, inst wire.Instance) error {
	b, err := get(r.Context(), hub, inst, r.chunk)
	if err == nil && !bytes.Equal(b, r.bytes) {
		return errors.New("wrong bytes")
	}
	return err
}

func TestManyGatewaysWakeOneInstanceWithoutLosingAWakeUp(t *testing.T) {
	r := newRig(t)
	hubs := []*link.Hub{r.hub}
	for range 3 {
		hub, _ := r.platform.NewHub()
		hubs = append(hubs, hub)
	}
	r.must(r.hub.Drop(t.Context(), r.inst, nil))
	var wg sync.WaitGroup
	for _, hub := range hubs {
		wg.Go(func() {
			for range 200 {
				if err := r.read(hub, r.inst); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	wg.Wait()
	if n := len(r.platform.Copies(7)); n != 1 {
		t.Fatalf("%d copies", n)
	}
}

func TestADeadInstanceIsGone(t *testing.T) {
	r := newRig(t)
	r.platform.Kill(7)
	if hungUp := <-r.hub.HungUp(); hungUp != r.inst {
		t.Fatalf("hung up: %v", hungUp)
	}
	r.want(r.hub.Drop(t.Context(), r.inst, nil), link.ErrGone)
}

func TestACutInstanceIsSilentAndComesBack(t *testing.T) {
	r := newRig(t)
	r.platform.Copies(7)[0].Mute.Store(true)
	r.want(r.read(r.hub, r.inst), link.ErrSilent)
	r.platform.Copies(7)[0].Mute.Store(false)
	r.must(r.hub.Drop(t.Context(), r.inst, nil))
	r.must(r.read(r.hub, r.inst))
}

func TestASupersededCopyServesNothingEvenThoughItsBytesAreRight(t *testing.T) {
	r := newRig(t)
	session, err := r.hub.Wake(t.Context(), r.inst)
	r.must(err)
	defer session.Close()
	// The directory names a successor while the old copy is awake and connected.
	successor := wire.Instance{Slot: 7, Boot: r.inst.Boot + 2, Generation: generation(2)}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	r.hub.Wake(ctx, successor)

	if b, err := getFrom(session, r.chunk); err == nil {
		t.Fatalf("took %d bytes from a superseded copy", len(b))
	}
	r.want(r.read(r.hub, r.inst), link.ErrSuperseded)
}

func TestAChunkIsRefusedIfItsGenerationIsSupersededOnTheWay(t *testing.T) {
	r := newRig(t)
	inherited := r.inst
	inherited.Generation = generation(2)
	learn := func() {
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		r.hub.Wake(ctx, inherited)
	}
	r.platform.Copies(7)[0].BeforeChunk.Store(&learn)
	r.want(r.read(r.hub, r.inst), link.ErrSuperseded)
	r.must(r.read(r.hub, inherited))
}

func TestAStaleOwnerCanReadButChangeNothing(t *testing.T) {
	r := newRig(t)
	heir, _ := r.platform.NewHub()
	inherited := r.inst
	inherited.Generation = generation(2)
	chunks, err := heir.Inventory(t.Context(), inherited)
	if err != nil || len(chunks) != 1 || chunks[0] != r.chunk {
		t.Fatalf("inventory: %v, %v", chunks, err)
	}

	r.want(r.hub.Drop(t.Context(), r.inst, []stripe.ChunkID{r.chunk.ID()}), link.ErrSuperseded)
	r.want(r.hub.Dismiss(t.Context(), 7, generation(1)), link.ErrSuperseded)
	_, _, err = r.hub.Adopt(t.Context(), 7, wire.Generation{Epoch: 1, Term: 1, Seq: 9})
	r.want(err, link.ErrSuperseded)
	r.must(r.read(r.hub, r.inst))

	r.must(heir.Drop(t.Context(), inherited, []stripe.ChunkID{r.chunk.ID()}))
	r.want(r.read(heir, inherited), link.ErrMissing)
}

func TestAStrangerWhoDialsInGetsNothing(t *testing.T) {
	r := newRig(t)
	forged := wire.Hello{Instance: r.inst, Secret: make([]byte, 32)}
	for _, opening := range [][]byte{
		wire.Header{Kind: wire.KindHello}.Encode(forged.Encode()),
		wire.Header{Kind: wire.KindGet}.Encode(wire.Range{Chunk: r.chunk.ID(), Length: 10}.Encode()),
		bytes.Repeat([]byte("GET / HTTP/1.1\r\n"), 4),
	} {
		conn, err := net.Dial("tcp", r.address)
		r.must(err)
		conn.Write(opening)
		if b, _ := io.ReadAll(conn); len(b) > 0 {
			t.Fatalf("a stranger was sent %q", b)
		}
		conn.Close()
	}
	if n := r.hub.Stats().Refused; n != 3 {
		t.Fatalf("refused %d sockets", n)
	}
	r.must(r.read(r.hub, r.inst))
}

func TestAFullInstanceEvictsTheLeastRecentlyUsed(t *testing.T) {
	r := newRig(t)
	oldest, _ := r.put(r.hub, r.inst)
	for range 20 {
		r.must(r.read(r.hub, r.inst))
		r.put(r.hub, r.inst)
	}
	_, err := get(t.Context(), r.hub, r.inst, oldest)
	r.want(err, link.ErrMissing)
}

func TestFillRebuildsEveryColumnFromTheBucket(t *testing.T) {
	r := &rig{T: t, platform: linktest.New(t, 32<<20)}
	r.hub, _ = r.platform.NewHub()
	r.inst = r.adopt(r.hub, 1)
	bucket := backingtest.New()
	bucket.Serve(t)

	s := stripe.NewBlob(stripe.NewContentID(), 9_000_001, stripe.Shape{Data: 10, Rows: 64}).Stripe(0)
	data, columns := make([]byte, s.Size), make([][]byte, 14)
	rand.Read(data)
	for i := range columns {
		columns[i] = make([]byte, s.ChunkSize())
	}
	stripe.Key{}.Deal(s.Whole(), data, columns)
	new(stripe.Coder).Encode(10, columns)
	var urls []string
	for _, segment := range s.Segments() {
		r.must(bucket.Put(t.Context(), segment.Key, backing.AnyEncryption, columns[segment.From:segment.To]...))
		url, err := bucket.Presign(t.Context(), segment.Key, 1<<40)
		r.must(err)
		urls = append(urls, url)
	}

	for column, want := range columns {
		r.chunk, r.bytes = stripe.Chunk{Stripe: s, Column: uint8(column)}, want
		r.must(r.hub.Fill(t.Context(), r.inst, wire.Fill{Chunk: r.chunk, URLs: urls}))
		r.must(r.read(r.hub, r.inst))
	}
	// One socket goes to the gateway, and a parity column reads all segments at once.
	if dials := r.platform.Copies(7)[0].Dials.Load(); dials > int64(1+2*len(urls)) {
		t.Errorf("%d fills opened %d connections", len(columns), dials)
	}
	urls[0] = urls[1] // right size, wrong columns
	r.want(r.hub.Fill(t.Context(), r.inst, wire.Fill{Chunk: r.chunk, URLs: urls}), link.ErrFailed)
}
