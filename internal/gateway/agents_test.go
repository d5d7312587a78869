package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/cluster/membership"
	"mayfly/internal/store"
	"mayfly/internal/store/storetest"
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

func TestAGatewayWhoseLookupsSucceedIsInTouchThoughItsRosterIsLate(t *testing.T) {
	g := &gateway{roster: membership.New(nil, membership.Gateway{}, nil), catalog: storetest.New(t).Catalog}
	asked := time.Now()
	if _, err := g.catalog.Snapshot(t.Context()); err != nil {
		t.Fatal(err)
	}
	if silence := g.catalogSilence(); silence > time.Since(asked) {
		t.Errorf("the catalog is said to have been silent for %v", silence)
	}
}
