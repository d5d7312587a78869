package bench

import (
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"mayfly/lab/bench/load"
	"mayfly/lab/bench/pipeline"
	"mayfly/lab/bench/report"
	"mayfly/lab/cluster/labapi"
)

const (
	pipelinesScenario = "pipelines"
	pipelinesAbout    = "the main job: dependent stages, bursts and parts, from an empty fleet that keeps losing instances"

	pipelinesDuration = 30 * time.Second
	pipelinesReadRate = 1 * gb
	// regionsReadRate is about 50 queries a second, on a new BAM every two seconds.
	regionsReadRate = 100 * mb
)

// row is one kind of traffic in the pipeline benchmark.
type row struct {
	name    string
	pattern pipeline.Pattern
	shape   load.Shape
	// readRate, if set, takes the place of pipelinesReadRate.
	readRate float64
	// noFleet has Mayfly itself run without instances.
	noFleet bool
}

func pipelineRows() []row {
	oneStream, tenRanges := load.Shape{Streams: 1}, load.Shape{Streams: 10}
	return []row{
		{name: "scatter.x1", pattern: pipeline.ScatterGather, shape: oneStream},
		{name: "scatter.x10", pattern: pipeline.ScatterGather, shape: tenRanges},
		{name: "shared.x1", pattern: pipeline.SharedFile, shape: oneStream},
		{name: "shared.x10", pattern: pipeline.SharedFile, shape: tenRanges},
		{name: "cli", pattern: pipeline.Handover, shape: load.AsTheCLI()},
	}
}

// furtherRows are played only when --rows names them.
func furtherRows() []row {
	return []row{
		{name: "regions", pattern: pipeline.Regions, readRate: regionsReadRate},
		{name: "cli.stage", pattern: pipeline.Staging, shape: load.AsTheCLI()},
		{name: "cli.stage.nofleet", pattern: pipeline.Staging, shape: load.AsTheCLI(), noFleet: true},
	}
}

// pipelinesCluster returns the flags of `mayfly up` for a run of the row against the named target.
func (c *Command) pipelinesCluster(row row, target string) siteFlags {
	where := c.Site
	where.Up = slices.Concat([]string{"--profile=aws --gateways=4 --gateway-cache=0 --max-instances=200 --instance-memory=256MiB"}, where.Up)
	if target != subjectName || row.noFleet {
		where.Up = append(where.Up, "--min-instances=0 --max-instances=0")
	}
	return where
}

func (c *Command) chosenRows() ([]row, error) {
	if len(c.Pipelines.Rows) == 0 {
		return pipelineRows(), nil
	}
	all := append(pipelineRows(), furtherRows()...)
	var chosen []row
	for _, name := range c.Pipelines.Rows {
		i := slices.IndexFunc(all, func(r row) bool { return r.name == name })
		if i < 0 {
			return nil, fmt.Errorf("there is no row %q: see --help", name)
		}
		if all[i].noFleet && !c.Site.startsCluster() {
			return nil, fmt.Errorf("the row %s needs a cluster of its own", name)
		}
		chosen = append(chosen, all[i])
	}
	return chosen, nil
}

// runPipelines plays each row against each rival and then against Mayfly. Unless the flags name a
// site, every one of these runs gets a new cluster, so that it starts from an empty fleet and bucket.
func (c *Command) runPipelines(ctx context.Context, out, progress io.Writer) error {
	rows, err := c.chosenRows()
	if err != nil {
		return err
	}
	defaultRivals := []string{directName}
	if c.Site.startsCluster() {
		defaultRivals = append(defaultRivals, noInstancesName)
	}
	result := report.Comparison{Subject: subjectName, Baseline: directName, Rivals: c.rivals(defaultRivals)}
	for _, row := range rows {
		result.Rows = append(result.Rows, row.name)
		for _, target := range append(slices.Clone(result.Rivals), subjectName) {
			fmt.Fprintf(progress, "%s: playing %s\n", target, row.name)
			run, err := c.playRow(ctx, row, target, progress)
			if err != nil {
				return fmt.Errorf("%s, %s: %w", target, row.name, err)
			}
			result.Runs = append(result.Runs, run)
		}
	}
	return c.reportPipelines(out, result)
}

