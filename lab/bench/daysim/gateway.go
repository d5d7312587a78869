package daysim

import (
	"slices"
	"time"

	"mayfly/internal/fleet"
	"mayfly/internal/stripe"
)

// A model of package datapath. A read wakes every holder, shares the work among them
// as they come, and turns to the bucket for columns that are lost or late.
const (
	late          = 100 * time.Millisecond
	coldStartWait = 1500 * time.Millisecond
	// borrowStripe is the largest stripe whose refill a range's fetch shares.
	borrowStripe = 12 << 20
	maxColumns   = stripe.MaxData + stripe.MaxParity
)

// gateway is the number of one. They matter only because each wakes instances by itself.
type gateway uint8

// caller is who wants an instance.
type caller struct {
	gateway gateway
	upkeep  bool // for a pool, and not for a client
	urgent  bool
}

// distribute puts the columns that the pool asks for.
func (w *world) distribute(c caller, s stripe.Stripe, why fleet.Reason, patientUntil time.Duration, done func()) {
	p := w.poolOf(s)
	targets, wait := p.Place(w.now, s, why, w.now < patientUntil)
	w.perform(p)
	if wait {
		w.after(20*time.Millisecond, func() { w.distribute(c, s, why, patientUntil, done) })
		return
	}
	stored, failed, end := make([]fleet.Holder, 0, len(targets)), []fleet.Holder(nil), w.now
	chunk := transfer(s.ChunkSize(), instanceRate)
	for _, t := range targets {
		in := w.find(c, t.Instance)
		if in == nil {
			failed, end = append(failed, t.Holder), max(end, w.now+w.coldStart())
			continue
		}
		awake := w.wake(c, in)
		in.receiving = max(in.receiving, awake-burst) + chunk
		w.hold(c.gateway, in, in.receiving)
		in.chunks.store(stripe.Chunk{Stripe: s, Column: t.Column}, t.Drop)
		stored = append(stored, t.Holder)
		end = max(end, awake, in.receiving)
	}
	w.at(end, func() {
		if len(targets) > 0 {
			p.Placed(w.now, s, stored, failed)
			w.perform(p)
		}
		done()
	})
}

// fetched is when some bytes of a stripe will have come, and how many columns of
// them the bucket sends.
type fetched struct {
	firstPiece, lastPiece time.Duration
	fromBucket            int
	absent                bool // the directory said that memory lacks it
}

// sender is a holder in one fetch. It can send from ready on, as if since linkFree.
type sender struct {
	*instance
	ready, linkFree time.Duration
}

// sent is how much of its column it has sent by t, in the link's time.
func (s sender) sent(t, column time.Duration) time.Duration {
	if t < s.ready {
		return 0
	}
	return min(t-s.linkFree, column)
}

// homeOf is the gateway at which a stripe's readers meet.
func (w *world) homeOf(s stripe.Stripe) gateway { return gateway(s.ID.Position().Shard(w.Gateways)) }

// fetchAtHome gets size bytes of a stripe for a client.
func (w *world) fetchAtHome(s stripe.Stripe, size int64) fetched {
	if w.young.stripes[s.ID] {
		return fetched{firstPiece: w.now, lastPiece: w.now}
	}
	return w.fetch(caller{gateway: w.homeOf(s)}, s, size)
}

// fetch gets size bytes of a stripe.
func (w *world) fetch(c caller, s stripe.Stripe, size int64) fetched {
	p := w.poolOf(s)
	use := fleet.Use{Bytes: int(size)}
	if c.upkeep {
		use = fleet.Use{}
	}
	loc := p.Locate(w.now, s, use)
	var space [maxColumns]sender
	senders, hurried := space[:0], c
	hurried.urgent = s.ID.First()
	for _, h := range loc.Holders {
		if in := w.find(c, h.Instance); in != nil {
			awake := w.wake(hurried, in)
			senders = append(senders, sender{in, max(awake, in.sending), max(awake-burst, in.sending)})
		} else {
			w.after(w.coldStart(), func() { p.Report(w.now, s.ID, h, fleet.Unreachable); w.perform(p) })
		}
	}
	bytes := size / int64(s.Data)
	f, column := w.race(senders, int(s.Data), len(loc.Holders), bytes), transfer(bytes, instanceRate)
	f.absent = len(loc.Holders) < int(s.Data)
	for _, from := range senders {
		if sent := from.sent(f.lastPiece, column); sent > 0 {
			from.sending = from.linkFree + sent
		}
		w.hold(c.gateway, from.instance, min(from.sending, f.lastPiece))
	}
	if loc.Refill {
		if size < int64(s.Size) && s.Size > borrowStripe {
			w.meter.gets.add(w.now, f.fromBucket)
		}
		w.at(f.lastPiece, func() { w.distribute(c, s, fleet.Restored, w.now+coldStartWait, func() {}) })
	}
	w.perform(p)
	return f
}

// race gets k columns of so many bytes. The directory listed more holders than there
// are senders if some have died.
func (w *world) race(senders []sender, k, listed int, bytes int64) (f fetched) {
	var space [maxColumns]time.Duration
	ready := space[:0]
	for _, s := range senders {
		ready = append(ready, s.ready)
	}
	slices.Sort(ready)
	inTime, _ := slices.BinarySearch(ready, w.now+late)
	if n := min(k, inTime); n > 0 {
		f.firstPiece = ready[n-1]
		f.lastPiece = shareOut(senders, n, f.firstPiece, transfer(bytes, instanceRate))
	}
	f.fromBucket = max(0, k-inTime)
	for i := range f.fromBucket {
		answered := w.now + w.bucketDelay()
		if i >= k-listed {
			answered += late // a column that was expected from memory
		}
		f.firstPiece = max(f.firstPiece, answered+transfer(min(bytes, pieceRows*stripe.MaxCell), connectionRate))
		f.lastPiece = max(f.lastPiece, answered+transfer(bytes, connectionRate))
	}
	w.meter.gets.add(w.now, f.fromBucket)
	return f
}

// shareOut returns when the senders have sent n columns between them, given when the
// n-th is ready. Any n of them give a piece, so those that come later take work off it.
func shareOut(senders []sender, n int, ready, column time.Duration) time.Duration {
	early, enough := ready, ready+column
	for enough-early > 250*time.Microsecond {
		t, sent := (early+enough)/2, time.Duration(0)
		for _, s := range senders {
			sent += s.sent(t, column)
		}
		if sent >= time.Duration(n)*column {
			enough = t
		} else {
			early = t
		}
	}
	return enough
}

// restore is a gateway's part in recovery.
func (w *world) restore(c caller, s stripe.Stripe, done func()) {
	w.after(0, func() {
		f := w.fetch(c, s, int64(s.Size))
		w.meter.recoveryGets.add(w.now, f.fromBucket)
		w.at(f.lastPiece+transfer(s.Size, float64(w.StreamRate)), func() { w.distribute(c, s, fleet.Restored, w.now+coldStartWait, done) })
	})
}
