package test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"mayfly/internal/agent"
	"mayfly/lab/cluster/harness"
	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/labtest"
)

// There are no instances, so every byte must still be in the bucket when it is asked for.
func TestADownloadThroughAnAgentOutlivesItsGatewayAndTheCollector(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, "--profile=brief", "--time-scale=60", "--gateways=3", "--agents=1", "--max-instances=0", "--gateway-cache=0")
	viaAgent, data := dial(c.Agents[0], c.Region, c.AccessKey, c.SecretKey), randomBytes(80*mb)
	viaAgent.makeBucket(t)
	must(t, viaAgent.put(t.Context(), "doomed", data))
	must(t, viaAgent.put(t.Context(), "witness", data[:10*mb]))
	home := homeOf(t, c, viaAgent, "doomed")

	// An open range has one flow, and while the client takes nothing, the agent does not
	// even notice the gateway's death. Only its leases keep the bytes.
	download, err := viaAgent.GetObject(t.Context(), &s3.GetObjectInput{Bucket: new(bucket), Key: new("doomed"), Range: new("bytes=0-")})
	must(t, err)
	defer download.Body.Close()
	time.Sleep(2 * time.Second) // for the sockets on the way to fill
	inject(t, c, labapi.Fault{Role: labapi.RoleGateway, Action: labapi.Kill, Names: []string{home}})
	awaitReadyGateways(t, c, 2)
	for _, key := range []string{"doomed", "witness"} {
		_, err := viaAgent.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new(bucket), Key: &key})
		must(t, err)
	}
	labtest.Eventually(t, patience, func() error {
		if stats(t, c).Backing.StoredBytes > 85*mb {
			return errors.New("the witness has not been collected")
		}
		return nil
	})
	got, err := io.ReadAll(download.Body)
	if err != nil || !bytes.Equal(got, data) {
		t.Errorf("read %d bytes, which are not the %d written: %v", len(got), len(data), err)
	}
	if status := httpStatus(viaAgent.holds(t.Context(), "doomed", data)); status != http.StatusNotFound {
		t.Errorf("a new read of the deleted key got %d", status)
	}
	must(t, c.API.Heal(t.Context()))
	awaitReadyGateways(t, c, 3)
	expectNoCrashes(t, c)
}

// homeOf names the gateway to which an agent sends a key's readers. It works once for each cluster.
func homeOf(t *testing.T, c *harness.Cluster, viaAgent endpoint, key string) (name string) {
	_, err := viaAgent.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: new(bucket), Key: &key})
	must(t, err)
	labtest.Eventually(t, 10*time.Second, func() error {
		for i, url := range c.Metrics {
			if _, metrics := fetch(url); strings.Contains(metrics, `operation="HeadObject"`) {
				name = fmt.Sprint("gateway-", i)
				return nil
			}
		}
		return errors.New("no gateway has counted the HEAD")
	})
	return name
}

func awaitReadyGateways(t *testing.T, c *harness.Cluster, want int) {
	labtest.Eventually(t, patience, func() error {
		if _, list := fetch(c.Agents[0] + agent.ReadyPath); strings.Count(list, ": ready\n") != want {
			return fmt.Errorf("the agent says %q", list)
		}
		return nil
	})
}

func TestAGatewayWithoutTheBucketStandsAsideUnlessNoneHasIt(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, "--profile=brief", "--gateways=2", "--agents=1", "--min-instances=16", "--max-instances=16", "--instance-memory=64MiB", "--gateway-cache=0")
	viaAgent, data := dial(c.Agents[0], c.Region, c.AccessKey, c.SecretKey), randomBytes(mb)
	viaAgent.makeBucket(t)
	admin := strings.TrimSuffix(c.Metrics[0], "metrics")
	awaitWithoutBucket := func(want int) {
		labtest.Eventually(t, patience, func() error {
			if _, survey := fetch(admin + "api/v1/status"); strings.Count(survey, `"no bucket"`) != want {
				return fmt.Errorf("the status is %s", survey)
			}
			return nil
		})
	}

	inject(t, c, labapi.Fault{Role: labapi.RoleGateway, Action: labapi.CutBucket, Names: []string{"gateway-0"}})
	awaitWithoutBucket(1)
	awaitReadyGateways(t, c, 1)
	if status, why := fetch(admin + "readyz"); status != http.StatusServiceUnavailable || !strings.Contains(why, "bucket") {
		t.Errorf("/readyz answered %d %s", status, why)
	}
	for i := range 12 {
		must(t, viaAgent.put(t.Context(), fmt.Sprint("key-", i), data))
	}
	labtest.Eventually(t, patience, func() error {
		before := stats(t, c).Backing.GetBytes
		must(t, viaAgent.holds(t.Context(), "key-0", data))
		if stats(t, c).Backing.GetBytes-before > mb/100 {
			return errors.New("the object is not in memory yet")
		}
		return nil
	})

	inject(t, c, labapi.Fault{Role: labapi.RoleBacking, Action: labapi.Cut})
	awaitWithoutBucket(2)
	awaitReadyGateways(t, c, 2)
	must(t, viaAgent.holds(t.Context(), "key-0", data))
	must(t, c.API.Heal(t.Context()))
	awaitWithoutBucket(0)
	expectNoCrashes(t, c)
}
