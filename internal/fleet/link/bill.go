package link

import (
	"errors"
	"time"

	"mayfly/internal/base/bill"
	"mayfly/internal/fleet/wire"
)

// TakeBill returns what this hub's invocations have cost since the last call, with the instances' own reads of the bucket.
func (h *Hub) TakeBill() bill.Counts { return h.bill.Take() }

// billInvocation takes one that has ended after so long. An instance reports how long it ran. But Lambda also
// bills the start of a new copy, and a copy that dies reports nothing, so for those the whole call counts.
func (h *Hub) billInvocation(w wire.Wake, woke wire.Woke, took time.Duration, err error) {
	switch {
	case h.cfg.Resident:
	case err == nil && woke.Boot == w.Instance.Boot:
		h.pay(woke.Ran)
	case err == nil, errors.Is(err, ErrExited):
		h.pay(took)
	}
}

// billFill counts a read of one segment for a data chunk, and of all for parity.
func (h *Hub) billFill(fill wire.Fill) {
	reads := len(fill.URLs)
	if fill.Chunk.Column < fill.Chunk.Stripe.Data {
		reads = 1
	}
	h.bill.Add(bill.Counts{BucketReads: float64(reads)})
}
