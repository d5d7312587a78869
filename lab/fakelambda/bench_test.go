package fakelambda

import (
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
)

func reportWaits(b *testing.B, waits []time.Duration) {
	slices.Sort(waits)
	b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "p99-ms")
}

func eachProfile(b *testing.B, measure func(*testing.B, *standIn)) {
	for _, profile := range []string{"brief", "aws"} {
		b.Run(profile, func(b *testing.B) {
			measure(b, start(b, "--profile", profile, "--instance-memory=1GiB", "--reserved-concurrency=-1"))
		})
	}
}

// BenchmarkInvoke calls one warm function that does nothing.
func BenchmarkInvoke(b *testing.B) {
	eachProfile(b, func(b *testing.B, s *standIn) {
		s.invoke("mayfly-a", order{})
		before := s.Stats().BilledGBSeconds
		var waits []time.Duration
		for b.Loop() {
			waits = append(waits, s.timed("mayfly-a", order{}))
		}
		reportWaits(b, waits)
		b.ReportMetric((s.Stats().BilledGBSeconds-before)*1000/float64(b.N), "billed-ms/op")
	})
}

// BenchmarkSend measures one instance's bandwidth, in blocks of 1 MiB.
func BenchmarkSend(b *testing.B) {
	eachProfile(b, func(b *testing.B, s *standIn) {
		address, accept := listen(b)
		go s.try(b.Context(), "mayfly-a", order{Do: "send", Address: address, N: 1 << 30})
		conn, block := accept(), make([]byte, 1<<20)
		b.SetBytes(1 << 20)
		for b.Loop() {
			_, err := io.ReadFull(conn, block)
			must(b, err)
		}
	})
}

// BenchmarkFleet holds 5,000 instances and calls them in turn, 3,000 times a second.
// It needs some 10 GB and 25,000 of the machine's pids.
func BenchmarkFleet(b *testing.B) {
	const instances, perSecond = 5000, 3000
	s := start(b, "--instance-memory=1GiB")
	callAll := func(n int, gap time.Duration) []time.Duration {
		var calls sync.WaitGroup
		waits, begun := make([]time.Duration, n), time.Now()
		for i := range n {
			time.Sleep(time.Until(begun.Add(time.Duration(i) * gap)))
			calls.Go(func() {
				sent := time.Now()
				if r, err := s.try(b.Context(), fmt.Sprint("mayfly-", i%instances), order{}); err != nil || r.ErrorType != "" {
					b.Error(r, err)
				}
				waits[i] = time.Since(sent)
			})
		}
		calls.Wait()
		return waits
	}
	callAll(instances, 3*time.Millisecond)
	pid := s.process.Process.Pid
	cpu, bill := cpuSeconds(pid), s.Stats().BilledGBSeconds
	var waits []time.Duration
	for b.Loop() {
		waits = append(waits, callAll(instances, time.Second/perSecond)...)
	}
	reportWaits(b, waits)
	descriptors, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
	b.ReportMetric(float64(len(descriptors)), "descriptors")
	b.ReportMetric(float64(len(waits))/b.Elapsed().Seconds(), "calls/s")
	b.ReportMetric((cpuSeconds(pid)-cpu)/b.Elapsed().Seconds(), "cores")
	b.ReportMetric((s.Stats().BilledGBSeconds-bill)*1000/float64(len(waits)), "billed-ms/call")
	threads := 0
	for _, in := range s.Instances() {
		tasks, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", in.PID))
		threads += len(tasks)
	}
	b.ReportMetric(float64(threads), "instance-threads")
}

func cpuSeconds(pid int) float64 {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	fields := strings.Fields(string(stat))
	user, _ := strconv.ParseFloat(fields[13], 64)
	system, _ := strconv.ParseFloat(fields[14], 64)
	return (user + system) / 100
}
