package memberclient

import (
	"context"
	"net"

	"mayfly/internal/cluster/network"
)

// Flags is embedded in every command that calls the catalog.
type Flags struct {
	Etcd []string `required:"" help:"Client URLs of the catalog members." placeholder:"URL"`
}

// Connect returns a client that dials through n.
func (f Flags) Connect(n *network.Network) (*Client, error) {
	for _, endpoint := range f.Etcd {
		if err := n.CheckLink(endpoint); err != nil {
			return nil, err
		}
	}
	return New(Through(n, f.Etcd))
}

// Through returns the Config of a client that dials through n, with the cluster's own certificates.
func Through(n *network.Network, endpoints []string) Config {
	return Config{Endpoints: endpoints, TLS: n.ClientTLS(), Dial: func(ctx context.Context, address string) (net.Conn, error) {
		return n.Dial(ctx, "tcp", address)
	}}
}
