package gateway

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/lambda"

	"mayfly/internal/base/awsconfig"
	"mayfly/internal/fleet/link"
	"mayfly/internal/fleet/pool"
	"mayfly/internal/fleet/wire"
)

// Each running invocation holds a connection, so a busy gateway has thousands.
const idleInvokeConnections = 4096

// idleInvokeLifetime is the SDK's own. It outlasts a lull, after which a crowd of
// reads would otherwise dial a connection for each instance that it wakes. See journal/runs/scaling-out.md.
const idleInvokeLifetime = 90 * time.Second

// newInvoker returns the platform that runs the instances.
func (g *gateway) newInvoker(ctx context.Context, fleet pool.Fleet) (link.Invoker, error) {
	c := g.config
	if c.Hosts.HostListen != "" {
		g.hosts = g.newHosts(fleet)
		return g.hosts, nil
	}
	lambdas, err := c.Functions.LambdaClients(ctx, c.Bucket.Region, g.network.Dial)
	if err != nil {
		return nil, err
	}
	return link.NewLambda(ctx, lambdas, func(s wire.Slot) string { return fleet.Function(c.Functions.FunctionPrefix, s) })
}

// LambdaClients returns a client for each endpoint, or one for AWS itself. They
// set no deadline: an invocation is silent for as long as it runs.
func (f FunctionFlags) LambdaClients(ctx context.Context, region string, dial func(context.Context, string, string) (net.Conn, error)) ([]*lambda.Client, error) {
	found, err := awsconfig.Load(ctx, config.WithRegion(region))
	if err != nil {
		return nil, err
	}
	found.HTTPClient = &http.Client{Transport: &http.Transport{
		DialContext:         dial,
		MaxIdleConnsPerHost: idleInvokeConnections,
		IdleConnTimeout:     idleInvokeLifetime,
		TLSHandshakeTimeout: 5 * time.Second,
		DisableCompression:  true,
	}}
	if len(f.LambdaEndpoint) == 0 {
		return []*lambda.Client{lambda.NewFromConfig(found)}, nil
	}
	var clients []*lambda.Client
	for _, endpoint := range f.LambdaEndpoint {
		if u, err := url.Parse(endpoint); err != nil || u.Host == "" {
			return nil, fmt.Errorf("--lambda-endpoint %q is not a URL", endpoint)
		}
		clients = append(clients, lambda.NewFromConfig(found, func(o *lambda.Options) { o.BaseEndpoint = &endpoint }))
	}
	return clients, nil
}
