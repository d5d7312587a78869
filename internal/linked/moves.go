package linked

// This file keeps gateways from serving a bucket and its copy under one name, as in a rollout of another endpoint.
//
// Gateways notice a new address by themselves (address.go), but not a move back, or one behind the same host name. So the operator
// can count the moves. A gateway that starts notes in the catalog that each lower count has been left behind, and no
// gateway serves under such a count. Those notes stay, so an outdated file closes the link on its own gateway alone.
// See journal/bugs/linked-endpoints-differ-in-a-rollout.md.

import (
	"context"
	"fmt"

	"mayfly/internal/object"
)

// maxMoves keeps a mistyped count from filling the catalog.
const maxMoves = 100

var errMoved = fmt.Errorf(`%w: the link has moved: another gateway was started with a higher "moves" than this one's file has`, object.ErrUnavailable)

func (b *Bucket) leftNote(moves uint) string { return fmt.Sprint(b.declarationNote(), "/left/", moves) }

// declareMoves comes before a link is opened.
func (b *Bucket) declareMoves(ctx context.Context) error {
	for earlier := range b.Moves {
		if err := b.set.config.SetNote(ctx, b.leftNote(earlier), "yes"); err != nil {
			return err
		}
	}
	return b.checkMoves(ctx)
}

// CheckPlace fails if the link has moved away from where this gateway's file has it. It comes before
// each client's request, and again when a change of a key has its lock.
func (b *Bucket) CheckPlace(ctx context.Context) error {
	if err := b.checkMoves(ctx); err != nil {
		return err
	}
	return b.checkAddress(ctx)
}

func (b *Bucket) checkMoves(ctx context.Context) error {
	left, err := b.set.config.Note(ctx, b.leftNote(b.Moves))
	if err != nil || left == "" {
		return err
	}
	b.moved.Store(true)
	b.noteFailure()
	return errMoved
}
