package placing

import (
	"context"

	"mayfly/internal/cluster/rpc"
	"mayfly/internal/stripe"
)

const evictMethod rpc.Method[stripe.Stripe, struct{}] = "EvictPieces"

// EvictAt takes a stripe out of the young generation and the cache of the gateway at a peer address.
func (p *Placer) EvictAt(ctx context.Context, address string, s stripe.Stripe) error {
	_, err := evictMethod.Call(ctx, p.cfg.Peers.Client, address, &s)
	return err
}

func (p *Placer) evictHere(_ context.Context, s *stripe.Stripe) (*struct{}, error) {
	p.table.Evict(s.ID) // first, so that no load under way makes it young afterwards
	p.abandonYoung(s.ID)
	if p.cfg.Evicted != nil {
		p.cfg.Evicted(s.ID)
	}
	return &struct{}{}, nil
}

// abandonYoung returns once a stripe is not young here, and sends no more of its chunks.
func (p *Placer) abandonYoung(id stripe.ID) {
	g := &p.young
	g.mu.Lock()
	y := g.stripes[id]
	g.mu.Unlock()
	if y != nil {
		y.cancel()
		<-y.ended
	}
}
