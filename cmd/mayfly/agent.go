package main

import (
	"context"
	"log/slog"

	"mayfly/internal/agent"
)

type agentCommand struct{ agent.Config }

func (*agentCommand) Help() string {
	return `An agent runs on a pipeline's machine, and is the S3 endpoint for its clients. It finds the gateways, sends each request to the best one, and finishes a read elsewhere if that one fails. With --cache-dir, it keeps what its tasks read on disk. docs/guide/agent.md has the rest.

Example, with MAYFLY_ACCESS_KEY and MAYFLY_SECRET_KEY, or AWS_PROFILE, in the environment:

  mayfly agent --gateway https://mayfly.example.com:9000 &
  aws --endpoint-url http://127.0.0.1:9600 s3 ls`
}

func (c *agentCommand) Run(ctx context.Context, logger *slog.Logger) error {
	return agent.Run(ctx, c.Config, logger)
}
