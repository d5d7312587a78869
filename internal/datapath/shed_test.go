package datapath

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/base/fair"
	"mayfly/internal/base/pace"
	"mayfly/internal/base/turns"
	"mayfly/internal/datapath/admission"
	"mayfly/internal/datapath/entrance"
)

func TestAFullLinkIsSharedByWeightAndOnlyTheFloodIsShed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tier := &Tier{entrance: entrance.New(nil, nil), cfg: Config{Cores: &turns.Line{}}, pieces: newPieceTable(nil, 1, 0), uploads: admission.NewGate(1), outbound: pace.New(100, 0)}
		go tier.WatchLoad(t.Context())
		ctx, stop := context.WithCancel(t.Context())
		var senders sync.WaitGroup
		send := func(user fair.User, clients int) (sent *atomic.Int64) {
			sent = new(atomic.Int64)
			for range clients {
				senders.Go(func() {
					for ; ctx.Err() == nil; sent.Add(1) {
						tier.outbound.Wait(fair.WithUser(ctx, user), time.Now(), 1)
					}
				})
			}
			return sent
		}
		flood, few := send(fair.User{Name: "flood", Weight: 1}, 50), send(fair.User{Name: "few", Weight: 3}, 5)
		time.Sleep(10 * time.Second)
		if flood, few := flood.Load(), few.Load(); flood < 245 || few < 745 {
			t.Errorf("of 1,000 turns, the weights 1 and 3 got %d and %d", flood, few)
		}
		if !tier.Sheds("flood", false, false) || !tier.Sheds("flood", true, false) || tier.Sheds("few", false, false) || tier.Sheds("idle", true, false) {
			t.Errorf("the loads are %+v", *tier.loads.Load())
		}
		stop()
		senders.Wait()
		time.Sleep(time.Second)
		if tier.Sheds("flood", false, false) {
			t.Error("the flood is over, and its user is still refused")
		}
	})
}

func TestALineForMemoryOnAnIdleGatewayIsNoOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tier := &Tier{entrance: entrance.New(nil, nil), cfg: Config{Cores: &turns.Line{}}, pieces: newPieceTable(nil, 1, 0), uploads: admission.NewGate(1)}
		tier.pieces.waiting.Push(fair.User{Name: "reader"}, &pieceRequest{}, time.Now(), 1)
		go tier.WatchLoad(t.Context())
		time.Sleep(10 * time.Second)
		if tier.Sheds("reader", false, false) {
			t.Error("slow instances or a slow bucket get reads refused")
		}
	})
}

func TestALinkThatUploadsFillRefusesReadsOnlyOnceTheyHaveABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tier := &Tier{entrance: entrance.New(nil, nil), cfg: Config{Cores: &turns.Line{}}, pieces: newPieceTable(nil, 1, 0), uploads: admission.NewGate(1), outbound: pace.New(100, 0)}
		go tier.WatchLoad(t.Context())
		user := fair.User{Name: "ada"}
		for range 70 {
			go func() {
				for t.Context().Err() == nil {
					tier.outbound.Wait(fair.WithUser(t.Context(), user), time.Now().Add(partSlack), 1)
				}
			}()
		}
		time.Sleep(time.Minute)
		if !tier.Sheds("ada", true, false) || tier.Sheds("ada", false, false) {
			t.Errorf("the loads are %+v", *tier.loads.Load())
		}
		stream := &Stream{tier: tier, user: user, counted: 2 * leastRate}
		stream.count(1)
		if !tier.Sheds("ada", false, false) {
			t.Error("a read is admitted behind two seconds of others")
		}
		stream.setSlow(true)
		if tier.Sheds("ada", false, false) {
			t.Error("a read is refused because of a slow client")
		}
	})
}
