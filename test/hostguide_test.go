package test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"mayfly/lab/cluster/labtest"
)

// The guide's commands run as they stand, in one folder, with a loopback address for each machine. No program of the lab is within reach.
func TestTheGuideToHostsSetsUpAClusterWithNoStandIn(t *testing.T) {
	t.Parallel()
	guide, err := os.ReadFile("../docs/guide/hosts.md")
	must(t, err)
	blocks := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(guide, -1)
	if len(blocks) != 6 {
		t.Fatalf("the guide has %d steps", len(blocks))
	}
	dir, programs := t.TempDir(), t.TempDir()
	must(t, os.Symlink(filepath.Join(labtest.Bin(t), "mayfly"), programs+"/mayfly"))
	syncs := filepath.Join(t.TempDir(), "syncs")
	traced := fmt.Sprintf("#!/bin/sh\nexec strace -f --seccomp-bpf -qq -y -e trace=fsync,fdatasync -e signal=none -o '%s' '%s' \"$@\"\n", syncs, versitygw(t))
	must(t, os.WriteFile(programs+"/versitygw", []byte(traced), 0o700))
	subnet := fmt.Sprintf("127.%d.253.", 1+rand.N(250))
	step := func(number int, name string, machine int) *exec.Cmd {
		// With a single last command, bash becomes that command, so a signal reaches it.
		command := exec.Command("bash", "-ec", strings.TrimSpace(string(blocks[number-1][1])))
		command.Dir = dir
		command.Env = []string{
			"PATH=" + programs + ":/usr/bin:/bin", "AWS_EC2_METADATA_DISABLED=true", "NAME=" + name, fmt.Sprint("IP=", subnet, machine),
			"S3=" + subnet + "1", "A=" + subnet + "2", "B=" + subnet + "3", "C=" + subnet + "4", "G=" + subnet + "5",
		}
		command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
		return command
	}
	start := func(number int, name string, machine int) {
		command := step(number, name, machine)
		var log bytes.Buffer
		command.Stderr, command.WaitDelay = &log, time.Second
		must(t, command.Start())
		t.Cleanup(func() {
			_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) // its own group
			_ = command.Wait()
			if t.Failed() {
				t.Logf("%s:\n%s", name, &log)
			}
		})
	}

	must(t, step(1, "", 0).Run())
	start(2, "s3", 1)
	for i, name := range []string{"a", "b", "c"} {
		start(3, name, 2+i)
	}
	start(4, "gateway-0", 5)
	start(4, "gateway-1", 6)
	for i := range 3 {
		start(5, fmt.Sprint("worker-", i), 7+i)
	}
	labtest.Eventually(t, patience, func() error {
		output, err := step(6, "", 0).CombinedOutput()
		if err != nil || !bytes.Contains(output, []byte("ok  read it from its instances on every gateway")) {
			return fmt.Errorf("%v: %s", err, output)
		}
		return nil
	})
	calls, err := os.ReadFile(syncs)
	must(t, err)
	if !bytes.Contains(calls, []byte("/objects/mayfly/log>")) {
		t.Errorf("the S3 server has never synced the log's folder, so a power cut would lose acknowledged writes: %.500s", calls)
	}
}
