// Package daysim plays a day of Larkspur's traffic against the product's own pool
// code, at full size, with bytes and time modelled. A seed always gives the same day.
//
// The pools are real. The platform, the bucket and the gateways' reads and writes
// are models, built from the stand-ins' `aws` profile. Gateways have endless
// processors and links, and the bucket never throttles: its load is reported beside
// its limits. So the day says nothing of waits, which package peak measures.
// journal/runs/simulated-day.md gives the model's error.
package daysim

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"time"

	"mayfly/internal/base/bytesize"
	"mayfly/internal/fleet/pool"
	"mayfly/lab/bench/daysim/bill"
)

// Command is `mayfly-lab simulate`. Its defaults are Larkspur's.
type Command struct {
	Scale    float64       `default:"1" help:"Multiplies the traffic and the shared references. Set --max-instances to match."`
	Duration time.Duration `default:"24h" help:"How much of the day to play."`
	// Steady gains a simulation that can be compared with a benchmark. It is off because a real day is not steady. Turn it on to check the
	// simulation against the lab. It is no gain in itself, and none was measured. See journal/runs/simulated-day.md.
	Steady     bool          `help:"Hold the peak all the time, with no references, scan or storm, as a benchmark does."`
	ReadLag    time.Duration `default:"150s" help:"Median time from a write to each read of it."`
	PartSize   bytesize.Size `default:"0" help:"Objects are uploaded in parts of this size, as the AWS CLI does with 8MiB. 0 is one PUT each."`
	RangeSize  bytesize.Size `default:"0" help:"Objects are read in ranges of this size, ten at a time, as the AWS CLI does with 8MiB. 0 is one GET each."`
	StreamRate bytesize.Size `default:"1400MB" help:"Bytes a second that one connection to a client carries."`
	Churn      float64       `default:"3.5" help:"Percentage of instances that the platform kills in an hour."`
	Storm      float64       `default:"8" help:"Percentage killed within a minute, once as traffic returns and once at each peak."`

	Gateways       int           `default:"20" help:"Gateways that the stripes' homes are spread over, up to 32."`
	MaxInstances   int           `default:"5000" help:"Most instances."`
	InstanceMemory bytesize.Size `default:"1536MiB" help:"Memory of one instance."`
	Parity         int           `default:"4" help:"Parity columns beside the 10 of data."`
	WideParts      int           `default:"8" help:"Parts of an upload that get all the columns. Later ones get half."`
	Window         time.Duration `default:"60m" help:"How long data stays after its last use."`
	TrialShare     float64       `default:"0.05" help:"Share of a full pool for data read only once. 0, with an endless window, is plain LRU."`
	RecoverySource pool.Source   `default:"both" enum:"both,bucket,parity" help:"Where lost chunks come from: both, bucket or parity."`

	Terms bill.Terms `embed:"" group:"The bill"`

	Seed uint64 `default:"1" help:"Seed of every random draw."`
	// JSON gains a report that a script can read. It is off because people read tables more easily. Turn it on to compare runs. Nothing was
	// measured, and no journal entry is about it.
	JSON bool `help:"Print the report as JSON."`
}

// Run simulates, and prints the report.
func (c *Command) Run(ctx context.Context) error {
	report, err := c.Simulate(ctx)
	if err != nil {
		return err
	}
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(report)
	}
	return report.Print(os.Stdout)
}

// Simulate plays the day.
func (c *Command) Simulate(ctx context.Context) (*Report, error) {
	if c.Scale <= 0 || c.Duration < time.Minute || c.MaxInstances < 1 || c.Window <= 0 || c.Parity < 0 || c.Parity > 8 {
		return nil, errors.New("--scale, --max-instances and --window must be positive, --duration a minute or more, and --parity 0 to 8")
	}
	if c.Gateways < 1 || c.Gateways > maxGateways || c.StreamRate <= 0 {
		return nil, errors.New("--gateways must be 1 to 32, and --stream-rate positive")
	}
	w := newWorld(c)
	w.startTraffic()
	w.startFaults()
	for minute := time.Minute; minute <= c.Duration; minute += time.Minute {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		w.runUntil(minute)
		w.sample()
		w.recordMinute()
	}
	return w.report(), nil
}
