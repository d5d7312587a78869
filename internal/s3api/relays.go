package s3api

// This file is the gateway's half of package relay.

import (
	"context"
	"io"
	"net/http"
	"net/netip"
	"strconv"

	"mayfly/internal/protocol"
	"mayfly/internal/relay"
	"mayfly/internal/s3api/ticket"
	"mayfly/internal/store"
)

// referOperation is the Operation in which an agent is sent to another for a ticket's bytes.
const referOperation = "ReferRead"

// relayRequest reports whether the agent that asks for some of a ticket's bytes takes part in relays.
func (c agentCall) relayRequest(reading *store.Reading, t ticket.Ticket, offset, length int64) (_ relay.Request, offers bool) {
	offer, offers := relay.ParseOffer(c.header(protocol.OfferHeader))
	from, err := netip.ParseAddrPort(c.r.RemoteAddr)
	if !offers || err != nil || offer.Had > offset { // a source's key opens the whole run, so the ticket must cover it
		return relay.Request{}, false
	}
	e := reading.Excerpt(t.Offset+offset-offer.Had, offer.Had+length)
	return relay.Request{
		Block: relay.Block{Account: c.caller.User.Name, Zone: c.served.Zone, ID: store.IDOf(e.Blobs), Offset: e.Offset, Length: e.Length},
		From:  from.Addr().Unmap(), Offer: offer, Failed: relay.ParseFailure(c.header(protocol.FailedHeader)), Small: t.Slack == 0,
	}, true
}

// refer answers with another agent and the block's hashes, if there is one to name. The block ends at that offset of the reading.
func (c agentCall) refer(r relay.Request, reading *store.Reading, end int64, intent store.Intent) (referred bool) {
	source, hashes := c.relays.Refer(c.ctx, r)
	if hashes == nil {
		return false
	}
	c.served.Operation = referOperation
	c.set(protocol.SourceHeader, source.String())
	c.set("Content-Length", strconv.FormatInt(relay.HashBytes(r.Length-r.Offer.Had), 10))
	c.begin(protocol.StatusReferred)
	err := c.body.Control.Flush() // the agent dials while the bytes are fetched
	intent.Begun = true
	intent.Unsent = true
	read := func(ctx context.Context, offset int64, to io.Writer) error {
		stream, err := reading.Open(ctx, end-r.Length+offset, r.Length-offset, intent)
		if err == nil {
			defer stream.Close()
			_, err = stream.WriteTo(to)
		}
		return err
	}
	if err == nil {
		err = hashes.Copy(c.ctx, r.Offer.Had, read, func(sums []byte) error {
			if _, err := c.w.Write(sums); err != nil {
				return err
			}
			return c.body.Control.Flush()
		})
	}
	if err != nil {
		panic(http.ErrAbortHandler) // net/http's way to break the connection
	}
	return true
}

// hashedStream is a stream whose bytes pass through a tee.
type hashedStream struct {
	store.Stream
	tee *relay.Tee
}

func (s hashedStream) WriteTo(w io.Writer) (int64, error) { return s.Stream.WriteTo(s.tee.To(w)) }
