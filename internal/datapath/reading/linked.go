package reading

// This file reads the stripes of linked objects from their buckets.
//
// Such an object is plain bytes, not columns, so one column of it cannot be read by itself. When a
// race wants any column of a piece from the bucket, all its wanted columns are read and dealt,
// as if they were being written. From there on it is like any other piece.

import (
	"context"
	"io"
	"time"

	"mayfly/internal/stripe"
)

// Linked is the buckets that hold linked objects.
type Linked interface {
	// ReadStripe streams the object bytes [from, to) of a stripe. A broken stream gives an error, never a clean EOF.
	ReadStripe(ctx context.Context, s stripe.Stripe, from, to int) (io.ReadCloser, error)
	// BucketOf names the bucket that has a content, or returns "" if that is not known yet.
	BucketOf(content stripe.ContentID) string
}

// linkedStall is for how long a piece is asked for again while no try gets further than the one before. It allows for
// two stalled bodies, and still refuses a read within 10 s.
const linkedStall = 5 * time.Second

// linkedProgress is the furthest row of a piece that has come, and when it first did.
type linkedProgress struct {
	row  int
	when time.Time
}

// startLinked starts on those of the pieces [from, end) that are not being read yet. A thrifty fetch reads two with one request.
// The caller holds f.mu.
func (f *fetcher) startLinked(from, end int) {
	for i := from; i < end; i++ {
		if f.readingLinked[i] {
			continue
		}
		first := i
		if f.thrifty && i+1 < end && !f.readingLinked[i+1] && f.wanted[i].span.To == f.wanted[i+1].span.From {
			i++
		}
		f.readingLinked[first], f.readingLinked[i] = true, true
		go f.readLinked(first, i+1, f.miss)
	}
}

// readLinked reads the pieces [next, end), which are adjacent.
func (f *fetcher) readLinked(next, end int, why Miss) {
	var err error
	reached := linkedProgress{row: -1, when: time.Now()}
	for try, again := 0, true; again && try < bucketTries && time.Since(reached.when) < linkedStall; try++ {
		next, again, err = f.streamLinked(next, end, why, &reached)
	}
	if err == nil {
		return
	}
	f.update(func() {
		f.err = err
		clear(f.readingLinked[next:end])
		for column := range int(f.stripe.Data) {
			f.race.BucketFailed(column, next, end)
		}
	})
}

// streamLinked makes one request. It returns the first piece that it did not deliver, and whether another request is worth making.
func (f *fetcher) streamLinked(next, end int, why Miss, reached *linkedProgress) (_ int, again bool, err error) {
	wanted := wantedOf(f.stripe, f.only)
	bytes := extentOf(stripe.Span{Stripe: f.stripe, From: f.wanted[next].span.From, To: f.wanted[end-1].span.To}, wanted)
	answer, err := f.cfg.Linked.ReadStripe(f.ctx, f.stripe, bytes.from, bytes.to)
	if err != nil {
		return next, false, err // it has been retried already
	}
	defer answer.Close()
	body := f.watch(answer)
	for ; next < end; next++ {
		i, span := next, f.wanted[next].span
		columns := f.shared.NewColumns(span, int(f.stripe.Data))
		if err := f.dealLinked(body, bytes, span, columns, reached); err != nil {
			f.shared.Buffers.Put(columns...)
			return next, f.ctx.Err() == nil, err
		}
		f.fromBucket[why].Add(int64(min(bytes.to, span.Start()+span.Size()) - max(bytes.from, span.Start())))
		f.update(func() {
			f.readingLinked[i] = false
			for column, b := range columns {
				f.keep(i, column, b, wanted.Has(column) && f.race.Delivered(time.Now(), i, column))
			}
		})
	}
	return end, false, nil
}

// dealLinked deals a span out of a body that holds some bytes of its stripe. Cells outside those bytes hold anything.
func (f *fetcher) dealLinked(body io.Reader, bytes extent, span stripe.Span, columns [][]byte, reached *linkedProgress) error {
	data := f.shared.Buffers.Get(span.Stripe.RowSize())
	defer f.shared.Buffers.Put(data)
	cells := make([][]byte, len(columns))
	for n := span.From; n < span.To; n++ {
		row := stripe.Span{Stripe: span.Stripe, From: n, To: n + 1}
		size := max(0, row.Size())
		inRow := func(offset int) int { return min(max(0, offset-row.Start()), size) }
		if _, err := io.ReadFull(body, data[inRow(bytes.from):inRow(bytes.to)]); err != nil {
			return err
		}
		for column := range columns {
			cells[column] = columns[column][(n-span.From)*span.Stripe.CellSize():]
		}
		f.cfg.Key.Deal(row, data[:size], cells)
		if n > reached.row {
			*reached = linkedProgress{n, time.Now()}
		}
	}
	return nil
}
