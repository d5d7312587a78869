package reading

// This file reads the stripes of linked objects from their buckets.
//
// Such an object is plain bytes, not columns, so one column of it cannot be read by itself. When a
// race wants any column of a piece from the bucket, all its wanted columns are read and dealt,
// as if they were being written. From there on it is like any other piece.

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/object"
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

// linkedProgress has the rows that have come in any try, and when the last new one did.
type linkedProgress struct {
	rows [stripe.MaxRows]atomic.Bool
	when atomic.Pointer[time.Time]
}

func (p *linkedProgress) note(row int) {
	if !p.rows[row].Swap(true) {
		p.when.Store(new(time.Now()))
	}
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

// readLinked reads the pieces [from, end), which are adjacent.
func (f *fetcher) readLinked(from, end int, why Miss) {
	var err error
	var reached linkedProgress
	reached.when.Store(new(time.Now()))
	for try, again := 0, true; again && try < bucketTries && time.Since(*reached.when.Load()) < linkedStall; try++ {
		again, err = f.streamLinked(from, end, why, &reached)
	}
	if err == nil {
		return
	}
	f.update(func() {
		if !errors.Is(f.err, object.ErrChanged) { // the reads that this failure cuts short must not hide it
			f.err = err
		}
		clear(f.readingLinked[from:end])
		for column := range int(f.stripe.Data) {
			f.race.BucketFailed(column, from, end)
		}
	})
}

// streamLinked makes one try. It reports whether another is worth making.
func (f *fetcher) streamLinked(from, end int, why Miss, reached *linkedProgress) (again bool, err error) {
	wanted := wantedOf(f.stripe, f.only)
	all := stripe.Span{Stripe: f.stripe, From: f.wanted[from].span.From, To: f.wanted[end-1].span.To}
	runs := []stripe.Span{all}
	if !f.thrifty && !f.inTurn { // one connection would take 29 ms over a piece
		count := (all.Size()-1)/quickRun + 1
		rows := (all.To-all.From-1)/count + 1
		runs = nil
		for row := all.From; row < all.To; row += rows {
			runs = append(runs, stripe.Span{Stripe: f.stripe, From: row, To: min(row+rows, all.To)})
		}
	}
	var columns stripe.Grid
	for _, p := range f.wanted[from:end] {
		columns = append(columns, f.shared.NewColumns(p.span, int(f.stripe.Data)))
	}
	var refused atomic.Bool
	reading, ctx := errgroup.WithContext(f.ctx)
	for _, run := range runs {
		reading.Go(func() error {
			bytes := extentOf(run, wanted)
			answer, err := f.cfg.Linked.ReadStripe(ctx, f.stripe, bytes.from, bytes.to)
			if err != nil {
				refused.CompareAndSwap(false, ctx.Err() == nil) // it has been retried already
				return err
			}
			defer answer.Close()
			return f.dealLinked(f.watch(answer), bytes, run, f.wanted[from:end], columns, why, reached)
		})
	}
	if err := reading.Wait(); err != nil {
		f.shared.Free(columns)
		return !refused.Load() && f.ctx.Err() == nil, err
	}
	f.update(func() {
		for i := from; i < end; i++ {
			f.readingLinked[i] = false
			for column, b := range columns[i-from] {
				f.keep(i, column, b, wanted.Has(column) && f.race.Delivered(time.Now(), i, column))
			}
		}
	})
	return false, nil
}

// dealLinked deals a run of rows into the columns of their pieces, out of a body that holds some bytes of the stripe.
// Cells outside those bytes hold anything.
func (f *fetcher) dealLinked(body io.Reader, bytes extent, run stripe.Span, pieces []*piece, columns stripe.Grid, why Miss, reached *linkedProgress) error {
	data := f.shared.Buffers.Get(f.stripe.RowSize())
	defer f.shared.Buffers.Put(data)
	cells := make([][]byte, f.stripe.Data)
	for n := run.From; n < run.To; n++ {
		row := stripe.Span{Stripe: f.stripe, From: n, To: n + 1}
		size := max(0, row.Size())
		inRow := func(offset int) int { return min(max(0, offset-row.Start()), size) }
		got, err := io.ReadFull(body, data[inRow(bytes.from):inRow(bytes.to)])
		if err != nil {
			return err
		}
		f.fromBucket[why].Add(int64(got))
		i := slices.IndexFunc(pieces, func(p *piece) bool { return n < p.span.To })
		for column := range cells {
			cells[column] = columns[i][column][(n-pieces[i].span.From)*f.stripe.CellSize():]
		}
		f.cfg.Key.Deal(row, data[:size], cells)
		reached.note(n)
	}
	return nil
}
