package tier

import (
	"context"
	"time"

	"mayfly/internal/stripe"
	"mayfly/internal/wire"
)

// grantTimeout is how long a holder may take to wake for an agent.
const grantTimeout = 150 * time.Millisecond

// Grant wakes a stripe's holders and has each of them dial a reader. It returns the columns of
// those that agreed, or none as soon as they cannot be enough.
func (t *Tier) Grant(ctx context.Context, s stripe.Stripe, reader wire.Reader) (columns []int) {
	location, _ := t.locate(ctx, s, Use{})
	spare := len(location.Holders) - int(s.Data)
	if spare < 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, grantTimeout)
	defer cancel()
	type outcome struct {
		holder Holder
		err    error
	}
	outcomes := make(chan outcome, len(location.Holders))
	for _, h := range location.Holders {
		go func() { outcomes <- outcome{h, t.grant(ctx, s, h, reader)} }()
	}
	for range location.Holders {
		o := <-outcomes
		if o.err == nil {
			columns = append(columns, int(o.holder.Column))
			continue
		}
		t.report(s, o.holder, o.err)
		if spare--; spare < 0 {
			return nil
		}
	}
	return columns
}

func (t *Tier) grant(ctx context.Context, s stripe.Stripe, h Holder, reader wire.Reader) error {
	wake := t.cfg.Hub.WakeUnhurried
	if s.ID.First() { // a read's first byte waits for it
		wake = t.cfg.Hub.Wake
	}
	session, err := wake(ctx, h.Instance)
	if err != nil {
		return err
	}
	defer session.Close()
	return session.Grant(ctx, wire.Grant{Chunk: stripe.ChunkID{Stripe: s.ID, Column: h.Column}, Reader: reader})
}
