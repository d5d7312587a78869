package commitlog

import (
	"context"
	"errors"
	"time"

	"mayfly/internal/catalog"
	"mayfly/internal/object"
	"mayfly/internal/peer"
	"mayfly/internal/sleep"
)

// This file is a gateway's half of a commit: getting the commands to an appender.
//
// The gateway sends them to the catalog member that it uses for lookups, and that member
// passes them to its leader (see Host). The gateway makes no judgement of its own about
// who is alive. Its catalog client breaks off a call when the member falls behind or a new
// leader is elected, and the gateway then sends the same commands again. Their ids make
// that safe, even if the old leader had logged them.
//
// An outside etcd runs no appender. There the first gateway in the roster appends, and
// the others call it. See journal/appender.md for what that gives up.

// maxResendPause bounds both the time lost after an election and the calls that waiting
// commits make during one.
const maxResendPause = 200 * time.Millisecond

// ErrNoAppender means that the catalog is an outside etcd, which runs no appender.
var ErrNoAppender = errors.New("the catalog runs no appender")

// Offer is some commands on their way to an appender.
type Offer struct {
	// Store is the tag of the sender's store. An appender of another store refuses them.
	Store    uint64
	Commands []catalog.Command
}

// Members is how a gateway reaches the catalog's members.
type Members interface {
	// Submit calls Host.Submit on a member that works, or fails with ErrNoAppender.
	// It must fail soon after that member stops working or the leader changes.
	Submit(ctx context.Context, offer Offer) (catalog.Outcome, error)
}

// Gateways is how a gateway reaches those that rank above it.
type Gateways interface {
	// Ahead lists them, best first. Gateways may disagree.
	Ahead() []string
	// Append calls Log.Append on one. If that gateway is silent, it must soon fail with peer.ErrUnreachable.
	Append(ctx context.Context, gateway string, offer Offer) (catalog.Outcome, error)
}

// Leads reports whether this gateway believes itself the first, which does the upkeep.
func (l *Log) Leads() bool { return len(l.ahead()) == 0 }

func (l *Log) ahead() []string {
	if l.cfg.Gateways == nil {
		return nil
	}
	return l.cfg.Gateways.Ahead()
}

// deliver sends commands until an appender answers or ctx ends.
func (l *Log) deliver(ctx context.Context, offer Offer) ([]catalog.Result, error) {
	for pause := firstBackoff; ; pause = min(2*pause, maxResendPause) {
		outcome, err := l.send(ctx, offer)
		if err == nil && outcome.Busy {
			return nil, object.ErrBusy
		}
		if err == nil {
			l.spareMarker.note(catalog.Position{Number: outcome.Number, Hash: outcome.Hash})
			l.cfg.OnRelease(outcome.Released)
			return outcome.Results, nil
		}
		if !sleep.For(ctx, pause) {
			return nil, unconfirmed(err)
		}
	}
}

func (l *Log) send(ctx context.Context, offer Offer) (catalog.Outcome, error) {
	if l.cfg.Members != nil {
		outcome, err := l.cfg.Members.Submit(ctx, offer)
		if !errors.Is(err, ErrNoAppender) {
			return outcome, err
		}
	}
	for _, gateway := range l.ahead() {
		outcome, err := l.cfg.Gateways.Append(ctx, gateway, offer)
		if !errors.Is(err, peer.ErrUnreachable) || ctx.Err() != nil {
			return outcome, err
		}
	}
	return l.Append(ctx, offer)
}

// Append commits commands through this gateway's own appender. It is used only beside an
// outside etcd, by this gateway and by those that rank below it.
func (l *Log) Append(ctx context.Context, offer Offer) (catalog.Outcome, error) {
	return l.appender.append(ctx, offer)
}
