package placing

import (
	"context"
	"errors"
	"time"

	"mayfly/internal/base/fair"
	"mayfly/internal/cluster/rpc"
	"mayfly/internal/datapath/limits"
	"mayfly/internal/datapath/reading"
	"mayfly/internal/fleet"
	"mayfly/internal/stripe"
)

// This file moves a new stripe to its home, which is the gateway that keeps it while it is young.
// The writer tells the home, which fetches the pieces from the writer as any reader would. If that fails,
// the writer sends the stripe to instances itself. See journal/young-generation.md.

const (
	// handOverSlack lets small reads pass a stripe on the way to its home. It is short, because a reader may soon wait for it there.
	handOverSlack = 100 * time.Millisecond

	takeMethod rpc.Method[takeRequest, struct{}] = "TakeStripe"
)

var errBadStripe = errors.New("malformed stripe")

// takeRequest tells a stripe's home that the gateway at From has just written it.
type takeRequest struct {
	Stripe stripe.Stripe
	From   string
	Writer fair.User // whose share of both gateways the stripe uses
}

// handOver asks a young stripe's home to take it. If that fails, this gateway sends it to instances itself.
func (p *Placer) handOver(y *youngStripe, home string) {
	ctx, cancel := context.WithTimeout(y.ctx, BatchAge)
	defer cancel()
	err := p.cfg.Directory.Guard(ctx, home, func(ctx context.Context) error {
		_, err := takeMethod.Call(ctx, p.cfg.Peers.Client, home, &takeRequest{y.stripe, p.cfg.Peers.Address, fair.UserOf(ctx)})
		return err
	})
	if err == nil {
		p.endYoung(y)
	} else {
		p.enqueue(y)
	}
}

// take answers handOver.
func (p *Placer) take(ctx context.Context, request *takeRequest) (*struct{}, error) {
	s := request.Stripe
	if !s.Valid() {
		return nil, errBadStripe
	}
	ctx = fair.WithUser(ctx, request.Writer)
	whole, err := p.table.Fetch(ctx, s, reading.Need{Slack: handOverSlack, Writer: request.From})
	if err != nil {
		return nil, limits.ErrBusy
	}
	y := p.beginYoung(fair.WithUser(context.Background(), request.Writer), whole, fleet.Written)
	if y == nil {
		return nil, limits.ErrBusy
	}
	p.enqueue(y)
	return &struct{}{}, nil
}
