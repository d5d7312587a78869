package link

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/fleet/wire"
)

func TestTwiceTheLoadSpendsTheBudgetAndNoMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const every, ran = 10 * time.Millisecond, 19500 * time.Microsecond
		each := Dollars(0.020*1.5, 1)
		wanted := each * float64(time.Hour/every)
		// It is one of two gateways, so its share is half of what it wants.
		h := New(Config{Budget: Budget{DollarsPerHour: wanted, Gateways: func() int { return 2 }, InstanceMemory: 1536 << 20}})
		if !h.Affords(Repairing) || h.AtBudget() {
			t.Fatal("an unused budget is reached")
		}
		var spent float64
		for range 2 * time.Minute / every {
			if h.Affords(Reading) {
				h.pay(ran)
				spent += each
			}
			time.Sleep(every)
		}
		if share := wanted / 2 / 30; math.Abs(spent/share-1) > 0.02 {
			t.Errorf("spent %v of %v", spent, share)
		}
		if h.Affords(Placing) || h.Affords(Repairing) || !h.AtBudget() {
			t.Error("reads use up the budget, and that does not show")
		}
		time.Sleep(cappedFor)
		if !h.Affords(Repairing) || h.AtBudget() {
			t.Error("the budget is still reached after the load has ended")
		}
	})
}

func TestADebtShowsThoughNoWorkAsksForMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := New(Config{Budget: Budget{DollarsPerHour: Dollars(1, 1), Gateways: func() int { return 1 }, InstanceMemory: 1 << 30}})
		h.pay(time.Second) // an hour's worth
		time.Sleep(59 * time.Minute)
		if !h.AtBudget() {
			t.Error("no read could use an instance, and that does not show")
		}
		time.Sleep(2 * time.Minute)
		if h.AtBudget() {
			t.Error("the budget is still reached after the debt is paid")
		}
	})
}

func TestACopyThatDiesIsPaidForAndARefusedCallIsNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := New(Config{Budget: Budget{DollarsPerHour: 0.01, Gateways: func() int { return 1 }, InstanceMemory: 1 << 30}})
		h.billInvocation(wire.Wake{}, wire.Woke{}, time.Second, ErrBusy)
		if billed := h.TakeBill(); billed.Dollars() != 0 || !h.Affords(Repairing) {
			t.Errorf("a refused call was paid for: %+v", billed)
		}
		h.billInvocation(wire.Wake{}, wire.Woke{}, time.Second, ErrExited)
		if billed := h.TakeBill(); billed.GBSeconds < 1 || h.Affords(Reading) {
			t.Errorf("a copy that ran for a second is not both on the bill and out of the budget: %+v", billed)
		}
	})
}
