package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/prometheus/procfs"

	"mayfly/lab/cluster/harness"
	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/labtest"
)

// instancesByHost counts each live host's children.
func instancesByHost(t *testing.T, c *harness.Cluster) map[string]int {
	processes, err := c.API.Processes(t.Context())
	must(t, err)
	hosts, counts := map[int]string{}, map[string]int{}
	for _, p := range processes { // the hosts come first
		proc, _ := procfs.NewProc(p.PID)
		if p.Role == labapi.RoleHost {
			hosts[p.PID] = p.Name
		} else if stat, err := proc.Stat(); err == nil && p.Role == labapi.RoleInstance {
			counts[hosts[stat.PPID]]++
		}
	}
	return counts
}

func TestHostsServeReadsThroughTheirFaultsAndGiveMemoryBack(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	c := labtest.StartIn(t, dir, "--hosts=4", "--gateway-cache=0", "--min-instances=16", "--max-instances=16", "--instance-memory=64MiB")
	data := randomBytes(10 * mb)
	gateway(c, 0).makeBucket(t)
	must(t, gateway(c, 0).put(t.Context(), "key", data))
	awaitMemory := func(wanted func(byHost map[string]int) bool) {
		t.Helper()
		labtest.Eventually(t, patience, func() error {
			share, byHost := shareFromMemory(t, c, data, 2), instancesByHost(t, c)
			if share < 0.99 || stats(t, c).Instances.Alive != 16 || !wanted(byHost) {
				return fmt.Errorf("%.0f %% came from memory, and the instances are %v", 100*share, byHost)
			}
			return nil
		})
	}
	onAll := func(byHost map[string]int) bool { return len(byHost) == 4 }
	awaitMemory(onAll)

	for _, action := range []labapi.Action{labapi.Pause, labapi.Cut, labapi.Kill} {
		inject(t, c, labapi.Fault{Role: labapi.RoleHost, Action: action, Names: []string{"host-0", "host-1"}})
		must(t, gateway(c, 0).holds(t.Context(), "key", data))
		must(t, gateway(c, 1).holds(t.Context(), "key", data))
		must(t, c.API.Heal(t.Context()))
		awaitMemory(onAll)
	}

	// That leaves room for one instance, beside the host's own 64 MiB.
	must(t, os.WriteFile(filepath.Join(dir, "host-2.memory"), []byte("150MiB"), 0o600))
	awaitMemory(func(byHost map[string]int) bool { return byHost["host-2"] <= 1 })

	inject(t, c, labapi.Fault{Role: labapi.RoleScheduler, Action: labapi.Kill})
	must(t, gateway(c, 1).holds(t.Context(), "key", data))
	labtest.Eventually(t, patience, func() error {
		if alive, short := stats(t, c).Instances.Alive, gauge(t, c, `problem\{problem="hosts-short".*\}`); alive > 0 || short == 0 {
			return fmt.Errorf("without hosts, %d instances live and %.0f gateways say so", alive, short)
		}
		return nil
	})
	if billed := stats(t, c).Instances.BilledGBSeconds; billed > 0 {
		t.Errorf("%f GB-seconds were billed", billed)
	}
	expectNoCrashes(t, c)
}

func TestOnlyTheHostSecretAdmitsAHost(t *testing.T) {
	t.Parallel()
	const hostSecret = "MAYFLY_HOST_SECRET=" + siteSecret
	s := newSite(t)
	s.startBucket("mayfly")
	users := filepath.Join(t.TempDir(), "users.json")
	must(t, os.WriteFile(users, []byte(`[{"name": "a", "access_key": "a", "secret_key": "`+siteSecret+`"}]`), 0o600))
	gatewayCommand := "gateway --name g --etcd IP:2370 --max-instances 16 --users-file " + users + siteBucket +
		" --s3-listen IP:9000 --admin-listen IP:9090 --peer-listen IP:9400 --link-listen IP:9500 --host-listen IP:9700"
	s.expectExit(gatewayCommand, "MAYFLY_HOST_SECRET must hold")
	s.env = []string{hostSecret}
	s.expectExit(gatewayCommand, "must not be the cluster secret")

	s.env = []string{hostSecret + "-of-hosts"}
	s.start(9700, "mayfly", gatewayCommand)
	for secret, want := range map[string]string{hostSecret: "it has another MAYFLY_HOST_SECRET", hostSecret + "-of-hosts": "msg=connected"} {
		s.env = []string{secret}
		awaitLine(t, s.command("mayfly", "host --memory 1GiB --gateway IP:9700"), want)
	}
}

// awaitLine runs a node until its log has some words.
func awaitLine(t *testing.T, node *exec.Cmd, words string) {
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	must(t, err)
	defer log.Close()
	node.Stderr = log
	must(t, node.Start())
	defer node.Wait()
	defer node.Process.Kill()
	labtest.Eventually(t, patience, func() error {
		if text, _ := os.ReadFile(log.Name()); !strings.Contains(string(text), words) {
			return fmt.Errorf("the log lacks %q: %s", words, text)
		}
		return nil
	})
}
