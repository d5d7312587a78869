// Package offers is a shard owner's memory of which gateways have a stripe's bytes,
// or are about to. It lets the gateways that want one stripe at the same moment take it
// from each other, so that the stripe's holders send it once.
//
// It guarantees that it refers a gateway only to one that made its offer earlier, and
// that its memory is bounded. A referral is a hint: a wrong one costs one round trip.
// The package does no I/O and reads no clock.
package offers

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"mayfly/internal/stripe"
)

// journal/sharing-between-gateways.md has the reasons for these.
const (
	// fetchLife is about how long a gateway with no cache has the bytes that it fetches.
	fetchLife = 100 * time.Millisecond
	// cacheLife is how long a gateway's cache is hoped to keep them.
	cacheLife = time.Minute
	// reservationLife is how soon the rows that a gateway reads ahead are expected to be wanted.
	reservationLife = 1500 * time.Millisecond
	// reservationExcludes is how long a reservation keeps other gateways from making the same one. It is
	// short, because the rows may soon be taken and gone, and a second download may want them.
	reservationExcludes = 250 * time.Millisecond
	// perStripe bounds the offers that are remembered of one stripe.
	perStripe = 16
	// choices is how many of the newest offers a referral is drawn from. With one, the
	// gateways would form a chain; with all, most would be sent to the first few.
	choices = 3
	// stripesRemembered is how many stripes are remembered.
	stripesRemembered = 8192
)

// Offer says that a gateway has the rows [From, To) of a stripe, or is fetching them.
// The zero Offer offers nothing and asks for nothing.
type Offer struct {
	Gateway  string // its peer address
	From, To int
	Cached   bool // it has a cache, and so may keep them after its reader has left
}

// Referral is the answer to an Offer.
type Referral struct {
	// Gateway, unless empty, probably has some of the same rows.
	Gateway string
	// Ticket is larger than that of every earlier offer. A fetch waits only for fetches
	// with smaller tickets, so no two can wait for each other.
	Ticket uint64
}

// Board holds the recent offers of one shard. The zero value is empty. It is not safe
// for concurrent use.
type Board struct {
	tickets uint64
	stripes *simplelru.LRU[stripe.ID, []posted]
}

type posted struct {
	Offer
	until       time.Duration
	reservation bool
}

// Post records an offer, and refers its gateway to another that has offered as many of
// the same rows as any.
func (b *Board) Post(now time.Duration, id stripe.ID, offer Offer) Referral {
	if offer.Gateway == "" {
		return Referral{}
	}
	current := b.current(now, id)
	b.tickets++
	referral := Referral{Gateway: choose(current, offer), Ticket: b.tickets}

	life := fetchLife
	if offer.Cached {
		life = cacheLife
	}
	b.add(id, posted{Offer: offer, until: now + life})
	return referral
}

// Reserve records the offer of a gateway that wants to read the rows ahead of a client. It
// reports false, and records nothing, if another gateway has just reserved all of them.
func (b *Board) Reserve(now time.Duration, id stripe.ID, offer Offer) (granted bool) {
	for _, p := range b.current(now, id) {
		covers := p.From <= offer.From && offer.To <= p.To
		recent := p.reservation && now < p.until-reservationLife+reservationExcludes
		if recent && covers && p.Gateway != offer.Gateway {
			return false
		}
	}
	b.add(id, posted{Offer: offer, until: now + reservationLife, reservation: true})
	return true
}

// current forgets a stripe's offers that have run out, and returns the rest, oldest first.
func (b *Board) current(now time.Duration, id stripe.ID) []posted {
	if b.stripes == nil {
		b.stripes, _ = simplelru.NewLRU[stripe.ID, []posted](stripesRemembered, nil) // fails only for a size of 0
	}
	offers, _ := b.stripes.Get(id)
	offers = slices.DeleteFunc(offers, func(p posted) bool { return p.until <= now })
	b.stripes.Add(id, offers)
	return offers
}

// add must follow a call of current.
func (b *Board) add(id stripe.ID, p posted) {
	offers, _ := b.stripes.Get(id)
	if len(offers) == perStripe {
		offers = slices.Delete(offers, 0, 1)
	}
	b.stripes.Add(id, append(offers, p))
}

func choose(offers []posted, wanted Offer) (gateway string) {
	var best []string
	mostRows := 1
	for _, p := range slices.Backward(offers) {
		rows := min(p.To, wanted.To) - max(p.From, wanted.From)
		switch {
		case p.Gateway == wanted.Gateway || rows < mostRows:
		case rows > mostRows:
			mostRows = rows
			best = []string{p.Gateway}
		case p.reservation: // a newer offer has the same rows, and this one may have been taken
		case len(best) < choices:
			best = append(best, p.Gateway)
		}
	}
	if len(best) == 0 {
		return ""
	}
	return best[rand.IntN(len(best))]
}
