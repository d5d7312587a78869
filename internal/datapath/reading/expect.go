package reading

// This file fetches bytes for a read that will begin in a moment, such as one that is waiting for a linked bucket's HEAD.
//
// That read may come to any gateway, and an agent's blocks come to several. But each piece passes through its stripe's
// home. So the homes are told, and hold the pieces until the read has had time to find them. See journal/cold-reads.md.

import (
	"context"

	"mayfly/internal/base/fair"
	"mayfly/internal/base/sleep"
	"mayfly/internal/cluster/rpc"
	"mayfly/internal/stripe"
)

const expectMethod rpc.Method[expectation, struct{}] = "ExpectRead"

// expectation is the part of a read that lies in one stripe of a blob.
type expectation struct {
	Blob           stripe.Blob
	Offset, Length int64
	StreamLength   int64 // of the stream that will read it
	Intent         Intent
	User           fair.User
}

// Expect begins to fetch a range of a blob, as far as memory can be spared. It waits for nothing.
func (r *Reader) Expect(ctx context.Context, blob stripe.Blob, offset, length int64, intent Intent) {
	for end := offset + length; offset < end; {
		index := offset / blob.Stride()
		e := &expectation{blob, offset, min(end, (index+1)*blob.Stride()) - offset, length, intent, fair.UserOf(ctx)}
		if intent.InBlocks {
			e.StreamLength = e.Length
		}
		offset += e.Length
		home, here := r.cfg.Directory.Home(blob.Stripe(int(index)).ID)
		if here {
			go r.hold(e)
			continue
		}
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), pieceTimeout)
			defer cancel()
			_, _ = expectMethod.Call(ctx, r.cfg.Peers.Client, home, e) // failing that, the read fetches the bytes itself
		}()
	}
}

func (r *Reader) takeExpectation(_ context.Context, e *expectation) (*struct{}, error) {
	if b := e.Blob; b.Shape.StripeSize() > 0 && e.Offset >= 0 && e.Length > 0 && e.Offset < b.Size && e.Length <= b.Size-e.Offset && b.Stripe(0).Valid() {
		go r.hold(e)
	}
	return &struct{}{}, nil
}

// hold fetches the pieces that a stream of those bytes would, and keeps them for downloadPause after the first has come.
func (r *Reader) hold(e *expectation) {
	ctx, cancel := context.WithTimeout(fair.WithUser(context.Background(), e.User), keptLife)
	defer cancel()
	s := r.newStream(ctx, []stripe.Blob{e.Blob}, e.Offset, e.Length, e.Intent)
	s.start = s.end - e.StreamLength // a stream cuts its pieces by its length
	defer s.shed(0)
	if st, _ := s.stripes.locate(e.Offset); !r.CanSpare(st, e.User) {
		return
	}
	if s.topUp(ctx, e.Length, false) == nil && len(s.ahead) > 0 && s.ahead[0].piece.await(ctx) == nil {
		sleep.For(ctx, downloadPause)
	}
}
