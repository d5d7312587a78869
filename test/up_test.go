package test

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"mayfly/lab/cluster/harness"
	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/labtest"
	"mayfly/lab/cluster/process"
)

func TestClusterFileDescribesAServingCluster(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, "--gateways=3", "--seed=7", "--min-instances=16", "--profile=brief")
	info, err := os.Stat(filepath.Join(c.Dir, labapi.ClusterFile))
	must(t, err)
	if info.Mode().Perm() != 0o600 {
		t.Errorf("mode %v, want 0600", info.Mode())
	}
	if len(c.S3) != 3 || len(c.Metrics) != 3 || c.Flags["seed"] != "7" || c.Flags["profile"] != "brief" || c.Flags["time-scale"] != "1" {
		t.Errorf("unexpected description: %+v", c.Cluster)
	}
	if alive := stats(t, c).Instances.Alive; alive < 16 {
		t.Errorf("%d instances are alive, below the floor", alive)
	}
	for _, url := range append([]string{c.Dashboard}, c.Metrics...) {
		response, err := http.Get(url)
		must(t, err)
		response.Body.Close()
		if response.StatusCode != http.StatusOK {
			t.Errorf("%s: %s", url, response.Status)
		}
	}

	data := randomBytes(mb)
	gateway(c, 0).makeBucket(t)
	must(t, gateway(c, 1).put(t.Context(), "key", data))
	must(t, gateway(c, 2).holds(t.Context(), "key", data))
	alt := dial(c.S3[0], c.Region, c.AltAccessKey, c.AltSecretKey)
	if err := alt.holds(t.Context(), "key", data); httpStatus(err) != http.StatusForbidden {
		t.Errorf("the second user's read: %v, want 403", err)
	}
	backing(c).makeBucket(t)
	must(t, backing(c).put(t.Context(), "key", data))
	must(t, backing(c).holds(t.Context(), "key", data))
}

// It runs alone, because it takes every process under this one for its cluster's.
func TestNoProcessOutlivesUpAndARestartServesTheSameObjects(t *testing.T) {
	endings := map[string]func(*testing.T, *harness.Cluster){
		"SIGTERM": func(t *testing.T, c *harness.Cluster) { must(t, c.Stop()) },
		"SIGKILL": func(_ *testing.T, c *harness.Cluster) { c.Kill() },
	}
	for name, end := range endings {
		t.Run(name, func(t *testing.T) {
			c := labtest.Start(t, "--min-instances=16")
			data := randomBytes(mb)
			gateway(c, 0).makeBucket(t)
			must(t, gateway(c, 0).put(t.Context(), "key", data))
			for _, role := range []labapi.Role{labapi.RoleInstance, labapi.RoleGateway, labapi.RoleCatalog, labapi.RoleBacking, labapi.RoleScheduler} {
				inject(t, c, labapi.Fault{Role: role, Action: labapi.Pause})
			}
			started := process.Descendants(os.Getpid())
			if len(started) < 1+7+16 {
				t.Fatalf("found only %d processes", len(started))
			}

			end(t, c)
			labtest.Eventually(t, 10*time.Second, func() error { return allGone(started) })
			again := labtest.StartIn(t, c.Dir)
			must(t, dial(again.S3[1], c.Region, c.AccessKey, c.SecretKey).holds(t.Context(), "key", data))
		})
	}
}

func allGone(pids []int) error {
	for _, pid := range pids {
		if state, _, exists := process.Status(pid); exists && state != 'Z' {
			return fmt.Errorf("process %d is still there, in state %c", pid, state)
		}
	}
	return nil
}

func TestABadStartSaysOneLineAndLeavesNothing(t *testing.T) {
	t.Parallel()
	mayfly := filepath.Join(labtest.Bin(t), "mayfly")
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer taken.Close()
	port := strconv.Itoa(taken.Addr().(*net.TCPAddr).Port)

	for _, test := range []struct{ flags, mentions string }{
		{"--no-such-flag", "--no-such-flag"},
		{"--profile=fast", "--profile"},
		{"--gateways=0", "--gateways"},
		{"--instance-memory=lots", "--instance-memory"},
		{"--instance-memory=1MiB", "--instance-memory"},
		{"--gateway-cache=-1", "--gateway-cache"},
		{"--time-scale=0", "--time-scale"},
		{"--min-instances=9 --max-instances=8", "--max-instances"},
		{"--port=70000", "--port"},
		{"--port=" + port, "address already in use"},
		{"--gateway-flag=--no-such-flag", "--no-such-flag"},
	} {
		t.Run(test.flags, func(t *testing.T) {
			dir := t.TempDir()
			arguments := append([]string{"up", "--dir", dir, "--port=0"}, strings.Fields(test.flags)...)
			output, err := exec.CommandContext(within(t, patience), mayfly, arguments...).CombinedOutput()
			if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() <= 0 {
				t.Errorf("ended with %v, want a non-zero exit", err)
			}
			if bytes.Count(output, []byte("\n")) != 1 || !bytes.Contains(output, []byte(test.mentions)) {
				t.Errorf("want one line that mentions %q, got:\n%s", test.mentions, output)
			}
			commandLines, _ := filepath.Glob("/proc/[0-9]*/cmdline")
			for _, path := range commandLines {
				if line, _ := os.ReadFile(path); bytes.Contains(line, []byte(dir)) {
					t.Errorf("left behind: %q", line)
				}
			}
		})
	}
}

func TestASecondUpLeavesARunningClusterAlone(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t)
	output, err := exec.CommandContext(within(t, patience), filepath.Join(labtest.Bin(t), "mayfly"), "up", "--dir", c.Dir, "--port=0").CombinedOutput()
	if err == nil || !bytes.Contains(output, []byte("in use")) {
		t.Errorf("got %v: %s", err, output)
	}
	_, err = labapi.ReadCluster(c.Dir)
	must(t, err)
}
