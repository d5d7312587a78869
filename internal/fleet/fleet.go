// Package fleet is what the data path knows of the function instances: a Directory that
// says which of them holds which chunk. It does no I/O. The packages under it do the work:
//
//   - pool decides what one shard of instances holds, and ownership which gateway runs which shard.
//   - directory carries out those decisions, and so implements Directory.
//   - function is the program in each instance, link is a gateway's side of the talk
//     with it, and wire is what the two say.
//   - provision creates the functions.
package fleet

import (
	"context"

	"mayfly/internal/fleet/wire"
	"mayfly/internal/stripe"
)

// Directory knows where chunks are, and decides where new ones go. Its answers
// are hints: a wrong one, or an error, costs time and never a right answer.
type Directory interface {
	// Home returns the peer address of the gateway at which a stripe's readers meet. It does not block.
	Home(id stripe.ID) (address string, here bool)
	// FormerHomes returns the peer addresses of the gateways that were the stripe's home a moment ago, if this one is now. It does not block.
	FormerHomes(id stripe.ID) (addresses []string)
	// OtherHomes returns those of its homes in the other zones. It does not block.
	OtherHomes(id stripe.ID) (addresses []string)
	// Locate returns a stripe's holders, those whose puts are still under way
	// included, and takes note of the use.
	Locate(ctx context.Context, s stripe.Stripe, use Use) (Location, error)
	// Guard runs a call to the gateway at a peer address, and ends it early if that gateway has stopped answering.
	Guard(ctx context.Context, peerAddress string, call func(context.Context) error) error
	// Expect says that a stripe is durable, and will be placed in a moment. It returns false,
	// and does nothing, if the fleet is too small ever to hold it. It does not block.
	Expect(s stripe.Stripe) bool
	// Unplaced says that it will not be placed after all, so recovery should load it. It does not block.
	Unplaced(s stripe.Stripe)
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

// Use says how much of a stripe a client is reading. The zero value is a peek, which does not count as a use.
type Use struct {
	Bytes int
	// Loaded says that the gateway has the stripe, which is new data of another zone.
	Loaded bool
}

// WholeRead is the use of all of a stripe.
func WholeRead(s stripe.Stripe) Use { return Use{Bytes: int(s.Size)} }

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
	// Loaded is new data of another zone, which may never be read in this one.
	Loaded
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
