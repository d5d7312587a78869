// Package fleet is what the data path knows of the function instances: a Directory that
// says which of them holds which chunk. It does no I/O. The packages under it do the work:
//
//   - pool decides what one shard of instances holds, and ownership which gateway runs which shard.
//   - directory carries out those decisions, and so implements Directory.
//   - function is the program in each instance, link is a gateway's side of the talk
//     with it, and wire is what the two say.
//   - offers remembers which gateways have a stripe's bytes, and provision creates the functions.
package fleet

import (
	"context"

	"mayfly/internal/fleet/offers"
	"mayfly/internal/fleet/wire"
	"mayfly/internal/stripe"
)

// Directory knows where chunks are, and decides where new ones go. Its answers
// are hints: a wrong one, or an error, costs time and never a right answer.
type Directory interface {
	// Home returns the peer address of the gateway at which a stripe's readers meet. It does not block.
	Home(id stripe.ID) (address string, here bool)
	// Locate returns a stripe's holders, those whose puts are still under way
	// included, and counts as a use of the stripe unless it is only a peek.
	Locate(ctx context.Context, s stripe.Stripe, use Use) (Location, error)
	// Offer says that this gateway has cached a stripe that it wrote. It does not block.
	Offer(s stripe.Stripe, offer offers.Offer)
	// Reserve asks whether this gateway should fetch the offered rows before any client wants
	// them. It should if memory lacks the stripe and no other gateway has reserved them.
	// A reservation that is granted counts as an offer. It is not a use of the stripe.
	Reserve(ctx context.Context, s stripe.Stripe, offer offers.Offer) (granted bool, err error)
	// Place chooses distinct instances for the columns that the stripe lacks: all
	// of them if it is new. With no room it returns no targets.
	Place(ctx context.Context, s stripe.Stripe, why Reason) ([]Target, error)
	// Placed reports how the puts that Place asked for ended. It does not block.
	Placed(s stripe.Stripe, stored, failed []Holder)
	// Report passes on what went wrong with a holder. It does not block.
	Report(s stripe.Stripe, h Holder, t Trouble)
	// Forget says that these blobs have left the catalog. It does not block.
	Forget(blobs []stripe.Blob)
}

// Use is what a gateway means to do with a stripe that it locates.
type Use struct {
	// Peek is set when no client is reading it.
	Peek bool
	// Offer is the rows that it will fetch, if other gateways could use them.
	Offer offers.Offer
}

// Holder is an instance and the column that it holds.
type Holder struct {
	Column   uint8
	Instance wire.Instance
}

// Location is where a stripe can be read.
type Location struct {
	Holders []Holder // at most one for each column
	// Refill asks this caller, and no other for a while, to bring the stripe
	// back into memory.
	Refill bool
	// Referral answers the Offer.
	Referral offers.Referral
}

// Target is where one column should go.
type Target struct {
	Holder
	// Drop lists chunks that the instance no longer needs. They travel with the
	// put, which saves waking it just to say so.
	Drop []stripe.ChunkID
}

// Reason is why a stripe is being placed.
type Reason uint8

const (
	// Written is new data.
	Written Reason = iota
	// Restored is data read back from the bucket or rebuilt from parity.
	Restored
)

// Trouble is what a gateway saw of a holder.
type Trouble uint8

const (
	// Missing means that the instance answered, and lacks the chunk.
	Missing Trouble = iota
	// Corrupt means that it sent bytes that failed their checksum.
	Corrupt
	// Unreachable means that it was silent, hung up, or another copy answered.
	Unreachable
)
