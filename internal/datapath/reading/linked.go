package reading

// This file reads the stripes of linked objects from their buckets.
//
// Such an object is plain bytes, not columns, so one column of it cannot be read by itself. When a
// race wants any column of a piece from the bucket, the whole piece is read and dealt into all its
// data columns, as if it were being written. From there on it is like any other piece.

import (
	"context"
	"io"
	"time"

	"mayfly/internal/stripe"
)

// Linked is the buckets that hold linked objects.
type Linked interface {
	// ReadSpan streams a span's object bytes. A broken stream gives an error, never a clean EOF.
	ReadSpan(ctx context.Context, span stripe.Span) (io.ReadCloser, error)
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

// startLinked starts on those of the pieces [from, end) that are not being read yet.
// The caller holds f.mu.
func (f *fetcher) startLinked(from, end int) {
	for i := from; i < end; i++ {
		if !f.readingLinked[i] {
			f.readingLinked[i] = true
			go f.readLinked(i, f.miss)
		}
	}
}

func (f *fetcher) readLinked(i int, why Miss) {
	span := f.wanted[i].span
	columns := f.shared.NewColumns(span, int(f.stripe.Data))
	var err error
	reached := linkedProgress{row: -1, when: time.Now()}
	for try, again := 0, true; again && try < bucketTries && time.Since(reached.when) < linkedStall; try++ {
		again, err = f.dealLinked(span, columns, &reached)
	}
	if err == nil {
		f.fromBucket[why].Add(int64(span.Size()))
	}
	f.update(func() {
		f.readingLinked[i] = false
		for column, b := range columns {
			if err != nil {
				f.err = err
				f.race.BucketFailed(column, i, i+1)
			}
			f.keep(i, column, b, err == nil && f.race.Delivered(time.Now(), i, column))
		}
	})
}

// dealLinked makes one request, and reports whether another is worth making.
func (f *fetcher) dealLinked(span stripe.Span, columns [][]byte, reached *linkedProgress) (again bool, err error) {
	answer, err := f.cfg.Linked.ReadSpan(f.ctx, span)
	if err != nil {
		return false, err // it has been retried already
	}
	defer answer.Close()
	body := f.watch(answer)
	data := f.shared.Buffers.Get(span.Stripe.RowSize())
	defer f.shared.Buffers.Put(data)
	cells := make([][]byte, len(columns))
	for n := span.From; n < span.To; n++ {
		row := stripe.Span{Stripe: span.Stripe, From: n, To: n + 1}
		bytes := data[:max(0, row.Size())]
		if _, err := io.ReadFull(body, bytes); err != nil {
			return f.ctx.Err() == nil, err
		}
		for column := range columns {
			cells[column] = columns[column][(n-span.From)*span.Stripe.CellSize():]
		}
		f.cfg.Key.Deal(row, bytes, cells)
		if int(n) > reached.row {
			*reached = linkedProgress{int(n), time.Now()}
		}
	}
	return false, nil
}
