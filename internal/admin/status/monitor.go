// Package status tells an operator what the store is doing: as Prometheus
// metrics for one gateway, and as one summary of the last few seconds for the
// whole cluster. It only observes; nothing in the store depends on it.
package status

import (
	"context"
	"net/http"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/prometheus/client_golang/prometheus"

	"mayfly/internal/admin/utilisation"
	"mayfly/internal/datapath"
	"mayfly/internal/fleet/link"
	"mayfly/internal/fleet/pool"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/metadata/gc"
	"mayfly/internal/s3api"
)

// These are round numbers that were not measured.
const (
	samplePeriod = time.Second
	samplesKept  = 5
)

// Vitals is what the parts of one gateway say of themselves at one moment.
type Vitals struct {
	Ready          bool
	NoBucket       bool // it cannot use the bucket, whether or not the others can
	InUse          utilisation.Shares
	Shards         []pool.Snapshot // those that it owns
	Tier           datapath.Stats
	Links          link.Stats
	Garbage        gc.Stats
	History        commitlog.Health
	InstanceMemory int64
}

// Totals are the counters that become rates.
type Totals struct {
	FromMemory, FromBucket float64 // bytes fetched
	Invocations            float64 // that ran
	GBSeconds              float64
}

func (v Vitals) totals() Totals {
	return Totals{
		FromMemory: float64(v.Tier.MemoryBytes), FromBucket: float64(v.Tier.BucketBytes),
		Invocations: float64(v.Links.Invocations - v.Links.Busy - v.Links.Limited),
		GBSeconds:   v.Links.Awake.Seconds() * float64(v.InstanceMemory) / (1 << 30),
	}
}

// Activity is what happened over some seconds.
type Activity struct {
	Seconds            float64
	Requests, Failures float64
	BytesIn, BytesOut  float64
	Totals
}

// Report is one gateway's part of the cluster's status.
type Report struct {
	Version   string
	Memory    int64
	Vitals    Vitals
	Recent    Activity
	ReadWaits *hdrhistogram.Snapshot // milliseconds to the last byte, over Recent
}

// Monitor watches one gateway.
type Monitor struct {
	vitals   func() Vitals
	requests *requestMetrics

	mu      sync.Mutex
	current Activity // since the last sample
	waits   *hdrhistogram.WindowedHistogram
	samples []Activity
	latest  Vitals
}

// NewMonitor registers the gateway's metrics.
func NewMonitor(vitals func() Vitals, registry prometheus.Registerer) *Monitor {
	registry.MustRegister(vitalsCollector(vitals))
	return &Monitor{
		vitals:   vitals,
		requests: newRequestMetrics(registry),
		waits:    hdrhistogram.NewWindowed(samplesKept+1, 1, time.Hour.Milliseconds(), 2),
	}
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
	if isRead(s) {
		_ = m.waits.Current.RecordValue(s.Duration.Milliseconds()) // fails only beyond an hour
	}
}

// failed is true if the store, not the client, was at fault.
func failed(s s3api.Served) bool {
	return s.Broken || s.Status >= 500 && s.Status != http.StatusNotImplemented
}

func isRead(s s3api.Served) bool { return s.IsRead() && s.Status/100 == 2 }

// Run samples the gateway until ctx ends.
func (m *Monitor) Run(ctx context.Context) error {
	ticker := time.NewTicker(samplePeriod)
	defer ticker.Stop()
	for last := time.Now(); ; {
		now := time.Now()
		m.sample(m.vitals(), now.Sub(last))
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
}

func (m *Monitor) report() Report {
	m.mu.Lock()
	defer m.mu.Unlock()
	r := Report{Memory: memoryInUse(), Vitals: m.latest, ReadWaits: m.waits.Merge().Export()}
	for _, sample := range m.samples {
		r.Recent.add(sample, 1)
	}
	return r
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
	a.Totals.add(b.Totals, weight)
}

// memoryInUse is the quantity that --memory-limit bounds.
func memoryInUse() int64 {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64() - samples[1].Value.Uint64())
}
