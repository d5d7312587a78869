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
	"mayfly/internal/datapath/overload"
)

// newShedder returns a shedder that has let in a crowd of reads and of writes, which do not end.
func newShedder(outbound *pace.Link) (*Reader, *limits.Shedder) {
	reader := &Reader{shared: &limits.Shared{Cores: &turns.Line{}, Outbound: outbound}, pieces: newPieceTable(nil, 1, 0)}
	shedder := limits.NewShedder(reader.shared, reader, admission.NewGate(1))
	for i := range 100 {
		sheds(shedder, "", i%2 == 0)
	}
	return reader, shedder
}

// sheds reports whether a user's new transfer is refused, at once or after a wait.
func sheds(shedder *limits.Shedder, user string, write bool) bool {
	return shedder.Sheds(fair.WithUser(context.Background(), fair.User{Name: user}), overload.Transfer{Bytes: 1 << 20, Write: write})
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
		if !sheds(shedder, "flood", false) || !sheds(shedder, "flood", true) || sheds(shedder, "few", false) || sheds(shedder, "idle", true) {
			t.Error("the flood's reads and writes must be refused, and nobody else's")
		}
		stop()
		senders.Wait()
		time.Sleep(time.Second)
		if sheds(shedder, "flood", false) {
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
		if sheds(shedder, "reader", false) {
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
		if !sheds(shedder, "ada", true) || sheds(shedder, "ada", false) {
			t.Error("the uploads must be refused, and the reads not yet")
		}
		if !shedder.Spills("ada", false) || shedder.Spills("bob", true) {
			t.Error("her agents' reads must leave the link to her uploads, and nobody else's")
		}
		stream := &Stream{reader: reader, user: user, counted: 2 * overload.LeastRate}
		stream.count(1)
		if !sheds(shedder, "ada", false) {
			t.Error("a read is admitted behind two seconds of others")
		}
		stream.setSlow(true)
		if sheds(shedder, "ada", false) {
			t.Error("a read is refused because of a slow client")
		}
	})
}

func TestADirectReadIsNotRefusedBecauseAgentsBlocksFillTheGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, _ := newShedder(pace.New(100, 0))
		shedder := limits.NewShedder(reader.shared, reader, admission.NewGate(1))
		go shedder.WatchLoad(t.Context())
		ctx := fair.WithUser(t.Context(), fair.User{Name: "ada"})
		(&Stream{reader: reader, user: fair.UserOf(ctx), counted: 10 * overload.LeastRate}).count(1)
		for range 200 {
			go func() {
				for ctx.Err() == nil {
					reader.shared.Outbound.Wait(ctx, time.Now(), 1)
				}
			}()
		}
		time.Sleep(10 * time.Second)
		read := overload.Transfer{Bytes: 4 << 20}
		for range 20 {
			ctx, end := context.WithCancel(ctx)
			if shedder.Sheds(ctx, read) {
				t.Fatal("a lone direct read was refused")
			}
			time.Sleep(time.Second)
			end()
		}
		admitted := 0
		for ; admitted < 20 && !shedder.Sheds(ctx, read); admitted++ {
			time.Sleep(time.Second)
		}
		if admitted != 8 {
			t.Errorf("%d reads that do not end were let in", admitted)
		}
	})
}
