package status

import (
	"maps"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"mayfly/internal/admin/health"
	"mayfly/internal/admin/utilisation"
	"mayfly/internal/datapath"
	"mayfly/internal/datapath/reading"
	"mayfly/internal/datapath/trace"
	"mayfly/internal/fleet/link"
	"mayfly/internal/fleet/pool"
	"mayfly/internal/metadata/gc"
	"mayfly/internal/s3api"
)

type requestMetrics struct {
	requests, failures, bytes, readWaits *prometheus.CounterVec
	seconds, readSeconds                 *prometheus.HistogramVec
}

func newRequestMetrics(registry prometheus.Registerer) *requestMetrics {
	counter := func(name, help string, labels ...string) *prometheus.CounterVec {
		return promauto.With(registry).NewCounterVec(prometheus.CounterOpts{Name: "mayfly_" + name, Help: help}, labels)
	}
	histogram := func(name, help string, labels ...string) *prometheus.HistogramVec {
		options := prometheus.HistogramOpts{Name: "mayfly_" + name, Help: help, Buckets: prometheus.ExponentialBuckets(0.002, 2, 16)}
		return promauto.With(registry).NewHistogramVec(options, labels)
	}
	m := &requestMetrics{
		requests:    counter("s3_requests_total", "S3 requests answered.", "operation", "status"),
		failures:    counter("s3_failures_total", "S3 requests that failed through the store's fault, in mid-body too.", "operation"),
		bytes:       counter("s3_bytes_total", "Body bytes from and to S3 clients.", "direction"),
		readWaits:   counter("read_wait_seconds_total", "Time that successful GETs stood still, by what they waited for.", "phase"),
		seconds:     histogram("s3_request_seconds", "Time to answer an S3 request.", "operation"),
		readSeconds: histogram("read_seconds", "Wait for the last byte of a successful GET.", "size"),
	}
	// A series that is born at 1 shows no increase, so no alert would fire.
	m.failures.WithLabelValues("GetObject")
	m.failures.WithLabelValues("ResumeRead")
	m.failures.WithLabelValues("PutObject")
	return m
}

func (m *requestMetrics) observe(s s3api.Served) {
	m.requests.WithLabelValues(s.Operation, strconv.Itoa(s.Status)).Inc()
	m.seconds.WithLabelValues(s.Operation).Observe(s.Duration.Seconds())
	m.bytes.WithLabelValues("in").Add(float64(s.BytesIn))
	m.bytes.WithLabelValues("out").Add(float64(s.BytesOut))
	if failed(s) {
		m.failures.WithLabelValues(s.Operation).Inc()
	} else if isRead(s) {
		m.readSeconds.WithLabelValues(sizeClass(s.BytesOut)).Observe(s.Duration.Seconds())
		for phase, waited := range s.Waits {
			m.readWaits.WithLabelValues(trace.Phase(phase).String()).Add(waited.Seconds())
		}
	}
}

func sizeClass(bytes int64) string {
	switch {
	case bytes < 1e6:
		return "under_1MB"
	case bytes < 32e6:
		return "under_32MB"
	case bytes < 320e6:
		return "under_320MB"
	}
	return "larger"
}

// problemCollector has a series for each kind of problem, found or not.
type problemCollector func() []health.Problem

func (problemCollector) Describe(chan<- *prometheus.Desc) {}

func (problems problemCollector) Collect(out chan<- prometheus.Metric) {
	found := problems()
	for _, kind := range health.Watched() {
		emitter{out: out}.with("problem", string(kind)).gauge("problem", "1 while this gateway finds the problem. `mayfly status` says what to do.", oneIf(health.Has(found, kind)))
	}
}

// vitalsCollector turns a fresh Vitals into metrics at each scrape.
type vitalsCollector func() Vitals

func (vitalsCollector) Describe(chan<- *prometheus.Desc) {} // its series come and go with shards

