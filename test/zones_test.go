package test

import (
	"fmt"
	"net/http"
	"testing"

	"mayfly/internal/admin"
	"mayfly/internal/admin/health"
	"mayfly/lab/cluster/harness"
	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/labtest"
)

func processesByZone(t *testing.T, c *harness.Cluster) map[string][]labapi.Process {
	t.Helper()
	processes, err := c.API.Processes(t.Context())
	must(t, err)
	byZone := map[string][]labapi.Process{}
	for _, p := range processes {
		byZone[p.Zone] = append(byZone[p.Zone], p)
	}
	return byZone
}

func TestZonesAreCountedCutAndKilled(t *testing.T) {
	t.Parallel()
	c, data := loaded(t, "--zones=3", "--gateways=3", "--agents=2", "--profile=brief")
	agent := func(i int) endpoint { return dial(c.Agents[i], c.Region, c.AccessKey, c.SecretKey) }
	zoneOf := map[string]string{}
	for zone, processes := range processesByZone(t, c) {
		for _, p := range processes {
			zoneOf[p.Name] = zone
		}
	}
	for name, want := range map[string]string{"gateway-0": "zone-0", "agent-1": "zone-1", "catalog-2": "zone-2", "backing": "", "scheduler": ""} {
		if zoneOf[name] != want {
			t.Errorf("%s is in %q, want %q", name, zoneOf[name], want)
		}
	}

	// The object was written in zone-0. It comes to be read from the instances of zone-1, and never crosses.
	start := stats(t, c)
	labtest.Eventually(t, patience, func() error {
		before := stats(t, c)
		must(t, agent(1).holds(t.Context(), "key", data))
		after := stats(t, c)
		if sent, missed := after.Instances.BytesOut-before.Instances.BytesOut, after.Backing.GetBytes-before.Backing.GetBytes; sent < 10*mb || missed > mb {
			return fmt.Errorf("instances sent %d bytes, and the bucket %d", sent, missed)
		}
		return nil
	})
	if crossed := stats(t, c).CrossingBytes() - start.CrossingBytes(); crossed > 2*mb {
		t.Errorf("%d bytes crossed, although every zone has a gateway", crossed)
	}

	// A zone without a gateway uses another's. Each byte then crosses once, and status says what that costs.
	inject(t, c, labapi.Fault{Role: labapi.RoleGateway, Action: labapi.Kill, Names: []string{"gateway-1"}})
	labtest.Eventually(t, patience, func() error {
		before := stats(t, c)
		must(t, agent(1).holds(t.Context(), "key", data))
		crossed := stats(t, c).CrossingBytes() - before.CrossingBytes()
		s, err := admin.Client{AdminURL: c.Dashboard}.Status(t.Context())
		if err != nil || crossed < 10*mb || crossed >= 12*mb || s.CrossingDollarsPerHour < 0.1 || !health.Has(s.Problems, health.TrafficCrossesZones) {
			return fmt.Errorf("%d bytes crossed, and status has $%.2f an hour and %v (%v)", crossed, s.CrossingDollarsPerHour, s.Problems, err)
		}
		return nil
	})
	must(t, c.API.Heal(t.Context()))
	gateway(c, 1).eventuallyHolds(t, "key", data)

	inject(t, c, labapi.Fault{Role: labapi.RoleZone, Action: labapi.Cut, Names: []string{"zone-1"}})
	if status, err := invoke(t, c, "mayfly-zone-1-probe", silence/2); err == nil {
		t.Errorf("a function in the zone that is cut off answered %d", status)
	}
	changed := randomBytes(mb)
	labtest.Eventually(t, patience, func() error { return agent(0).put(t.Context(), "key", changed) })
	if err := agent(1).holds(within(t, silence), "key", changed); err == nil {
		t.Error("the agent that is cut off read a later write")
	}
	must(t, c.API.Heal(t.Context()))
	agent(1).eventuallyHolds(t, "key", changed)

	doomed := processesByZone(t, c)["zone-0"]
	inject(t, c, labapi.Fault{Role: labapi.RoleZone, Action: labapi.Kill, Names: []string{"zone-0"}})
	for _, p := range doomed {
		must(t, allGone([]int{p.PID}))
	}
	for function, want := range map[string]int{"mayfly-probe-3": http.StatusInternalServerError, "mayfly-probe-4": http.StatusOK} {
		if status, err := invoke(t, c, function, patience); status != want {
			t.Errorf("%s answered %d (%v), want %d", function, status, err, want)
		}
	}
	agent(1).eventuallyHolds(t, "key", changed)
	if left := processesByZone(t, c)["zone-0"]; len(left) > 0 {
		t.Errorf("a dead zone has %v", left)
	}
	must(t, c.API.Heal(t.Context()))
	gateway(c, 0).eventuallyHolds(t, "key", changed)
	agent(0).eventuallyHolds(t, "key", changed)
	expectNoCrashes(t, c)
}
