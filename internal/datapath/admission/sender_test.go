package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/base/fair"
)

func TestOnlyTheSendersOwnDelaysGetAStripeEvicted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, clock := NewGate(stripeSize), &SenderClock{}
		pass, err := gate.NewWriter(fair.User{Name: "client"}, "first", stripeSize).Enter(WithSenderClock(t.Context(), clock), stripeSize)
		if err != nil {
			t.Fatal(err)
		}
		defer pass.Leave()
		go gate.NewWriter(fair.User{Name: "client"}, "next", stripeSize).Enter(t.Context(), stripeSize)

		clock.Start()
		time.Sleep(receiveLimit / 2)
		clock.Stop()
		time.Sleep(5 * receiveLimit)
		if pass.Evicted().Err() != nil {
			t.Fatal("the sender was blamed for the gateway's delay")
		}
		clock.Start()
		time.Sleep(receiveLimit)
		if pass.Evicted().Err() == nil {
			t.Error("a slow sender kept its memory")
		}
	})
}
