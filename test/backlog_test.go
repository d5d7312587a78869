package test

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"mayfly/lab/cluster/harness"
	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/labtest"
)

func throttle(mbPerS float64) labapi.Fault {
	return labapi.Fault{Role: labapi.RoleBacking, Action: labapi.Throttle, TotalMBPerS: mbPerS}
}

// rush writes flat out for a moment, which opens the gateways' windows wide.
func rush(t testing.TB, c *harness.Cluster) {
	stop := (&crowd{writers: 16, size: 10 * mb}).start(t, c)
	time.Sleep(2 * time.Second)
	stop()
}

func TestASlowBucketIsSharedAndItsBandwidthIsNotWasted(t *testing.T) {
	t.Parallel()
	const bandwidth, length, memoryLimit = 20, 40 * time.Second, 512 * mb
	c := labtest.Start(t, fmt.Sprint("--gateway-flag=--memory-limit=", memoryLimit))
	rush(t, c)
	kept := randomBytes(10 * mb)
	must(t, gateway(c, 0).put(t.Context(), "kept", kept))

	inject(t, c, throttle(bandwidth))
	greedy, modest := &crowd{writers: 60, size: 30 * mb}, &crowd{writers: 6, size: 10 * mb, other: true}
	from := time.Now()
	stopGreedy, stopModest := greedy.start(t, c), modest.start(t, c)
	for time.Since(from) < length {
		must(t, gateway(c, 1).holds(t.Context(), "kept", kept))
		must(t, gateway(c, 1).put(t.Context(), "note", []byte("small writes and deletes go on")))
		must(t, gateway(c, 0).remove(t, "note"))
		time.Sleep(time.Second)
	}
	to := time.Now()
	must(t, c.API.Heal(t.Context()))
	stopGreedy()
	stopModest()

	capacity := bandwidth * mb * to.Sub(from).Seconds()
	a, b := greedy.acknowledged(from, to)/capacity, modest.acknowledged(from, to)/capacity
	if a+b < 0.7 || min(a, b) < 0.25 {
		t.Errorf("of the bandwidth, %.2f became the greedy user's objects and %.2f the modest one's", a, b)
	}
	if greedy.answers["SlowDown"] == 0 {
		t.Error("nobody was told to slow down")
	}
	greedy.expectOnly(t, "OK", "SlowDown")
	modest.expectOnly(t, "OK", "SlowDown")
	if peak := gatewayPeak(t, c); peak > memoryLimit {
		t.Errorf("a gateway took %d MB", peak/mb)
	}

	after := &crowd{writers: 16, size: 10 * mb}
	stop := after.start(t, c)
	time.Sleep(2 * time.Second)
	stop()
	after.expectOnly(t, "OK")
	expectNoCrashes(t, c)
}

// With the default memory, far more is in flight at the onset than the bucket takes in a stall limit.
func TestABucketThatSlowsDownSuddenlyIsNotTakenForDead(t *testing.T) {
	t.Parallel()
	const bandwidth = 20
	c := labtest.Start(t, "--witnessed")
	rush(t, c)
	inject(t, c, throttle(bandwidth))
	writers, from := &crowd{writers: 40, size: 30 * mb}, time.Now()
	stop := writers.start(t, c)
	time.Sleep(5 * time.Second)
	stop()
	if share := writers.acknowledged(from, time.Now()) / (bandwidth * mb * time.Since(from).Seconds()); share < 0.7 {
		t.Errorf("%.2f of the bandwidth became objects: %v", share, writers.answers)
	}
	writers.expectOnly(t, "OK", "SlowDown")
}

