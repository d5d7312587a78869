// Package status tells an operator what the store is doing: as Prometheus
// metrics for one gateway, and as one summary of the last few seconds for the
// whole cluster. It only observes; nothing in the store depends on it.
package status

import (
	"context"
	"log/slog"
	"net/http"
	"runtime/metrics"
	"slices"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/prometheus/client_golang/prometheus"

	"mayfly/internal/admin/health"
	"mayfly/internal/admin/utilisation"
	"mayfly/internal/datapath"
	"mayfly/internal/datapath/reading"
	"mayfly/internal/fleet/link"
	"mayfly/internal/fleet/pool"
	"mayfly/internal/metadata/commitlog/upkeep"
	"mayfly/internal/metadata/gc"
	"mayfly/internal/s3api"
)

const (
	samplePeriod = time.Second
	samplesKept  = 5
)

// Vitals is what the parts of one gateway say of themselves at one moment.
type Vitals struct {
	Ready          bool
	Observed       health.Observations
	InUse          utilisation.Shares
	Shards         []pool.Snapshot // those that it owns
	Tier           datapath.Stats
	Links          link.Stats
	Garbage        gc.Stats
	History        upkeep.Health
	InstanceMemory int64
}

// Totals are the counters that become rates.
type Totals struct {
	FromMemory, FromBucket float64 // bytes fetched
	Invocations            float64 // that ran on Lambda
	GBSeconds              float64
}

func (v Vitals) totals() Totals {
	t := Totals{FromMemory: float64(v.Tier.MemoryBytes), FromBucket: float64(v.Tier.BucketBytes - v.Tier.MissedBytes[reading.Loaded])}
	if v.Observed.Functions.Hosts == nil {
		t.Invocations = float64(v.Links.Invocations - v.Links.Busy - v.Links.Limited)
		t.GBSeconds = v.Links.Awake.Seconds() * float64(v.InstanceMemory) / (1 << 30)
	}
	return t
}

// Activity is what happened over some seconds.
type Activity struct {
	Seconds            float64
	Requests, Failures float64
	BytesIn, BytesOut  float64
	Crossing           float64 // those of them that were for agents in other zones
	Totals
}

// Report is one gateway's part of the cluster's status.
type Report struct {
	Version   string
	Memory    int64
	Vitals    Vitals
	Problems  []health.Problem
	Recent    Activity
	ReadWaits *hdrhistogram.Snapshot // milliseconds to the last byte, over Recent
}

// Monitor watches one gateway.
type Monitor struct {
	vitals   func() Vitals
	requests *requestMetrics

	mu          sync.Mutex
	current     Activity // since the last sample
	waits       *hdrhistogram.WindowedHistogram
	samples     []Activity
	past        []moment
	latest      Vitals
	problems    []health.Problem // as of the last sample
	surveyed    []health.Problem // of the others, if this gateway watches them
	notReadyFor time.Duration
	foreignZone string // of the latest agent in another zone
}

// NewMonitor registers the gateway's metrics.
func NewMonitor(vitals func() Vitals, registry prometheus.Registerer) *Monitor {
	registry.MustRegister(vitalsCollector(vitals))
	m := &Monitor{
		vitals:   vitals,
		requests: newRequestMetrics(registry),
		waits:    hdrhistogram.NewWindowed(samplesKept+1, 1, time.Hour.Milliseconds(), 2),
	}
	registry.MustRegister(problemCollector(m.currentProblems))
	return m
}

// Observe counts an S3 request that has ended.
func (m *Monitor) Observe(s s3api.Served) {
	m.requests.observe(s)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.current.Requests++
	if failed(s) {
		m.current.Failures++
		return
	}
	m.current.BytesIn += float64(s.BytesIn)
	m.current.BytesOut += float64(s.BytesOut)
	m.countCrossing(s)
	if isRead(s) {
		_ = m.waits.Current.RecordValue(s.Duration.Milliseconds()) // fails only beyond an hour
	}
}

// countCrossing counts a request's bytes if its agent is in another zone. The caller holds m.mu.
func (m *Monitor) countCrossing(s s3api.Served) {
	zones := m.latest.Observed.Zones
	bytes := float64(s.BytesIn + s.BytesOut)
	switch {
	case zones.Own == "" || s.Zone == zones.Own || s.User == "":
	case s.Zone != "":
		m.current.Crossing += bytes
		m.foreignZone = s.Zone
	case s.AgentKey != "": // an agent that does not know its zone reads from all zones alike
		m.current.Crossing += bytes - bytes/float64(len(zones.All))
		m.foreignZone = "an unknown zone"
	}
}

