package offers

import (
	"testing"
	"time"

	"mayfly/internal/stripe"
)

func TestAGatewayIsReferredToAnotherThatHasTheMostOfItsRows(t *testing.T) {
	var b Board
	var last Referral
	for _, step := range []struct {
		at    time.Duration
		offer Offer
		want  string
	}{
		{0, Offer{Gateway: "a", To: 32}, ""},
		{0, Offer{Gateway: "a", To: 16}, ""},
		{0, Offer{Gateway: "b", From: 32, To: 96}, ""},
		{0, Offer{Gateway: "c", From: 16, To: 64, Cached: true}, "b"},
		{fetchLife, Offer{Gateway: "d", From: 32, To: 96}, "c"},
		{cacheLife, Offer{Gateway: "e", To: 96}, ""},
	} {
		got := b.Post(step.at, stripe.ID{}, step.offer)
		if got.Gateway != step.want || got.Ticket <= last.Ticket {
			t.Fatalf("%+v was referred to %+v after ticket %d, want %q", step.offer, got, last.Ticket, step.want)
		}
		last = got
	}
}

func TestTheBoardIsBounded(t *testing.T) {
	var b Board
	for i := range uint32(3 * stripesRemembered) {
		for range 2 * perStripe {
			b.Post(0, stripe.ID{Index: i}, Offer{Gateway: "a", To: 1, Cached: true})
		}
		latest, _ := b.stripes.Peek(stripe.ID{Index: i})
		if b.stripes.Len() > stripesRemembered || len(latest) != perStripe {
			t.Fatalf("after %d stripes it remembers %d", i+1, b.stripes.Len())
		}
	}
}

func TestRowsAreClaimedByOneGatewayAtATime(t *testing.T) {
	var board Board
	var id stripe.ID
	reservation := func(now time.Duration, gateway string, from, to int) bool {
		return board.Reserve(now, id, Offer{Gateway: gateway, From: from, To: to})
	}
	board.Post(0, id, Offer{Gateway: "cache", To: 16, Cached: true}) // it may be long gone
	switch {
	case !reservation(0, "a", 0, 32):
		t.Error("the first gateway was refused")
	case !reservation(0, "a", 16, 32):
		t.Error("its own claim stood in its way")
	case reservation(0, "b", 16, 32):
		t.Error("two gateways claimed the same rows")
	case !reservation(0, "b", 16, 48):
		t.Error("other rows were refused")
	case board.Post(time.Second, id, Offer{Gateway: "c", To: 32}).Gateway != "a":
		t.Error("a reader was not referred to the claim")
	case !reservation(time.Second, "d", 0, 32):
		t.Error("an old claim stood in the way")
	}
}
