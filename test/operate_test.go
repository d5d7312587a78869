package test

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	bucketclient "mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/lab/cluster/harness"
	"mayfly/lab/cluster/labtest"
)

// mayfly runs an operator's command with --json, and decodes what it prints.
func mayfly[T any](t *testing.T, c *harness.Cluster, arguments ...string) (result T, err error) {
	command := exec.CommandContext(t.Context(), filepath.Join(labtest.Bin(t), "mayfly"), append(arguments, "--json")...)
	command.Env = []string{
		"MAYFLY_ADMIN_URL=" + c.Dashboard, "SSL_CERT_FILE=" + c.CA,
		"AWS_ACCESS_KEY_ID=" + c.Backing.AccessKey, "AWS_SECRET_ACCESS_KEY=" + c.Backing.SecretKey,
	}
	var complaint bytes.Buffer
	command.Stderr = &complaint
	output, err := command.Output()
	if err != nil {
		return result, fmt.Errorf("mayfly %v: %v: %s%s", arguments, err, output, &complaint)
	}
	err = json.Unmarshal(output, &result)
	return result, err
}

type residency struct {
	Objects  int
	InMemory int `json:"bytes_in_memory"`
	Pinned   int `json:"bytes_pinned"`
}

func TestOperatorCommands(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, "--gateway-cache=0", "--churn=0", "--profile=brief")
	gateway(c, 0).makeBucket(t)
	data := randomBytes(25 * mb)
	for _, key := range []string{"reference/a", "reference/b", "other"} {
		must(t, gateway(c, 0).put(t.Context(), key, data))
	}
	expect := func(want residency, arguments ...string) {
		t.Helper()
		if got, err := mayfly[residency](t, c, arguments...); err != nil || got != want {
			t.Fatalf("%v: %+v, %v; want %+v", arguments, got, err, want)
		}
	}
	reference := "s3://" + bucket + "/reference/"
	expect(residency{1, 25 * mb, 0}, "warm", "s3://"+bucket+"/other")
	expect(residency{2, 0, 0}, "evict", reference)
	expect(residency{3, 25 * mb, 0}, "stat", "s3://"+bucket)
	expect(residency{2, 50 * mb, 50 * mb}, "warm", reference, "--pin=1h")

	before := stats(t, c)
	must(t, gateway(c, 1).holds(t.Context(), "reference/a", data))
	if sent := stats(t, c).Instances.BytesOut - before.Instances.BytesOut; sent < 20*mb {
		t.Errorf("instances sent only %d bytes of a warmed object", sent)
	}
	for _, target := range []string{"s3://no-such-bucket", "s3://" + bucket + "/absent", "pipeline"} {
		if _, err := mayfly[residency](t, c, "warm", target); err == nil {
			t.Errorf("warming %s succeeded", target)
		}
	}

	t.Run("status agrees with the platform", func(t *testing.T) {
		labtest.Eventually(t, patience, func() error {
			s, err := mayfly[struct {
				Gateways []struct{ State string }
				Fleet    struct{ Instances []struct{} }
			}](t, c, "status")
			if alive := stats(t, c).Instances.Alive; err == nil && (fmt.Sprint(s.Gateways) != "[{ready} {ready}]" || len(s.Fleet.Instances) != int(alive)) {
				err = fmt.Errorf("%v, %d instances; the platform has %d", s.Gateways, len(s.Fleet.Instances), alive)
			}
			return err
		})
	})
	t.Run("alert rules use metrics that exist", func(t *testing.T) {
		rules, err := os.ReadFile("../deploy/alerts.yml")
		must(t, err)
		_, first := fetch(c.Metrics[0])
		_, second := fetch(c.Metrics[1])
		for _, name := range regexp.MustCompile(`mayfly_\w+`).FindAllString(string(rules), -1) {
			if !strings.Contains(first+second, "# TYPE "+name+" ") {
				t.Errorf("no gateway exports %s", name)
			}
		}
	})
	t.Run("provision", func(t *testing.T) { testProvision(t, c) })
	t.Run("the stand-in bucket conforms", func(t *testing.T) {
		_, err := backing(c).CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new("conformance")})
		must(t, err)
		backingtest.Conformance(t, bucketclient.WithRetry(bucketclient.NewS3(bucketclient.Config{
			Endpoint: c.Backing.Endpoint, Region: c.Region, Bucket: "conformance", Stall: patience,
			Credentials: credentials.NewStaticCredentialsProvider(c.Backing.AccessKey, c.Backing.SecretKey, ""),
		})))
	})
}

