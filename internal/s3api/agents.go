package s3api

import (
	"cmp"
	"encoding/json"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"

	"mayfly/internal/cluster/network/connlimit"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/protocol"
	"mayfly/internal/relay"
	"mayfly/internal/s3api/access"
	"mayfly/internal/s3api/acl"
	"mayfly/internal/s3api/apierr"
	"mayfly/internal/s3api/kms"
	"mayfly/internal/s3api/ticket"
	"mayfly/internal/timing"
)

// This file is the gateway's half of package protocol. Its calls read the catalog only for a user whom
// an ACL has admitted, and none yields a byte that an authorised GET did not already promise.

// resumeOperation is the Operation in which an agent fetches some of a ticket's bytes.
const resumeOperation = "ResumeRead"

// AgentConfig is what a server needs in order to serve agents.
type AgentConfig struct {
	// Tickets has the same secret on every gateway.
	Tickets ticket.Sealer
	// Status must answer from memory. If it is nil, agents are not served.
	Status func() protocol.Status
	// ReachesBucket must answer from memory too. Agents may answer parts early only while it reports true.
	ReachesBucket func() bool
	// Evictions returns the evictions whose numbers are above after. It must answer from memory.
	Evictions func(after int64) protocol.Evictions
	// Timed takes a request that the agent of that name has timed. It must not block.
	Timed func(agent string, t timing.Request)
	// MayKeep lets agents keep blocks for a moment after their last reader.
	MayKeep bool
	// Spiller, if set, lets a full gateway send agents to the bucket.
	Spiller Spiller
	// DemandClock, if set, replaces the clock by which a crowd is judged. Only tests set it.
	DemandClock func() time.Time
}

// agentCall serves the calls that only agents make. They name no bucket.
type agentCall struct{ *call }

// agentOperation names an agent's call, which would otherwise be logged as one on a bucket "_mayfly".
func agentOperation(path string) string {
	switch path {
	case protocol.StatusPath:
		return "PollStatus"
	case protocol.EvictionsPath:
		return "PollEvictions"
	case protocol.TimingsPath:
		return "PostTimings"
	case protocol.RenewPath:
		return "RenewTicket"
	case protocol.ResumePath:
		return resumeOperation
	}
	return "Unknown"
}

func (c agentCall) serve() error {
	if c.caller.IsStranger() {
		return apierr.AccessDenied()
	}
	switch c.r.Method + " " + c.r.URL.Path {
	case "GET " + protocol.StatusPath:
		connlimit.Watch(c.w, c.r)
		return c.tellStatus()
	case "GET " + protocol.EvictionsPath:
		connlimit.Watch(c.w, c.r)
		return c.tellEvictions()
	case "POST " + protocol.TimingsPath:
		connlimit.Watch(c.w, c.r)
		return c.takeTimings()
	case "POST " + protocol.RenewPath:
		connlimit.Watch(c.w, c.r)
		return c.renewTicket()
	case "POST " + protocol.ResumePath:
		return c.resumeRead()
	}
	return apierr.NotImplemented("this call of an agent")
}

func (c agentCall) tellStatus() error {
	c.unobserved = true
	c.polled = true
	rested, _ := strconv.ParseInt(c.header(protocol.RestedHeader), 10, 32) // absent is 0
	c.store.HeardFrom(c.agentName(), time.Duration(rested)*time.Millisecond)
	c.caller.NoteAgentsKey(c.agentName())
	status := c.config.Agents.Status()
	status.Holder = c.caller.Holder()
	if status.Edition != "" && status.Edition == c.header(protocol.EditionHeader) {
		status.Gateways = nil
		status.Roles = nil
	}
	text, err := json.Marshal(status)
	if err == nil {
		c.set(protocol.ProofHeader, protocol.Proof(c.caller.Secret, c.query.Get(protocol.ChallengeParameter), text))
		c.tell(text)
	}
	return err
}

func (c agentCall) tellEvictions() error {
	c.unobserved = true
	c.polled = true
	after, _ := strconv.ParseInt(c.header(protocol.AfterHeader), 10, 64) // absent is 0
	text, err := json.Marshal(c.config.Agents.Evictions(after))
	if err == nil {
		c.tell(text)
	}
	return err
}