func (c *Command) playRow(ctx context.Context, row row, target string, progress io.Writer) (_ report.PipelineRun, err error) {
	site, err := c.pipelinesCluster(row, target).open(ctx, nil, progress)
	if err != nil {
		return report.PipelineRun{}, err
	}
	defer func() { err = errors.Join(err, site.close()) }()
	opened, err := site.store(ctx, target)
	if err != nil {
		return report.PipelineRun{}, err
	}
	defer opened.Close()
	store, ok := opened.(pipeline.Store)
	if !ok {
		return report.PipelineRun{}, errors.New("it takes no uploads in parts")
	}

	plan := pipeline.Plan{Seed: c.Workload.Seed, Pattern: row.pattern, Duration: cmp.Or(c.Workload.Duration, pipelinesDuration), ReadRate: cmp.Or(row.readRate, pipelinesReadRate)}
	if c.Workload.ReadRate != nil {
		plan.ReadRate = float64(*c.Workload.ReadRate)
	}
	player := pipeline.NewPlayer(store, row.shape)
	run, err := c.measurePipelines(ctx, site, target, player, plan)
	run.Row = row.name
	if site.own == nil {
		cleaning, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanTimeout)
		defer cancel()
		err = errors.Join(err, player.Clean(cleaning))
	}
	return run, err
}

func (c *Command) measurePipelines(ctx context.Context, site *site, target string, player *pipeline.Player, plan pipeline.Plan) (report.PipelineRun, error) {
	began := time.Now()
	snapshot := func() report.Snapshot {
		s := report.Snapshot{At: time.Since(began).Seconds(), Lab: site.stats(ctx), Gateways: site.gateways(ctx)}
		s.Read, s.Written = player.Moved()
		site.addUsage(ctx, &s)
		return s
	}
	var instanceGB float64
	var killer sync.WaitGroup
	var killErr error
	killing, stopKilling := context.WithCancel(ctx)
	if target == subjectName && site.Lab != "" {
		instanceGB = site.instanceGB()
		killer.Go(func() { killErr = site.keepKilling(killing, c.Pipelines.Deaths/100, plan.Seed) })
	}
	before := snapshot()
	record := player.Play(ctx, plan.Draw())
	stopKilling()
	killer.Wait()
	return report.SummarizePipelines(target, record, before, snapshot(), instanceGB), errors.Join(killErr, ctx.Err())
}

// keepKilling kills a share of the live instances every two to four seconds, until ctx ends. It
// rounds their number up or down at random, so that a small fleet loses the same share on average.
func (s *site) keepKilling(ctx context.Context, share float64, seed uint64) error {
	dice := rand.New(rand.NewPCG(seed, 0))
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(2*time.Second + time.Duration(dice.Int64N(int64(2*time.Second)))):
		}
		err := s.kill(ctx, share, dice.Float64())
		if err != nil && ctx.Err() == nil {
			return fmt.Errorf("killing instances: %w", err)
		}
	}
}

func (s *site) kill(ctx context.Context, share, rounding float64) error {
	stats, err := s.api().Stats(ctx)
	if err != nil {
		return err
	}
	count := int(share*float64(stats.Instances.Alive) + rounding)
	if count == 0 {
		return nil
	}
	_, err = s.api().Inject(ctx, labapi.Fault{Role: labapi.RoleInstance, Action: labapi.Kill, Count: count})
	return err
}

func (c *Command) reportPipelines(out io.Writer, result report.Comparison) error {
	var errs []error
	asJSON := func(w io.Writer) error { return writeJSON(w, result) }
	if c.JSON {
		errs = append(errs, asJSON(out))
	} else {
		for _, run := range result.Runs {
			slowest := 0
			if run.Target == subjectName {
				slowest = c.Pipelines.Slowest
			}
			report.PrintPipelineRun(out, run, slowest)
		}
		result.Print(out)
	}
	errs = append(errs,
		saveFile(c.Out, pipelinesScenario+".json", asJSON),
		saveFile(c.Out, pipelinesScenario+".csv", func(w io.Writer) error { return writeOperations(w, result.Runs) }))
	if wrong, reads, writes := result.Failures(); wrong+reads+writes > 0 {
		errs = append(errs, fmt.Errorf("%d reads were wrong; %d reads and %d writes failed", wrong, reads, writes))
	}
	return errors.Join(errs...)
}

func writeOperations(w io.Writer, runs []report.PipelineRun) error {
	lines := [][]string{{"target", "row", "operation", "group", "bytes", "key", "endpoint", "due_ms", "first_byte_ms", "wait_ms", "last_request_id", "error"}}
	for _, run := range runs {
		for _, op := range run.Record.Operations {
			kind, firstByte, message := "read", "", ""
			switch {
			case op.Err != nil:
				message = op.Err.Error()
			case !op.Write:
				firstByte = milliseconds(op.Trace.FirstByte.Sub(op.Due))
			}
			if op.Write {
				kind = "write"
			}
			lines = append(lines, []string{
				run.Target, run.Row, kind, report.GroupOf(op), strconv.FormatInt(op.File.Size, 10), op.Key, strconv.Itoa(op.Endpoint),
				milliseconds(op.Due.Sub(run.Record.Began)), firstByte, milliseconds(op.Wait), op.Trace.Last.ID, message,
			})
		}
	}
	return csv.NewWriter(w).WriteAll(lines)
}
