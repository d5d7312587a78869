package etcdclient

import (
	"context"
	"fmt"
	"net"

	"go.etcd.io/etcd/client/pkg/v3/transport"

	"mayfly/internal/network"
)

// Flags is embedded in every command that calls the catalog.
type Flags struct {
	Etcd     []string `required:"" help:"Client URLs of the catalog members, or of an outside etcd." placeholder:"URL"`
	EtcdCA   string   `name:"etcd-ca" help:"PEM file of the authority that signed an outside etcd's certificates." placeholder:"FILE"`
	EtcdCert string   `help:"PEM file of the client certificate for an outside etcd." placeholder:"FILE"`
	EtcdKey  string   `help:"PEM file of that certificate's key." placeholder:"FILE"`
}

// Connect returns a client that dials through n. It uses the cluster's own
// certificates unless the flags name others.
func (f Flags) Connect(n *network.Network) (*Client, error) {
	for _, endpoint := range f.Etcd {
		if err := n.CheckLink(endpoint); err != nil {
			return nil, err
		}
	}
	cfg := Through(n, f.Etcd)
	if f.EtcdCA != "" || f.EtcdCert != "" || f.EtcdKey != "" {
		var err error
		cfg.TLS, err = transport.TLSInfo{TrustedCAFile: f.EtcdCA, CertFile: f.EtcdCert, KeyFile: f.EtcdKey}.ClientConfig()
		if err != nil {
			return nil, fmt.Errorf("certificates for etcd: %w", err)
		}
	}
	return New(cfg)
}

// Through returns the Config of a client that dials through n, with the cluster's own certificates.
func Through(n *network.Network, endpoints []string) Config {
	return Config{Endpoints: endpoints, TLS: n.ClientTLS(), Dial: func(ctx context.Context, address string) (net.Conn, error) {
		return n.Dial(ctx, "tcp", address)
	}}
}
