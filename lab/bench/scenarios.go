package bench

import (
	"math"
	"slices"
	"strconv"
	"time"

	"mayfly/lab/bench/load"
	"mayfly/lab/bench/report"
	"mayfly/lab/cluster/labapi"
)

const (
	mb = 1_000_000
	gb = 1000 * mb
)

// scenario is a workload, the cluster that it is meant for, and what happens to it.
type scenario struct {
	name, about string
	cluster     []string // flags of `mayfly up`
	plan        load.Plan
	stages      []stage
	duration    time.Duration // the default of --duration
	rivals      []string
	headline    []string // the figures to print last
	// gatewayCores, if set, holds the gateways to so many cores, and everything else to the others.
	gatewayCores int
}

// stage is a phase whose length may depend on --duration, and the faults that begin with it.
// A stage without a name is not measured.
type stage struct {
	load.Phase
	durations float64 // added to its Length
	faults    []fault
}

// fault is a lab fault that lasts for its stage, or is spread over it.
type fault struct {
	labapi.Fault
	share  float64 // if set, its victims are this share of the live instances
	leader bool    // if set, its victim is the catalog's leader
	spread bool
}

func steady(name string, durations float64, faults ...fault) stage {
	return stage{load.Phase{Name: name, Reads: 1, Writes: 1}, durations, faults}
}

func (s stage) at(reads, writes float64) stage {
	s.Reads = reads
	s.Writes = writes
	return s
}

func (s stage) by(clients int) stage {
	s.Clients = clients
	return s
}

func hit(role labapi.Role, action labapi.Action) labapi.Fault {
	return labapi.Fault{Role: role, Action: action}
}

func inStreams(counts ...int) (shapes []load.Shape) {
	for _, n := range counts {
		shapes = append(shapes, load.Shape{Name: "x" + strconv.Itoa(n), Streams: n})
	}
	return shapes
}

// peak is the target load at one twenty-fifth. Its mix gives the two smaller classes about the
// samples for a p99 in the time that the largest needs to be read 30 times.
func peak(name, about string, change func(*scenario)) scenario {
	s := scenario{
		name: name, about: about,
		cluster: []string{"--profile=aws", "--gateway-cache=0", "--max-instances=200", "--instance-memory=256MiB"},
		plan: load.Plan{
			Mix:    []load.Class{{Size: 10 * mb, Share: 15}, {Size: 100 * mb, Share: 55}, {Size: 2 * gb, Share: 30}},
			Shapes: inStreams(1, 10), ReadRate: 1 * gb, WriteRate: 240 * mb, Hot: 10 * gb, Zipf: 1,
		},
		stages:   []stage{steady("peak", 1)},
		duration: time.Minute,
		rivals:   []string{directName},
		headline: []string{"from_memory_pct", "gateways_from_memory_pct", "billed_gb_s_per_gb", "time_usd_per_tb", "calls_usd_per_tb"},
	}
	change(&s)
	return s
}

func (s *scenario) only(size int64) { s.plan.Mix = []load.Class{{Size: size, Share: 1}} }

// alone makes it a study of Mayfly by itself, with many small reads so that each second has a tail.
func (s *scenario) alone(headline ...string) {
	s.only(10 * mb)
	s.plan.Shapes, s.rivals, s.headline = inStreams(1), nil, append(headline, "from_memory_pct", "gateways_from_memory_pct")
}

func scenarios() []scenario {
	return slices.Concat(peakScenarios(), shapeScenarios(), failureScenarios(), softwareScenarios())
}

