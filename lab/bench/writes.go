package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"mayfly/lab/bench/host"
	"mayfly/lab/bench/target"
	"mayfly/lab/bench/writes"
)

const (
	writesScenario = "writes"
	writesAbout    = "PUTs of each size, deletes, uploads in parts, linked writes, the hand-off, tasks and whole workflows by real clients' requests, with floors and fees"

	writesDuration = 3 * time.Second
	warmUpDuration = 250 * time.Millisecond
	linkedBucket   = "linked"
	// mostStored is how many bytes a cluster's rows may have written before the next row gets a new one. It bounds the scratch space.
	mostStored = 2 * gb
	// trailingRequests is how long the bucket's requests are still counted after a row's last answer,
	// since a store may leave some of a write's requests until then.
	trailingRequests = 250 * time.Millisecond
)

// runWrites plays the rows against the bare bucket, and then through each way into Mayfly.
func (c *Command) runWrites(ctx context.Context, out, progress io.Writer) error {
	rows, err := c.chosenWriteRows()
	if err != nil {
		return err
	}
	before, err := host.Look()
	if err != nil {
		return err
	}
	result := writes.Report{Rows: rows}
	for _, way := range slices.Concat([]string{writes.Bare}, c.Writes.Ways) {
		run, err := c.playWrites(ctx, way, rows, progress)
		if err != nil {
			return fmt.Errorf("%s: %w", way, err)
		}
		result.Runs = append(result.Runs, run)
	}
	after, err := host.Look()
	if err != nil {
		return err
	}
	result.Host = after.Since(before, host.Allowed())

	asJSON := func(w io.Writer) error { return writeJSON(w, result) }
	if c.JSON {
		err = asJSON(out)
	} else {
		err = result.Print(out)
	}
	return errors.Join(err, saveFile(c.Out, writesScenario+".json", asJSON), result.Verdict())
}

func (c *Command) chosenWriteRows() ([]writes.Row, error) {
	if slices.ContainsFunc(c.Writes.TaskRate, func(rate float64) bool { return !(rate > 0) }) || c.Workload.Duration < 0 {
		return nil, errors.New("--task-rate and --duration must be above 0")
	}
	all := writes.Rows(slices.Compact(slices.Sorted(slices.Values(c.Writes.TaskRate)))...)
	if !c.Site.startsCluster() { // only a cluster of its own is known to have a linked bucket
		all = slices.DeleteFunc(all, func(row writes.Row) bool { return row.Linked })
	}
	return chooseRows(all, c.Pipelines.Rows, func(row writes.Row) string { return row.Name })
}

// playWrites plays every row in one way.
func (c *Command) playWrites(ctx context.Context, way string, rows []writes.Row, progress io.Writer) (writes.Run, error) {
	run := writes.Run{Way: way, Results: map[string]writes.Result{}}
	for len(run.Results) < len(rows) {
		if err := c.playWritesOnOneSite(ctx, run, rows[len(run.Results):], progress); err != nil {
			return run, err
		}
	}
	return run, nil
}

// playWritesOnOneSite adds rows to the run until the site is full. The site is a new cluster, unless the flags name one.
func (c *Command) playWritesOnOneSite(ctx context.Context, run writes.Run, rows []writes.Row, progress io.Writer) (err error) {
	way := run.Way
	where := c.Site
	where.Up = slices.Concat([]string{"--profile=aws --gateways=2 --gateway-cache=0 --instance-memory=256MiB --min-instances=64 --max-instances=64"}, where.Up)
	where.Up = append(where.Up, "--linked-bucket="+linkedBucket)
	switch way {
	case writes.Bare:
		where.Up = append(where.Up, "--gateways=1 --min-instances=0 --max-instances=0") // the least that a cluster can have; it stays idle
	case writes.Agents:
		where.Up = slices.Insert(where.Up, 0, "--agents=2")
	case writes.Early:
		where.Up = slices.Insert(where.Up, 0, "--agents=2 --early-parts")
	}
	where.NoAgents = way == writes.Bare || way == writes.Gateways
	site, err := where.open(ctx, nil, progress)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, site.close()) }()
	service := site.mayflyService()
	switch {
	case way == writes.Bare && site.Backing.Endpoint == "":
		return errors.New("it needs --direct-endpoint")
	case way == writes.Bare:
		service = site.backingService()
	case way != writes.Gateways && !site.throughAgents:
		return errors.New("there are no agents here: give --ways gateways")
	case site.Flags != nil && site.throughAgents && (way == writes.Early) != (site.Flags["early-parts"] == "true"):
		return errors.New("a cluster with --early-parts is the way early, and one without it the way agents")
	}

	if _, err := site.playWriteRow(ctx, service, way, writes.WarmUp(), c.Workload.Seed, warmUpDuration); err != nil {
		return fmt.Errorf("warming up: %w", err)
	}
	var stored float64
	for _, row := range rows {
		result, err := site.playWriteRow(ctx, service, way, row, c.Workload.Seed, cmp.Or(c.Workload.Duration, writesDuration))
		if err != nil {
			return fmt.Errorf("%s: %w", row.Name, err)
		}
		fmt.Fprintf(progress, "%s: %s took %.0f ms at the median\n", way, row.Name, result.P50)
		run.Results[row.Name] = result
		stored += result.Bytes * float64(result.Count)
		if stored > mostStored {
			break
		}
	}
	return nil
}

func (s *site) playWriteRow(ctx context.Context, service target.Service, way string, row writes.Row, seed uint64, duration time.Duration) (_ writes.Result, err error) {
	bucket := s.bucket
	if row.Linked {
		bucket = linkedBucket
	}
	store, err := target.OpenS3(ctx, service, bucket)
	if err != nil {
		return writes.Result{}, err
	}
	defer store.Close()
	player := writes.NewPlayer(row, store, seed, duration)
	if s.own == nil {
		defer func() { err = errors.Join(err, player.Clean(context.WithoutCancel(ctx))) }()
	}
	if err := player.Prepare(ctx); err != nil {
		return writes.Result{}, err
	}
	before := s.stats(ctx)
	samples := player.Play(ctx)
	time.Sleep(trailingRequests)
	result := writes.Summarize(samples, before, s.stats(ctx))
	result.FloorMS = player.Floor(way == writes.Early)
	if err := player.Check(ctx); err != nil {
		return result, fmt.Errorf("reading back: %w", err)
	}
	return result, ctx.Err()
}
