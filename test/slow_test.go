package test

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"mayfly/internal/admin/health"
	"mayfly/internal/admin/status"
	"mayfly/lab/cluster/harness"
	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/labtest"
	"mayfly/lab/cluster/process"
)

// stoppedShare looks at a process for a second, and returns how often it was stopped.
func stoppedShare(pid int) float64 {
	var looks, stopped float64
	for start := time.Now(); time.Since(start) < time.Second; time.Sleep(2 * time.Millisecond) {
		looks++
		if state, _, _ := process.Status(pid); state == 'T' {
			stopped++
		}
	}
	return stopped / looks
}

func expectSlow(t *testing.T, c *harness.Cluster, name string) {
	t.Helper()
	labtest.Eventually(t, patience, func() error {
		if share := stoppedShare(pids(t, c)[name]); share < 0.6 || share == 1 {
			return errors.New(name + " is not stopped for most of the time, and running for the rest")
		}
		return nil
	})
}

// invoke calls a function with a payload that it refuses at once, and returns the scheduler's status.
func invoke(t *testing.T, c *harness.Cluster, function string, limit time.Duration) (status int, err error) {
	url := c.Lambda + "/2015-03-31/functions/" + function + "/invocations"
	request, err := http.NewRequestWithContext(within(t, limit), http.MethodPost, url, strings.NewReader("0"))
	must(t, err)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err
	}
	return response.StatusCode, response.Body.Close()
}

func TestSlowNodesAndSlowInvocations(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, "--agents=1", "--profile=brief")
	for role, name := range map[labapi.Role]string{labapi.RoleGateway: "gateway-0", labapi.RoleCatalog: "catalog-0", labapi.RoleAgent: "agent-0"} {
		inject(t, c, labapi.Fault{Role: role, Action: labapi.Slow, Names: []string{name}, Factor: 0.1})
		expectSlow(t, c, name)
	}
	onAgent := labapi.Fault{Role: labapi.RoleAgent, Action: labapi.Kill, Names: []string{"agent-0"}, ForS: 0.1}
	inject(t, c, onAgent)
	expectSlow(t, c, "agent-0") // its next process
	inject(t, c, labapi.Fault{Role: labapi.RoleAgent, Action: labapi.Pause})
	if share := stoppedShare(pids(t, c)["agent-0"]); share < 1 {
		t.Errorf("a slow agent that was paused ran for %.2f of the time", 1-share)
	}

	const delay = 2 * time.Second
	for _, ms := range []int64{delay.Milliseconds(), 1} { // the longest applies
		inject(t, c, labapi.Fault{Role: labapi.RoleScheduler, Action: labapi.Slow, DelayMS: float64(ms)})
	}
	start := time.Now()
	if status, err := invoke(t, c, "mayfly-probe", patience); status != http.StatusOK || time.Since(start) < delay {
		t.Errorf("a slow invocation got %d (%v) after %v", status, err, time.Since(start))
	}

	must(t, c.API.Heal(t.Context()))
	for _, name := range []string{"gateway-0", "agent-0"} {
		if state, _, exists := process.Status(pids(t, c)[name]); !exists || state == 'T' {
			t.Errorf("%s is dead or stopped after the undoing", name)
		}
	}
	if share := stoppedShare(pids(t, c)["gateway-0"]); share > 0 {
		t.Errorf("the gateway is still stopped for %.2f of the time", share)
	}
	labtest.Eventually(t, patience, func() error {
		_, err := invoke(t, c, "mayfly-probe", delay)
		return err
	})
	expectNoCrashes(t, c)
}

func TestASlowGatewayAndASlowLeaderArePassedByAndComeBack(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, "--profile=brief", "--max-instances=256", "--instance-memory=64MiB")
	await := func(what string, holds func(status.Cluster) bool) {
		t.Helper()
		labtest.Eventually(t, patience, func() error {
			s, err := mayfly[status.Cluster](t, c, "status")
			if err == nil && (len(s.Gateways) < 2 || !holds(s)) {
				err = fmt.Errorf("status does not show that %s: %+v, %+v", what, s.Gateways, s.Problems)
			}
			return err
		})
	}
	names := func(s status.Cluster, kind health.Kind, node string) bool {
		return slices.ContainsFunc(s.Problems, func(p health.Problem) bool { return p.Kind == kind && strings.Contains(p.What, node) })
	}
	await("gateway-1 has shards", func(s status.Cluster) bool { return s.Gateways[1].Shards > 0 })
	member := leader(t, c)
	inject(t, c, labapi.Fault{Role: labapi.RoleGateway, Action: labapi.Slow, Names: []string{"gateway-1"}, Factor: 0.1})
	inject(t, c, labapi.Fault{Role: labapi.RoleCatalog, Action: labapi.Slow, Names: []string{member}, Factor: 0.1})
	await("both are passed by", func(s status.Cluster) bool {
		return s.Gateways[1].State == "slow" && s.Gateways[1].Shards == 0 && s.Gateways[0].State == "ready" &&
			names(s, health.GatewaySlow, "gateway-1") && names(s, health.MemberSlow, member) && leader(t, c) != member
	})
	if code, body := fetch(strings.TrimSuffix(c.Metrics[1], "metrics") + "readyz"); code != http.StatusServiceUnavailable || !strings.Contains(body, "slower") {
		t.Errorf("the slow gateway's /readyz says %d %s", code, body)
	}

	must(t, c.API.Heal(t.Context()))
	await("both are back", func(s status.Cluster) bool {
		return s.Gateways[1].State == "ready" && s.Gateways[1].Shards > 0 && !health.Has(s.Problems, health.GatewaySlow, health.MemberSlow)
	})
	expectNoCrashes(t, c)
}
