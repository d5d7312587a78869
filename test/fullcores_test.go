package test

import (
	"errors"
	"flag"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"mayfly/internal/base/knownissue"
	"mayfly/lab/check/validate"
	"mayfly/lab/cluster/labtest"
)

var fewCores = flag.String("few-cores", "", "overload these three cores, such as 0-2, with a whole cluster and its clients")

// TestNoRequestStallsOrFailsOnFullCores is not part of the suite, since it would starve the tests beside it.
func TestNoRequestStallsOrFailsOnFullCores(t *testing.T) {
	if *fewCores == "" {
		t.Skip("pass -few-cores=0-2 -v")
	}
	for name, flags := range map[string]string{
		"a fault": "--seed=10021 --clients=600 --rate=4000 --only=^(gateway|member)-kill$",
		"a crowd": "--seed=9718 --clients=8 --rate=30 --slow-clients=1000 --only=slow-get-stops --time-scale=1 --up=--agents=3",
		"a storm": "--seed=10047 --clients=600 --rate=4000 --storm=10 --up=--agents=3 --up=--profile=rough",
	} {
		t.Run(name, func(t *testing.T) {
			args := []string{"-c", *fewCores, filepath.Join(labtest.Bin(t), "mayfly"), "check", "--min-ops=100", "--up=--max-instances=20", "--out=" + t.TempDir()}
			output, err := exec.CommandContext(t.Context(), "taskset", append(args, strings.Fields(flags)...)...).CombinedOutput()
			stalled, failed := signsOfOverload(t, string(output))
			if err != nil && (stalled == nil && failed == nil || name == "a crowd") {
				t.Fatalf("%v: %s", err, output)
			}
			t.Logf("%s", output)
			knownissue.Allow(t, "bugs/full-cores-fail-requests.md", failed)
			knownissue.Allow(t, "bugs/full-cores-stall-requests.md", stalled)
		})
	}
}

// signsOfOverload returns the checker's complaints about stalled and failed requests, and ends the test at any other broken promise.
func signsOfOverload(t *testing.T, output string) (stalled, failed error) {
	for line := range strings.Lines(output) {
		names := func(rule validate.Rule) bool { return strings.Contains(line, string(rule)) }
		switch {
		case !strings.HasPrefix(line, "VIOLATED"), names(validate.RuleEvidence):
		case names(validate.RuleStall), names(validate.RuleSlowClients):
			stalled = errors.New(strings.TrimSpace(line))
		case names(validate.RuleReadsSucceed), names(validate.RuleWritesSucceed), names(validate.RuleNoHang):
			failed = errors.New(strings.TrimSpace(line))
		default:
			t.Fatal(output)
		}
	}
	return stalled, failed
}
