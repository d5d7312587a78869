package reading

import (
	"cmp"
	"context"
	"time"

	"mayfly/internal/base/fair"
	"mayfly/internal/datapath/limits"
	"mayfly/internal/fleet"
	"mayfly/internal/stripe"
)

// This file lends whole stripes to work that no client is waiting for, such as sending them to instances.

// Whole holds all the pieces of one stripe in the table, as a stream would, until Release.
type Whole struct {
	table  *pieceTable
	pieces []*piece
}

// Need says how a whole stripe is to be fetched.
type Need struct {
	Slack time.Duration // see due.go
	// Wait says to wait for memory. Otherwise the fetch fails with limits.ErrBusy if there is none to spare.
	Wait bool
	// InTurn says that the fetch may use an overloaded bucket. Otherwise it fails with ErrHeldUp if it needs one.
	InTurn bool
	// Load says that the stripe was just written in another zone.
	Load bool
	// Writer, if set, is the peer address of the gateway that has just written the stripe.
	Writer string
}

// Fetch returns a stripe once all of it has arrived. The directory does not count that as a use of the stripe.
func (r *Reader) Fetch(ctx context.Context, s stripe.Stripe, need Need) (Whole, error) {
	pieces, err := r.acquire(ctx, s.Whole().Cut(stripe.PieceRows), demand{
		due: time.Now().Add(need.Slack), peek: true, wait: need.Wait, inTurn: need.InTurn, load: need.Load,
		writer: need.Writer, mayBypass: need.Writer != "" && !fleet.MayBeOfSmallFile(s),
	})
	if pieces == nil {
		return Whole{}, cmp.Or(err, limits.ErrBusy)
	}
	for _, p := range pieces {
		if need.InTurn || need.Writer != "" {
			err = p.await(ctx)
		} else {
			err = r.awaitUnlessHeldUp(ctx, p)
		}
		if err != nil {
			r.pieces.release(pieces...)
			return Whole{}, err
		}
	}
	return Whole{r.pieces, pieces}, nil
}

// Insert takes over the buffers of a stripe that was written here. It is a guest if its home is another gateway.
func (r *Reader) Insert(s stripe.Stripe, data stripe.Grid, guest bool) Whole {
	return Whole{r.pieces, r.pieces.insert(s, data, guest)}
}

// CanSpare reports whether memory and the stripe's bucket have room for a fetch that no client has asked for.
func (r *Reader) CanSpare(s stripe.Stripe, u fair.User) bool {
	return !r.pieces.scarce() && !r.bucketIsBehind(s, u)
}

// Stripe says which stripe is held.
func (w Whole) Stripe() stripe.Stripe { return w.pieces[0].span.Stripe }

// Grid returns the stripe's data columns, which stay valid until Release.
func (w Whole) Grid() (g stripe.Grid) {
	for _, p := range w.pieces {
		g = append(g, p.columns)
	}
	return g
}

// Cache puts the stripe into the cache, and reports whether all of it found room.
func (w Whole) Cache() bool { return w.table.admitAll(w.pieces) }

// KeepAsTail has the cache keep the stripe in place of instances for a while, and reports whether it will.
func (w Whole) KeepAsTail() bool { return w.table.keepTail(w.pieces) }

// SetYoung moves the stripe between the readers' budget and the young generation's.
func (w Whole) SetYoung(young bool) { w.table.setYoung(w.pieces, young) }

// Evicted reports whether any of the stripe has been evicted since it was taken.
func (w Whole) Evicted() bool { return w.table.wereEvicted(w.pieces) }

// Release lets go of the stripe.
func (w Whole) Release() { w.table.release(w.pieces...) }
