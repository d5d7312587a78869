package daysim

import (
	"cmp"
	"slices"
	"time"

	"mayfly/internal/stripe"
	"mayfly/internal/tier"
)

// A model of package tier. A read wakes every holder and takes the first k chunks,
// and turns to the bucket for columns that are lost or late.
const (
	// overhead is a request's catalog read, directory call and HTTP.
	overhead = 3 * time.Millisecond
	// streamRate is one client connection, and uploadRate one writer, in bytes a second.
	streamRate    = 1.4e9
	uploadRate    = 400e6
	readAhead     = 128 << 20
	enoughStripes = 16
	pieceSize     = 16 * dataColumns * stripe.MaxCell
	late          = 100 * time.Millisecond
	coldStartWait = 1500 * time.Millisecond
)

// object is the stripes of all its parts.
type object struct {
	size    int64
	stripes []stripe.Stripe
}

// newObject shapes each part as Tier.NewBlob does: a long one gets larger chunks.
func (w *world) newObject(size int64) object {
	o, part := object{size: size}, cmp.Or(int64(w.PartSize), size)
	w.objects++
	for left, number := size, uint64(1); left > 0; left, number = left-part, number+1 {
		b := stripe.Blob{Attempt: w.objects<<16 | number, Size: min(part, left), Shape: stripe.Shape{Data: dataColumns, Rows: 64}}
		for 2*b.Shape.Rows <= stripe.MaxRows && b.Size >= 2*enoughStripes*b.Shape.StripeSize() {
			b.Shape.Rows *= 2
		}
		for i := range b.Stripes() {
			o.stripes = append(o.stripes, b.Stripe(i))
		}
	}
	return o
}

// write stores an object, and calls done once it is acknowledged.
func (w *world) write(o object, done func()) {
	w.meter.written += o.size
	var next func(i int)
	next = func(i int) {
		s := o.stripes[i]
		w.meter.puts.add(w.now, len(s.Segments()))
		w.distribute(s, tier.Written, w.now+coldStartWait, func() {
			if i == len(o.stripes)-1 {
				w.after(w.bucketDelay()+w.bucketDelay(), done) // its segments, then its commit
			}
		})
		if i+1 < len(o.stripes) {
			w.after(transfer(s.Size, uploadRate), func() { next(i + 1) })
		}
	}
	next(0)
}

// distribute puts the columns that the pool asks for.
func (w *world) distribute(s stripe.Stripe, why tier.Reason, patientUntil time.Duration, done func()) {
	p := w.poolOf(s)
	targets, wait := p.Place(w.now, s, why, w.now < patientUntil)
	w.perform(p)
	if wait {
		w.after(20*time.Millisecond, func() { w.distribute(s, why, patientUntil, done) })
		return
	}
	stored, failed, end := make([]tier.Holder, 0, len(targets)), []tier.Holder(nil), w.now
	for _, t := range targets {
		in := w.find(t.Instance)
		if in == nil {
			failed, end = append(failed, t.Holder), max(end, w.now+w.coldStart())
			continue
		}
		in.receiving = max(in.receiving, w.wake(in)) + transfer(s.ChunkSize(), instanceRate)
		w.hold(in, in.receiving)
		in.store(stripe.Chunk{Stripe: s, Column: t.Column}, t.Drop)
		stored, end = append(stored, t.Holder), max(end, in.receiving)
	}
	w.at(end, func() {
		if len(targets) > 0 {
			p.Placed(w.now, s, stored, failed)
			w.perform(p)
		}
		done()
	})
}

// read streams an object to one client.
func (w *world) read(o object, kind readKind) {
	start, waits := w.now, w.meter.waitsOf(o.size, kind, w.period())
	var (
		window    = max(1, readAhead/int(o.stripes[0].Size))
		delivered = make([]time.Duration, window) // when each recent stripe reached the client
		last      time.Duration
		i         int
		next      func()
	)
	next = func() {
		s := o.stripes[i]
		arrived, fromBucket := w.fetch(s, false)
		w.meter.read[kind] += int64(s.Size)
		w.meter.missed[kind] += int64(s.Size) * int64(fromBucket) / int64(s.Data)
		// The client starts on a stripe when its first piece is there.
		piece := min(pieceSize, int(s.Size))
		first := arrived - transfer((int(s.Size)-piece)/int(s.Data), instanceRate)
		last = max(max(last, first)+transfer(s.Size, streamRate), arrived+transfer(piece, streamRate))
		delivered[i%window] = last
		if i++; i < len(o.stripes) {
			w.at(delivered[i%window], next)
		} else if waits != nil {
			_ = waits.RecordValue(min(last-start, longestWait).Microseconds())
		}
	}
	w.after(overhead, next)
}

// fetch returns when a stripe will have arrived, and how many columns the bucket sends.
func (w *world) fetch(s stripe.Stripe, peek bool) (arrived time.Duration, fromBucket int) {
	p := w.poolOf(s)
	loc := p.Locate(w.now, s, peek)
	chunk, k := transfer(s.ChunkSize(), instanceRate), int(s.Data)
	var (
		holderSpace [stripe.MaxData + stripe.MaxParity]*instance
		timeSpace   [2 * len(holderSpace)]time.Duration
	)
	holders, times := holderSpace[:0], timeSpace[:0]
	for _, h := range loc.Holders {
		if in := w.find(h.Instance); in != nil {
			holders, times = append(holders, in), append(times, max(w.wake(in), in.sending)+chunk)
		} else {
			w.after(w.coldStart(), func() { p.Report(w.now, s.ID, h, tier.Unreachable); w.perform(p) })
		}
	}
	slices.Sort(times)
	inTime, _ := slices.BinarySearch(times, w.now+late)
	fromBucket = max(0, k-inTime)
	for i := range fromBucket {
		asked := w.now
		if i >= k-len(loc.Holders) {
			asked += late // a column that was expected from memory
		}
		times = append(times, asked+w.bucketDelay()+transfer(s.ChunkSize(), connectionRate))
	}
	if fromBucket > 0 {
		w.meter.gets.add(w.now, fromBucket)
		slices.Sort(times)
	}
	arrived = times[k-1]
	for _, in := range holders {
		// Those that are not among the first k stop when the rest have arrived.
		if begin := max(w.now, in.awakeFrom, in.sending); begin < arrived {
			in.sending = min(begin+chunk, arrived)
		}
		w.hold(in, min(in.sending, arrived))
	}
	if loc.Refill {
		w.at(arrived, func() { w.distribute(s, tier.Restored, w.now+coldStartWait, func() {}) })
	}
	w.perform(p)
	return arrived, fromBucket
}

// restore is a gateway's part in recovery.
func (w *world) restore(s stripe.Stripe, done func()) {
	w.after(0, func() {
		arrived, fromBucket := w.fetch(s, true)
		w.meter.recoveryGets.add(w.now, fromBucket)
		w.at(arrived+transfer(s.Size, streamRate), func() { w.distribute(s, tier.Restored, w.now+coldStartWait, done) })
	})
}
