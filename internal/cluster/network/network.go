// Package network opens a node's sockets.
//
// Outgoing connections leave from the configured source address. Links between
// the store's own nodes are either TLS, or on loopback, or plain by the
// operator's explicit choice; anything else is refused.
package network

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strings"
	"syscall"
	"time"

	"mayfly/internal/base/turns"
	"mayfly/internal/cluster/network/nonblock"
	"mayfly/internal/cluster/network/splittls"
)

const (
	dialTimeout     = 2 * time.Second
	minSecretLength = 16
)

// Config is embedded in the flags of every kind of node.
type Config struct {
	SourceAddress string `help:"Local IP address for all outgoing connections." placeholder:"IP"`
	ClusterSecret string `help:"Random secret that all nodes of a cluster share. Prefer the environment to this flag." placeholder:"SECRET"`
	// InternalTLS gains links that nobody without the cluster secret can read or join. It is off because on loopback it protects little, and it
	// costs the gateways a pass of a cipher over each chunk. Turn it on whenever nodes are on different machines. See
	// journal/internal-tls.md and journal/read-path-cores.md.
	InternalTLS bool `name:"internal-tls" help:"Encrypt and authenticate links between gateways, catalog members and instances, with keys derived from the cluster secret."`
	// AllowPlainLinks saves that processor time, about 0.2 s per GB, where nodes are on different machines. It is off
	// so that no link crosses a network in the clear by accident. Turn it on only if you trust everybody who can reach that network. See
	// journal/internal-tls.md.
	AllowPlainLinks bool `help:"Allow unencrypted internal links off loopback."`
}

// Network dials and listens for one node.
type Network struct {
	// Cores, if set, is the line in which large reads and writes take turns. Set it before the first use.
	Cores *turns.Line

	config   Config
	dialer   net.Dialer
	identity *identity // nil when links are plain
}

// New checks c. The node's certificate is valid for the advertised addresses.
func New(c Config, advertised ...string) (*Network, error) {
	n := &Network{config: c, dialer: net.Dialer{
		Timeout:         dialTimeout,
		KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: 5 * time.Second, Interval: time.Second, Count: 5},
	}}
	if c.SourceAddress != "" {
		ip := net.ParseIP(c.SourceAddress)
		if ip == nil {
			return nil, fmt.Errorf("--source-address %q is not an IP address", c.SourceAddress)
		}
		n.dialer.LocalAddr = &net.TCPAddr{IP: ip}
		n.dialer.Control = choosePortLate
	}
	if !c.InternalTLS {
		return n, nil
	}
	if err := c.RequireSecret(); err != nil {
		return nil, err
	}
	var err error
	n.identity, err = newIdentity(c.ClusterSecret, advertised)
	return n, err
}

// RequireSecret fails unless the cluster secret is long enough to rely on.
func (c Config) RequireSecret() error {
	if len(c.ClusterSecret) < minSecretLength {
		return fmt.Errorf("MAYFLY_CLUSTER_SECRET must hold at least %d random characters (try: openssl rand -hex 32)", minSecretLength)
	}
	return nil
}

// Dial opens a plain connection from the source address.
func (n *Network) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := n.dialer.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	LimitIncoming(conn)
	return nonblock.WrapDialled(conn, n.Cores), nil
}

// CheckLink fails if an internal link at address (host:port or URL) would
// cross a network in the clear without the operator having asked for that.
func (n *Network) CheckLink(address string) error {
	encrypted := n.identity != nil && !strings.HasPrefix(address, "http://") || strings.HasPrefix(address, "https://")
	if encrypted || n.config.AllowPlainLinks || IsLoopback(address) {
		return nil
	}
	return fmt.Errorf("%s is not loopback: use --internal-tls, or --allow-plain-links on a network that you trust", address)
}

// ListenForNodes listens for other nodes. With TLS, both ends prove that they
// know the cluster secret.
func (n *Network) ListenForNodes(address string) (net.Listener, error) {
	listener, err := n.listenForLink(address)
	if err != nil || n.identity == nil {
		return listener, err
	}
	return listenForProven(listener, n.serverTLS(tls.RequireAndVerifyClientCert, "h2")), nil
}

// ListenForInstances listens for function instances. They hold no certificate,
// and prove themselves inside the connection instead. With TLS, the connections
// are of type *splittls.Conn.
func (n *Network) ListenForInstances(address string) (net.Listener, error) {
	listener, err := n.listenForLink(address)
	if err != nil || n.identity == nil {
		return listener, err
	}
	return splittls.NewListener(listener, n.serverTLS(tls.NoClientCert)), nil
}

func (n *Network) listenForLink(address string) (net.Listener, error) {
	if err := n.CheckLink(address); err != nil {
		return nil, err
	}
	listener, err := Listen(address)
	if err != nil {
		return nil, err
	}
	return nonblock.Listener(listener, n.Cores), nil
}

func (n *Network) serverTLS(clients tls.ClientAuthType, protocols ...string) *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{n.identity.certificate},
		ClientAuth:   clients,
		ClientCAs:    n.identity.roots,
		NextProtos:   protocols,
	}
}

// Listen opens a plain listener, and words its failure for an operator.
func Listen(address string) (net.Listener, error) {
	var config net.ListenConfig
	if IsLoopback(address) {
		config.Control = func(_, _ string, conn syscall.RawConn) error { return skipPacing(conn) }
	}
	listener, err := config.Listen(context.Background(), "tcp", address)
	if failure, ok := errors.AsType[*net.OpError](err); ok {
		return nil, fmt.Errorf("cannot listen on %s: %w", address, failure.Err)
	}
	return listener, err
}

// IsLoopback reports whether address (host, host:port or URL) stays on this machine.
func IsLoopback(address string) bool {
	host := hostOf(address)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

func hostOf(address string) string {
	if u, err := url.Parse(address); err == nil && u.Host != "" {
		return u.Hostname()
	}
	if host, _, err := net.SplitHostPort(address); err == nil {
		return host
	}
	return address
}
