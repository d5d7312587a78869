// Package labtest gives Go tests a real cluster.
package labtest

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"mayfly/lab/cluster/harness"
)

// Bin returns a directory with every program of the project: $MAYFLY_TEST_BIN,
// which `make test` sets, or else the repository's bin/, brought up to date.
func Bin(t testing.TB) string {
	t.Helper()
	if bin := os.Getenv(harness.BinVariable); bin != "" {
		return bin
	}
	module, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		t.Fatalf("finding the repository: %v", err)
	}
	root := filepath.Dir(strings.TrimSpace(string(module)))
	// Tests of several packages may get here at once.
	if output, err := exec.Command("flock", root, "make", "-C", root, "build").CombinedOutput(); err != nil {
		t.Fatalf("make build: %v\n%s", err, output)
	}
	return filepath.Join(root, "bin")
}

// Start runs a cluster until the test ends, and shows its logs if the test
// fails. It is small (at most 32 instances of 64 MiB) unless flags say otherwise.
func Start(t testing.TB, upFlags ...string) *harness.Cluster {
	t.Helper()
	return StartIn(t, t.TempDir(), upFlags...)
}

// StartIn is Start on a directory that may hold an earlier cluster's state.
func StartIn(t testing.TB, dir string, upFlags ...string) *harness.Cluster {
	t.Helper()
	bin := Bin(t)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()

	flags := append([]string{"--instance-memory=64MiB", "--max-instances=32"}, upFlags...)
	cluster, err := harness.StartFrom(ctx, bin, dir, flags...)
	if err != nil {
		showLogs(t, dir)
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = cluster.Stop() // the test may have killed it
		if t.Failed() {
			showLogs(t, dir)
		}
	})
	return cluster
}

func showLogs(t testing.TB, dir string) {
	const tail = 4 << 10
	paths, _ := filepath.Glob(filepath.Join(dir, "logs", "*.log"))
	for _, path := range paths {
		text, _ := os.ReadFile(path)
		t.Logf("end of %s:\n%s", filepath.Base(path), text[max(0, len(text)-tail):])
	}
}

// Eventually calls try until it succeeds, and fails the test after limit.
func Eventually(t testing.TB, limit time.Duration, try func() error) {
	t.Helper()
	deadline := time.Now().Add(limit)
	for {
		err := try()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("still after %v: %v", limit, err)
		}
		time.Sleep(50 * time.Millisecond)
	}
}
