package gateway

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"net"
	"time"

	"mayfly/internal/agent/protocol"
	"mayfly/internal/s3api"
	"mayfly/internal/s3api/ticket"
)

// touchLimit is how long a gateway may go without word from the catalog before it
// warns agents. It is two of the roster's beats and a little more. /readyz waits
// far longer, because a load balancer would drop every gateway during an election,
// whereas agents only prefer those that are in touch.
const touchLimit = 700 * time.Millisecond

// agentNotice is two of an agent's ticks: time for every agent to hear of a drain. An
// agent that had not might send a write just as its connection is closed, and answer 503.
const agentNotice = time.Second

// drainDelay is how long a draining gateway goes on accepting requests.
func (g *gateway) drainDelay() time.Duration {
	if g.hasAgents.Load() {
		return max(g.config.DrainDelay, agentNotice)
	}
	return g.config.DrainDelay
}

func (g *gateway) agentConfig() s3api.AgentConfig {
	secret := g.config.Links.ClusterSecret
	mac := hmac.New(sha256.New, []byte(secret))
	mac.Write([]byte("mayfly cluster name v1: " + g.config.Bucket.BackingBucket))
	cluster := hex.EncodeToString(mac.Sum(nil)[:8])
	return s3api.AgentConfig{Tickets: ticket.Sealer{Secret: secret}, Status: func() protocol.Status { return g.agentStatus(cluster) }}
}

func (g *gateway) agentStatus(cluster string) protocol.Status {
	g.hasAgents.Store(true)
	status := protocol.Status{Cluster: cluster, Draining: g.draining.Load()}
	status.InTouch = g.roster.Age() < touchLimit && (status.Draining || g.ready() == nil)
	for _, member := range g.roster.Members() {
		if member.S3 != "" && !member.Draining {
			status.Gateways = append(status.Gateways, member.S3)
		}
	}
	return status
}

// s3Address is where agents dial this gateway. One that listens on every interface
// is taken to be reachable where other gateways reach it.
func (c Config) s3Address() string {
	if c.Clients.S3Advertise != "" {
		return c.Clients.S3Advertise
	}
	host, port, _ := net.SplitHostPort(c.Clients.S3Listen) // a bad address fails when it is listened on
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host, _, _ = net.SplitHostPort(c.Links.peerAddress())
	}
	return net.JoinHostPort(host, port)
}
