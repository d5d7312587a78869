// Command mayfly-lab holds everything that surrounds the store in a test or a
// benchmark and is never part of a real deployment: the local cluster, the
// stand-ins for AWS, the load generator and the checker.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"mayfly/internal/base/version"
	"mayfly/lab/bench"
	"mayfly/lab/bench/control"
	"mayfly/lab/bench/daysim"
	"mayfly/lab/bench/fullcatalog"
	"mayfly/lab/bench/peak"
	"mayfly/lab/check"
	"mayfly/lab/check/faults"
	"mayfly/lab/cluster"
	"mayfly/lab/fakelambda"
	"mayfly/lab/fakes3"
)

// commands lists the subcommands. Each has Run(ctx context.Context) error, and
// ctx ends on SIGINT or SIGTERM.
type commands struct {
	Version kong.VersionFlag `help:"Print the version."`

	Up            cluster.Command       `cmd:"" help:"Run a whole cluster on this machine, in the foreground."`
	FullCatalog   fullcatalog.Command   `cmd:"" help:"Measure a catalog of millions of objects against an empty one."`
	Objectserver  fakes3.Command        `cmd:"" help:"Run the stand-in for S3."`
	Bench         bench.Command         `cmd:"" help:"Measure Mayfly against the plain object store, and other yardsticks."`
	Peak          peak.Command          `cmd:"" help:"Play a share of Larkspur's peak, with every node behind a link of its own."`
	PeakMachine   peak.MachineCommand   `cmd:"" help:"Take one step of that run on one of many separate machines."`
	PeakLoad      peak.LoadCommand      `cmd:"" help:"Play one machine's part of that traffic against any endpoints."`
	PeakReport    peak.ReportCommand    `cmd:"" help:"Merge the records of peak or peak-load, and print them beside the bucket's."`
	Control       control.Command       `cmd:"" help:"Measure the control traffic of thousands of agents and instances."`
	ControlFleet  control.FleetCommand  `cmd:"" hidden:""`
	ControlAgents control.AgentsCommand `cmd:"" hidden:""`
	Check         check.Command         `cmd:"" help:"Check the store's promises under load and faults."`
	LoseRecords   faults.LoseRecords    `cmd:"" help:"Delete records from a lab cluster's catalog, as a bug might."`
	Simulate      daysim.Command        `cmd:"" help:"Play a full-size day against the pool's code, with bytes and time modelled."`
	Scheduler     fakelambda.Command    `cmd:"" help:"Run the stand-in for Lambda."`
}

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "mayfly:", err)
		os.Exit(1)
	}
}

func run(args []string) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()

	parser, err := kong.New(&commands{},
		kong.Name("mayfly"),
		kong.Description("Mayfly's lab: a local cluster, stand-ins for AWS, load and faults."),
		kong.Vars{"version": "mayfly-lab " + version.String()},
		kong.BindTo(ctx, (*context.Context)(nil)))
	if err != nil {
		return err
	}
	command, err := parser.Parse(args)
	if err != nil {
		return err
	}
	return command.Run()
}
