package identity_test

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/witness"
	"mayfly/internal/object"
)

// leadToACopy leads all those proxies to one copy of the bucket.
func leadToACopy(t *testing.T, proxies ...*server) {
	replica := copyOf(t, proxies[0].disk.Load())
	for _, proxy := range proxies {
		proxy.disk.Store(replica)
	}
}

func TestAGatewayAndALeaderThatAreBothLedToACopyAcknowledgeNoWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWriter(t)
		must(t, w.store(t))
		must(t, w.commit(t))
		leadToACopy(t, w.gatewayProxy, w.leaderProxy)
		if err := w.store(t); !errors.Is(err, witness.ErrMissing) {
			t.Errorf("a segment that only the copy holds: %v", err)
		}
		if err := w.commit(t); !errors.Is(err, object.ErrUnavailable) {
			t.Errorf("an entry that only the copy holds: %v", err)
		}
	})
}

func TestARepairWaitsForNoWitness(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWriter(t)
		w.silentUntil = time.Now().Add(time.Hour)
		_, err := w.log.Commit(t.Context(), catalog.Collected{})
		must(t, err)
		must(t, w.log.Repair(t.Context()))
	})
}

func TestAFollowerThatIsLedToACopyStopsNoWrite(t *testing.T) {
	for follower := range 2 {
		t.Run(fmt.Sprint(follower), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWriter(t)
				leadToACopy(t, w.followerProxies[follower])
				must(t, w.commit(t))
				must(t, w.store(t))
			})
		})
	}
}

// This is the limit in docs/limits.md: the copy has become the store's bucket.
func TestWritesGoOnInTheBucketThatAGatewayAndAMajorityAreLedTo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWriter(t)
		leadToACopy(t, w.gatewayProxy, w.leaderProxy, w.followerProxies[1])
		must(t, w.store(t))
		must(t, w.commit(t))
	})
}
