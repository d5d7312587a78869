package s3api_test

import (
	"context"
	"strings"
	"testing"

	"mayfly/internal/agent/protocol"
	"mayfly/internal/s3api"
	"mayfly/internal/stripe"
	"mayfly/internal/wire"
)

func TestOnlyTheKeyThatSignedAReadIsGrantedItsStripes(t *testing.T) {
	readers := make(chan wire.Reader, 8)
	_, ada := withBucket(t, servesAgents, func(c *s3api.Config) {
		c.Agents.Grant = func(_ context.Context, _ stripe.Stripe, r wire.Reader) []int {
			readers <- r
			return nil
		}
	})
	ada.do("PUT /bkt/k", strings.Repeat("x", 1_000_000)).is("200")
	const direct, wish = protocol.DirectHeader + ": 1", protocol.WishHeader + `: {"Reader":{"Address":"192.0.2.1:80"},"Refer":true}`
	ticketFor := func(holder string) string {
		return ada.do("GET /bkt/k", "", direct, protocol.HolderHeader+": "+holder).is("200").header.Get(protocol.TicketHeader)
	}
	own, lent := ticketFor("ada"), ticketFor("bob")
	for _, path := range []string{protocol.GrantPath, protocol.StripePath} {
		ada.as("bob").do("POST "+path, own, fromTheStart, wish).is("403 AccessDenied")
		ada.as("bob").do("POST "+path, lent, fromTheStart, wish).is("403 AccessDenied")
		ada.do("POST "+path, own, protocol.OffsetHeader+": 1000000", wish).is("400 InvalidRequest")
	}
	ada.do("POST "+protocol.GrantPath, own, fromTheStart, wish).is("200")
	if len(readers) != 1 {
		t.Fatalf("there were %d grants, want 1", len(readers))
	}
	if got := (<-readers).Address; got != "127.0.0.1:80" {
		t.Errorf("instances were sent to %s, which is not the caller", got)
	}

	// Another key is not referred to ada's agent, so it gets holders of its own.
	other := ada.as("ada-reads")
	text := other.do("GET /bkt/k", "", direct, protocol.HolderHeader+": ada-reads").is("200").header.Get(protocol.TicketHeader)
	other.do("POST "+protocol.GrantPath, text, fromTheStart, wish).is("200")
	if len(readers) != 1 {
		t.Error("an agent was referred to one with another key")
	}
}