func (c agentCall) tell(text []byte) {
	c.set("Content-Length", strconv.Itoa(len(text)))
	c.begin(http.StatusOK)
	_, _ = c.w.Write(text) // an agent that has left needs no answer
}

// addedByAgent reports whether a header is not the client's, and so does not count against S3's limit. The server's own
// limit still bounds them all.
func addedByAgent(h http.Header, name string) bool {
	switch name {
	case "Authorization", "X-Amz-Date", "X-Amz-Security-Token", "X-Amz-Content-Sha256":
		return h[protocol.SignedHeader] != nil
	}
	return strings.HasPrefix(name, protocol.HeaderPrefix)
}

func agentZone(r *http.Request) string {
	zone := r.Header.Get(protocol.ZoneHeader)
	if !protocol.IsZone(zone) {
		return ""
	}
	return zone
}

// proveToEndedKey adds protocol.ProofOfEnd to the refusal of an agent's greeting.
func (c agentCall) proveToEndedKey() {
	token := c.header("X-Amz-Security-Token")
	if !c.isAgentCall || c.r.URL.Path != protocol.StatusPath || token == "" || c.config.Sessions.Secret == "" {
		return
	}
	if s, err := c.config.Sessions.Open(token, c.served.AccessKey); err == nil {
		challenge := c.query.Get(protocol.ChallengeParameter)
		address := c.config.Agents.Status().Address
		c.set(protocol.AddressHeader, address)
		c.set(protocol.ProofHeader, protocol.ProofOfEnd(s.SecretKey, challenge, address))
	}
}

// checkGrant fails if a ticket rests on an ACL or a link that no longer admits its user. Otherwise it brings t.Grant up
// to date. The last ACL that the ticket's bytes had decides, even if their version has been renamed or is gone.
func (c agentCall) checkGrant(t ticket.Ticket) error {
	if t.Linked != "" {
		return c.checkLink(t.Origin, t.Linked)
	}
	if t.Grant == nil {
		return nil
	}
	granted := catalog.Granted{Bucket: t.Origin.Bucket, Key: t.Origin.Key, Blobs: t.Blobs, Version: t.Grant.Version, First: t.Grant.First, Entry: t.Grant.Entry}
	now, err := c.store.Grants(c.ctx, granted, acl.WaysToRead(t.Origin.User))
	if err != nil {
		return err
	}
	if !now.Unchanged {
		t.Grant.ByGroup = !acl.List(now.Readers).Allows(t.Origin.User, acl.Read, false)
	}
	allowed := now.Unchanged || len(now.Readers) > 0
	if !allowed || t.Grant.ByGroup && !c.config.AllowPublicACLs {
		return apierr.AccessDenied()
	}
	t.Grant.Entry = now.Entry
	return nil
}

// readTicket returns the ticket in the body, unless it has expired by both this machine's clock and the bucket's. Its
// issuer dated it by the later of those two, so no gateway's clock can cut its life short. The memory for the body
// is given back at once, because a resumed read lasts for as long as its client likes.
func (c agentCall) readTicket() (ticket.Ticket, error) {
	defer c.releaseDocuments()
	text, err := c.readDocument(protocol.MaxTicket)
	if err != nil {
		return ticket.Ticket{}, err
	}
	now := c.clock.Earlier()
	if now.IsZero() { // the bucket has not answered yet
		now = time.Now()
	}
	t, err := c.config.Agents.Tickets.Open(string(text), c.caller.Holder(), now)
	if err == nil {
		c.served.Origin = t.Origin
		c.served.AgentKey = c.identity.AccessKey
	}
	if err != nil || !access.Honours(c.caller.Keys, t) {
		return t, apierr.AccessDenied()
	}
	c.chargeTo(t.Origin.User) // and not to the agent's own key
	return t, c.checkGrant(t)
}

func (c agentCall) renewTicket() error {
	c.unobserved = true
	t, err := c.readTicket()
	if err != nil {
		return err
	}
	// The agent serves bytes from its disk and from other downloads on the strength of this answer.
	reading := c.store.Resume(t.Excerpt)
	defer reading.Close()
	if err := c.checkTicketKMS(&t, reading.Version, kms.Span{}); err != nil {
		return err
	}
	if c.header(protocol.ProlongHeader) != "" {
		t.Prolong(c.clock.Later().Add(protocol.LeastTicketLife))
	}
	if err := c.issueTicket(t, c.caller.Holder()); err != nil {
		return err
	}
	return c.reply(http.StatusOK)
}