// failed is true if the store, not the client, was at fault.
func failed(s s3api.Served) bool {
	return s.Broken || s.Status >= 500 && s.Status != http.StatusNotImplemented && !s.Abandoned
}

func isRead(s s3api.Served) bool { return s.IsRead() && s.Status/100 == 2 }

// Run samples the gateway until ctx ends, and logs each problem as it comes and goes.
func (m *Monitor) Run(ctx context.Context, logger *slog.Logger) error {
	ticker := time.NewTicker(samplePeriod)
	defer ticker.Stop()
	var logged []health.Problem
	for last := time.Now(); ; {
		now := time.Now()
		m.sample(m.vitals(), now.Sub(last))
		problems := m.currentProblems()
		logChanges(logger, logged, problems)
		logged = problems
		last = now
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return nil
		}
	}
}

func (m *Monitor) sample(v Vitals, elapsed time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.current.Seconds = elapsed.Seconds()
	m.current.Totals.add(v.totals(), 1)
	m.current.Totals.add(m.latest.totals(), -1)
	m.samples = append(m.samples[max(0, len(m.samples)+1-samplesKept):], m.current)
	m.current = Activity{}
	m.latest = v
	m.waits.Rotate()
	m.remember(time.Now())
	m.notReadyFor += elapsed
	if v.Observed.NotReady == "" {
		m.notReadyFor = 0
	}
	m.problems = health.Judge(m.observations())
}

// observations completes those that the gateway made.
func (m *Monitor) observations() health.Observations {
	o := m.latest.Observed
	o.NotReadyFor = m.notReadyFor
	o.HistoryAtRisk = m.latest.History.AtRisk
	o.SweepHeld = m.latest.Garbage.HeldSegments
	o.WithoutBytes = m.latest.Garbage.ObjectsWithoutBytes
	o.Zones.Foreign = m.foreignZone
	for _, sample := range m.samples {
		o.FailedRequests += int(sample.Failures)
		o.Zones.CrossingRate += sample.Crossing / (samplesKept * samplePeriod).Seconds()
	}
	for _, shard := range m.latest.Shards {
		o.DegradedStripes += shard.Degraded
	}
	return o
}

func (m *Monitor) currentProblems() []health.Problem {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Concat(m.problems, m.surveyed)
}

// noteSurvey keeps those of the cluster's problems that no gateway reports of itself.
func (m *Monitor) noteSurvey(problems []health.Problem) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.surveyed = slices.DeleteFunc(problems, func(p health.Problem) bool {
		return p.Kind != health.GatewayUnreachable && p.Kind != health.GatewaysDisagree
	})
}

// logChanges leaves out notices, which come and go all day.
func logChanges(logger *slog.Logger, before, now []health.Problem) {
	for _, p := range now {
		if p.Severity != health.Notice && !health.Has(before, p.Kind) {
			logger.Warn("problem found", "problem", p.Kind, "severity", p.Severity, "what", p.What, "fix", p.Fix)
		}
	}
	for _, p := range before {
		if p.Severity != health.Notice && !health.Has(now, p.Kind) {
			logger.Info("problem gone", "problem", p.Kind)
		}
	}
}

func (m *Monitor) report() Report {
	m.mu.Lock()
	defer m.mu.Unlock()
	return Report{Memory: memoryInUse(), Vitals: m.latest, Problems: m.problems, Recent: m.recent(), ReadWaits: m.waits.Merge().Export()}
}

// recent needs m.mu.
func (m *Monitor) recent() (sum Activity) {
	for _, sample := range m.samples {
		sum.add(sample, 1)
	}
	return sum
}

func (t *Totals) add(u Totals, weight float64) {
	t.FromMemory += weight * u.FromMemory
	t.FromBucket += weight * u.FromBucket
	t.Invocations += weight * u.Invocations
	t.GBSeconds += weight * u.GBSeconds
}

func (a *Activity) add(b Activity, weight float64) {
	a.Seconds += weight * b.Seconds
	a.Requests += weight * b.Requests
	a.Failures += weight * b.Failures
	a.BytesIn += weight * b.BytesIn
	a.BytesOut += weight * b.BytesOut
	a.Crossing += weight * b.Crossing
	a.Totals.add(b.Totals, weight)
}

// memoryInUse is the quantity that --memory-limit bounds.
func memoryInUse() int64 {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64() - samples[1].Value.Uint64())
}