func testProvision(t *testing.T, c *harness.Cluster) {
	first, second := functionZip(t, "1"), functionZip(t, "2")
	for _, step := range []struct{ flags, want string }{
		{"--max-instances=3 --zip=" + first, "map[created:3]"},
		{"--max-instances=3 --zip=" + first, "map[unchanged:3]"},
		{"--max-instances=3 --zip=" + second, "map[updated:3]"},
		{"--max-instances=3 --instance-memory=512MiB --zip=" + second, "map[updated:3]"},
		// Far above the platform's rate limit, so it is throttled on the way.
		{"--max-instances=12 --instance-memory=512MiB --rate=100 --zip=" + second, "map[created:9 unchanged:3]"},
		{"--max-instances=12 --instance-memory=512MiB --zip=" + second, "map[unchanged:12]"},
	} {
		flags := strings.Fields("provision --function-prefix=fresh --role=arn:aws:iam::1:role/r --lambda-endpoint=" + c.Lambda + " " + step.flags)
		if got, err := mayfly[map[string]int](t, c, flags...); err != nil || fmt.Sprint(got) != step.want {
			t.Fatalf("%s: %v, %v; want %s", step.flags, got, err, step.want)
		}
	}
}

func functionZip(t *testing.T, comment string) string {
	program, err := os.ReadFile("/bin/true")
	must(t, err)
	var archive bytes.Buffer
	w := zip.NewWriter(&archive)
	file, err := w.CreateHeader(&zip.FileHeader{Name: "bootstrap", Comment: comment})
	must(t, err)
	file.Write(program)
	must(t, w.Close())
	path := filepath.Join(t.TempDir(), "function.zip")
	must(t, os.WriteFile(path, archive.Bytes(), 0o600))
	return path
}

// fetch returns status 0 if nothing answers.
func fetch(url string) (status int, body string) {
	response, err := http.Get(url)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

// keepBusy writes and reads through e until the returned function is called.
func keepBusy(t *testing.T, e endpoint) (stop func()) {
	var stopped atomic.Bool
	var clients sync.WaitGroup
	for i := range 3 {
		clients.Go(func() {
			for key := fmt.Sprint("busy-", i); !stopped.Load(); time.Sleep(20 * time.Millisecond) {
				data := randomBytes(mb)
				if err := e.put(t.Context(), key, data); err != nil {
					t.Errorf("write: %v", err)
				} else if err := e.holds(t.Context(), key, data); err != nil {
					t.Errorf("read: %v", err)
				}
			}
		})
	}
	return func() { stopped.Store(true); clients.Wait() }
}

// Each gateway is drained in turn, as in an upgrade, so the shard and the
// commit log both have to move.
func TestDrainFailsNoRequestAndKeepsMemoryWarm(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, "--gateway-cache=0", "--churn=0", "--profile=brief")
	gateway(c, 0).makeBucket(t)
	data := randomBytes(60 * mb)
	must(t, gateway(c, 0).put(t.Context(), "large", data))
	_, err := mayfly[residency](t, c, "warm", "s3://"+bucket+"/large")
	must(t, err)

	for victim := range 2 {
		name, readiness := fmt.Sprint("gateway-", victim), strings.Replace(c.Metrics[victim], "metrics", "readyz", 1)
		stop := keepBusy(t, gateway(c, 1-victim))
		running, err := gateway(c, victim).GetObject(t.Context(), &s3.GetObjectInput{Bucket: new(bucket), Key: new("large")})
		must(t, err)
		pid := pids(t, c)[name]
		must(t, syscall.Kill(pid, syscall.SIGTERM))
		labtest.Eventually(t, patience, func() error {
			if _, reason := fetch(readiness); reason != "draining\n" {
				return fmt.Errorf("%s says %q", name, reason)
			}
			return nil
		})
		if got, err := io.ReadAll(running.Body); err != nil || !bytes.Equal(got, data) {
			t.Errorf("the read under way on %s: %d bytes, %v", name, len(got), err)
		}
		labtest.Eventually(t, patience, func() error { // the lab restarts it
			if status, reason := fetch(readiness); status != http.StatusOK || pids(t, c)[name] == pid {
				return fmt.Errorf("%s is not back: %s", name, reason)
			}
			return nil
		})
		stop()
	}

	labtest.Eventually(t, patience, func() error {
		r, err := mayfly[residency](t, c, "stat", "s3://"+bucket+"/large")
		if err == nil && r.InMemory != len(data) {
			err = fmt.Errorf("%d bytes in memory", r.InMemory)
		}
		return err
	})
	if s := stats(t, c).Instances; s.ColdStarts != s.Alive {
		t.Errorf("%d instances started, but only %d are left", s.ColdStarts, s.Alive)
	}
}
