package test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/labtest"
)

// There are no instances and no cache in gateways, so every byte that the disk lacks shows in the bucket's count.
func TestAnAgentsDiskKeepsAReferenceUntilItIsEvicted(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, "--profile=brief", "--agents=1", "--agent-cache=200MB", "--max-instances=0", "--gateway-cache=0")
	viaAgent, data := dial(c.Agents[0], c.Region, c.AccessKey, c.SecretKey), randomBytes(30*mb)
	viaAgent.makeBucket(t)
	must(t, viaAgent.put(t.Context(), "reference", data))
	must(t, viaAgent.put(t.Context(), "other", data[:5*mb]))
	// On starved cores the disk can seem slow, which rightly turns the cache off for a while.
	labtest.Eventually(t, patience, func() error {
		warm := exec.CommandContext(t.Context(), filepath.Join(labtest.Bin(t), "mayfly"), "warm", "s3://"+bucket, "--agent", c.Agents[0])
		warm.Env = []string{"AWS_ACCESS_KEY_ID=" + c.AccessKey, "AWS_SECRET_ACCESS_KEY=" + c.SecretKey, "AWS_EC2_METADATA_DISABLED=true"}
		if output, err := warm.CombinedOutput(); err != nil || !strings.Contains(string(output), "35 MB\nToo small") {
			return fmt.Errorf("warm ended with %v: %s", err, output)
		}
		return nil
	})

	inject(t, c, labapi.Fault{Role: labapi.RoleAgent, Action: labapi.Kill})
	files, _ := filepath.Glob(filepath.Join(c.Dir, "agent-0-cache", "*", "*"))
	for _, file := range files {
		must(t, os.Truncate(file, 1*mb+1)) // as a loss of power may leave it
	}
	must(t, c.API.Heal(t.Context()))
	viaAgent.eventuallyHolds(t, "reference", data)
	labtest.Eventually(t, patience, func() error {
		before := stats(t, c).Backing.GetBytes
		must(t, errors.Join(viaAgent.holds(t.Context(), "reference", data), viaAgent.holds(t.Context(), "other", data[:5*mb])))
		if moved := stats(t, c).Backing.GetBytes - before; moved > 1*mb {
			return fmt.Errorf("a repeated read took %d bytes from the bucket", moved)
		}
		return nil
	})

	_, err := mayfly[residency](t, c, "evict", "s3://"+bucket+"/reference")
	must(t, err)
	labtest.Eventually(t, patience, func() error {
		var kept int64
		files, _ := filepath.Glob(filepath.Join(c.Dir, "agent-0-cache", "*", "*"))
		for _, file := range files {
			if info, err := os.Stat(file); err == nil {
				kept += info.Size()
			}
		}
		if kept < 5*mb || kept > 6*mb {
			return fmt.Errorf("the disk has %d bytes, and should have only the other object", kept)
		}
		return nil
	})
	expectNoCrashes(t, c)
}
