package status

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"mayfly/internal/admin/health"
	"mayfly/internal/admin/utilisation"
	"mayfly/internal/base/sleep"
	"mayfly/internal/base/version"
	"mayfly/internal/cluster/membership"
	"mayfly/internal/cluster/rpc"
	"mayfly/internal/fleet/pool"
)

const (
	askReport     rpc.Method[struct{}, Report] = "Status"
	reportTimeout                              = time.Second
)

// Cluster is the whole store over the last few seconds.
type Cluster struct {
	// Problems has the gravest first.
	Problems []health.Problem `json:"problems"`
	Gateways []Gateway        `json:"gateways"`
	// GatewaysWanted is how many the load calls for, with slack.
	GatewaysWanted int     `json:"gateways_wanted"`
	Traffic        Traffic `json:"traffic"`
	Fleet          Fleet   `json:"fleet"`
	Catalog        Catalog `json:"catalog"`
	// MembersWithoutBucket names the catalog members that cannot use the bucket.
	MembersWithoutBucket []string `json:"members_without_bucket,omitempty"`
	// DollarsPerHour is the functions' bill at list prices: not the gateways' or the bucket's.
	DollarsPerHour float64 `json:"dollars_per_hour"`
	// CrossingDollarsPerHour is the bill for Traffic.CrossingRate.
	CrossingDollarsPerHour float64 `json:"crossing_dollars_per_hour"`
}

// Catalog is the worst that any gateway sees of the catalog.
type Catalog struct {
	Members int `json:"members"`
	Silent  int `json:"silent_members"`
	// Fullness is 1 when new objects are refused.
	Fullness float64 `json:"fullness"`
}

// Gateway is one gateway's row.
type Gateway struct {
	Name      string  `json:"name"`
	Zone      string  `json:"zone,omitempty"`
	State     string  `json:"state"` // ready, not ready, no bucket, slow, draining or unreachable
	Version   string  `json:"version"`
	Shards    int     `json:"shards"`
	Memory    int64   `json:"memory_bytes"`
	ReadRate  float64 `json:"read_bytes_per_second"`
	WriteRate float64 `json:"write_bytes_per_second"`
	// Utilisation is the greatest of the shares InUse.
	Utilisation float64            `json:"utilisation"`
	InUse       utilisation.Shares `json:"in_use"`
}

// Traffic is what clients see. A request counts when it ends.
type Traffic struct {
	ReadRate    float64 `json:"read_bytes_per_second"`
	WriteRate   float64 `json:"write_bytes_per_second"`
	RequestRate float64 `json:"requests_per_second"`
	FailureRate float64 `json:"failures_per_second"`
	// CrossingRate is the part of reads and writes that is for agents in another zone than their gateway.
	CrossingRate float64 `json:"crossing_bytes_per_second"`
	// Reads is the number of samples behind ReadP99, the wait for the last byte.
	Reads   int64 `json:"reads"`
	ReadP99 int64 `json:"read_p99_ms"`
	// MemoryShare is nil when nothing was read.
	MemoryShare       *float64 `json:"memory_share"`
	WriteBacklog      int64    `json:"write_backlog_bytes"`
	WriteBacklogLimit int64    `json:"write_backlog_limit_bytes"`
}

// Fleet is the memory tier, summed over the shards whose owners answered.
type Fleet struct {
	MaxInstances    int        `json:"max_instances"`
	Zones           []string   `json:"zones,omitempty"`
	Shards          int        `json:"shards"`
	Slots           int        `json:"slots"`
	Starting        int        `json:"starting"`
	Capacity        int64      `json:"capacity_bytes"`
	ChunkBytes      int64      `json:"chunk_bytes"`
	ObjectBytes     int64      `json:"object_bytes"`
	PinnedBytes     int64      `json:"pinned_bytes"`
	Stripes         int        `json:"stripes"`
	Degraded        int        `json:"degraded_stripes"`
	RecoveryBacklog int        `json:"recovery_backlog"`
	Lost            int64      `json:"instances_lost"`
	Fenced          int64      `json:"copies_fenced"`
	Instances       []Instance `json:"instances"`
}

