package s3api

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"mayfly/internal/agent/protocol"
	"mayfly/internal/s3api/multiflow"
	"mayfly/internal/s3api/ticket"
	"mayfly/internal/store"
	"mayfly/internal/stripe"
	"mayfly/internal/wire"
)

// This file is the gateway's half of package protocol. None of its calls reads the
// catalog, and none yields a byte that an authorised GET did not already promise.

// AgentConfig is what a server needs in order to serve agents.
type AgentConfig struct {
	// Tickets has the same secret on every gateway.
	Tickets ticket.Sealer
	// Status must answer from memory. If it is nil, agents are not served.
	Status func() protocol.Status
	// Grant has a stripe's holders dial a reader, and returns the columns of those that will.
	// If it is nil, no read is direct.
	Grant func(context.Context, stripe.Stripe, wire.Reader) []int
}

// agentState is what a server remembers for agents. The zero value is ready for use.
type agentState struct {
	transfers multiflow.Registry
	demand    demand
	crowds    crowds
}

func (c *call) isAgentCall() bool {
	return c.config.Agents.Status != nil && c.hostBucket == "" && strings.HasPrefix(c.r.URL.Path, protocol.Prefix)
}

func (c *call) serveAgent() error {
	if c.user.Name == "" {
		return errAccessDenied()
	}
	switch c.r.Method + " " + c.r.URL.Path {
	case "GET " + protocol.StatusPath:
		return c.tellStatus()
	case "GET " + protocol.JoinPath:
		return c.joinTransfer()
	case "POST " + protocol.RenewPath:
		return c.renewTicket()
	case "POST " + protocol.GrantPath:
		return c.grantStripe()
	case "POST " + protocol.StripePath:
		c.served.Operation = "ResumeRead"
		return c.sendStripe()
	case "POST " + protocol.ResumePath:
		c.served.Operation = "ResumeRead"
		return c.resumeRead()
	}
	return errNotImplemented("this call of an agent")
}

func (c *call) tellStatus() error {
	c.unobserved = true
	text, err := json.Marshal(c.config.Agents.Status())
	if err == nil {
		c.set(protocol.ProofHeader, protocol.Proof(c.user.SecretKey, c.query.Get(protocol.ChallengeParameter), text))
		c.set("Content-Length", strconv.Itoa(len(text)))
		c.begin(http.StatusOK)
		_, _ = c.w.Write(text) // an agent that has left needs no answer
	}
	return err
}

// ticketHolder is the access key of the agent that forwarded this GET, if one did.
func (c *call) ticketHolder() string {
	if c.config.Agents.Status == nil {
		return ""
	}
	return c.users[c.header(protocol.HolderHeader)].AccessKey
}

// offerTicket adds to the answer of an authorised GET what an agent needs in order
// to finish it elsewhere. It may instead send the agent elsewhere at once.
func (c *call) offerTicket(reading *store.Reading, part span) error {
	holder := c.ticketHolder()
	if holder == "" || part.length <= protocol.SmallBody {
		return nil
	}
	if !c.agents.demand.admit(c.bucketName, c.key, reading.Version.Size, part, c.header(protocol.SpillHeader) != "", time.Now()) {
		c.set(protocol.CrowdedHeader, strconv.FormatInt(part.length, 10))
		return apiError(http.StatusMisdirectedRequest, "Crowded", "This object has many readers here. Ask another gateway.")
	}
	return c.issueTicket(ticket.Ticket{
		Excerpt: reading.Excerpt(part.offset, part.length), Skim: c.skims(part),
		Expires: time.Now().Add(protocol.TicketLife(part.length)), Grantor: c.user.fingerprint(),
	}, holder)
}

func (c *call) issueTicket(t ticket.Ticket, holder string) error {
	c.store.Lease(t.Excerpt)
	text, err := c.config.Agents.Tickets.Seal(t, holder)
	c.set(protocol.TicketHeader, text)
	return err
}

