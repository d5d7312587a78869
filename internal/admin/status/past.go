package status

// This file keeps the last hour of the dashboard's figures, so that the page opens with its charts full.

import (
	"context"
	"maps"
	"slices"
	"time"

	"mayfly/internal/cluster/rpc"
	"mayfly/internal/fleet/link"
)

const (
	askPast rpc.Method[struct{}, []moment] = "Past"

	// pastStep is what one report covers, so the steps leave out no request.
	pastStep  = samplesKept * samplePeriod
	pastSteps = int(time.Hour / pastStep)
)

// moment is what one gateway, or all, did in one step.
type moment struct {
	Step     int64 // counts from 1970
	Rates    Activity
	Reads    int64
	ReadP99  int64
	Backlog  int64
	Degraded int
}

// remember notes the first sample of each step. The caller holds m.mu.
func (m *Monitor) remember(now time.Time) {
	step := now.UnixMilli() / pastStep.Milliseconds()
	if len(m.past) > 0 && m.past[len(m.past)-1].Step == step {
		return
	}
	waits, recent := m.waits.Merge(), Report{Recent: m.recent()}
	then := moment{
		Step: step, Reads: waits.TotalCount(), ReadP99: waits.ValueAtQuantile(99),
		Backlog: m.latest.Tier.Backlog.HeldBytes, Degraded: m.observations().DegradedStripes,
	}
	then.Rates.add(recent.Recent, recent.perSecond())
	m.past = append(m.past[max(0, len(m.past)+1-pastSteps):], then)
}

func (s *Survey) localPast(context.Context, *struct{}) (*[]moment, error) {
	s.monitor.mu.Lock()
	defer s.monitor.mu.Unlock()
	return new(slices.Clone(s.monitor.past)), nil
}

// Point is the cluster at an earlier time. It has those fields of a Cluster that the dashboard draws.
type Point struct {
	Time time.Time `json:"time"`
	// Traffic has the highest p99 of any gateway.
	Traffic        Traffic `json:"traffic"`
	DollarsPerHour float64 `json:"dollars_per_hour"`
	Fleet          struct {
		Degraded int `json:"degraded_stripes"`
	} `json:"fleet"`
}

// Past returns the last hour, as far as the gateways that run now remember it.
func (s *Survey) Past(ctx context.Context) []Point {
	_, answers := AskAll(ctx, s.roster, s.client, reportTimeout, askPast, &struct{}{}, s.localPast)
	sums := map[int64]moment{}
	for _, past := range slices.DeleteFunc(answers, func(past *[]moment) bool { return past == nil }) {
		for _, then := range *past {
			sum := sums[then.Step]
			sum.Rates.add(then.Rates, 1)
			sum.Reads += then.Reads
			sum.ReadP99 = max(sum.ReadP99, then.ReadP99)
			sum.Backlog += then.Backlog
			sum.Degraded += then.Degraded
			sums[then.Step] = sum
		}
	}
	points := []Point{}
	for _, step := range slices.Sorted(maps.Keys(sums)) {
		sum := sums[step]
		p := Point{Time: time.UnixMilli(step * pastStep.Milliseconds()).UTC(), DollarsPerHour: sum.Rates.dollarsPerHour()}
		p.Traffic.set(sum.Rates, nil)
		p.Traffic.Reads, p.Traffic.ReadP99, p.Traffic.WriteBacklog = sum.Reads, sum.ReadP99, sum.Backlog
		p.Fleet.Degraded = sum.Degraded
		points = append(points, p)
	}
	return points
}

// dollarsPerHour is the functions' bill, for totals that are those of one second.
func (t Totals) dollarsPerHour() float64 {
	return time.Hour.Seconds() * link.Dollars(t.GBSeconds, t.Invocations)
}
