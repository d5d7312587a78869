package main

import (
	"context"
	"log/slog"

	"mayfly/internal/gateway"
)

type gatewayCommand struct{ gateway.Config }

func (*gatewayCommand) Help() string {
	return `Any gateway serves any key, and keeps nothing durable. On SIGTERM it hands its work to the others and finishes its requests. docs/guide/deploy.md has a whole deployment.

Example, with MAYFLY_CLUSTER_SECRET in the environment:

  mayfly gateway --name gateway-0 --users-file users.json --max-instances 5000 \
    --backing-bucket acme-mayfly --etcd 10.0.1.1:2379,10.0.1.2:2379,10.0.1.3:2379 \
    --internal-tls --peer-listen 10.0.0.5:9400 --link-listen 10.0.0.5:9500 \
    --s3-listen :9000 --tls-cert cert.pem --tls-key key.pem`
}

func (c *gatewayCommand) Run(ctx context.Context, logger *slog.Logger) error {
	return gateway.Run(ctx, c.Config, logger)
}
