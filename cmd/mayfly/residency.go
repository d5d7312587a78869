package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"mayfly/internal/admin"
	"mayfly/internal/admin/residency"
)

// selection is what warm, evict and stat have in common.
type selection struct {
	Target string `arg:"" help:"s3://BUCKET/PREFIX: every object whose key starts with PREFIX."`
	admin.Client
	outputFlags
}

type warmCommand struct {
	selection
	// Pin keeps an object in memory although nobody reads it. It is off because pinned bytes are billed, and take room from what is in use. Set it
	// for a reference that a run will need soon. The gain was not measured. journal/linked-buckets.md has a trial of one under kills.
	Pin   time.Duration `help:"Keep it in memory this long, whatever the pressure. Pins may take half the fleet's memory." placeholder:"2h" xor:"where"`
	Agent string        `help:"Fill the disk cache of the agent at this endpoint instead. That needs a key which may read the objects, and no admin port." placeholder:"URL" xor:"where"`
}

func (*warmCommand) Help() string {
	return `Waits until the objects are in the memory of every zone, and fails if some are not. Warming again without --pin ends a pin.

Examples:

  mayfly warm s3://genomes/GRCh38/
  mayfly warm s3://genomes/GRCh38/ --pin 6h
  mayfly warm s3://genomes/GRCh38/ --agent http://127.0.0.1:9600`
}

func (c *warmCommand) Run(ctx context.Context, out io.Writer) error {
	if c.Agent != "" {
		return c.warmAgent(ctx, out)
	}
	if c.Pin < 0 {
		return errors.New("--pin cannot be negative: leave it out to end a pin")
	}
	r, err := c.do(ctx, out, residency.Request{Action: residency.Warm, Pin: c.Pin})
	if err == nil && r.BytesInMemory < r.Bytes {
		return fmt.Errorf("%v did not stay in memory: it may not fit under --max-instances", size(r.Bytes-r.BytesInMemory))
	}
	return err
}

type evictCommand struct{ selection }

func (*evictCommand) Help() string {
	return `Ends any pins too, and reaches agents' disks within a few seconds. The objects stay in the bucket, and return to memory when they are read.
It fails if some have returned before it ends.

Example:

  mayfly evict s3://runs/2027-01-03/`
}

func (c *evictCommand) Run(ctx context.Context, out io.Writer) error {
	_, err := c.do(ctx, out, residency.Request{Action: residency.Evict})
	return err
}

type statCommand struct{ selection }

func (*statCommand) Help() string {
	return `Looking does not count as a use, so it keeps nothing in memory.

Examples:

  mayfly stat s3://runs/sample-7/aligned.bam
  mayfly stat s3://genomes/ --json | jq .bytes_in_memory`
}

func (c *statCommand) Run(ctx context.Context, out io.Writer) error {
	_, err := c.do(ctx, out, residency.Request{Action: residency.Stat})
	return err
}

func (s *selection) do(ctx context.Context, out io.Writer, request residency.Request) (r residency.Result, err error) {
	if request.Bucket, request.Prefix, err = splitTarget(s.Target); err != nil {
		return r, err
	}
	line := newProgressLine()
	r, err = s.Residency(ctx, request, func(bytes int64) { line.show("%s: %v done", request.Action, size(bytes)) })
	line.end()
	if err != nil {
		return r, err
	}
	if r.Objects == 0 {
		return r, fmt.Errorf("no object under %s", s.Target)
	}
	err = s.print(out, r, func(w io.Writer) { printResidency(w, r) })
	if err == nil && r.FailedStripes > 0 {
		err = fmt.Errorf("%s failed for %d stripes", request.Action, r.FailedStripes)
	}
	return r, err
}

func printResidency(w io.Writer, r residency.Result) {
	fmt.Fprintf(w, "Objects\t%d, %v\n", r.Objects, size(r.Bytes))
	fmt.Fprintf(w, "In memory\t%v (%d %%), %v pinned\n", size(r.BytesInMemory), 100*r.BytesInMemory/max(1, r.Bytes), size(r.BytesPinned))
	for _, zone := range slices.Sorted(maps.Keys(r.LackingByZone)) {
		fmt.Fprintf(w, "Lacking\t%v in the zone %s\n", size(r.LackingByZone[zone]), zone)
	}
	for _, spare := range slices.Sorted(maps.Keys(r.StripesBySpare)) {
		fmt.Fprintf(w, "Redundancy\t%d stripes stay in memory if any %d instances are lost\n", r.StripesBySpare[spare], spare)
	}
	for _, key := range slices.Sorted(maps.Keys(r.Failures)) {
		fmt.Fprintf(w, "Failed\t%q: %s\n", key, r.Failures[key])
	}
}
