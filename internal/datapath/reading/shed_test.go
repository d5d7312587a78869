package reading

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
	"mayfly/internal/datapath/limits"
)

func newShedder(outbound *pace.Link) (*Reader, *limits.Shedder) {
	reader := &Reader{shared: &limits.Shared{Cores: &turns.Line{}, Outbound: outbound}, pieces: newPieceTable(nil, 1, 0)}
	return reader, limits.NewShedder(reader.shared, reader, admission.NewGate(1))
}

func TestAFullLinkIsSharedByWeightAndOnlyTheFloodIsShed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, shedder := newShedder(pace.New(100, 0))
		go shedder.WatchLoad(t.Context())
		ctx, stop := context.WithCancel(t.Context())
		var senders sync.WaitGroup
		send := func(user fair.User, clients int) (sent *atomic.Int64) {
			sent = new(atomic.Int64)
			for range clients {
				senders.Go(func() {
					for ; ctx.Err() == nil; sent.Add(1) {
						reader.shared.Outbound.Wait(fair.WithUser(ctx, user), time.Now(), 1)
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
		if !shedder.Sheds("flood", false, false) || !shedder.Sheds("flood", true, false) || shedder.Sheds("few", false, false) || shedder.Sheds("idle", true, false) {
			t.Error("the flood's reads and writes must be refused, and nobody else's")
		}
		stop()
		senders.Wait()
		time.Sleep(time.Second)
		if shedder.Sheds("flood", false, false) {
			t.Error("the flood is over, and its user is still refused")
		}
	})
}

func TestALineForMemoryOnAnIdleGatewayIsNoOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, shedder := newShedder(nil)
		reader.pieces.waiting.Push(fair.User{Name: "reader"}, &pieceRequest{}, time.Now(), 1)
		go shedder.WatchLoad(t.Context())
		time.Sleep(10 * time.Second)
		if shedder.Sheds("reader", false, false) {
			t.Error("slow instances or a slow bucket get reads refused")
		}
	})
}

func TestALinkThatUploadsFillRefusesReadsOnlyOnceTheyHaveABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, shedder := newShedder(pace.New(100, 0))
		go shedder.WatchLoad(t.Context())
		user := fair.User{Name: "ada"}
		for range 70 {
			go func() {
				for t.Context().Err() == nil {
					reader.shared.Outbound.Wait(fair.WithUser(t.Context(), user), time.Now().Add(limits.PartSlack), 1)
				}
			}()
		}
		time.Sleep(time.Minute)
		if !shedder.Sheds("ada", true, false) || shedder.Sheds("ada", false, false) {
			t.Error("the uploads must be refused, and the reads not yet")
		}
		stream := &Stream{reader: reader, user: user, counted: 2 * limits.LeastRate}
		stream.count(1)
		if !shedder.Sheds("ada", false, false) {
			t.Error("a read is admitted behind two seconds of others")
		}
		stream.setSlow(true)
		if shedder.Sheds("ada", false, false) {
			t.Error("a read is refused because of a slow client")
		}
	})
}