// resumedRange returns the part of a ticket's bytes that the request asks for.
func (c agentCall) resumedRange(total int64) (offset, length int64, err error) {
	offset, err = strconv.ParseInt(c.header(protocol.OffsetHeader), 10, 64)
	if err != nil || offset < 0 || offset >= total {
		return 0, 0, apierr.InvalidRequest("The offset is outside the ticket's bytes.")
	}
	length, err = strconv.ParseInt(cmp.Or(c.header(protocol.LengthHeader), strconv.FormatInt(total-offset, 10)), 10, 64)
	if err != nil || length < 1 || length > total-offset {
		return 0, 0, apierr.InvalidRequest("The length is outside the ticket's bytes.")
	}
	return offset, length, nil
}

// resumeRead sends an agent some of the bytes that its ticket names, or refers it to another agent that has them, or to the bucket.
func (c agentCall) resumeRead() error {
	c.downloads.Add(1)
	defer c.downloads.Add(-1)
	t, err := c.readTicket()
	if err != nil {
		return err
	}
	offset, length, err := c.resumedRange(t.Length)
	if err != nil {
		return err
	}
	c.store.Lease(c.agentName(), t.Excerpt, protocol.TicketLife(t.Length))
	ahead, _ := strconv.ParseUint(c.header(protocol.AheadHeader), 10, 16) // absent is 0
	t.Slack += min(time.Duration(ahead)*time.Millisecond, protocol.MostAhead)
	reading := c.store.Resume(t.Excerpt)
	defer reading.Close()
	if t.Linked != "" {
		defer c.config.Linked.Hold(t.Linked)()
		c.resumeLinked(reading, t)
	}
	checkKey := func() error {
		return c.checkTicketKMS(&t, reading.Version, kms.Span{Offset: t.Offset + offset, Length: length})
	}
	if err := checkKey(); err != nil {
		return err
	}
	spills := c.spills(t.Origin.User, length, t.Slack)
	if !spills {
		defer c.store.Follow(t.Origin.ReadID, t.Excerpt, offset+length)()
	}
	wanted := reading.Excerpt(t.Offset+offset, length)
	asked, relays := c.relayRequest(reading, t, offset, length)
	if relays && c.refer(asked, reading, t.Offset+offset+length, t.Intent) {
		return nil
	}
	if spills && c.spill(t, reading, t.Offset+offset, length) {
		return nil
	}
	if err := c.turnAwayCrowd(wanted); err != nil {
		return err
	}
	var tee *relay.Tee
	if relays {
		tee = c.relays.Send(asked)
		defer tee.Close()
		defer c.relays.Sent(asked)
	}
	t.Begun = offset > 0
	t.Skim = t.Skim && offset < protocol.UsualBlock // a client that has come this far will probably not hang up
	stream, err := c.openForClient(reading, t.Offset+offset, length, t.Intent)
	if errors.Is(err, object.ErrChanged) {
		return apierr.New(http.StatusGone, "ObjectChanged", "The object was replaced or deleted while it was being read.")
	}
	if err != nil {
		return err
	}
	defer stream.Close()
	if tee != nil {
		stream = hashedStream{stream, tee}
	}
	c.set("Content-Length", strconv.FormatInt(length, 10))
	c.begin(http.StatusOK)
	c.sendBody(stream, length, checkKey)
	return nil
}

// checkTicketKMS is source.checkKMS for the bytes of a ticket. v is what store.Resume makes of them.
func (c agentCall) checkTicketKMS(t *ticket.Ticket, v object.Version, wanted kms.Span) error {
	running := c.clock.Now().Sub(t.Bound.Add(-protocol.LongestDownload)).Abs()
	switch {
	case running < keyCheckEvery: // its GET has just been checked
		return nil
	case t.Linked == "":
		return c.kms.CheckExcerpt(c.ctx, v, wanted)
	case t.NamesKMS:
		return c.kms.CheckLinkedExcerpt(c.ctx, c.links.Find(t.Origin.Bucket), t.Origin.Key, v.Content, t.KMSKey, running)
	}
	return nil
}
