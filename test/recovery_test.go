package test

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/sync/errgroup"

	"mayfly/lab/bench/payload"
	"mayfly/lab/cluster/harness"
	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/labtest"
)

// BenchmarkRecovery kills a full instance of 1.5 GB, one of 128, and times the
// return of full redundancy. It needs 25 GB of memory and 15 GB under $TMPDIR:
//
//	go test ./test -run '^$' -bench Recovery -benchtime 5x
func BenchmarkRecovery(b *testing.B) {
	for _, test := range []struct {
		name, source string
		objectSize   int64
	}{
		{"both", "both", 10 << 20},
		{"bucket", "bucket", 10 << 20},
		{"parity", "parity", 10 << 20},
		{"large", "both", 1000 << 20}, // a quarter as many chunks, of 4 MiB
	} {
		b.Run(test.name, func(b *testing.B) {
			c := labtest.Start(b, "--instance-memory=1536MiB", "--min-instances=128", "--max-instances=128", "--churn=0",
				"--gateway-cache=0", "--scheduler-flag=--duplicate-rate=0", "--gateway-flag=--recovery-source="+test.source)
			full := fillOneStripeWidth(b, c, test.objectSize)
			for b.Loop() {
				if len(full) == 0 {
					b.Fatal("no full instance is left: use -benchtime 14x at most")
				}
				b.Log(timeRecovery(b, c, full[0]))
				full = full[1:]
			}
		})
	}
}

// fillOneStripeWidth fills 14 instances and returns their names. Filling all 128
// would take 190 GB, so the others are paused meanwhile.
func fillOneStripeWidth(b *testing.B, c *harness.Cluster, size int64) []string {
	awaitReady(b, c, 128)
	processes, err := c.API.Processes(b.Context())
	must(b, err)
	var names []string
	for _, p := range slices.DeleteFunc(processes, func(p labapi.Process) bool { return p.Role != labapi.RoleInstance }) {
		names = append(names, p.Name)
	}
	_, err = c.API.Inject(b.Context(), labapi.Fault{Role: labapi.RoleInstance, Action: labapi.Pause, Names: names[14:]})
	must(b, err)
	awaitReady(b, c, 14)

	const total = 14000 << 20
	gateway(c, 0).makeBucket(b)
	var writers errgroup.Group
	writers.SetLimit(3)
	for i := range int(total / size) {
		writers.Go(func() error {
			_, err := gateway(c, i%2).PutObject(b.Context(), &s3.PutObjectInput{
				Bucket: new(bucket), Key: new(strconv.Itoa(i)), Body: payload.Content(i).Section(0, size), ContentLength: new(size),
			}, s3.WithAPIOptions(v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware),
				func(o *s3.Options) { o.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired })
			return err
		})
	}
	must(b, writers.Wait())
	must(b, c.API.Heal(b.Context()))
	awaitReady(b, c, 128)
	return names[:14]
}

func timeRecovery(b *testing.B, c *harness.Cluster, victim string) string {
	before, err := c.API.Stats(b.Context())
	must(b, err)
	start := time.Now()
	_, err = c.API.Inject(b.Context(), labapi.Fault{Role: labapi.RoleInstance, Action: labapi.Kill, Names: []string{victim}})
	must(b, err)
	var known time.Time
	var degraded float64
	for ; ; time.Sleep(20 * time.Millisecond) {
		now := gauge(b, c, "degraded_stripes")
		if degraded = max(degraded, now); now > 0 && known.IsZero() {
			known = time.Now()
		} else if now == 0 && degraded > 0 {
			break
		} else if time.Since(start) > 2*patience {
			b.Fatalf("%.0f stripes are still degraded", now)
		}
	}
	took := time.Since(known)
	after, err := c.API.Stats(b.Context())
	must(b, err)
	return fmt.Sprintf("%.0f chunks: known after %.2f s, rebuilt in %.2f s; %d GETs, %.1f GB from the bucket, %.1f GB from instances, %.0f GB-s",
		degraded, known.Sub(start).Seconds(), took.Seconds(), after.Backing.GetRequests-before.Backing.GetRequests,
		float64(after.Backing.GetBytes-before.Backing.GetBytes)/1e9, float64(after.Instances.BytesOut-before.Instances.BytesOut)/1e9,
		after.Instances.BilledGBSeconds-before.Instances.BilledGBSeconds)
}

func awaitReady(t testing.TB, c *harness.Cluster, want float64) {
	labtest.Eventually(t, 2*patience, func() error {
		ready, degraded := gauge(t, c, "instances"), gauge(t, c, "degraded_stripes")
		if ready != want || degraded > 0 {
			return fmt.Errorf("%.0f instances are ready, not %.0f; %.0f stripes are degraded", ready, want, degraded)
		}
		return nil
	})
}

// gauge adds up, over all gateways, the series of a metric. Its name is a pattern.
func gauge(t testing.TB, c *harness.Cluster, name string) (sum float64) {
	line := regexp.MustCompile(`(?m)^mayfly_` + name + `(?:\{.*\})? (\S+)$`)
	for _, url := range c.Metrics {
		response, err := http.Get(url)
		must(t, err)
		text, err := io.ReadAll(response.Body)
		response.Body.Close()
		must(t, err)
		for _, match := range line.FindAllSubmatch(text, -1) {
			value, err := strconv.ParseFloat(string(match[1]), 64)
			must(t, err)
			sum += value
		}
	}
	return sum
}
