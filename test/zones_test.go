package test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/admin"
	"mayfly/internal/admin/health"
	"mayfly/internal/agent"
	"mayfly/internal/base/sleep"
	"mayfly/internal/cluster/machine/machinetest"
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
	through := func(i int) endpoint { return dial(c.Agents[i], c.Region, c.AccessKey, c.SecretKey) }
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
		must(t, through(1).holds(t.Context(), "key", data))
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
		must(t, through(1).holds(t.Context(), "key", data))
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
	labtest.Eventually(t, patience, func() error { return through(0).put(t.Context(), "key", changed) })
	if err := through(1).holds(within(t, silence), "key", changed); err == nil {
		t.Error("the agent that is cut off read a later write")
	}
	must(t, c.API.Heal(t.Context()))
	through(1).eventuallyHolds(t, "key", changed)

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
	through(1).eventuallyHolds(t, "key", changed)
	if left := processesByZone(t, c)["zone-0"]; len(left) > 0 {
		t.Errorf("a dead zone has %v", left)
	}
	must(t, c.API.Heal(t.Context()))
	gateway(c, 0).eventuallyHolds(t, "key", changed)
	through(0).eventuallyHolds(t, "key", changed)
	expectNoCrashes(t, c)
}

// restartOnEC2 replaces one of the cluster's processes with one that must ask a stand-in for EC2 about its machine.
// The channel gets the result of its exit.
func restartOnEC2(t *testing.T, c *harness.Cluster, role labapi.Role, name string, ec2 *machinetest.Service, flags ...string) <-chan error {
	like := strayLike(t, c, name)
	inject(t, c, labapi.Fault{Role: role, Action: labapi.Kill, Names: []string{name}})
	command := exec.CommandContext(t.Context(), like.args[0], slices.Concat(like.args[1:], flags)...)
	command.Env = append(like.env, "MAYFLY_ZONE=", "AWS_EC2_METADATA_SERVICE_ENDPOINT="+ec2.URL, "AWS_EC2_METADATA_DISABLED=false")
	must(t, command.Start())
	exited := make(chan error, 1)
	var running sync.WaitGroup
	running.Go(func() { exited <- command.Wait() })
	t.Cleanup(running.Wait)
	return exited
}

func TestNodesLearnTheirZoneFromEC2AndASpotNoticeFailsNoRequest(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, "--zones=2", "--gateways=3", "--agents=1", "--profile=brief")
	gateway(c, 0).makeBucket(t)
	ec2 := machinetest.Start(t, "zone-0", "use1-az4")
	exited := restartOnEC2(t, c, labapi.RoleGateway, "gateway-2", ec2, "--spot-notices")
	restartOnEC2(t, c, labapi.RoleAgent, "agent-0", ec2)
	labtest.Eventually(t, patience, func() error {
		if _, page := fetch(c.Agents[0] + agent.ReadyPath); strings.Count(page, ": ready") != 2 || strings.Count(page, "in another zone") != 1 {
			return fmt.Errorf("the agent sees %q", page)
		}
		return nil
	})

	viaAgent := dial(c.Agents[0], c.Region, c.AccessKey, c.SecretKey)
	load, stop := context.WithCancel(t.Context())
	defer stop()
	var clients errgroup.Group
	for client := range 3 {
		clients.Go(func() (err error) {
			for i := 0; err == nil && sleep.For(load, 20*time.Millisecond); i++ {
				key, data := fmt.Sprint(client, "-", i%8), randomBytes(2*mb)
				err = errors.Join(viaAgent.put(t.Context(), key, data), viaAgent.holds(t.Context(), key, data))
			}
			return err
		})
	}
	ec2.Notice.Store(true)
	select {
	case err := <-exited:
		must(t, err)
	case <-time.After(patience):
		t.Fatal("the gateway ignored the notice")
	}
	time.AfterFunc(500*time.Millisecond, stop)
	must(t, clients.Wait())
}
