package commitlog

import (
	"context"
	"time"

	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/object"
)

// This file is a gateway's half of a commit: getting the commands to an appender.
//
// The gateway sends them to the catalog's leader. If it cannot reach that, the member that it
// uses for lookups passes them on (see Host). The gateway makes no judgement of its own about
// who is alive. Its catalog client breaks off a call when the member falls behind or a new
// leader is elected, and the gateway then sends the same commands again. Their ids make
// that safe, even if the old leader had logged them.

// maxResendPause bounds both the time lost after an election and the calls that waiting
// commits make during one.
const maxResendPause = 200 * time.Millisecond

// Offer is some commands on their way to an appender.
type Offer struct {
	// Store is the tag of the sender's store. An appender of another store refuses them.
	Store uint64
	// Seen is how far the sender had seen the log applied. An appender whose catalog lacks that refuses them too.
	Seen catalog.Sighting
	// Looked, if set, identifies the catalog that was live before the sender stored or found the commands' bytes. See
	// NewBytesCheck.
	Looked catalog.Opening
	// Direct asks the appender to vouch for the commands, if it can (confirm.go). The sender knows of no gap up to entry Searched.
	Direct   bool
	Searched uint64
	// Resolve, if set, names an intent whose bytes are in the bucket. There are then no commands.
	Resolve  catalog.CommandID
	Commands []catalog.Command
}

func (o Offer) lookedBefore(now catalog.Opening) bool {
	return o.Looked != catalog.Opening{} && o.Looked != now
}

// Members is how a gateway reaches the catalog's members.
type Members interface {
	// Submit calls Host.Submit on a member that works.
	// It must fail soon after that member stops working or the leader changes.
	Submit(ctx context.Context, offer Offer) (catalog.Outcome, error)
}

// deliver sends commands until an appender answers or ctx ends.
func (l *Log) deliver(ctx context.Context, offer Offer, bytes BytesCheck) (catalog.Outcome, error) {
	offer.Looked = bytes.opening
	for pause := firstBackoff; ; pause = min(2*pause, maxResendPause) {
		before := l.cfg.Catalog.Furthest()
		outcome, err := l.cfg.Members.Submit(ctx, offer)
		if err == nil && outcome.Busy {
			return catalog.Outcome{}, object.ErrBusy
		}
		if err == nil && offer.Resolve != (catalog.CommandID{}) {
			l.cfg.OnRelease(outcome.Released)
			return outcome, nil
		}
		if err == nil && outcome.Rebuilt {
			if err := bytes.recheck(ctx); err != nil {
				return catalog.Outcome{}, unconfirmed(err)
			}
			offer.Looked = outcome.Opening
			continue
		}
		if err == nil && len(offer.Commands) > 0 { // an offer of nothing is answered without a look at the catalog
			err = l.cfg.Catalog.NoteAnswer(before, outcome)
		}
		if err == nil {
			l.spareMarker.note(history.Mark{Number: outcome.Number, Hash: outcome.Hash})
			l.cfg.OnRelease(outcome.Released)
			return outcome, nil
		}
		if !sleep.For(ctx, pause) {
			return catalog.Outcome{}, unconfirmed(err)
		}
	}
}
