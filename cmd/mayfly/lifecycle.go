package main

import (
	"context"
	"fmt"
	"io"

	"mayfly/internal/admin"
	"mayfly/internal/metadata/gc"
)

// lifecycleCommand has subcommands, and no flag, so that neither a variable nor a config file can resume the rules.
type lifecycleCommand struct {
	Show   lifecycleShowCommand   `cmd:"" default:"withargs" help:"List the lifecycle rules that delete, and say whether they are paused."`
	Resume lifecycleResumeCommand `cmd:"" help:"Let the lifecycle rules run after a restore. They delete at once whatever is due."`
}

func (*lifecycleCommand) Help() string {
	return `After a backup is opened as a store, or a restore is accepted, no lifecycle rule
runs: its objects have aged, and this may be their only copy. Read the rules, have
their owners change or remove any that would delete too much, and then resume them.

Examples:

  mayfly lifecycle
  mayfly lifecycle resume`
}

type lifecycleShowCommand struct {
	admin.Client
	outputFlags
}

func (c *lifecycleShowCommand) Run(ctx context.Context, out io.Writer) error {
	l, err := c.Lifecycle(ctx)
	if err != nil {
		return err
	}
	return c.print(out, l, func(w io.Writer) { printLifecycle(w, l) })
}

type lifecycleResumeCommand lifecycleShowCommand

func (c *lifecycleResumeCommand) Run(ctx context.Context, out io.Writer) error {
	if err := c.ResumeLifecycle(ctx); err != nil {
		return err
	}
	return (*lifecycleShowCommand)(c).Run(ctx, out)
}

func printLifecycle(w io.Writer, l gc.Lifecycle) {
	for _, r := range l.Rules {
		fmt.Fprintf(w, "s3://%s\t%s\n", r.Bucket, quotedIfOdd(r.Rule))
	}
	if len(l.Rules) == 0 {
		fmt.Fprintln(w, "No bucket has a rule that deletes.")
	}
	if l.Paused {
		fmt.Fprintln(w, "Lifecycle rules are paused since a restore. After `mayfly lifecycle resume` they delete at once whatever is due.")
	} else {
		fmt.Fprintln(w, "Lifecycle rules are on.")
	}
}
