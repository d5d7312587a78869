package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/store"
)

func TestARestartedGatewayLetsAgentsRenewBeforeAnythingIsCollected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &gateway{store: store.New(store.Config{})}
		if _, err := g.inUse(t.Context()); err != nil {
			t.Errorf("without agents: %v", err)
		}
		g.firstAgent.Store(new(time.Now()))
		time.Sleep(10 * time.Second)
		if _, err := g.inUse(t.Context()); err == nil {
			t.Error("it says what is in use while an agent may have yet to renew")
		}
		time.Sleep(5 * time.Second)
		if _, err := g.inUse(t.Context()); err != nil {
			t.Error(err)
		}
	})
}
