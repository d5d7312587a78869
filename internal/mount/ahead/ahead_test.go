package ahead

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

const step = 128 << 10 // as the kernel reads

var errBroken = errors.New("broken")

// origin is a file in which the first byte of each page follows from its offset.
type origin struct {
	asked, ranges, open atomic.Int64
	breakAt             atomic.Int64 // once, if it is above 0
}

func byteAt(offset int64) byte { return byte(offset ^ offset>>8 ^ offset>>16 ^ offset>>24) }

type body struct {
	*origin
	at, end int64
}

func (o *origin) source(_ context.Context, from, to int64) (io.ReadCloser, error) {
	o.asked.Add(to - from)
	o.ranges.Add(1)
	o.open.Add(1)
	return &body{o, from, to}, nil
}

func (b *body) Read(p []byte) (int, error) {
	if b.at == b.end {
		return 0, io.EOF
	}
	p = p[:min(int64(len(p)), b.end-b.at)]
	if at := b.breakAt.Load(); at > 0 && b.at >= at && b.breakAt.CompareAndSwap(at, 0) {
		return 0, errBroken
	}
	for i := int((4096 - b.at%4096) % 4096); i < len(p); i += 4096 {
		p[i] = byteAt(b.at + int64(i))
	}
	b.at += int64(len(p))
	return len(p), nil
}

func (b *body) Close() error {
	b.open.Add(-1)
	return nil
}

func read(t *testing.T, r *Reader, offset, length int64) error {
	got, err := r.Read(make([]byte, length), offset)
	if err == nil {
		check(t, got, offset, length)
	}
	return err
}

// check looks at the first byte of each page, and gives the bytes back.
func check(t *testing.T, got Bytes, offset, length int64) {
	defer got.Done()
	for i := int64(0); i < length; i += 4096 {
		if got.Data[i] != byteAt(offset+i) {
			t.Errorf("a read at %d has a wrong byte at %d", offset, i)
			return
		}
	}
}

func with(t *testing.T, size int64, test func(*testing.T, *origin, *Reader)) {
	synctest.Test(t, func(t *testing.T) {
		o := &origin{}
		r := New(t.Context(), size, o.source)
		test(t, o, r)
		r.Close()
		synctest.Wait()
		if open := o.open.Load(); open != 0 {
			t.Errorf("%d ranges are still open", open)
		}
	})
}

func TestAFileThatIsReadSlightlyOutOfOrderIsFetchedOnceInFewRanges(t *testing.T) {
	const size = 512 * step
	with(t, size, func(t *testing.T, o *origin, r *Reader) {
		_ = read(t, r, 0, step)
		for at := int64(step); at < size; at += 7 * step {
			for _, i := range rand.New(rand.NewPCG(uint64(at), 0)).Perm(7) {
				_ = read(t, r, at+int64(i)*step, step)
			}
		}
		if o.asked.Load() != size || o.ranges.Load() > 3 {
			t.Errorf("%d bytes were asked for in %d ranges", o.asked.Load(), o.ranges.Load())
		}
	})
}

func TestBytesThatAreLentStayUntilTheyAreGivenBack(t *testing.T) {
	const size = 256 * step
	with(t, size, func(t *testing.T, _ *origin, r *Reader) {
		kept := map[int64]Bytes{}
		for at := int64(0); at < size; at += step {
			if at%(31*step) != 0 {
				_ = read(t, r, at, step)
			} else if got, _ := r.Read(make([]byte, step), at); got.lender != nil {
				kept[at] = got
			}
		}
		r.Close()
		synctest.Wait()
		for at, got := range kept {
			check(t, got, at, step)
		}
		if len(kept) < 5 {
			t.Errorf("only %d reads were lent their bytes", len(kept))
		}
	})
}

func TestQueriesFetchLittleAndKeepFewRangesOpen(t *testing.T) {
	with(t, 1<<40, func(t *testing.T, o *origin, r *Reader) {
		for query := range int64(100) {
			for i := range int64(3) {
				_ = read(t, r, (query+1)<<30+i*step, step)
			}
		}
		synctest.Wait()
		if o.asked.Load() > 100*firstRange || o.open.Load() > mostRuns {
			t.Errorf("%d bytes were asked for, and %d ranges are open", o.asked.Load(), o.open.Load())
		}
	})
}

func TestConcurrentReadsAnywhereGetTheirBytesAndCanBeRepeatedAfterAFailure(t *testing.T) {
	const pages = 8192
	with(t, pages*4096, func(t *testing.T, o *origin, r *Reader) {
		var readers sync.WaitGroup
		for seed := range uint64(8) {
			readers.Go(func() {
				random := rand.New(rand.NewPCG(seed, 0))
				for at := int64(0); random.IntN(300) > 0; {
					at = (at + random.Int64N(200) - 50 + pages) % pages
					if random.IntN(20) == 0 {
						o.breakAt.Store(at * 4096)
					}
					length := min(1+random.Int64N(64), pages-at)
					for err := errBroken; err != nil; {
						if err = read(t, r, at*4096, length*4096); err != nil && err != errBroken {
							t.Error(err)
							return
						}
					}
				}
			})
		}
		readers.Wait()
	})
}
