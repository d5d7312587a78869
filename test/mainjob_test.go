package test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"

	"mayfly/lab/cluster/harness"
	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/labtest"
)

// TestMainJob is a pipeline's day with the real AWS CLI: write through one
// gateway, read through the other, lose every instance, lose every process.
func TestMainJob(t *testing.T) {
	t.Parallel()
	sizes := []int64{10 * mb, 200 * mb, 2000 * mb}
	if testing.Short() {
		sizes = sizes[:2]
	}
	flags := []string{"--gateway-cache=0", "--instance-memory=256MiB", "--max-instances=32", "--churn=0"}
	c := labtest.Start(t, flags...)
	awsCLI(t, c, 0, "mb", "s3://"+bucket)

	file := filepath.Join(t.TempDir(), "object")
	digests := map[int64][]byte{}
	readBack := func(c *harness.Cluster, size int64) {
		t.Helper()
		awsCLI(t, c, 1, "cp", objectURL(size), file)
		if !bytes.Equal(digestOf(t, file), digests[size]) {
			t.Fatalf("the object of %d bytes came back changed", size)
		}
		must(t, os.Remove(file))
	}

	for _, size := range sizes {
		digests[size] = writeRandomFile(t, file, size)
		awsCLI(t, c, 0, "cp", file, objectURL(size))
		must(t, os.Remove(file))
		awaitNothingYoung(t, c)

		before := stats(t, c)
		readBack(c, size)
		after := stats(t, c)
		fromMemory, fromBucket := after.Instances.BytesOut-before.Instances.BytesOut, after.Backing.GetBytes-before.Backing.GetBytes
		t.Logf("%d MB: %d MB came from instances, %d MB from the bucket", size/mb, fromMemory/mb, fromBucket/mb)
		// A stripe that is late, as on a starved machine, rightly races the bucket.
		if fromMemory < size*9/10 || fromBucket > size/10 {
			t.Errorf("the read of %d MB did not come from memory", size/mb)
		}
	}

	inject(t, c, labapi.Fault{Role: labapi.RoleInstance, Action: labapi.Kill, Count: labapi.All})
	for _, size := range sizes {
		readBack(c, size)
	}
	for _, name := range []string{"gateway-0", "gateway-1"} {
		peak := peakResident(t, pids(t, c)[name])
		t.Logf("%s peaked at %d MB resident", name, peak/mb)
		if peak >= 512*mb {
			t.Errorf("%s must stay under 512 MB", name)
		}
	}
	expectNoCrashes(t, c)

	must(t, c.Stop())
	again := labtest.StartIn(t, c.Dir, flags...)
	for _, size := range sizes {
		readBack(again, size)
	}
}

func objectURL(size int64) string { return fmt.Sprintf("s3://%s/stage-1/%d", bucket, size) }

// awsCLI runs `aws s3` against one gateway, without retries.
func awsCLI(t *testing.T, c *harness.Cluster, gateway int, arguments ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), "/usr/bin/aws", append([]string{"--endpoint-url", c.S3[gateway], "s3"}, arguments...)...)
	command.Env = []string{
		"HOME=" + t.TempDir(), "PATH=/usr/bin:/bin", "AWS_MAX_ATTEMPTS=1", "AWS_EC2_METADATA_DISABLED=true",
		"AWS_ACCESS_KEY_ID=" + c.AccessKey, "AWS_SECRET_ACCESS_KEY=" + c.SecretKey, "AWS_DEFAULT_REGION=" + c.Region,
	}
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("aws s3 %v: %v (`make tools` installs it)\n%s", arguments, err, output[max(0, len(output)-1000):])
	}
}

func writeRandomFile(t *testing.T, path string, size int64) (digest []byte) {
	t.Helper()
	file, err := os.Create(path)
	must(t, err)
	hash := sha256.New()
	_, err = io.CopyN(io.MultiWriter(file, hash), rand.NewChaCha8([32]byte(randomBytes(32))), size)
	must(t, err)
	must(t, file.Close())
	return hash.Sum(nil)
}

func digestOf(t *testing.T, path string) []byte {
	t.Helper()
	file, err := os.Open(path)
	must(t, err)
	defer file.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	must(t, err)
	return hash.Sum(nil)
}

func peakResident(t *testing.T, pid int) int64 {
	t.Helper()
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	must(t, err)
	kilobytes, err := strconv.ParseInt(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]), 10, 64)
	must(t, err)
	return kilobytes << 10
}
