package daysim

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"mayfly/internal/datapath/writing"
	"mayfly/internal/stripe"
)

// Clients, and the part of package datapath that cuts their requests into stripes.
const (
	// overhead is a request's catalog read, directory call and HTTP.
	overhead = 3 * time.Millisecond
	// uploadRate is one writer, in bytes a second.
	uploadRate = 400e6
	// rangesAtOnce is the AWS CLI's.
	rangesAtOnce  = 10
	readAhead     = 128 << 20
	coldReadAhead = 320 << 20
	pieceRows     = 16
)

// object is the stripes of all its parts, and where each starts.
type object struct {
	size    int64
	stripes []stripe.Stripe
	starts  []int64
}

func (w *world) newObject(size int64) *object {
	o, part := &object{}, cmp.Or(int64(w.PartSize), size)
	shapes := writing.Shapes{Full: stripe.Shape{Data: dataColumns, Rows: 64}, WideParts: w.WideParts, Largest: readAhead}
	w.objects++
	var content stripe.ContentID
	binary.BigEndian.PutUint64(content[:], w.objects)
	for number := 1; o.size < size; number++ {
		b := stripe.Blob{Content: content, Attempt: w.objects<<16 | uint64(number), Size: min(part, size-o.size)}
		b.Shape = shapes.Of(number, b.Size)
		for i := range b.Stripes() {
			s := b.Stripe(i)
			o.stripes = append(o.stripes, s)
			o.starts = append(o.starts, o.size)
			o.size += int64(s.Size)
		}
	}
	return o
}

// write stores an object, and calls done once it is acknowledged.
func (w *world) write(o *object, done func()) {
	w.meter.written += o.size
	w.countUpload(o)
	var next func(i int)
	next = func(i int) {
		s := o.stripes[i]
		w.meter.puts.add(w.now, s.SegmentCount())
		w.after(w.bucketDelay()+transfer(int(s.Size)/s.SegmentCount(), connectionRate), func() {
			w.keep(s)
			if i == len(o.stripes)-1 {
				done() // its commit went to the bucket beside its segments
			}
		})
		if i+1 < len(o.stripes) {
			w.after(transfer(s.Size, uploadRate), func() { next(i + 1) })
		}
	}
	next(0)
}

// read gets an object to one client, in one request or in ranges.
func (w *world) read(o *object, kind readKind) {
	step := cmp.Or(int64(w.RangeSize), o.size)
	d := w.newDownload(o, kind)
	var (
		asked int64
		next  func()
	)
	next = func() {
		if asked < o.size {
			from := asked
			asked = min(asked+step, o.size)
			w.readAhead(d, from, asked)
			w.stream(d, from, asked, next)
		}
	}
	begin := func() {
		for running := 0; running < rangesAtOnce && asked < o.size; running++ {
			next()
		}
	}
	w.countDownload(o)
	if w.RangeSize > 0 {
		w.after(overhead, begin) // a HEAD comes first
	} else {
		begin()
	}
}

// stream answers one request, for the bytes [from, to).
func (w *world) stream(d *download, from, to int64, done func()) {
	first, end := d.stripesOf(from, to)
	var (
		reach     = readAhead
		delivered = make([]time.Duration, end-first) // when each stripe reaches the client
		rate      = float64(w.StreamRate)
		last      time.Duration
		i         = first
		next      func()
	)
	next = func() {
		s := d.stripes[i]
		start, size := d.overlap(i, from, to)
		f := w.fetchForClient(d, i, start, size)
		w.meter.countRead(d, size, size*int64(f.fromBucket)/int64(s.Data))
		if f.absent {
			reach = coldReadAhead
		}
		piece := min(int64(pieceRows*s.RowSize()), size)
		last = max(max(last, f.firstPiece)+transfer(size, rate), f.lastPiece+transfer(piece, rate))
		delivered[i-first] = last
		i++
		// The next stripe is fetched once the one that is a window before it has been delivered.
		switch before := i - first - max(1, reach/int(s.Size)); {
		case i == end:
			w.at(last, done)
		case before >= 0:
			w.at(delivered[before], next)
		default:
			w.after(0, next)
		}
	}
	w.after(overhead, next)
}

// stripesOf returns the stripes [first, end) that hold the bytes [from, to).
func (o *object) stripesOf(from, to int64) (first, end int) {
	first, exact := slices.BinarySearch(o.starts, from)
	if !exact {
		first--
	}
	end, _ = slices.BinarySearch(o.starts, to)
	return first, end
}

// overlap returns the part of the bytes [from, to) that is in the i-th stripe.
func (o *object) overlap(i int, from, to int64) (start, size int64) {
	start = max(from, o.starts[i])
	return start, min(to, o.starts[i]+int64(o.stripes[i].Size)) - start
}
