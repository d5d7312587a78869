package datapath_test

import (
	"context"
	"sync"
	"testing"

	"mayfly/internal/cluster/network"
	"mayfly/internal/cluster/rpc"
	"mayfly/internal/datapath/reading"
	"mayfly/internal/stripe"
)

const sharedSize = 2_000_000 // one stripe

// readUntilShared reads through another gateway until it takes the whole object from a
// peer. On a crowded machine a piece may come too late, which is no fault.
func readUntilShared(other *rig) {
	other.eventually("a read takes nothing from the instances", func() bool {
		before := other.Stats()
		other.must(other.readAll())
		other.settle()
		after := other.Stats()
		return after.PeerBytes-before.PeerBytes == sharedSize && after.MemoryBytes == before.MemoryBytes
	})
}

func TestAGatewayTakesWhatAnotherIsReading(t *testing.T) {
	r := newRig(t, usual(), sharedSize)
	reading, err := r.Reader.Open(t.Context(), r.blobs, 0, sharedSize, reading.Intent{})
	r.must(err)
	r.eventually("the first gateway has it", func() bool { return r.Stats().MemoryBytes >= sharedSize })
	readUntilShared(r.through(r.addGateway()))
	reading.Close()
	r.settle()
	if kept := r.Stats().CachedBytes; kept != 0 {
		t.Fatalf("a gateway with no cache keeps %d bytes", kept)
	}
}

func TestAGatewayTakesWhatAnotherHasWrittenToItsCache(t *testing.T) {
	o := usual()
	o.cache = 2 * sharedSize
	r := newRig(t, o, sharedSize)
	r.options.cache = 0
	readUntilShared(r.through(r.addGateway()))
	if fetched := r.Stats().MemoryBytes; fetched != 0 {
		t.Fatalf("the writer fetched %d bytes", fetched)
	}
}

func TestANewHomeTakesWhatTheFormerOneHasInHandAndNothingElse(t *testing.T) {
	for _, cache := range []int64{2 * sharedSize, 0} {
		o := usual()
		o.cache = cache
		r := newRig(t, o, sharedSize)
		former := r.directory.home.Load()
		r.options.cache = 0
		next := r.addGateway()
		r.directory.home.Store(&next.address)
		r.directory.formerHome.Store(former)
		other := r.through(next)
		if cache > 0 {
			readUntilShared(other)
		} else {
			r.settle()
			other.must(other.readAll())
			if taken := other.Stats().PeerBytes; taken != 0 {
				t.Errorf("it took %d bytes from a gateway that had none", taken)
			}
		}
		if fetched := r.Stats().MemoryBytes; fetched != 0 {
			t.Errorf("the former home fetched %d bytes", fetched)
		}
	}
}

func TestNoPeerCanFailOrSpoilARead(t *testing.T) {
	type request struct{ Spans []stripe.Span }
	promiseAll := func(r *request, to rpc.Sender) (promised int) {
		for _, span := range r.Spans {
			_, length := span.InChunk()
			promised += length * int(span.Stripe.Data)
		}
		to.Begin(1 + promised)
		to.Send([]byte{0})
		return promised
	}
	for name, answer := range map[string]func(context.Context, *request, rpc.Sender){
		"silent":  func(ctx context.Context, _ *request, _ rpc.Sender) { <-ctx.Done() },
		"stalls":  func(ctx context.Context, r *request, to rpc.Sender) { promiseAll(r, to); <-ctx.Done() },
		"dies":    func(_ context.Context, r *request, to rpc.Sender) { promiseAll(r, to) },
		"corrupt": func(_ context.Context, r *request, to rpc.Sender) { to.Send(make([]byte, promiseAll(r, to))) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, usual(), sharedSize)
			r.breakBucket()
			listener, err := network.Listen("127.0.0.1:0")
			r.must(err)
			asked := make(chan struct{}, 1024)
			server := rpc.NewServer(clusterSecret)
			rpc.Transfer[request]("SendPieces").Handle(server, func(ctx context.Context, q *request, to rpc.Sender) {
				asked <- struct{}{}
				answer(ctx, q, to)
			})
			go server.Serve(t.Context(), listener)
			r.directory.home.Store(new(listener.Addr().String()))
			r.eventually("the peer is asked", func() bool {
				r.must(r.readAll())
				return len(asked) > 0
			})
			r.settle()
			if taken := r.Stats().PeerBytes; taken != 0 {
				t.Fatalf("took %d bytes from it", taken)
			}
		})
	}
}

func TestGatewaysThatShareRangesAtOnceAllGetTheRightBytes(t *testing.T) {
	const size = 9_000_000
	r := newRig(t, usual(), size)
	gateways := []*rig{r, r.through(r.addGateway()), r.through(r.addGateway())}
	var readers sync.WaitGroup
	for i, g := range gateways {
		ranges := int64(3 * (i + 1))
		for n := range ranges {
			readers.Go(func() {
				for range 5 {
					if err := g.read(n*size/ranges, size/ranges); err != nil {
						t.Error(err)
					}
				}
			})
		}
	}
	readers.Wait()
	for _, g := range gateways {
		g.settle()
	}
}
