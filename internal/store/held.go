package store

// How the date in a request's signature shows that it has been held up, and would undo a later call (catalog/origin.go).

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
)

const (
	// clearlyLate is a time between signing and arrival, in seconds, that rounded dates and a slight delay cannot explain.
	clearlyLate = 2 * catalog.ClearlyLater
	// mostLead is how many seconds a date can be ahead while its signature is accepted.
	mostLead = 15 * 60
)

// Rivals is a hash of the dates for which a request was refused as late. Any further write of its subjects changes it.
// It is below rivalsEnd, and zero stands for none.
type Rivals uint32

// rivalsEnd is about as many as a Date header has days to tell them by.
const rivalsEnd = 1 << 21

func rivalsOf(dates []uint64) Rivals {
	sum := sha256.Sum256(fmt.Append(nil, dates))
	return Rivals(1 + binary.BigEndian.Uint32(sum[:])%(rivalsEnd-1))
}

// dates is what a request is judged by. Its times are in Unix seconds.
type dates struct {
	// sent is signed, or a later time that NoteSentAt gave.
	signed, sent, arrived int64
	// heard are the writes that the request is known to follow, and lateFor those for which it was refused.
	heard, lateFor Rivals
}

func (d dates) early() bool { return d.signed-d.arrived >= catalog.ClearlyLater }

// prompt requests are compared with nothing. So no wrong clock holds up a right one, and a usual write needs no read.
func (d dates) prompt() bool { return d.arrived-d.sent < catalog.ClearlyLater && !d.early() }

// recorded returns the origin under which the log notes the request as a write of the given date.
func (d dates) recorded(o catalog.Origin, date int64) catalog.Origin {
	o.Signed = uint64(min(date, d.arrived+catalog.ClearlyLater-1))
	if d.early() {
		o.Lead = uint64(min(date, d.arrived+mostLead)) - o.Signed
	}
	return o
}

// NoteSentAt says that the request may well have been sent as late as this, whatever its date.
func (w *Write) NoteSentAt(sent time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.dates.sent = max(w.dates.sent, sent.Unix())
}

// NoteHeard says that the request was sent after its client had been refused for some writes (LateFor). It is then not late for just those.
func (w *Write) NoteHeard(rivals Rivals) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.dates.heard = rivals
}

// LateFor returns the writes for which the request has been refused as late, if it has been.
func (w *Write) LateFor() Rivals {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.dates.lateFor
}

// checkDate refuses a request that was held up so long that a write which was signed clearly later got here first.
// If the request is clearlyLate, a write that was signed one second later is enough. A write of the same second never is,
// since a client may use one date for many calls.
//
// Only the first call for a request checks anything. A write with a body calls it before reading the body, so that a
// slow upload is not refused for writes that happened while it was arriving.
func (w *Write) checkDate(ctx context.Context, ops ...catalog.Op) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	d := &w.dates
	if w.dateChecked || d.prompt() || d.signed == 0 {
		return nil
	}
	w.dateChecked = true
	ops = slices.DeleteFunc(slices.Concat(ops, w.sources), func(op catalog.Op) bool { return op == nil })
	others, err := w.store.catalog.DatesSince(ctx, catalog.Origin{Signer: w.origin.Signer, Signed: uint64(d.sent)}, ops)
	if err != nil || len(others) == 0 {
		return err
	}
	latest := int64(slices.Max(others))
	if d.heard != 0 { // it counts as later than those writes, or else a request with the same echo that is held up could undo it
		w.origin = d.recorded(w.origin, max(d.signed, latest+1))
	}
	later := d.sent + catalog.ClearlyLater
	if d.arrived-d.sent >= clearlyLate {
		later = d.sent + 1
	}
	for i, date := range others {
		if int64(date) < later {
			others[i] = 0
		}
	}
	if latest < later || rivalsOf(others) == d.heard {
		return nil
	}
	d.lateFor = rivalsOf(others)
	return object.ErrSuperseded
}