// Instance is one cell of the fleet's map.
type Instance struct {
	Slot    int    `json:"slot"`
	Boot    uint32 `json:"boot"` // enough of it to notice a replacement
	State   string `json:"state"`
	Age     int    `json:"age_group"`
	Percent int64  `json:"percent_full"`
}

// Survey asks every gateway for its report.
type Survey struct {
	monitor *Monitor
	roster  *membership.Roster
	client  *rpc.Client
}

// NewSurvey returns a Survey, and makes server answer the surveys of other gateways.
func NewSurvey(m *Monitor, r *membership.Roster, server *rpc.Server, client *rpc.Client) *Survey {
	s := &Survey{m, r, client}
	askReport.Handle(server, s.local)
	askPast.Handle(server, s.localPast)
	return s
}

func (s *Survey) local(context.Context, *struct{}) (*Report, error) {
	report := s.monitor.report()
	report.Version = version.String()
	return &report, nil
}

const watchPeriod = 5 * time.Second

// Watch has the first gateway take surveys until ctx ends, so that what they find reaches its log and its metrics.
func (s *Survey) Watch(ctx context.Context) error {
	for sleep.For(ctx, watchPeriod) {
		var found Cluster
		if s.roster.First() {
			found = s.Take(ctx)
		}
		s.monitor.noteSurvey(found.Problems)
	}
	return nil
}

// Take asks every gateway for its state. One that does not answer is shown as unreachable.
func (s *Survey) Take(ctx context.Context) Cluster {
	return merge(AskAll(ctx, s.roster, s.client, reportTimeout, askReport, &struct{}{}, s.local))
}

// AskAll puts a question to every gateway, and to this one by calling local. The answer of one that fails, or is too late, is nil.
func AskAll[Q, A any](ctx context.Context, roster *membership.Roster, client *rpc.Client, limit time.Duration,
	method rpc.Method[Q, A], question *Q, local func(context.Context, *Q) (*A, error),
) ([]membership.Gateway, []*A) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	self := roster.Self()
	members := roster.Members()
	if !slices.ContainsFunc(members, func(m membership.Gateway) bool { return m.Name == self.Name }) {
		members = append([]membership.Gateway{self}, members...)
	}
	answers := make([]*A, len(members))
	var asking sync.WaitGroup
	for i, member := range members {
		if member.Name == self.Name {
			answers[i], _ = local(ctx, question)
		} else {
			asking.Go(func() { answers[i], _ = method.Call(ctx, client, member.Peer, question) })
		}
	}
	asking.Wait()
	return members, answers
}

// merge takes a nil report for a gateway that did not answer.
func merge(members []membership.Gateway, reports []*Report) Cluster {
	c := Cluster{Problems: []health.Problem{}, Fleet: Fleet{Instances: []Instance{}}}
	var rates Activity
	var first *Report
	var waits *hdrhistogram.Histogram
	shards := map[int]pool.Snapshot{} // in a handover, two gateways may report one
	for i, r := range reports {
		c.Gateways = append(c.Gateways, gatewayRow(members[i], r))
		if r == nil {
			c.Problems = health.Merge(c.Problems, members[i].Name, health.Unanswered())
			continue
		}
		c.Problems = health.Merge(c.Problems, members[i].Name, r.Problems)
		first = cmp.Or(first, r)
		c.Problems = health.Merge(c.Problems, members[i].Name, health.Compare(first.Vitals.Observed, r.Vitals.Observed))
		c.addObservations(r.Vitals.Observed)
		rates.add(r.Recent, r.perSecond())
		if waits == nil {
			waits = hdrhistogram.Import(r.ReadWaits)
		} else {
			waits.Merge(hdrhistogram.Import(r.ReadWaits))
		}
		c.Traffic.WriteBacklog += r.Vitals.Tier.Backlog.HeldBytes
		c.Traffic.WriteBacklogLimit += r.Vitals.Tier.Backlog.WindowBytes
		c.Fleet.Fenced += r.Vitals.Links.Fenced
		for _, shard := range r.Vitals.Shards {
			shards[shard.Shard] = shard
		}
	}
	for _, shard := range shards {
		c.Fleet.add(shard)
	}
	slices.SortFunc(c.Fleet.Instances, func(a, b Instance) int { return cmp.Compare(a.Slot, b.Slot) })
	c.Traffic.set(rates, waits)
	c.CrossingDollarsPerHour = health.CrossingCost(rates.Crossing)
	c.GatewaysWanted = gatewaysWanted(c.Gateways, len(c.Fleet.Zones))
	c.DollarsPerHour = rates.dollarsPerHour()
	return c
}