func peakScenarios() []scenario {
	through := func(name string, f fault) []stage { return []stage{steady(report.Calm, 1), steady(name, 1, f)} }
	return []scenario{
		peak("peak", "smooth traffic on a grown fleet: 1 GB/s read and 0.24 GB/s written, 10 MB to 2 GB", func(*scenario) {}),
		peak("peak-storm", "peak while 8 % of the instances are killed", func(s *scenario) {
			s.stages = through("storm", fault{Fault: hit(labapi.RoleInstance, labapi.Kill), share: 0.08, spread: true})
		}),
		peak("leader-killed", "peak once the catalog's leader is killed", func(s *scenario) {
			s.stages = through("killed", fault{Fault: hit(labapi.RoleCatalog, labapi.Kill), leader: true})
		}),
		peak("cold", "objects that are only in the bucket, each read once", func(s *scenario) {
			s.plan.Mix = []load.Class{{Size: 10 * mb, Share: 70}, {Size: 100 * mb, Share: 30}}
			s.onlyInTheBucket()
		}),
		peak("cold-ranges", "the same for 10 to 64 MB, read as the AWS CLI does and in ten ranges", func(s *scenario) {
			s.plan.Mix = []load.Class{{Size: 10 * mb, Share: 25}, {Size: 30 * mb, Share: 35}, {Size: 64 * mb, Share: 40}}
			s.plan.Shapes = append(inStreams(10), load.AsTheCLI())
			s.onlyInTheBucket()
		}),
		peak("cold-long", "one client reads 2 GB from the bucket: in one stream, in ten, and as the AWS CLI does", func(s *scenario) {
			s.only(2 * gb)
			s.cluster = append(s.cluster, "--gateways=4", "--max-instances=0")
			spread := load.AsTheCLI()
			spread.Name = "spread"
			spread.Spread = true
			s.plan.Shapes = append(s.plan.Shapes, load.AsTheCLI(), spread)
			s.plan.Hot = 2 * gb
			s.plan.WriteRate = 0
			s.plan.PartSize = load.CLIPart
			s.stages, s.headline = []stage{steady("cold", 1).by(1)}, []string{"moved_per_byte_read", "gateway_peak_mb"}
		}),
		peak("overflow", "the simulated peak in parts and ranges, with a working set twice the fleet's memory", func(s *scenario) {
			s.cluster = append(s.cluster, "--instance-memory=96MiB") // room for 9 GB of objects
			s.plan.PartSize, s.plan.Shapes = load.CLIPart, []load.Shape{load.AsTheCLI()}
			s.plan.Hot = 18 * gb
			s.plan.Lag = 8 * time.Second
		}),
	}
}

// onlyInTheBucket has each object read once, after memory has lost all of them.
func (s *scenario) onlyInTheBucket() {
	s.plan.Once = true
	s.plan.ReadRate = 250 * mb
	s.plan.WriteRate = 0
	// The gateways go too, or they would rebuild what the instances held.
	forget := stage{Phase: load.Phase{Length: 20 * time.Second}, faults: []fault{
		{Fault: labapi.Fault{Role: labapi.RoleGateway, Action: labapi.Kill, Count: labapi.All, ForS: 1}},
		{Fault: labapi.Fault{Role: labapi.RoleInstance, Action: labapi.Kill, Count: labapi.All}},
	}}
	s.stages = []stage{forget, steady("cold", 1)}
}

func shapeScenarios() []scenario {
	reading := func(s *scenario, size int64, rate float64, hot int64, shape load.Shape) {
		s.only(size)
		s.plan.ReadRate = rate
		s.plan.WriteRate = 0
		s.plan.Hot = hot
		s.plan.Shapes = []load.Shape{shape}
		s.stages, s.headline = []stage{steady("steady", 1)}, append(s.headline, "moved_per_byte_read")
	}
	return []scenario{
		peak("regions", "as samtools: an open-ended range, abandoned after 250 kB", func(s *scenario) {
			reading(s, 1*gb, 12.5*mb, 4*gb, load.Shape{Name: report.Region, Region: 250_000})
		}),
		peak("slow-readers", "100 readers at a time, each taking 5 MB/s", func(s *scenario) {
			reading(s, 50*mb, 500*mb, 5*gb, load.Shape{Name: "slow", Pace: 5 * mb})
		}),
	}
}

