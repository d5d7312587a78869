package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"mayfly/lab/bench/load"
	"mayfly/lab/bench/report"
	"mayfly/lab/bench/target"
)

const (
	neighboursScenario = "neighbours"
	neighboursAbout    = "what a greedy user does to a quiet one: floods of GETs and PUTs, writes that are never read, and cold scans"

	floodDuration = 6 * time.Second
	floodClients  = 128
	// Under a flood, a quiet user's p99 may grow so many times, or by so many milliseconds.
	floodGoalTimes, floodGoalMS = 3, 25
)

// neighbourRow is one way of being a bad neighbour. Each is played on a cluster of its own.
type neighbourRow struct {
	name    string
	cluster string
	play    func(ctx context.Context, n neighbours, out io.Writer) error
}

// neighbours are the two users of one cluster.
type neighbours struct {
	site          *site
	quiet, greedy *target.S3
	workload      workloadFlags
}

func (c *Command) runNeighbours(ctx context.Context, out, progress io.Writer) error {
	if !c.Site.startsCluster() {
		return errors.New("this scenario needs clusters of its own")
	}
	rows := append([]neighbourRow{{"flood", "--gateways=1 --min-instances=64 --max-instances=64 --instance-memory=256MiB", playFloods}}, memoryRows()...)
	rows, err := chooseRows(rows, c.Pipelines.Rows, func(r neighbourRow) string { return r.name })
	if err != nil {
		return err
	}
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		if rowErr := c.playNeighbours(ctx, row, w, progress); rowErr != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", row.name, rowErr))
		}
	}
	return errors.Join(err, w.Flush())
}

func (c *Command) playNeighbours(ctx context.Context, row neighbourRow, out, progress io.Writer) (err error) {
	site, err := c.Site.open(ctx, strings.Fields("--profile=aws --gateway-cache=0 "+row.cluster), progress)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, site.close()) }()
	n := neighbours{site: site, workload: c.Workload}
	if n.quiet, err = target.OpenS3(ctx, site.mayflyService(), site.bucket); err != nil {
		return err
	}
	defer n.quiet.Close()
	other := site.mayflyService()
	other.Endpoints = site.S3 // agents act only for the first user
	other.AccessKey = site.AltAccessKey
	other.SecretKey = site.AltSecretKey
	if n.greedy, err = target.OpenS3(ctx, other, site.bucket+"-neighbour"); err != nil {
		return err
	}
	defer n.greedy.Close()
	return row.play(ctx, n, out)
}

// playFloods times the quiet user on a gateway of two cores: alone, while the other user's clients
// read flat out, and while they write flat out.
func playFloods(ctx context.Context, n neighbours, out io.Writer) error {
	if err := n.site.shareOutCores(ctx, 2); err != nil {
		return err
	}
	length := cmp.Or(n.workload.Duration, floodDuration)
	clients := cmp.Or(n.workload.Clients, floodClients)
	const calm, gets, puts = 1, 2, 4 // the phases that count
	floodPhases := []load.Phase{
		{Length: time.Second}, {Length: length}, {Length: length, Reads: 1, Clients: clients},
		{Length: 2 * time.Second}, {Length: length, Writes: 1, Clients: clients},
	}
	var quietPhases []load.Phase
	for _, phase := range floodPhases {
		quietPhases = append(quietPhases, load.Phase{Length: phase.Length, Reads: 1, Writes: 1})
	}
	quiet := load.NewRunner(load.Plan{
		Seed: n.workload.Seed, Mix: []load.Class{{Size: mb, Share: 1}, {Size: 10 * mb, Share: 2}}, Shapes: inStreams(1),
		ReadRate: 90 * mb, WriteRate: 30 * mb, Lookups: 100, Hot: 200 * mb, Phases: quietPhases,
	}, n.quiet)
	greedy := load.NewRunner(load.Plan{
		Seed: n.workload.Seed, Mix: []load.Class{{Size: 32 * mb, Share: 1}}, Shapes: inStreams(1),
		ReadRate: gb, WriteRate: gb, Hot: gb, Phases: floodPhases,
	}, n.greedy)
	if err := errors.Join(quiet.Stock(ctx), greedy.Stock(ctx)); err != nil {
		return err
	}
	var users sync.WaitGroup
	for _, runner := range []*load.Runner{quiet, greedy} {
		users.Go(func() {
			for phase := range floodPhases {
				runner.Play(ctx, phase)
			}
		})
	}
	users.Wait()

	waits := map[string]map[int][]time.Duration{}
	for _, s := range quiet.Finish() {
		name := report.RowName(s)
		if waits[name] == nil {
			waits[name] = map[int][]time.Duration{}
		}
		if s.Err == nil {
			waits[name][s.Phase] = append(waits[name][s.Phase], s.Wait)
		}
	}
	fmt.Fprintf(out, "the quiet user's p99, ms\tn\tcalm\tin a flood of GETs\tof PUTs\t(goal: %d times, or %d ms more)\n", floodGoalTimes, floodGoalMS)
	for _, name := range slices.Sorted(maps.Keys(waits)) {
		usual := report.WaitsOf(waits[name][calm])
		fmt.Fprintf(out, "%s\t%d\t%.0f", name, usual.Count, usual.P99)
		for _, phase := range []int{gets, puts} {
			flooded := report.WaitsOf(waits[name][phase])
			met := flooded.Count > 0 && flooded.P99 <= max(floodGoalTimes*usual.P99, usual.P99+floodGoalMS)
			fmt.Fprintf(out, "\t%.0f (%.1f times) %s", flooded.P99, flooded.P99/usual.P99, report.Verdict(met))
		}
		fmt.Fprintln(out, "\t")
	}
	refusals := slices.DeleteFunc(slices.Clone(greedy.Finish()), func(s load.Sample) bool { return !errors.Is(s.Err, load.ErrSlowDown) })
	read, written := greedy.Moved()
	fmt.Fprintf(out, "The greedy user read %.1f GB and wrote %.1f, and got SlowDown %d times.\n", float64(read)/gb, float64(written)/gb, len(refusals))
	return errors.Join(firstFailure(quiet.Finish(), nil), firstFailure(greedy.Finish(), load.ErrSlowDown), ctx.Err())
}

// firstFailure returns the first error of the samples, other than the one that is allowed.
func firstFailure(samples []load.Sample, allowed error) error {
	for _, s := range samples {
		if s.Err != nil && !errors.Is(s.Err, allowed) {
			return s.Err
		}
	}
	return nil
}
