// Package pausetest lets a test stop its own process for a while, as a hypervisor may.
package pausetest

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

// InOwnProcess runs the whole of a test in a process that it shares with no other, beside the other tests.
func InOwnProcess(t *testing.T, test func()) {
	t.Parallel()
	const inChild = "MAYFLY_TEST_MAY_PAUSE"
	if os.Getenv(inChild) != "" {
		test()
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+strings.ReplaceAll(t.Name(), "/", "$/^")+"$")
	child.Env = append(os.Environ(), inChild+"=1")
	output, err := child.CombinedOutput()
	if err != nil || !strings.Contains(string(output), "--- PASS: "+t.Name()) {
		t.Errorf("%v: %s", err, output)
	}
}

// Pause stops this process, and returns once it runs again.
func Pause(length time.Duration) error {
	return exec.Command("sh", "-c", fmt.Sprintf("kill -STOP $PPID; sleep %f; kill -CONT $PPID", length.Seconds())).Run()
}
