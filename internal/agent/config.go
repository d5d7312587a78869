package agent

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math"
	"net"
	"net/url"
	"os"
	"time"

	"mayfly/internal/agent/diskcache"
	"mayfly/internal/base/bytesize"
	"mayfly/internal/cluster/network"
	"mayfly/internal/protocol"
)

const (
	leastMemory      = 128 << 20
	leastBlockMemory = 16 << 20
)

// Config is the flags of `mayfly agent`.
type Config struct {
	Gateway   []*url.URL `required:"" placeholder:"URL" help:"S3 endpoint of any gateway, or a DNS name for several. The others are found from there."`
	AccessKey string     `and:"key" help:"Access key of the user for whom the agent acts. Without it, the agent finds a key as AWS's tools do, and gets and renews those of a role from the gateways." placeholder:"KEY"`
	SecretKey string     `and:"key" help:"Its secret key. Prefer the environment to this flag." placeholder:"SECRET"`
	Region    string     `default:"us-east-1" help:"The gateways' region."`
	Zone      string     `help:"This machine's zone, as the gateways' --zones names it. By default the agent asks EC2, if the store has zones."`
	CA        string     `name:"ca" help:"PEM authorities to trust for HTTPS, in place of the system's." placeholder:"FILE"`
	Listen    string     `default:"127.0.0.1:9600" help:"Address at which clients on this machine find S3."`
	// TrustLocal gains tools that need no key of Mayfly's, or that sign with a cloud's. It is off because it lends the agent's key to every
	// process on the machine. Turn it on where a machine runs one user's work alone. It is no matter of speed, and nothing was measured. See
	// journal/agent.md and journal/expiring-keys.md.
	TrustLocal  bool          `help:"Sign every request with the agent's key, whatever credentials its caller used. Every process on this machine can then act as that user."`
	RelayListen string        `help:"Address at which this user's other agents fetch blocks from this one, or off. By default it is a free port, on loopback if the gateways are, and else on every interface." placeholder:"ADDRESS"`
	NetworkGbit float64       `default:"25" help:"Speed that this machine's link sustains, in Gbit/s. Large downloads are paced to just under it; 0 paces nothing."`
	MemoryLimit bytesize.Size `default:"256MB" help:"Memory for all but blocks. It bounds connections and buffers."`
	BlockMemory bytesize.Size `default:"512MiB" help:"Further memory, for blocks that are read ahead and shared between downloads, and for uploads that may have to be sent again. It is taken only while they run."`
	// EarlyParts takes a third off the CLI's large uploads and off the peak's fees. It is off because
	// a part's 200 then promises nothing, and a few clients ignore the failed Complete that follows an agent's death. Turn it on where tasks
	// check their uploads, and die with their machine anyway. See journal/early-parts.md.
	EarlyParts bool `help:"Answer an upload's parts before they are durable. A part's 200 is then no acknowledgement: only the Complete's is, and it fails if the agent has died meanwhile. Send all of an upload's requests through one agent, which lists only the uploads that were begun through it. Parts of htslib are never early."`

	Cache diskcache.Flags `embed:""`

	// SlowRead gains a line for each slow block. It is off because a busy agent would fill its log. Set it, and the gateways' flag of the same name,
	// while you look for the cause of a tail. journal/the-tail-at-the-peak.md shows it in use.
	SlowRead time.Duration `help:"Log every block of a download that takes longer than this, with the id of its request to a gateway. 0 logs none." placeholder:"DURATION"`
}

// check finds what is wrong with the flags before anything is opened.
func (c Config) check() error {
	for _, u := range c.Gateway {
		if u.Scheme != "http" && u.Scheme != "https" || u.Hostname() == "" {
			return fmt.Errorf("--gateway %q is not of the form https://HOST:PORT or http://HOST:PORT", u)
		}
		if u.Scheme != c.Gateway[0].Scheme {
			return errors.New("--gateway mixes http and https")
		}
	}
	switch {
	case c.Zone != "" && !protocol.IsZone(c.Zone):
		return fmt.Errorf("--zone: %q is not a name of up to 32 letters, digits and dashes", c.Zone)
	case c.TrustLocal && !network.IsLoopback(c.Listen):
		return fmt.Errorf("--trust-local would lend the key to the network: --listen %s is not loopback", c.Listen)
	case c.NetworkGbit < 0 || math.IsNaN(c.NetworkGbit) || math.IsInf(c.NetworkGbit, 0):
		return errors.New("--network-gbit must be a finite number, and not negative")
	case c.MemoryLimit < leastMemory:
		return errors.New("--memory-limit must be at least 128MiB")
	case c.BlockMemory < leastBlockMemory:
		return errors.New("--block-memory must be at least 16MiB")
	}
	return nil
}

// relayAddress is empty if relays are off.
func (c Config) relayAddress() string {
	switch {
	case c.RelayListen == "off":
		return ""
	case c.RelayListen != "":
		return c.RelayListen
	case network.IsLoopback(c.Gateway[0].String()):
		return "127.0.0.1:0"
	}
	return ":0"
}

// seeds returns the operator's gateways as host:port.
func (c Config) seeds() (addresses []string) {
	for _, u := range c.Gateway {
		port := u.Port()
		if port == "" {
			port = map[string]string{"http": "80", "https": "443"}[u.Scheme]
		}
		addresses = append(addresses, net.JoinHostPort(u.Hostname(), port))
	}
	return addresses
}

// clientTLS is nil for plain HTTP. Every gateway must have a certificate for the
// first name that the operator gave, as it would behind DNS or a load balancer. So a
// list of gateways cannot lead the agent to a stranger.
func (c Config) clientTLS() (*tls.Config, error) {
	if c.Gateway[0].Scheme != "https" {
		return nil, nil
	}
	config := &tls.Config{ServerName: c.Gateway[0].Hostname(), ClientSessionCache: tls.NewLRUClientSessionCache(0)}
	if c.CA == "" {
		return config, nil
	}
	text, err := os.ReadFile(c.CA)
	if err != nil {
		return nil, fmt.Errorf("--ca: %w", err)
	}
	config.RootCAs = x509.NewCertPool()
	if !config.RootCAs.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("--ca: %s holds no certificate", c.CA)
	}
	return config, nil
}