func (vitals vitalsCollector) Collect(out chan<- prometheus.Metric) {
	v := vitals()
	e := emitter{out: out}
	e.gauge("ready", "1 while this gateway should get requests.", oneIf(v.Ready))
	e.gauge("catalog_fullness", "How full the catalog is. At 1 new objects are refused.", v.Observed.Catalog.Fullness)
	e.utilisation(v.InUse)
	e.tier(v.Tier)
	e.links(v.Links)
	e.garbage(v.Garbage)
	e.gauge("history_at_risk", "1 while the bucket has lost an object of the log or a checkpoint, and that is not repaired.", oneIf(v.History.AtRisk))
	e.counter("history_repairs_total", "Checkpoints written because the bucket had lost such an object.", float64(v.History.Repairs))
	e.counter("instance_awake_seconds_total", "Time that the invocations ran. Times the size of an instance, it estimates the bill.", v.Links.Awake.Seconds())
	for _, shard := range v.Shards {
		e.with("shard", strconv.Itoa(shard.Shard)).shard(shard)
	}
}

func (e emitter) utilisation(s utilisation.Shares) {
	e.gauge("utilisation", "Share in use of this gateway's scarcest resource, over the last 15 s. Scale the gateways on it.", s.Utilisation())
	for resource, share := range map[string]float64{"processor": s.Processor, "network": s.Network, "memory": s.Memory} {
		e.with("resource", resource).gauge("resource_utilisation", "The same for each resource. Memory's is the share of the time in which a request waited for it.", share)
	}
}

func (e emitter) tier(t datapath.Stats) {
	e.gauge("write_backlog_bytes", "Bytes accepted from writers and not yet in the bucket.", float64(t.Backlog.HeldBytes))
	e.gauge("write_backlog_limit_bytes", "The backlog at which writers are made to wait.", float64(t.Backlog.WindowBytes))
	e.gauge("writers_waiting", "Writes waiting for room in the backlog.", float64(t.Backlog.Waiting))
	e.counter("refused_writes_total", "Writes answered SlowDown.", float64(t.RefusedWrites))
	e.gauge("read_streams", "Reads under way.", float64(t.Streams))
	e.gauge("slow_reads", "Those of them whose clients are not keeping up.", float64(t.SlowStreams))
	e.gauge("read_buffer_bytes", "Bytes held for those reads.", float64(t.ReadBuffers))
	e.gauge("scratch_bytes", "Bytes on the scratch disk for slow clients.", float64(t.Spool.UsedBytes))
	e.counter("scratch_failures_total", "Times that the scratch disk was full or failed.", float64(t.Spool.Failures))
	e.gauge("cache_bytes", "Object bytes kept between requests.", float64(t.CachedBytes))
	e.gauge("cache_tail_bytes", "Those of them that are other zones' new tails, kept in place of a copy in instances.", float64(t.TailBytes))
	e.gauge("young_bytes", "New object bytes on their way to instances.", float64(t.YoungBytes))
	e.counter("left_to_recovery_stripes_total", "New stripes that found no room or no time to reach instances, and are loaded from the bucket instead.", float64(t.LeftToRecovery))
	for source, n := range map[string]int64{"memory": t.MemoryBytes, "bucket": t.BucketBytes} {
		e.with("source", source).counter("fetched_bytes_total", "Object bytes fetched for readers.", float64(n))
	}
	e.counter("shared_bytes_total", "Object bytes taken from other gateways, in place of a fetch.", float64(t.PeerBytes))
	e.counter("bypassed_bytes_total", "Object bytes fetched here because the gateway that should have sent them had a full link.", float64(t.BypassedBytes))
	for miss, n := range t.MissedBytes {
		e.with("reason", reading.Miss(miss).String()).counter("missed_bytes_total", "Fetched bytes that came from the bucket, by why.", float64(n))
	}
	for event, n := range map[string]int64{"decoded": t.Decoded, "corrupt": t.Corrupt, "late": t.Late} {
		e.with("event", event).counter("fetch_events_total", "Fetches that needed parity, met a bad checksum, or raced the bucket.", float64(n))
	}
}

