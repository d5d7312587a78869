package limits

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
		shared := &Shared{Inbound: pace.New(1e6, 0), Outbound: pace.New(1e6, 0)}
		began := time.Now()
		for range 20 {
			go shared.Outbound.Wait(t.Context(), began.Add(PartSlack/2), 50e3)
		}
		synctest.Wait()
		shared.PassThrough(t.Context(), 32<<10)
		if waited := time.Since(began); waited > 2*turn {
			t.Errorf("it waited %v", waited)
		}
	})
}

func TestOnlyLargeStripesWaitForTheCores(t *testing.T) {
	shared := &Shared{Cores: &turns.Line{}}
	if shared.CoresFor(stripe.Stripe{Size: 1 << 20}) != nil || shared.CoresFor(stripe.Stripe{Size: 2 << 20}) == nil {
		t.Error("a stripe of 1 MiB must take no turn, and one of 2 MiB must")
	}
}
