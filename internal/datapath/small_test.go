package datapath

import (
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/base/pace"
	"mayfly/internal/base/turns"
	"mayfly/internal/stripe"
)

func TestAStepOfALinkedBodyPassesLargeTransfers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const turn = 50 * time.Millisecond // of 50 kB
		tier := &Tier{inbound: pace.New(1e6, 0), outbound: pace.New(1e6, 0)}
		began := time.Now()
		for range 20 {
			go tier.outbound.Wait(t.Context(), began.Add(partSlack/2), 50e3)
		}
		synctest.Wait()
		tier.PassThrough(t.Context(), 32<<10)
		if waited := time.Since(began); waited > 2*turn {
			t.Errorf("it waited %v", waited)
		}
	})
}

func TestOnlyLargeStripesWaitForTheCores(t *testing.T) {
	tier := &Tier{cfg: Config{Cores: &turns.Line{}}}
	if tier.coresFor(stripe.Stripe{Size: 1 << 20}) != nil || tier.coresFor(stripe.Stripe{Size: 2 << 20}) == nil {
		t.Error("a stripe of 1 MiB must take no turn, and one of 2 MiB must")
	}
}
