package main

import (
	"context"
	"log/slog"

	"mayfly/internal/cluster/network"
	"mayfly/internal/fleet/host"
)

type hostCommand struct{ host.Config }

func (*hostCommand) Help() string {
	return `A host runs instances for gateways that have --host-listen. It opens no port, keeps nothing durable, and may join or vanish at any time. On SIGTERM it gives all its memory back at once. docs/guide/hosts.md has a whole deployment.

Example, with MAYFLY_HOST_SECRET in the environment:

  mayfly host --gateway 10.0.0.5:9700 --memory 24GiB`
}

func (c *hostCommand) Run(ctx context.Context, logger *slog.Logger) error {
	return host.Run(ctx, c.Config, logger)
}

// instanceCommand is the process that a host starts for each instance.
type instanceCommand struct{}

func (*instanceCommand) Run(ctx context.Context) error {
	settings, err := host.OwnSettings()
	if err != nil {
		return err
	}
	from, err := network.New(network.Config{SourceAddress: settings.SourceAddress})
	if err != nil {
		return err
	}
	instance, err := settings.NewInstance(from.Dial)
	if err != nil {
		return err
	}
	return host.ServeInstance(ctx, instance.Invoke)
}