func failureScenarios() []scenario {
	return []scenario{
		peak("storm", "after a lull, a fifth of 2,000 instances vanish as traffic returns", func(s *scenario) {
			s.alone("instances_killed", "bucket_throttled_pct", "degraded_until_s")
			s.cluster = append(s.cluster, "--min-instances=2000", "--max-instances=2000", "--instance-memory=64MiB", "--shared-prefix-limit")
			s.plan.Hot = 20 * gb
			s.plan.Zipf = 0.5
			s.plan.ReadRate = 500 * mb
			s.plan.WriteRate = 120 * mb
			storm := fault{Fault: hit(labapi.RoleInstance, labapi.Kill), share: 0.2, spread: true}
			s.stages = []stage{steady(report.Calm, 0.5), steady("", 0.3).at(0, 0), steady("storm", 1, storm), steady("after", 1)}
		}),
		peak("zombies", "instances pause, are cut off and duplicated, and return to keys that were overwritten", func(s *scenario) {
			s.alone("fenced_copies")
			s.plan.Retire = load.Overwrite
			s.plan.Hot = 2 * gb
			on := func(action labapi.Action) fault { return fault{Fault: hit(labapi.RoleInstance, action), share: 0.05} }
			s.stages = []stage{
				steady(report.Calm, 0.5), steady("silent", 0.5, on(labapi.Pause), on(labapi.Cut), on(labapi.Duplicate)), steady("revived", 0.5),
			}
		}),
		peak("backlog", "writers offer ten times the 200 MB/s that the bucket takes", func(s *scenario) {
			s.alone("written_gb_s", "gateway_peak_mb")
			s.plan.WriteRate = 200 * mb
			s.plan.Hot = 4 * gb
			slow := fault{Fault: labapi.Fault{Role: labapi.RoleBacking, Action: labapi.Throttle, TotalMBPerS: 200}}
			s.stages = []stage{steady(report.Calm, 0.5).at(1, 0.5), steady("backlog", 1, slow).at(1, 10), steady("after", 0.5).at(1, 0.5)}
		}),
		peak("day", "a compressed day: the load rises and falls, and the hot set keeps moving", func(s *scenario) {
			s.alone("billed_gb_s_per_gb", "instances")
			s.cluster = append(s.cluster, "--time-scale=120", "--instance-memory=64MiB")
			s.plan.WriteRate = 120 * mb
			s.plan.HotFor = 15 * time.Second
			s.plan.Retire = load.Leave
			s.plan.Hot = 2 * gb
			s.duration = 4 * time.Minute
			s.stages = nil
			for hour := range 24 {
				level := 0.05 + 0.95*math.Pow(math.Sin(math.Pi*float64(hour)/24), 2)
				s.stages = append(s.stages, steady("day", 1.0/24).at(level, level))
			}
			s.stages = append(s.stages, steady("idle", 0.4).at(0, 0))
		}),
	}
}

func softwareScenarios() []scenario {
	flatOut := func(s *scenario, size int64, rivals ...string) {
		s.only(size)
		s.plan.Shapes, s.plan.WriteRate, s.plan.Hot = inStreams(1), 0, 4*gb
		s.rivals = rivals
		s.duration = 15 * time.Second
		s.cluster = []string{
			"--profile=brief", "--min-instances=64", "--max-instances=64", "--instance-memory=256MiB",
			"--gateway-flag=--network-gbit=1000", // the rivals have all of loopback too
		}
		s.headline = []string{"read_gb_s", "from_memory_pct", "moved_per_byte_read", "cpu_s_per_gb.gateway", "cpu_s_per_gb.instance", "cpu_s_per_gb.client"}
	}
	return []scenario{
		peak("relay", "hot reads flat out, by 32 clients and by one, against a bare two-hop relay", func(s *scenario) {
			flatOut(s, 100*mb, "relay", "splice")
			s.cluster = append(s.cluster, "--gateway-cache=0")
			s.plan.Zipf = 0
			s.stages = []stage{steady("many", 1).by(32), steady("", 0.1).by(1), steady("one", 1).by(1)}
		}),
		peak("lookups", "200 HEADs a second on a gateway of two cores: idle, then while 32 clients download flat out, and then while 48 upload", func(s *scenario) {
			flatOut(s, 100*mb)
			s.cluster = append(s.cluster, "--profile=aws", "--gateways=1", "--gateway-cache=0")
			s.gatewayCores = 2
			s.plan.Zipf = 0
			s.plan.Hot = 2 * gb
			s.plan.Lookups = 200
			s.plan.WriteRate = s.plan.ReadRate
			s.stages = []stage{
				steady(report.Calm, 1).at(0, 0), steady("full", 1).at(1, 0).by(32),
				steady("", 0.3).at(0, 0), steady("rush", 1).at(0, 1).by(48),
			}
		}),
		peak("nginx", "skewed reads flat out, with the default gateway cache, against nginx", func(s *scenario) {
			flatOut(s, 10*mb, "nginx")
			// nginx first trims its cache after 10 s.
			s.duration, s.stages = 30*time.Second, []stage{steady("", 0.3).by(32), steady("many", 1).by(32)}
		}),
	}
}
