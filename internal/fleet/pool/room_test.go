package pool_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"mayfly/internal/base/knownissue"
	"mayfly/internal/fleet/pool"
	"mayfly/internal/fleet/pool/pooltest"
	"mayfly/internal/fleet/wire"
	"mayfly/internal/stripe"
)

// onHosts returns a pool with a cap of 128 instances, on so many hosts, which have room for 14.
func onHosts(t *testing.T, hosts int) *world {
	w := newWorld(t, pool.Fleet{MaxInstances: 128, InstanceMemory: 64 << 20, Data: 10, Parity: 4}.Shard(0), 1)
	w.platform.Room = 14
	w.platform.HostOf = func(slot wire.Slot) wire.HostID { return wire.HostID(1 + slot.Index()%hosts) }
	return w
}

func TestPinsTakeHalfOfTheRoomThatTheHostsHave(t *testing.T) {
	w := onHosts(t, 2)
	for i := 0; i < 60 && w.pool.Pin(w.now(), pooltest.Stripe("reference", i, 10), time.Hour); i++ {
		w.advance(time.Second)
	}
	fresh := pooltest.Stripe("fresh", 0, 10)
	w.write(fresh)
	w.advance(20 * time.Second)
	var failure error
	if !w.read(fresh) {
		failure = errors.New("pins have left no room for a new stripe")
	}
	knownissue.Expect(t, "bugs/shares-ignore-the-hosts-room.md", failure)
}

func TestAnEvictionEndsOnHostsThatHaveLessRoomThanTheCap(t *testing.T) {
	w, s := onHosts(t, 2), pooltest.Stripe("object", 0, 10)
	w.write(s)
	w.takeOver(pool.Handoff{}, 2)
	w.pool.Evict(w.now(), s.ID)
	failure := errors.New("an eviction has not ended a minute after its owner's restart")
	for range 600 {
		w.advance(100 * time.Millisecond)
		if w.pool.Evicted(w.now(), s) {
			failure = nil
			break
		}
	}
	knownissue.Expect(t, "bugs/evict-fails-on-hosts-after-a-restart.md", failure)
}

func TestEveryStripeOutlastsFourOfFourteenHosts(t *testing.T) {
	w := onHosts(t, 14)
	laterPart := stripe.NewPart(stripe.NewContentID(), 9, 8<<20, stripe.Shape{Data: 5, Rows: 128}).Stripe(0)
	w.write(laterPart)
	holders := w.pool.Stat(w.now(), laterPart).Holders
	if len(holders) < 7 {
		t.Fatalf("it has only %d chunks", len(holders))
	}
	for _, h := range holders[:4] {
		w.platform.Kill(w.platform.Find(h.Instance))
	}
	var failure error
	if !w.read(laterPart) {
		failure = fmt.Errorf("a stripe of %d chunks needs the bucket", len(holders))
	}
	knownissue.Expect(t, "bugs/dead-hosts-need-the-bucket.md", failure)
}
