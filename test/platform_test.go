package test

import (
	"testing"
	"time"

	"mayfly/lab/cluster/harness"
	"mayfly/lab/cluster/labapi"
)

// These tests hold the store to what AWS documents about Lambda, under the lab's unkindest profile.

func loadedOnRough(t *testing.T) (*harness.Cluster, []byte) {
	c, data := loaded(t, "--profile=rough", "--scheduler-flag=--duplicate-rate=0")
	awaitInMemory(t, c, len(data))
	return c, data
}

// shareFromMemory reads the object so many times in a row, through both gateways in turn.
func shareFromMemory(t *testing.T, c *harness.Cluster, data []byte, reads int) float64 {
	before := stats(t, c).Backing.GetBytes
	for i := range reads {
		must(t, gateway(c, i%2).holds(t.Context(), "key", data))
	}
	return 1 - float64(stats(t, c).Backing.GetBytes-before)/float64(reads*len(data))
}

func TestAnObjectReadMoreOftenThanItsHoldersMayBeCalledStillComesFromMemory(t *testing.T) {
	t.Parallel()
	c, data := loadedOnRough(t)
	share := shareFromMemory(t, c, data, 40)
	if share < 0.85 {
		t.Errorf("only %.0f %% of the bytes came from memory", 100*share)
	}
	if lost := gauge(t, c, `instance_events_total\{event="lost".*\}`); lost > 0 {
		t.Errorf("%.0f live instances were given up", lost)
	}
}

func TestMemoryServesAgainWithin20SecondsOfItsFlowsVanishing(t *testing.T) {
	t.Parallel()
	c, data := loadedOnRough(t)
	shareFromMemory(t, c, data, 2) // both gateways have sockets now
	inject(t, c, labapi.Fault{Role: labapi.RoleInstance, Action: labapi.Forget, Count: labapi.All})
	forgotten := time.Now()
	for shareFromMemory(t, c, data, 2) < 0.99 {
		if time.Since(forgotten) > 20*time.Second {
			t.Fatal("reads still come from the bucket")
		}
	}
	flows := stats(t, c).Instances.ForgottenFlows
	t.Logf("memory served again after %v; %d flows had vanished", time.Since(forgotten), flows)
	if flows < 10 {
		t.Error("the fault did not bite")
	}
}

func TestDuplicatesCauseNoExitsAndNoFalseDeaths(t *testing.T) {
	t.Parallel()
	c, data := loadedOnRough(t)
	inject(t, c, labapi.Fault{Role: labapi.RoleInstance, Action: labapi.Duplicate, Count: labapi.All})
	for start := time.Now(); stats(t, c).Instances.ZombieCalls < 150; {
		if time.Since(start) > patience {
			t.Fatal("too few calls landed on the duplicates")
		}
		shareFromMemory(t, c, data, 2)
	}
	s := stats(t, c).Instances
	lost := gauge(t, c, `instance_events_total\{event="lost".*\}`)
	if s.Resets > 0 || lost > 0 {
		t.Errorf("%d calls to duplicates caused %d exits and %.0f false deaths", s.ZombieCalls, s.Resets, lost)
	}
}
