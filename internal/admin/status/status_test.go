package status

import (
	"log/slog"
	"math"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"mayfly/internal/admin/health"
	"mayfly/internal/admin/utilisation"
	"mayfly/internal/cluster/membership"
	"mayfly/internal/datapath"
	"mayfly/internal/datapath/reading"
	"mayfly/internal/fleet/link"
	"mayfly/internal/fleet/pool"
	"mayfly/internal/s3api"
)

func newMonitor() *Monitor { return NewMonitor(nil, prometheus.NewRegistry()) }

func read(wait time.Duration) s3api.Served {
	return s3api.Served{Operation: "GetObject", Status: 200, BytesOut: 1e6, Duration: wait}
}

func TestReportsMergeIntoOneCluster(t *testing.T) {
	shard := pool.Snapshot{Shard: 3, Instances: []pool.InstanceState{{Bytes: 1, Capacity: 4}}}
	fast, slow := newMonitor(), newMonitor()
	for range 98 {
		fast.Observe(read(10 * time.Millisecond))
	}
	fast.sample(Vitals{
		Ready: true, Shards: []pool.Snapshot{shard}, Tier: datapath.Stats{ReadStats: reading.ReadStats{MemoryBytes: 300}},
		Links: link.Stats{Awake: 10 * time.Second}, InstanceMemory: 1 << 30,
	}, time.Second)
	slow.Observe(read(200 * time.Millisecond))
	slow.Observe(read(200 * time.Millisecond))
	slow.Observe(s3api.Served{Operation: "GetObject", Status: 404})
	slow.Observe(s3api.Served{Operation: "UploadPart", Status: 503, Abandoned: true})
	slow.Observe(s3api.Served{Operation: "GetObject", Status: 200, Broken: true})
	slow.sample(Vitals{Shards: []pool.Snapshot{shard}, Tier: datapath.Stats{ReadStats: reading.ReadStats{BucketBytes: 100}}}, time.Second)

	c := merge([]membership.Gateway{{Name: "a"}, {Name: "b"}, {Name: "c"}}, []*Report{new(fast.report()), new(slow.report()), nil})
	if got := c.Traffic; got.ReadRate != 100e6 || got.Reads != 100 || got.ReadP99 != 200 || got.FailureRate != 1 || *got.MemoryShare != 0.75 {
		t.Errorf("traffic: %+v", got)
	}
	if len(c.Fleet.Instances) != 1 || c.Fleet.Instances[0].Percent != 25 {
		t.Errorf("a shard in handover must count once: %+v", c.Fleet)
	}
	if math.Abs(c.DollarsPerHour-0.60) > 0.001 {
		t.Errorf("ten 1 GB instances awake cost $%f an hour", c.DollarsPerHour)
	}
	for i, want := range []string{"ready", "not ready", "unreachable"} {
		if c.Gateways[i].State != want {
			t.Errorf("gateway %d is %s; want %s", i, c.Gateways[i].State, want)
		}
	}
}

func TestTheGatewaysWantedFollowTheSumOfTheirUtilisations(t *testing.T) {
	reports := []*Report{nil} // one is unreachable
	for _, inUse := range []utilisation.Shares{{Processor: 0.9, Network: 0.4}, {Processor: 0.1, Network: 0.8}, {Memory: 0.5}} {
		m := newMonitor()
		m.sample(Vitals{InUse: inUse}, time.Second)
		reports = append(reports, new(m.report()))
	}
	c := merge(make([]membership.Gateway, len(reports)), reports)
	if c.Gateways[2].Utilisation != 0.8 || c.GatewaysWanted != 5 {
		t.Errorf("%d wanted for %+v", c.GatewaysWanted, c.Gateways)
	}
}

func TestThePastFallsOutOfTheWindow(t *testing.T) {
	m := newMonitor()
	m.Observe(read(time.Second))
	for range samplesKept + 1 {
		m.sample(Vitals{Tier: datapath.Stats{ReadStats: reading.ReadStats{MemoryBytes: 1e6}}}, time.Second)
	}
	if got := merge([]membership.Gateway{{}}, []*Report{new(m.report())}).Traffic; got != (Traffic{}) {
		t.Errorf("idle, yet %+v", got)
	}
}

func TestAProblemIsLoggedWhenItComesAndWhenItGoes(t *testing.T) {
	var log strings.Builder
	m, logger := newMonitor(), slog.New(slog.NewTextHandler(&log, nil))
	for _, bucketError := range []string{"", "cut", "still cut", "", ""} {
		before := m.currentProblems()
		m.sample(Vitals{Observed: health.Observations{BucketError: bucketError}, Shards: []pool.Snapshot{{Degraded: 1}}}, time.Second)
		logChanges(logger, before, m.currentProblems())
	}
	want := `^.*"problem found" problem=bucket-unreachable .*: cut" fix="Mend.*\n.*"problem gone" problem=bucket-unreachable\n$`
	if !regexp.MustCompile(want).MatchString(log.String()) {
		t.Errorf("the log says:\n%s", &log)
	}
}

func TestGatewaysWithDifferentMaxInstancesAreAProblem(t *testing.T) {
	var reports []*Report
	for _, instances := range []int{32, 32, 256} {
		m := newMonitor()
		m.sample(Vitals{Observed: health.Observations{Functions: health.Functions{MaxInstances: instances}}}, time.Second)
		reports = append(reports, new(m.report()))
	}
	problems := merge([]membership.Gateway{{Name: "a"}, {Name: "b"}, {Name: "c"}}, reports).Problems
	if len(problems) != 1 || problems[0].Kind != health.GatewaysDisagree || strings.Join(problems[0].Gateways, "") != "c" {
		t.Errorf("got %+v", problems)
	}
}
