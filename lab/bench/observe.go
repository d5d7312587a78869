package bench

import (
	"context"
	"net/http"
	"os"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/procfs"

	"mayfly/lab/bench/report"
	"mayfly/lab/cluster/labapi"
)

const scrapeTimeout = 500 * time.Millisecond

// stats returns nil if there is no lab, or it did not answer.
func (s *site) stats(ctx context.Context) *labapi.Stats {
	ctx, cancel := context.WithTimeout(ctx, labTimeout)
	defer cancel()
	stats, err := s.api().Stats(ctx)
	if err != nil {
		return nil
	}
	return &stats
}

// addUsage adds to a snapshot what the kernel says of the cluster's processes.
func (s *site) addUsage(ctx context.Context, to *report.Snapshot) {
	ctx, cancel := context.WithTimeout(ctx, labTimeout)
	defer cancel()
	processes, _ := s.api().Processes(ctx) // without a lab, only the client is known
	cpu := map[string]float64{}
	for _, p := range append(processes, labapi.Process{Role: "client", PID: os.Getpid()}) {
		process, err := procfs.NewProc(p.PID)
		if err != nil {
			continue // it has just died
		}
		stat, _ := process.Stat()
		switch p.Role {
		case labapi.RoleInstance:
			cpu[string(p.Role)] += stat.CPUTime()
			continue
		case labapi.RoleScheduler: // dead instances' time passes to their parent
			cpu[string(labapi.RoleInstance)] += procfs.ProcStat{UTime: uint(stat.CUTime), STime: uint(stat.CSTime)}.CPUTime()
		case labapi.RoleGateway:
			status, _ := process.NewStatus()
			to.GatewayPeak = max(to.GatewayPeak, int64(status.VmHWM))
			moved, _ := process.IO()
			to.GatewaysSent += int64(moved.WChar)
		}
		s.used[p] = stat.CPUTime()
	}
	for p, seconds := range s.used {
		cpu[string(p.Role)] += seconds
	}
	to.CPU = cpu
}

// gateways returns nil unless every gateway's metrics could be read.
func (s *site) gateways(ctx context.Context) *report.Gateways {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	var sum report.Gateways
	for _, url := range s.Metrics {
		if s.scrape(ctx, url, &sum) != nil {
			return nil
		}
	}
	return &sum
}

func (s *site) scrape(ctx context.Context, url string, sum *report.Gateways) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := s.web.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	for _, metric := range families["mayfly_fetched_bytes_total"].GetMetric() {
		for _, label := range metric.GetLabel() {
			switch label.GetValue() {
			case "memory":
				sum.FromMemory += metric.GetCounter().GetValue()
			case "bucket":
				sum.FromBucket += metric.GetCounter().GetValue()
			}
		}
	}
	for _, metric := range families["mayfly_degraded_stripes"].GetMetric() {
		sum.Degraded += metric.GetGauge().GetValue()
	}
	for _, metric := range families["mayfly_fenced_copies_total"].GetMetric() {
		sum.Fenced += metric.GetCounter().GetValue()
	}
	for _, name := range []string{"mayfly_busy_invocations_total", "mayfly_limited_invocations_total"} {
		for _, metric := range families[name].GetMetric() {
			sum.Refused += metric.GetCounter().GetValue()
		}
	}
	return err
}
