package test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"mayfly/internal/metadata/gc"
	"mayfly/internal/stripe"
	"mayfly/lab/cluster/harness"
	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/labtest"
)

// direct runs a mayfly command that goes to etcd and the bucket, and decodes what it prints.
func direct(t *testing.T, c *harness.Cluster, etcd []string, result any, arguments ...string) error {
	t.Helper()
	command := exec.CommandContext(t.Context(), filepath.Join(labtest.Bin(t), "mayfly"), append(arguments, "--json",
		"--etcd", strings.Join(etcd, ","), "--backing-endpoint", c.Backing.Endpoint, "--backing-bucket", c.Backing.Bucket)...)
	command.Env = append(os.Environ(), "AWS_ACCESS_KEY_ID="+c.Backing.AccessKey, "AWS_SECRET_ACCESS_KEY="+c.Backing.SecretKey)
	var complaint strings.Builder
	command.Stderr = &complaint
	output, err := command.Output()
	if len(output) > 0 {
		must(t, json.Unmarshal(output, result))
	}
	if err != nil {
		return fmt.Errorf("%w: %s", err, &complaint)
	}
	return nil
}

// awaitAudit waits until fsck finds no data missing, and is as wanted.
func awaitAudit(t *testing.T, c *harness.Cluster, wanted func(gc.Report) bool) {
	t.Helper()
	labtest.Eventually(t, 2*patience, func() error {
		var r gc.Report
		must(t, direct(t, c, c.Etcd, &r, "fsck", "--min-age=0"))
		if !wanted(r) {
			return fmt.Errorf("fsck says %+v", r)
		}
		return nil
	})
}

func tidy(r gc.Report) bool { return r.Released.Segments+r.Recent.Segments+r.Leaked.Segments == 0 }

// stalledPut sends most of data, and returns a function that sends the rest.
func stalledPut(t *testing.T, e endpoint, key string, data []byte) (finish func() error) {
	request, err := s3.NewPresignClient(e.Client).PresignPutObject(t.Context(), &s3.PutObjectInput{Bucket: new(bucket), Key: &key})
	must(t, err)
	body, feed := io.Pipe()
	put, err := http.NewRequestWithContext(t.Context(), http.MethodPut, request.URL, body)
	must(t, err)
	put.ContentLength = int64(len(data))
	answer := make(chan error, 1)
	go func() {
		response, err := http.DefaultClient.Do(put)
		if err == nil {
			if response.Body.Close(); response.StatusCode != http.StatusOK {
				err = errors.New(response.Status)
			}
		}
		answer <- err
	}()
	t.Cleanup(func() { feed.Close() })
	_, err = feed.Write(data[:len(data)-1])
	must(t, err)
	return func() error {
		_, _ = feed.Write(data[len(data)-1:]) // the answer will tell
		feed.Close()
		return <-answer
	}
}

func TestGarbageLeavesButNeverFromUnderAReaderOrWriter(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, "--gateway-cache=0", "--time-scale=600")
	first, second := gateway(c, 0), gateway(c, 1)
	first.makeBucket(t)
	large := randomBytes(150 * mb) // more than a gateway reads ahead
	must(t, first.put(t.Context(), "overwritten", large))

	reading, err := second.GetObject(t.Context(), &s3.GetObjectInput{Bucket: new(bucket), Key: new("overwritten")})
	must(t, err)
	defer reading.Body.Close()
	finishWrite := stalledPut(t, second, "slow", large[:30*mb])
	must(t, first.put(t.Context(), "overwritten", large[:mb]))
	time.Sleep(12 * time.Second) // two hours, for the collector
	// The instances go with it, so the rest must come from the bucket.
	inject(t, c, labapi.Fault{Role: labapi.RoleScheduler, Action: labapi.Kill})

	if got, err := io.ReadAll(reading.Body); err != nil || !bytes.Equal(got, large) {
		t.Fatalf("the slow read got %d bytes, %v", len(got), err)
	}
	must(t, finishWrite())
	must(t, first.holds(t.Context(), "slow", large[:30*mb]))
	awaitAudit(t, c, tidy)

	stalledPut(t, first, "crashed", large[:30*mb])
	awaitAudit(t, c, func(r gc.Report) bool { return !tidy(r) })
	inject(t, c, labapi.Fault{Role: labapi.RoleGateway, Action: labapi.Kill, Names: []string{"gateway-0"}})
	_, err = second.PutBucketLifecycleConfiguration(t.Context(), &s3.PutBucketLifecycleConfigurationInput{
		Bucket: new(bucket),
		LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{{
			Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{Prefix: new("slow")},
			Expiration: &types.LifecycleExpiration{Date: new(time.Now().Truncate(24 * time.Hour))},
		}}},
	})
	must(t, err)
	awaitAudit(t, c, func(r gc.Report) bool { return tidy(r) && r.Objects == 1 })
	must(t, second.holds(t.Context(), "overwritten", large[:mb]))
}

func TestFsckReportsALostSegment(t *testing.T) {
	t.Parallel()
	c, _ := loaded(t)
	var report gc.Report
	must(t, direct(t, c, c.Etcd, &report, "fsck"))
	stored, err := backing(c).ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: &c.Backing.Bucket})
	must(t, err)
	segment := slices.IndexFunc(stored.Contents, func(o types.Object) bool { _, ok := stripe.ParseSegmentKey(*o.Key); return ok })
	_, err = backing(c).DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: &c.Backing.Bucket, Key: stored.Contents[segment].Key})
	must(t, err)
	if direct(t, c, c.Etcd, &report, "fsck") == nil || report.MissingSegments != 1 || report.Damaged[0].Key != "key" {
		t.Errorf("fsck says %+v", report)
	}
}