func TestWithoutTheBucketEveryWriteIsRefusedInTime(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t)
	gateway(c, 0).makeBucket(t)
	data := randomBytes(100 * mb)
	for _, action := range []labapi.Action{labapi.Cut, labapi.Pause, labapi.Kill} {
		t.Run(string(action), func(t *testing.T) {
			must(t, gateway(c, 0).put(t.Context(), "doomed", data[:mb]))
			inject(t, c, labapi.Fault{Role: labapi.RoleBacking, Action: action})
			var requests sync.WaitGroup
			for i := range 72 {
				requests.Go(func() {
					time.Sleep(time.Duration(i/24) * 3 * time.Second) // some join a line that has formed
					size, start := []int{0, 100, 100_000, 10 * mb, 30 * mb, 100 * mb}[i/2%6], time.Now()
					var err error
					if size == 0 {
						err = gateway(c, i%2).remove(t, "doomed")
					} else {
						err = new(crowd).write(t.Context(), gateway(c, i%2), bucket, "refused", data[:size])
					}
					if took := time.Since(start); httpStatus(err) != 503 || took > 10*time.Second {
						t.Errorf("%d bytes, after %v: %v", size, took, err)
					}
				})
			}
			requests.Wait()
			must(t, c.API.Heal(t.Context()))
			for i := range c.S3 {
				labtest.Eventually(t, 20*time.Second, func() error { return gateway(c, i).put(t.Context(), "after", data[:10*mb]) })
			}
		})
	}
}

func (e endpoint) remove(t testing.TB, key string) error {
	_, err := e.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new(bucket), Key: &key})
	return err
}

func (w *crowd) expectOnly(t testing.TB, codes ...string) {
	t.Helper()
	if slices.ContainsFunc(slices.Collect(maps.Keys(w.answers)), func(code string) bool { return !slices.Contains(codes, code) }) {
		t.Errorf("answers: %v", w.answers)
	}
	if w.longest >= 30*time.Second {
		t.Errorf("a request went %v without progress", w.longest)
	}
}

// BenchmarkBacklog throttles the bucket for 40 s, just after a rush or in the middle of the
// writers' own, and reports how much of its bandwidth became whole objects in that time:
//
//	go test ./test -run '^$' -bench 'Backlog/^20MBps' -benchtime 1x
func BenchmarkBacklog(b *testing.B) {
	for _, bandwidth := range []float64{20, 50, 200, 0} {
		fault, name := throttle(bandwidth), fmt.Sprint(bandwidth, "MBps")
		if bandwidth == 0 {
			fault.Factor, name = 0.1, "tenth"
		}
		for _, w := range []*crowd{
			{writers: 8, size: 10 * mb}, {writers: 400, size: 10 * mb}, {writers: 40, size: 30 * mb},
			{writers: 8, size: 100 * mb}, {writers: 400, size: 100 * mb}, {writers: 40, size: 100 * mb, multipart: true},
		} {
			for _, onset := range []string{"before", "during"} {
				b.Run(fmt.Sprintf("%s/%dx%dMB,parts=%v/%s", name, w.writers, w.size/mb, w.multipart, onset), func(b *testing.B) {
					measureBacklog(b, fault, &crowd{writers: w.writers, size: w.size, multipart: w.multipart}, onset == "during")
				})
			}
		}
	}
}

func measureBacklog(b *testing.B, fault labapi.Fault, w *crowd, during bool) {
	const length = 40 * time.Second
	c := labtest.Start(b, "--time-scale=30")
	var stop func()
	if during {
		stop = w.start(b, c)
		time.Sleep(2 * time.Second)
	} else {
		rush(b, c)
	}
	inject(b, c, fault)
	from, before := time.Now(), stats(b, c).Backing.PutBytes
	if !during {
		stop = w.start(b, c)
	}
	if fault.TotalMBPerS == 0 {
		time.Sleep(length / 4) // only each connection is slow, and the bucket would fill up
	} else {
		time.Sleep(length)
	}
	to, taken := time.Now(), stats(b, c).Backing.PutBytes-before
	must(b, c.API.Heal(b.Context()))
	stop()
	acknowledged := w.acknowledged(from, to)
	b.ReportMetric(acknowledged/mb/to.Sub(from).Seconds(), "acked-MB/s")
	b.ReportMetric(float64(taken)/mb/to.Sub(from).Seconds(), "taken-MB/s")
	b.ReportMetric(w.longest.Seconds(), "stall-s")
	b.ReportMetric(float64(gatewayPeak(b, c)/mb), "peak-MB")
	b.ReportMetric(float64(w.answers["SlowDown"]), "slowdowns")
	w.expectOnly(b, "OK", "SlowDown")
}
