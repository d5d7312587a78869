package gateway

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"mayfly/internal/backing"
	"mayfly/internal/fleet/ownership"
	"mayfly/internal/protocol"
	"mayfly/internal/s3api"
	"mayfly/internal/s3api/ticket"
	"mayfly/internal/stripe"
)

// touchLimit is how long a gateway may go without word from the catalog before it
// warns agents. It is two of the roster's beats and a little more. /readyz waits
// far longer, because a load balancer would drop every gateway during an election,
// whereas agents only prefer those that are in touch. See journal/agent.md.
const touchLimit = 700 * time.Millisecond

// cutOffLimit leaves an agent one tick to hear of it, and time to answer a write within 3 s.
const cutOffLimit = 2 * time.Second

// agentNotice is two of an agent's ticks: time for every agent to hear of a drain. An
// agent that had not might send a write just as its connection is closed, and answer 503.
const agentNotice = time.Second

// drainDelay is how long a draining gateway goes on accepting requests.
func (g *gateway) drainDelay() time.Duration {
	if g.firstAgent.Load() != nil {
		return max(g.config.DrainDelay, agentNotice)
	}
	return g.config.DrainDelay
}

// renewalRound is the longest that an agent takes to renew every lease: its pause, and one call's limit, and a little more.
const renewalRound = 12 * time.Second

// inUse cannot say what is in use until agents have had time to renew the leases that an earlier process held.
func (g *gateway) inUse(ctx context.Context) ([]stripe.ContentID, error) {
	if first := g.firstAgent.Load(); first != nil && time.Since(*first) < renewalRound {
		return nil, errors.New("agents may not have renewed their leases here yet")
	}
	return g.store.InUse(ctx)
}

func (g *gateway) agentConfig() s3api.AgentConfig {
	return s3api.AgentConfig{
		Tickets: ticket.Sealer{Secret: g.config.Links.ClusterSecret}, Status: g.agentStatus, Evictions: g.evictions.after, MayKeep: g.config.cacheSize() > 0,
		ReachesBucket: g.reachesBucket, Timed: g.noteTimed, Spiller: spiller{g},
	}
}

func (g *gateway) reachesBucket() bool {
	return g.bucketWatch.Loss() == nil && !g.bucketWatch.Unheard()
}

// spiller implements s3api.Spiller.
type spiller struct{ *gateway }

func (g spiller) IsFull(user string, slack time.Duration) bool {
	return g.tier.Shedder.Spills(user, slack > 0) && g.reachesBucket()
}

func (g spiller) NotePass(bytes int64) { g.tier.Shedder.NotePass(bytes) }

func (g spiller) Presign(ctx context.Context, key, byteRange string, life time.Duration) (string, error) {
	return backing.PresignRange(ctx, g.way.Bare, key, byteRange, life)
}

func (g *gateway) agentStatus() protocol.Status {
	g.firstAgent.CompareAndSwap(nil, new(time.Now()))
	status := g.listGateways()
	status.Address = g.config.s3Address()
	status.Draining = g.draining.Load()
	if tag := g.storeTag.Load(); tag != 0 {
		status.Cluster = strconv.FormatUint(tag, 16)
	}
	silence := g.catalogSilence()
	status.InTouch = silence < touchLimit && (status.Draining || g.ready() == nil && !g.aloneWithoutLink.Load())
	status.CutOff = silence > cutOffLimit
	status.Overdue = g.etcd.IsOverdue()
	for _, member := range g.roster.Members() {
		if member.Name == g.config.Name {
			status.Slow = member.Slow || g.bucketWatch.Unheard()
		}
	}
	return status
}

// catalogSilence is how old the latest word from the catalog is. Any read counts, because on full cores the roster's
// beat, which is several calls in a row, is late long before clients' lookups are.
func (g *gateway) catalogSilence() time.Duration { return min(g.roster.Age(), g.catalog.Age()) }

// gatewayList is what agents are told of all gateways.
type gatewayList struct {
	status   protocol.Status
	madeFrom *ownership.Sharing
}

// listGateways returns a status that has only the list. It is made anew when the sharings are, which is at every change of the roster.
func (g *gateway) listGateways() protocol.Status {
	sharings := g.keeper.Sharings()
	if list := g.gatewayList.Load(); list != nil && list.madeFrom == &sharings[0] {
		return list.status
	}
	homes := map[string][][2]int{}
	for _, sharing := range sharings {
		for _, home := range sharing.Homes {
			homes[home.Gateway.Name] = append(homes[home.Gateway.Name], [2]int{home.From, home.To})
		}
	}
	status := protocol.Status{Roles: map[string]protocol.Role{}}
	for _, member := range g.roster.Members() {
		if member.S3 != "" && !member.Draining {
			status.Gateways = append(status.Gateways, member.S3)
			status.Roles[member.S3] = protocol.Role{Zone: member.Zone, Home: homes[member.Name], Unfit: member.Slow || member.NoBucket}
		}
	}
	status.Edition = strconv.FormatUint(xxhash.Sum64String(fmt.Sprint(status.Roles)), 16) // fmt sorts a map's keys
	g.gatewayList.Store(&gatewayList{status, &sharings[0]})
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
