package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"mayfly/internal/admin"
	"mayfly/internal/admin/worth"
	"mayfly/internal/base/sleep"
	"mayfly/internal/timing"
)

type reportCommand struct {
	Target string `arg:"" optional:"" help:"s3://BUCKET/PREFIX: the requests of the last day for keys that start with PREFIX. Without it, the whole store's last hour."`
	worth.Prices
	admin.Client
	outputFlags
}

func (*reportCommand) Help() string {
	return `The figures for plain S3 are an estimate, from the run's requests and a brief measurement of the store's own bucket. Give each run a prefix of its own. docs/guide/report.md explains the figures.

Examples:

  mayfly report s3://runs/2027-01-03/
  mayfly report s3://runs/2027-01-03/ --task-price 1.50 --json | jq .paid`
}

func (c *reportCommand) Run(ctx context.Context, out io.Writer) (err error) {
	q := worth.Question{Prices: c.Prices}
	if c.Target != "" {
		if q.Bucket, q.Prefix, err = splitTarget(c.Target); err != nil {
			return err
		}
	}
	sleep.For(ctx, timing.PostPeriod*3/2) // agents may not have posted the last requests of a run that has just ended
	r, err := c.Report(ctx, q)
	if err != nil {
		return err
	}
	if r.Requests == 0 && c.Target != "" {
		return errors.New(strings.Join(append([]string{"the gateways have counted no request under " + c.Target + " in the last day."}, r.Gaps...), " "))
	}
	return c.print(out, r, func(w io.Writer) { printReport(w, r) })
}

func printReport(w io.Writer, r worth.Report) {
	fmt.Fprintf(w, "%s\n\n", r.Verdict)
	fmt.Fprintf(w, "Time\t%s to %s UTC\n", r.From.Format(time.DateTime), r.To.Format(time.DateTime))
	fmt.Fprintf(w, "Requests\t%d, of which the store refused %d\n", r.Requests, r.Refused)
	fmt.Fprintf(w, "Written\t%v\n", size(r.BytesWritten))
	fmt.Fprintf(w, "Read\t%v\n", size(r.BytesRead))
	source := func(name string, bytes int64) {
		fmt.Fprintf(w, "  from %s\t%v (%.0f %%)\n", name, size(bytes), 100*float64(bytes)/float64(max(1, r.BytesRead)))
	}
	source("agents", r.Sources.Agents)
	source("gateways", r.Sources.Gateways)
	source("instances", r.Sources.Instances)
	source("the bucket", r.Sources.Bucket)

	fmt.Fprint(w, "\n\tMAYFLY\tPLAIN S3 (ESTIMATE)\n")
	fmt.Fprintf(w, "Tasks waited\t%s\t%s\n", worth.Seconds(r.SecondsWaited), worth.Seconds(r.EstimatedSeconds))
	item := func(name string, ours, theirs float64) {
		fmt.Fprintf(w, "%s\t%s\t%s\n", name, worth.Dollars(ours), worth.Dollars(theirs))
	}
	item("Their machines meanwhile", r.Mayfly.Tasks, r.S3.Tasks)
	item("Gateways and catalog", r.Mayfly.Machines, r.S3.Machines)
	item("Functions", r.Mayfly.Functions, r.S3.Functions)
	item("Requests to the bucket", r.Mayfly.Requests, r.S3.Requests)
	item("Storage during the run", r.Mayfly.Storage, r.S3.Storage)
	item("Traffic between zones", r.Mayfly.Zones, r.S3.Zones)
	item("Whole bill", r.Mayfly.Total, r.S3.Total)

	how := map[bool]string{true: "measured", false: "assumed"}
	fmt.Fprintf(w, "\nThe estimate is for a bucket that answers in %.0f ms (%s) and sends %.0f MB/s a connection (%s).\n",
		r.Bucket.LatencyMs, how[r.Bucket.LatencyMeasured], r.Bucket.Speed/1e6, how[r.Bucket.SpeedMeasured])
	fmt.Fprintf(w, "The bills are at list prices. The store's machines cost %s an hour between runs too.\n", worth.Dollars(r.StandingDollars))
	for _, gap := range r.Gaps {
		fmt.Fprintln(w, gap)
	}
}
