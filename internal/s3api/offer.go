package s3api

// This file adds to the answer of a GET what an agent needs in order to fetch its body from any gateway.

import (
	"strconv"
	"strings"

	"mayfly/internal/protocol"
	"mayfly/internal/s3api/access"
	"mayfly/internal/s3api/ticket"
	"mayfly/internal/store"
)

// ticketHolder names the agent that forwarded this GET, if one did.
func (c *call) ticketHolder() string {
	if c.config.Agents.Status == nil {
		return ""
	}
	holder := c.header(protocol.HolderHeader)
	if strings.HasPrefix(holder, access.SessionHolder) {
		return holder
	}
	user, _ := c.caller.Keys.User(holder)
	return user.AccessKey
}

// wantsPlan reports whether an agent would take a body of that length in blocks.
func (c *exchange) wantsPlan(length int64) bool {
	asked := c.header(protocol.BlockHeader)
	return asked != "" && length >= protocol.LeastPlanned && (asked != protocol.IfShort || length <= protocol.LongestShort)
}

// offerTicket adds to the answer of an authorised GET what an agent needs in order to finish
// it elsewhere. If it reports deferred, the answer has no body, and the agent fetches all of that with the ticket.
// If the bytes have too many readers here, it fails with 421, which sends the agent to another gateway.
func (c *call) offerTicket(from source, reading *store.Reading, part span) (deferred bool, err error) {
	holder := c.ticketHolder()
	if holder == "" || part.length <= protocol.SmallBody {
		return false, nil
	}
	excerpt := reading.Excerpt(part.offset, part.length)
	intent := c.intent(reading.Version, part)
	ownKey := holder == c.caller.Holder()
	planned := c.wantsPlan(part.length)
	onAgentsDisk := false
	if kept := c.header(protocol.KeptHeader); planned || kept != "" {
		place := protocol.Place{
			Object: reading.ID(), Offset: part.offset, MayKeep: c.config.Agents.MayKeep, MayVanish: reading.MayVanish, OwnKey: ownKey,
			Content: protocol.ContentTag(reading.Version.Blobs[0].Content),
		}
		isNewToDisk := kept != "" && !protocol.ParseKept(kept).Serves(place, 1, false)
		place.UnderKMS = from.mayUseKMS(reading.Version, isNewToDisk)
		c.set(protocol.PlaceHeader, place.String())
		onAgentsDisk = !planned && protocol.ParseKept(kept).Serves(place, part.length, c.skims(part))
	}
	switch {
	case planned:
		deferred = true
		var plan protocol.Plan
		plan.First, plan.Lengths, plan.Positions = reading.Blocks(part.offset, part.length)
		c.set(protocol.PlanHeader, plan.String())
		c.set(protocol.PositionsHeader, plan.EncodePositions())
	case onAgentsDisk || c.spills(c.caller.User.Name, part.length, intent.Slack):
		deferred = true
		c.set(protocol.DeferredHeader, strconv.FormatInt(part.length, 10))
	default:
		if err := c.turnAwayCrowd(excerpt); err != nil {
			return false, err
		}
	}
	origin := c.served.Origin
	origin.ReadID = c.served.RequestID
	now := c.clock.Later()
	return deferred, c.issueTicket(ticket.Ticket{
		Origin: origin, Excerpt: excerpt, Intent: intent, OwnKey: ownKey,
		Expires: now.Add(protocol.TicketLife(part.length)), Bound: now.Add(protocol.LongestDownload),
		Grantor: c.caller.Grantor, Listed: c.caller.User.Buckets != nil, Grant: from.grantFor(reading),
		NamesKMS: reading.Version.Encryption().UsesKMS(), KMSKey: reading.Version.Encryption().KeyID,
	}, holder)
}

func (c *call) issueTicket(t ticket.Ticket, holder string) error {
	c.store.Lease(c.agentName(), t.Excerpt, protocol.TicketLife(t.Length))
	text, err := c.config.Agents.Tickets.Seal(t, holder)
	c.set(protocol.TicketHeader, text)
	c.set(protocol.SlackHeader, strconv.FormatInt(t.Slack.Milliseconds(), 10))
	return err
}
