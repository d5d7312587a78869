package store

// How a request that was held up on its way is told by the date of its signature (catalog/origin.go).
//
// The more a request's lag differs from that of a write which got here first, the less their dates need differ. It is
// refused behind a write of the same signer that was signed at least so many seconds after it:
//
//	                     that write was prompt    it was late too
//	prompt               never                    never
//	2 or 3 s late        2                        cannot have come first
//	4 s late or more     0                        1
//
// The last 1 spares a client whose clock is behind, whose own earlier write may have the same date.
// See journal/bugs/late-write-without-a-sign.md.

import (
	"context"
	"slices"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
)

// clearlyLate is a lag, in seconds, that whole seconds and a slight delay cannot make of a prompt one.
const clearlyLate = 2 * catalog.ClearlyLater

// rankOfDate is what the catalog keeps of a signature's date. A prompt write ranks a second higher, which gives the
// table's two columns. No date counts as later than its arrival, so a client whose clock is fast holds up nobody.
func rankOfDate(signed, arrived uint64) uint64 {
	if signed == 0 || signed+catalog.ClearlyLater <= arrived {
		return signed
	}
	return min(signed, arrived) + 1
}

// noteNamedPart says that the request names a part by its ETag, and so was sent after that was stored.
func (w *Write) noteNamedPart(stored time.Time) {
	w.NoteSentAt(stored)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.lastPart = max(w.lastPart, stored.Unix())
}

// checkDate refuses a request that was held up so long that a later write of its signer may have got here first.
//
// Only the first call for a request checks anything. A write with a body calls it before reading the body, so that a
// slow upload is not refused for writes that happened while it was arriving.
func (w *Write) checkDate(ctx context.Context, ops ...catalog.Op) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	prompt := w.arrived-w.sent < catalog.ClearlyLater // so nothing before it was signed clearly later
	if w.dateChecked || prompt || w.origin.Signed == 0 {
		return nil
	}
	w.dateChecked = true
	rank, err := w.rankWhenLate(ctx)
	if err != nil {
		return err
	}
	ops = slices.DeleteFunc(slices.Concat(ops, w.sources), func(op catalog.Op) bool { return op == nil })
	later, err := w.store.catalog.SignedLater(ctx, catalog.Origin{Signer: w.origin.Signer, Signed: uint64(rank)}, ops)
	if later {
		return object.ErrSuperseded
	}
	return err
}

// rankWhenLate gives the table's last two rows. A rank that is ClearlyLater than the result refuses the request.
func (w *Write) rankWhenLate(ctx context.Context) (int64, error) {
	if w.arrived-w.sent >= clearlyLate {
		return max(w.sent-1, w.lastPart), nil
	}
	now, err := w.store.catalog.Snapshot(ctx)
	if err != nil || now.Head.Level == 0 { // a gateway of 505ead59 may be running, which ranks no write higher
		return w.sent, err
	}
	return w.sent + 1, nil
}
