// Command mayfly runs the store's nodes, and is the operator's tool.
package main

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"mayfly/internal/base/logqueue"
)

// commands is the whole command line. A command's Run may ask for a
// context.Context, which ends on SIGINT or SIGTERM, a *slog.Logger, and the
// io.Writer for its output.
type commands struct {
	Up    labCommand `cmd:"" passthrough:"" group:"Try it on this machine" help:"Start a whole cluster, with stand-ins for AWS."`
	Bench labCommand `cmd:"" passthrough:"" group:"Try it on this machine" help:"Measure any S3 endpoint."`
	Check labCommand `cmd:"" passthrough:"" group:"Try it on this machine" help:"Check the store's promises under load and faults."`

	Gateway  gatewayCommand  `cmd:"" group:"Run a node" help:"Run a gateway: an S3 endpoint."`
	Catalog  catalogCommand  `cmd:"" group:"Run a node" help:"Run a member of the embedded catalog."`
	Agent    agentCommand    `cmd:"" group:"Run a node" help:"Run an agent: an S3 endpoint on a pipeline's own machine."`
	Host     hostCommand     `cmd:"" group:"Run a node" help:"Lend this machine's spare memory to the store, in place of Lambda."`
	Instance instanceCommand `cmd:"" hidden:""`
	Mount    mountCommand    `cmd:"" group:"Run a node" help:"Show a bucket, or a prefix of one, as a folder."`

	Status    statusCommand    `cmd:"" group:"Operate a cluster" help:"Show problems, traffic, the fleet, recovery and cost."`
	Doctor    doctorCommand    `cmd:"" group:"Operate a cluster" help:"Check a deployment end to end, measure its platform, and say what to fix."`
	Stat      statCommand      `cmd:"" group:"Operate a cluster" help:"Show how much of a prefix is in memory, and how redundant."`
	Warm      warmCommand      `cmd:"" group:"Operate a cluster" help:"Load a prefix into memory ahead of a run."`
	Evict     evictCommand     `cmd:"" group:"Operate a cluster" help:"Drop a prefix from memory."`
	Expire    expireCommand    `cmd:"" group:"Operate a cluster" help:"Show what expiring a prefix after some hours would delete, and set that rule."`
	Lifecycle lifecycleCommand `cmd:"" group:"Operate a cluster" help:"Show the lifecycle rules, and resume them after a restore."`
	Quota     quotaCommand     `cmd:"" group:"Operate a cluster" help:"Show what each bucket and user stores, and limit that."`
	Usage     usageCommand     `cmd:"" group:"Operate a cluster" help:"Sum access logs into each user's bytes and estimated dollars."`
	Report    reportCommand    `cmd:"" group:"Operate a cluster" help:"Show what a run has gained over plain S3, and what that cost."`
	Provision provisionCommand `cmd:"" group:"Operate a cluster" help:"Create, update or delete the functions on Lambda."`
	Fsck      fsckCommand      `cmd:"" group:"Operate a cluster" help:"Compare the catalog with the bucket, for missing and leaked data, and prove that it can be rebuilt."`
	Backup    backupCommand    `cmd:"" group:"Operate a cluster" help:"Write the state of one moment to another bucket, which can be opened as a store."`
	Export    exportCommand    `cmd:"" group:"Operate a cluster" help:"List a store or a backup, or write its objects out as plain ones, without a cluster."`
	Salvage   salvageCommand   `cmd:"" group:"Operate a cluster" help:"Go on with what is left, after the bucket has lost part of the log or a checkpoint."`
	Restore   restoreCommand   `cmd:"" group:"Operate a cluster" help:"Accept a bucket that was put back to an earlier state, or emptied, on purpose."`
	Version   versionCommand   `cmd:"" group:"Operate a cluster" help:"Print the version."`

	Config    kong.ConfigFlag `help:"JSON file of flag names and values. Flags win over the environment, and that over the file." placeholder:"FILE" env:"-"`
	LogLevel  slog.Level      `default:"info" help:"Least severe log level: debug, info, warn or error."`
	LogFormat string          `default:"text" enum:"text,json" help:"Log as text or json."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal cuts the drain short
	if run(ctx, os.Args[1:], os.Stdout, os.Stderr) != nil {
		os.Exit(1)
	}
}

// run carries out a command, and reports its failure to stderr too.
func run(ctx context.Context, args []string, out, stderr io.Writer) error {
	var cli commands
	command, err := cli.parse(ctx, args, out)
	if err != nil {
		return report(stderr, err)
	}
	isNode := slices.Contains([]string{"gateway", "catalog", "agent", "host", "mount"}, command.Selected().Name)
	if isNode {
		signal.Ignore(syscall.SIGPIPE) // or the death of whatever reads a log would end the node
		var queue *logqueue.Writer
		queue = logqueue.New(stderr, func(lines int64) {
			cli.logger(queue).Warn("lines of this log were lost, because it was not being read", "lines", lines)
		})
		defer queue.Flush(lastLinesWait)
		stderr = queue
	}
	err = command.Run(cli.logger(stderr))
	if err != nil && ctx.Err() != nil && !isNode {
		err = fmt.Errorf("%s was interrupted: %w", command.Selected().Name, err)
	}
	return report(stderr, err)
}

// lastLinesWait is how long a node that ends waits for its log to be read.
const lastLinesWait = 2 * time.Second

func report(stderr io.Writer, err error) error {
	if err != nil {
		fmt.Fprintln(stderr, "mayfly:", strings.ReplaceAll(err.Error(), "\n", "; "))
	}
	return err
}

func (c *commands) parse(ctx context.Context, args []string, out io.Writer) (*kong.Context, error) {
	parser, err := kong.New(c,
		kong.Name("mayfly"),
		kong.Description("An S3-compatible store that keeps hot data in the memory of short-lived functions."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.DefaultEnvars("MAYFLY"),
		kong.Configuration(loadConfig),
		kong.Writers(out, os.Stderr),
		kong.BindTo(ctx, (*context.Context)(nil)),
		kong.BindTo(out, (*io.Writer)(nil)))
	if err != nil {
		return nil, err
	}
	return parser.Parse(respell(args))
}

// respell accepts the other usual ways of asking for help and for the version.
func respell(args []string) []string {
	switch {
	case len(args) == 0:
		return []string{"--help"}
	case args[0] == "help":
		return slices.Concat(args[1:], []string{"--help"})
	case args[0] == "--version":
		return slices.Concat([]string{"version"}, args[1:])
	}
	return args
}

func (c *commands) logger(to io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: c.LogLevel}
	if c.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(to, options))
	}
	return slog.New(slog.NewTextHandler(to, options))
}
