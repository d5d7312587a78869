package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"mayfly/internal/admin"
	"mayfly/internal/admin/doctor"
	"mayfly/internal/admin/health"
)

type doctorCommand struct {
	admin.Client
	endpointFlags
	outputFlags
}

func (*doctorCommand) Help() string {
	return `Creates a bucket, writes 10 MB, reads it back, has every gateway read it from its
instances, and deletes both again. On those instances it measures what the design
assumes of the platform. It fails if it, or any gateway, finds a problem.

It takes a few seconds, and is safe on a store in use. It needs a key from the users
file that may create a bucket, and finds that key as any AWS program does.

Examples:

  mayfly doctor
  mayfly doctor --endpoint https://mayfly.internal:9000 --admin-url https://gateway-3:9090 --json | jq .platform`
}

func (c *doctorCommand) Run(ctx context.Context, out io.Writer) error {
	store, err := c.s3Client(ctx)
	if err != nil {
		return err
	}
	d, err := doctor.Diagnose(ctx, c.Client, store)
	if err != nil {
		return err
	}
	if err := c.print(out, d, func(w io.Writer) { printDiagnosis(w, d) }); err != nil {
		return err
	}
	if health.Grave(d.Problems) {
		return errors.New("the deployment has problems")
	}
	return nil
}

func printDiagnosis(w io.Writer, d doctor.Diagnosis) {
	for _, step := range d.Steps {
		outcome := "ok"
		if step.Error != "" {
			outcome = "FAILED"
		}
		fmt.Fprintf(w, "%s\t%s (%.0f ms)\n", outcome, step.Name, step.Ms)
	}
	if d.Skipped != "" {
		fmt.Fprintf(w, "skipped\t%s\n", d.Skipped)
	}
	if d.Platform != nil {
		printPlatform(w, *d.Platform)
	}
	fmt.Fprintln(w)
	printProblems(w, d.Problems)
}

func printPlatform(w io.Writer, p health.Platform) {
	const unknown = "not measured: instances were in use, or did not answer"
	wakeUp := unknown
	sockets := unknown
	bandwidth := unknown
	calls := unknown
	if p.WakeUps > 0 {
		wakeUp = fmt.Sprintf("median %.1f ms, worst %.1f ms of %d", p.MedianWakeUpMs, p.WorstWakeUpMs, p.WakeUps)
		sockets = fmt.Sprintf("%d of %d kept", p.SocketsKept, p.WakeUps)
	}
	if p.Bandwidth > 0 {
		bandwidth = fmt.Sprintf("%.0f MB/s", p.Bandwidth/1e6)
	}
	if p.OnHosts {
		fmt.Fprintf(w, "\nAn instance's bandwidth\t%s\n", bandwidth)
		return
	}
	switch limit := p.Calls; {
	case limit == nil:
	case limit.Limited:
		calls = fmt.Sprintf("%.1f a second, after %d in a row", limit.Rate, limit.Burst)
	default:
		calls = fmt.Sprintf("none met in %d calls", limit.Burst)
	}
	fmt.Fprint(w, "\n\tMEASURED\tASSUMED\n")
	fmt.Fprintf(w, "Wake-up time\t%s\tmedian %.0f ms\n", wakeUp, health.AssumedWakeUpMs)
	fmt.Fprintf(w, "An instance's bandwidth\t%s\t%.0f MB/s\n", bandwidth, health.AssumedBandwidth/1e6)
	fmt.Fprintf(w, "A function's call limit\t%s\t%.0f a second, after %d in a row\n", calls, health.AssumedCallRate, health.AssumedCallBurst)
	fmt.Fprintf(w, "Sockets across a freeze\t%s\tall kept\n", sockets)
}