// readTicket returns the ticket in the body, if it has not ended. The memory for the body
// is given back at once, because a resumed read lasts for as long as its client likes.
func (c *call) readTicket() (ticket.Ticket, error) {
	defer c.releaseDocuments()
	text, err := c.readDocument(protocol.MaxTicket)
	if err != nil {
		return ticket.Ticket{}, err
	}
	t, err := c.config.Agents.Tickets.Open(string(text), c.user.AccessKey, time.Now())
	if err != nil || !c.grantors[t.Grantor] {
		return t, errAccessDenied()
	}
	return t, nil
}

func (c *call) renewTicket() error {
	c.unobserved = true
	t, err := c.readTicket()
	if err != nil {
		return err
	}
	if err := c.issueTicket(t, c.user.AccessKey); err != nil {
		return err
	}
	return c.reply(http.StatusOK)
}

func (c *call) resumeRead() error {
	c.downloads.Add(1)
	defer c.downloads.Add(-1)
	t, err := c.readTicket()
	if err != nil {
		return err
	}
	offset, err := strconv.ParseInt(c.header(protocol.OffsetHeader), 10, 64)
	if err != nil || offset < 0 || offset >= t.Length {
		return errInvalidRequest("The offset is outside the ticket's bytes.")
	}
	c.store.Lease(t.Excerpt)
	reading := c.store.Resume(t.Excerpt)
	defer reading.Close()
	length := t.Length - offset
	stream, err := reading.Open(c.ctx, t.Offset+offset, length, t.Skim)
	if err != nil {
		return err
	}
	defer stream.Close()
	c.deliver(stream, length, c.user.AccessKey, func() { c.begin(http.StatusOK) })
	return nil
}

// deliver answers with a stream, over several flows if an agent with the access key
// called holder asked for that. begin sends the status and the other headers.
func (c *call) deliver(stream store.Stream, length int64, holder string, begin func()) {
	if holder == "" || c.header(protocol.SplitHeader) == "" || length < protocol.SplitFrom {
		c.set("Content-Length", strconv.FormatInt(length, 10))
		begin()
		c.sendBody(stream, length)
		return
	}
	transfer := c.agents.transfers.Begin(holder, length)
	defer func() {
		c.served.BytesOut = transfer.Sent()
		transfer.End()
	}()
	c.set(protocol.TransferHeader, transfer.ID)
	c.set(protocol.LengthHeader, strconv.FormatInt(length, 10))
	c.sendFlow(transfer, 0, begin, func(w io.Writer, notOurFault func()) (int64, error) {
		return transfer.Send(stream, w, notOurFault)
	})
}

// joinTransfer lends this request's connection to a transfer. The request that
// began the transfer reports on all of it.
func (c *call) joinTransfer() error {
	c.unobserved = true
	transfer := c.agents.transfers.Find(c.header(protocol.TransferHeader))
	number, err := strconv.Atoi(c.header(protocol.FlowHeader))
	if transfer == nil || transfer.Holder != c.user.AccessKey || err != nil || number < 1 || number >= protocol.Flows {
		return errInvalidRequest("There is no such flow of a transfer.")
	}
	begin := func() { c.begin(http.StatusOK) }
	c.sendFlow(transfer, number, begin, func(w io.Writer, notOurFault func()) (int64, error) {
		defer notOurFault()
		return transfer.Join(number, w)
	})
	return nil
}

// sendFlow answers with one flow of a transfer. If write calls notOurFault, its
// failure counts as a hang-up of the client.
func (c *call) sendFlow(t *multiflow.Transfer, number int, begin func(), write func(w io.Writer, notOurFault func()) (int64, error)) {
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	c.ctx = ctx
	share := protocol.Share(t.Length, number)
	c.set("Content-Length", strconv.FormatInt(share, 10))
	begin()
	c.sendBody(flowBody{writeTo: func(w io.Writer) (int64, error) { return write(w, cancel) }}, share)
}

// flowBody is a stream of which only WriteTo may be called, which is all that sendBody does.
type flowBody struct {
	store.Stream
	writeTo func(io.Writer) (int64, error)
}

func (b flowBody) WriteTo(w io.Writer) (int64, error) { return b.writeTo(w) }