func (c *Cluster) addObservations(o health.Observations) {
	c.Fleet.MaxInstances = o.Functions.MaxInstances
	c.Fleet.Zones = o.Zones.All
	c.Catalog.Members = max(c.Catalog.Members, len(o.Catalog.Silence))
	c.Catalog.Silent = max(c.Catalog.Silent, len(o.Catalog.Silent()))
	c.Catalog.Fullness = max(c.Catalog.Fullness, o.Catalog.Fullness)
	names := append(c.MembersWithoutBucket, o.Catalog.WithoutBucket...)
	slices.Sort(names)
	c.MembersWithoutBucket = slices.Compact(names)
}

// gatewaysWanted gives every zone what the busiest needs, because autoscalers keep the zones even.
func gatewaysWanted(rows []Gateway, zones int) int {
	var busiest float64
	totals := map[string]float64{}
	for _, row := range rows {
		totals[row.Zone] += row.Utilisation
		busiest = max(busiest, totals[row.Zone])
	}
	return max(1, zones) * utilisation.Wanted(busiest)
}

func (r *Report) perSecond() float64 { return 1 / max(r.Recent.Seconds, samplePeriod.Seconds()) }

func gatewayRow(member membership.Gateway, r *Report) Gateway {
	if r == nil {
		return Gateway{Name: member.Name, Zone: member.Zone, State: "unreachable"}
	}
	row := Gateway{
		Name: member.Name, Zone: member.Zone, State: "ready", Version: r.Version, Shards: len(r.Vitals.Shards), Memory: r.Memory,
		ReadRate: r.Recent.BytesOut * r.perSecond(), WriteRate: r.Recent.BytesIn * r.perSecond(),
		Utilisation: r.Vitals.InUse.Utilisation(), InUse: r.Vitals.InUse,
	}
	switch {
	case member.Draining:
		row.State = "draining"
	case member.Slow:
		row.State = "slow"
	case r.Vitals.Observed.BucketError != "":
		row.State = "no bucket"
	case !r.Vitals.Ready:
		row.State = "not ready"
	}
	return row
}

func (t *Traffic) set(rates Activity, waits *hdrhistogram.Histogram) {
	t.ReadRate = rates.BytesOut
	t.WriteRate = rates.BytesIn
	t.CrossingRate = rates.Crossing
	t.RequestRate = rates.Requests
	t.FailureRate = rates.Failures
	if waits != nil {
		t.Reads = waits.TotalCount()
		t.ReadP99 = waits.ValueAtQuantile(99)
	}
	if served := rates.FromMemory + rates.FromBucket; served > 0 {
		t.MemoryShare = new(rates.FromMemory / served)
	}
}

func (f *Fleet) add(s pool.Snapshot) {
	f.Shards++
	f.Slots += s.Slots
	f.Starting += s.Starting
	f.Capacity += s.Capacity
	f.ChunkBytes += s.Bytes
	f.ObjectBytes += s.ObjectBytes
	f.PinnedBytes += s.PinnedBytes
	f.Stripes += s.Stripes
	f.Degraded += s.Degraded
	f.RecoveryBacklog += s.Backlog
	f.Lost += s.Counters.Lost
	for _, in := range s.Instances {
		f.Instances = append(f.Instances, Instance{
			Slot: int(in.Instance.Slot), Boot: uint32(in.Instance.Boot), State: in.State, Age: in.Group,
			Percent: 100 * in.Bytes / max(1, in.Capacity),
		})
	}
}
