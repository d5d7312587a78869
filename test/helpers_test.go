package test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"mayfly/lab/cluster/harness"
	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/labtest"
)

const (
	bucket = "pipeline"
	mb     = 1_000_000
	// patience bounds waits that have no deadline of their own to meet here.
	patience = time.Minute
)

// Every test has a cluster of its own, and begins with t.Parallel unless it must run alone.
func TestMain(m *testing.M) { labtest.RunSideBySide(m, 5) }

// endpoint is an S3 client that never retries, so that no failure is hidden.
type endpoint struct{ *s3.Client }

func dial(url, region, accessKey, secretKey string) endpoint {
	return endpoint{s3.New(s3.Options{
		BaseEndpoint: &url, Region: region, UsePathStyle: true,
		Credentials: credentials.NewStaticCredentialsProvider(accessKey, secretKey, ""),
		Retryer:     aws.NopRetryer{},
	})}
}

func gateway(c *harness.Cluster, i int) endpoint {
	return dial(c.S3[i], c.Region, c.AccessKey, c.SecretKey)
}

func backing(c *harness.Cluster) endpoint {
	return dial(c.Backing.Endpoint, c.Region, c.Backing.AccessKey, c.Backing.SecretKey)
}

func (e endpoint) makeBucket(t testing.TB) {
	t.Helper()
	_, err := e.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new(bucket)})
	must(t, err)
}

func (e endpoint) put(ctx context.Context, key string, data []byte) error {
	_, err := e.PutObject(ctx, &s3.PutObjectInput{Bucket: new(bucket), Key: &key, Body: bytes.NewReader(data)})
	return err
}

var errWrongBytes = errors.New("wrong bytes")

// holds reads key and compares it with want.
func (e endpoint) holds(ctx context.Context, key string, want []byte) error {
	object, err := e.GetObject(ctx, &s3.GetObjectInput{Bucket: new(bucket), Key: &key})
	if err != nil {
		return err
	}
	defer object.Body.Close()
	got, err := io.ReadAll(object.Body)
	if err == nil && !bytes.Equal(got, want) {
		return fmt.Errorf("%s: %w", key, errWrongBytes)
	}
	return err
}

// eventuallyHolds waits out failures, but never a wrong answer.
func (e endpoint) eventuallyHolds(t *testing.T, key string, want []byte) {
	t.Helper()
	labtest.Eventually(t, patience, func() error {
		err := e.holds(t.Context(), key, want)
		if status := httpStatus(err); errors.Is(err, errWrongBytes) || (status >= 400 && status < 500) {
			t.Fatal(err)
		}
		return err
	})
}

func httpStatus(err error) int {
	var response interface{ HTTPStatusCode() int }
	if errors.As(err, &response) {
		return response.HTTPStatusCode()
	}
	return 0
}

func randomBytes(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func within(t testing.TB, limit time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	t.Cleanup(cancel)
	return ctx
}

// stats also holds the lab to answering during every fault.
func stats(t testing.TB, c *harness.Cluster) labapi.Stats {
	t.Helper()
	stats, err := c.API.Stats(within(t, 10*time.Second))
	must(t, err)
	return stats
}

// awaitNothingYoung returns once no gateway holds new bytes that are on their way to instances.
func awaitNothingYoung(t testing.TB, c *harness.Cluster) {
	t.Helper()
	labtest.Eventually(t, patience, func() error {
		if young := gauge(t, c, "young_bytes"); young > 0 {
			return fmt.Errorf("%.0f bytes are young", young)
		}
		return nil
	})
}

func inject(t testing.TB, c *harness.Cluster, fault labapi.Fault) []string {
	t.Helper()
	t.Cleanup(func() { _ = c.API.Heal(context.Background()) }) // the cluster may be gone
	victims, err := c.API.Inject(t.Context(), fault)
	must(t, err)
	if len(victims) == 0 {
		t.Fatalf("%+v found no victim", fault)
	}
	return victims
}

// pids maps the names of the live processes to their ids.
func pids(t testing.TB, c *harness.Cluster) map[string]int {
	t.Helper()
	processes, err := c.API.Processes(t.Context())
	must(t, err)
	pids := map[string]int{}
	for _, p := range processes {
		pids[p.Name] = p.PID
	}
	return pids
}

func expectNoCrashes(t *testing.T, c *harness.Cluster) {
	t.Helper()
	if crashes := stats(t, c).Nodes.Crashes; crashes > 0 {
		t.Errorf("nodes crashed %d times", crashes)
	}
}
