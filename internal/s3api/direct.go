package s3api

import (
	"encoding/json"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

	"mayfly/internal/agent/protocol"
	"mayfly/internal/s3api/ticket"
	"mayfly/internal/store"
	"mayfly/internal/stripe"
	"mayfly/internal/wire"
)

// readsDirectly reports whether to answer an authorised GET with a plan. A direct read takes whole
// stripes, which may reach beyond its range. So the agent's own key must have signed the GET.
func (c *call) readsDirectly(part span) bool {
	holder := c.ticketHolder()
	return c.header(protocol.DirectHeader) != "" && c.config.Agents.Grant != nil &&
		holder != "" && holder == c.user.AccessKey && part.length >= protocol.DirectFrom
}

func (c *call) sendPlan(reading *store.Reading, part span) error {
	e := reading.Excerpt(part.offset, part.length)
	t := ticket.Ticket{Excerpt: e, Expires: time.Now().Add(protocol.TicketLife(part.length)), Grantor: c.user.fingerprint()}
	if err := c.issueTicket(t, c.user.AccessKey); err != nil {
		return err
	}
	c.set(protocol.DirectHeader, "1")
	plan := protocol.Plan{Blobs: e.Blobs, Offset: e.Offset, Length: e.Length, ObjectSize: reading.Version.Size}
	return c.replyJSON(plan, func() { c.beginObject(reading.Version, part) })
}

func (c *call) replyJSON(answer any, begin func()) error {
	text, err := json.Marshal(answer)
	if err == nil {
		c.set("Content-Length", strconv.Itoa(len(text)))
		begin()
		_, _ = c.w.Write(text) // an agent that has left needs no answer
	}
	return err
}

// askedStripe returns the stripe that a call names, and where it starts in the ticket's blobs.
func (c *call) askedStripe() (t ticket.Ticket, s stripe.Stripe, start int64, err error) {
	if t, err = c.readTicket(); err != nil {
		return t, s, 0, err
	}
	if t.Grantor != c.user.fingerprint() || c.config.Agents.Grant == nil {
		return t, s, 0, errAccessDenied()
	}
	offset, err := strconv.ParseInt(c.header(protocol.OffsetHeader), 10, 64)
	if err != nil || offset < t.Offset || offset >= t.Offset+t.Length {
		return t, s, 0, errInvalidRequest("The offset is outside the ticket's bytes.")
	}
	s, start = (&stripe.Walk{Blobs: t.Blobs}).Locate(offset)
	return t, s, start, nil
}

func (c *call) grantStripe() error {
	c.unobserved = true
	_, s, _, err := c.askedStripe()
	if err != nil {
		return err
	}
	var wish protocol.Wish
	if json.Unmarshal([]byte(c.header(protocol.WishHeader)), &wish) != nil {
		return errInvalidRequest("The wish is malformed.")
	}
	host, _, _ := net.SplitHostPort(c.r.RemoteAddr)
	_, port, _ := net.SplitHostPort(wish.Reader.Address) // a bad one fails when it is dialled
	wish.Reader.Address = net.JoinHostPort(host, port)

	var granted protocol.Granted
	if wish.Refer {
		granted.Peer = c.agents.crowds.join(crowd{c.user.AccessKey, s.ID}, wish.Reader, time.Now())
	}
	if granted.Peer == nil {
		granted.Columns = c.config.Agents.Grant(c.ctx, s, wish.Reader)
	}
	return c.replyJSON(granted, func() { c.begin(http.StatusOK) })
}

func (c *call) sendStripe() error {
	t, s, start, err := c.askedStripe()
	if err != nil {
		return err
	}
	reading := c.store.Resume(t.Excerpt)
	defer reading.Close()
	stream, err := reading.Open(c.ctx, start, int64(s.Size), false)
	if err != nil {
		return err
	}
	defer stream.Close()
	c.deliver(stream, int64(s.Size), "", func() { c.begin(http.StatusOK) })
	return nil
}

const (
	// crowdLife is how long after asking for a stripe an agent is counted on to have it.
	crowdLife = 100 * time.Millisecond
	// fanOut is how many others are referred to one agent.
	fanOut = 2
)

// crowd is the agents of one user that want one stripe. Checksums catch accidents and not
// forgeries, so an agent must never be sent to another user's.
type crowd struct {
	accessKey string
	stripe    stripe.ID
}

type crowdMember struct {
	reader    wire.Reader
	since     time.Time
	followers int
}

// crowds arranges the agents that want a stripe at the same time in a tree, so that its holders
// send it once. It remembers only the calls of the last moment. The zero value is ready for use.
type crowds struct {
	mu           sync.Mutex
	newer, older map[crowd][]crowdMember
	turned       time.Time // when newer was begun
}

// join adds a reader to a crowd, and returns the earlier one that it should follow, if any.
func (cs *crowds) join(key crowd, reader wire.Reader, now time.Time) (leader *wire.Reader) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if now.Sub(cs.turned) > crowdLife {
		cs.older, cs.newer, cs.turned = cs.newer, map[crowd][]crowdMember{}, now
	}
	members, found := cs.newer[key]
	if !found {
		members = cs.older[key]
	}
	for len(members) > 0 && (now.Sub(members[0].since) > crowdLife || members[0].followers == fanOut) {
		members = members[1:]
	}
	if len(members) > 0 {
		members[0].followers++
		leader = new(members[0].reader)
	}
	cs.newer[key] = append(members, crowdMember{reader: reader, since: now})
	return leader
}