func (e emitter) links(l link.Stats) {
	e.gauge("instance_sockets", "Sockets from instances.", float64(l.Sockets))
	e.counter("refused_sockets_total", "Sockets that failed to prove that they were an instance's.", float64(l.Refused))
	e.counter("invocations_total", "Function invocations made.", float64(l.Invocations))
	e.counter("busy_invocations_total", "Invocations that found the instance already awake.", float64(l.Busy))
	e.counter("limited_invocations_total", "Invocations that a rate limit of the platform refused.", float64(l.Limited))
	e.counter("fenced_copies_total", "Wrong copies found or dismissed: duplicates and revived instances, but not the successors of dead ones.", float64(l.Fenced))
}

func (e emitter) garbage(g gc.Stats) {
	for kind, n := range map[string]int64{
		"released_segment": g.ReleasedSegments, "orphan_segment": g.OrphanSegments, "expired_object": g.ExpiredObjects, "old_upload": g.AbortedUploads,
	} {
		e.with("kind", kind).counter("collected_total", "What garbage collection and lifecycle rules removed.", float64(n))
	}
	e.counter("collection_failures_total", "Passes of the collector that did not finish.", float64(g.FailedPasses))
	e.gauge("sweep_held_segments", "Unreferenced segments that the last sweep refused to delete, because they were too many to believe.", float64(g.HeldSegments))
}

func (e emitter) shard(s pool.Snapshot) {
	e.gauge("instances", "Instances held.", float64(len(s.Instances)))
	e.gauge("instance_slots", "Most instances that may be held.", float64(s.Slots))
	e.gauge("memory_capacity_bytes", "Room for chunks in the instances held.", float64(s.Capacity))
	e.gauge("memory_chunk_bytes", "Chunks in memory, parity included.", float64(s.Bytes))
	e.gauge("memory_object_bytes", "Object bytes readable from memory.", float64(s.ObjectBytes))
	e.gauge("memory_pinned_bytes", "Chunks pinned by `mayfly warm`.", float64(s.PinnedBytes))
	e.gauge("degraded_stripes", "Hot stripes below full redundancy.", float64(s.Degraded))
	e.gauge("recovery_backlog", "Stripes and chunks waiting to be rebuilt.", float64(s.Backlog))
	e.gauge("platform_down", "1 while Invoke is failing.", oneIf(s.PlatformDown))
	c := s.Counters
	for event, n := range map[string]int64{"adopted": c.Adopted, "lost": c.Lost, "corrupt": c.Corrupt, "promoted": c.Promoted, "released": c.Released} {
		e.with("event", event).counter("instance_events_total", "What happened to instances.", float64(n))
	}
	for event, n := range map[string]int64{"hit": c.Hits, "missed": c.Misses, "unplaced": c.Unplaced, "evicted": c.Evicted, "expired": c.Expired} {
		e.with("event", event).counter("stripe_events_total", "What happened to stripes.", float64(n))
	}
	for outcome, n := range map[string]int64{"chunk_filled": c.Filled, "stripe_restored": c.Restored, "throttled": c.Throttled} {
		e.with("outcome", outcome).counter("recoveries_total", "Rebuilds of lost chunks.", float64(n))
	}
}

type emitter struct {
	out    chan<- prometheus.Metric
	labels prometheus.Labels
}

func (e emitter) with(name, value string) emitter {
	labels := prometheus.Labels{name: value}
	maps.Copy(labels, e.labels)
	return emitter{e.out, labels}
}

func (e emitter) gauge(name, help string, value float64) {
	e.emit(prometheus.GaugeValue, name, help, value)
}

func (e emitter) counter(name, help string, value float64) {
	e.emit(prometheus.CounterValue, name, help, value)
}

func (e emitter) emit(kind prometheus.ValueType, name, help string, value float64) {
	e.out <- prometheus.MustNewConstMetric(prometheus.NewDesc("mayfly_"+name, help, nil, e.labels), kind, value)
}

func oneIf(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
