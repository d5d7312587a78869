// Package ahead turns the kernel's short reads of a file into a few long ranges.
//
// Reads that follow one another form a run. A run asks for little at first, so that a query of an index wastes
// little, and for more the longer it gets. Each range is asked for before the one before it has been read to its end.
// The kernel's reads arrive slightly out of order, so a run keeps the bytes that it has had to skip.
//
// journal/mount.md has the measurements.
package ahead

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
)

const (
	// A run asks for firstRange, and later for growth times what it has read. After longRun it asks for all the rest.
	firstRange = 512 << 10
	growth     = 4
	longRun    = 16 << 20
	// A run from the start of a file is more likely to read all of it. These two replace firstRange and longRun.
	firstRangeAtStart = 4 << 20
	longRunAtStart    = 1 << 20

	mostSkipped = 4 << 20 // by each run
	mostRuns    = 32
)

var errPassed = errors.New("the run has passed those bytes")

// Source opens the bytes [from, to) of a file. They must end with ctx.
type Source func(ctx context.Context, from, to int64) (io.ReadCloser, error)

// Reader reads one file. It is safe for concurrent use.
type Reader struct {
	ctx    context.Context
	cancel context.CancelFunc
	size   int64
	source Source

	mu   sync.Mutex
	runs []*run // the latest to be used is last
}

type run struct {
	ctx    context.Context
	cancel context.CancelFunc
	// A read may join the run if it begins in [low, high]. Reader.mu guards these two, and readers.
	low, high int64
	readers   int

	mu               sync.Mutex
	start, at, asked int64
	ranges           []*span // they cover [at, asked)
	skipped          []piece
	err              error
}

// span is a range that has been asked for.
type span struct {
	end    int64
	opened chan struct{} // closed once the next two are set
	body   io.ReadCloser
	err    error
	cancel context.CancelFunc
}

type piece struct {
	offset int64
	bytes  []byte
}

// New returns a reader of a file of that size.
func New(ctx context.Context, size int64, source Source) *Reader {
	ctx, cancel := context.WithCancel(ctx)
	return &Reader{ctx: ctx, cancel: cancel, size: size, source: source}
}

// Close ends all ranges.
func (r *Reader) Close() { r.cancel() }

// Read returns len(p) bytes from an offset on, in p or in a buffer that it lends. All of them must lie within the file.
// After an error, it may be called again.
func (r *Reader) Read(p []byte, offset int64) (Bytes, error) {
	if near := r.join(offset); near != nil {
		near.mu.Lock()
		if got, err := r.readAndUnlock(near, p, offset); err != errPassed {
			return got, err
		}
	}
	return r.readAndUnlock(r.begin(offset), p, offset)
}

// join returns the run that is nearest to an offset, or nil.
func (r *Reader) join(offset int64) (found *run) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, other := range r.runs {
		if other.low <= offset && offset <= other.high && (found == nil || other.low > found.low) {
			found = other
		}
	}
	if found != nil {
		found.readers++
		r.runs = append(slices.DeleteFunc(r.runs, func(other *run) bool { return other == found }), found)
	}
	return found
}

// begin returns a new run. It is locked, so that no other read takes it past its start before the caller has read there.
func (r *Reader) begin(offset int64) *run {
	fresh := &run{low: offset, high: offset + firstRange, readers: 1, start: offset, at: offset, asked: offset}
	fresh.ctx, fresh.cancel = context.WithCancel(r.ctx)
	fresh.mu.Lock()
	r.mu.Lock()
	defer r.mu.Unlock()
	if idle := slices.IndexFunc(r.runs, func(other *run) bool { return other.readers == 0 }); len(r.runs) >= mostRuns && idle >= 0 {
		r.end(r.runs[idle])
	}
	r.runs = append(r.runs, fresh)
	return fresh
}

func (r *Reader) end(ended *run) {
	ended.cancel()
	r.runs = slices.DeleteFunc(r.runs, func(other *run) bool { return other == ended })
}

func (r *Reader) readAndUnlock(run *run, p []byte, offset int64) (Bytes, error) {
	defer run.mu.Unlock()
	got, err := r.read(run, p, offset)

	r.mu.Lock()
	defer r.mu.Unlock()
	run.readers--
	run.low, run.high = run.at, min(run.at+mostSkipped, run.asked)
	if len(run.skipped) > 0 {
		run.low = run.skipped[0].offset
	}
	if run.err != nil {
		r.end(run)
	}
	return got, err
}

func (r *Reader) read(run *run, whole []byte, offset int64) (Bytes, error) {
	p := whole
	for _, s := range run.skipped {
		if s.offset <= offset && offset < s.offset+int64(len(s.bytes)) {
			n := copy(p, s.bytes[offset-s.offset:])
			p = p[n:]
			offset += int64(n)
		}
	}
	if len(p) == 0 {
		return Bytes{Data: whole}, nil
	}
	if offset < run.at {
		return Bytes{}, errPassed
	}
	r.ask(run, offset+int64(len(p)))
	run.skipped = slices.DeleteFunc(run.skipped, func(s piece) bool { return s.offset < offset-mostSkipped })
	if offset > run.at {
		skipped := piece{run.at, make([]byte, offset-run.at)}
		if err := run.take(skipped.bytes); err != nil {
			return Bytes{}, err
		}
		run.skipped = append(run.skipped, skipped)
	}
	if len(p) == len(whole) {
		if lent := run.borrow(len(p)); lent.Data != nil {
			return lent, nil
		}
	}
	return Bytes{Data: whole}, run.take(p)
}

// ask sees to it that the bytes up to an offset have been asked for, and as many after them as the run has earned.
func (r *Reader) ask(run *run, needed int64) {
	first, long := int64(firstRange), int64(longRun)
	if run.start == 0 {
		first, long = firstRangeAtStart, longRunAtStart
	}
	length := run.at - run.start
	end := max(needed, run.start+first, run.at+growth*length)
	switch {
	case length >= long:
		end = r.size
	case run.asked >= needed && (length < firstRange || run.asked-needed >= length):
		return
	}
	if end = min(end, r.size); end <= run.asked {
		return
	}
	ctx, cancel := context.WithCancel(run.ctx)
	s := &span{end: end, opened: make(chan struct{}), cancel: cancel}
	go func(from int64) {
		defer close(s.opened)
		if s.body, s.err = r.source(ctx, from, end); s.err != nil {
			return
		}
		if end-from > longRun {
			s.body = newBuffered(ctx, s.body)
		}
		context.AfterFunc(ctx, func() { s.body.Close() })
	}(run.asked)
	run.ranges = append(run.ranges, s)
	run.asked = end
}

// borrow returns the run's next bytes if they lie together in a buffer, and else none.
func (run *run) borrow(n int) (lent Bytes) {
	if run.err != nil {
		return Bytes{}
	}
	s := run.ranges[0]
	<-s.opened
	if b, isBuffered := s.body.(*buffered); isBuffered {
		lent = b.lend(n)
		run.advance(int64(len(lent.Data)))
	}
	return lent
}

// take fills p with the run's next bytes. A failure ends the run.
func (run *run) take(p []byte) error {
	for len(p) > 0 && run.err == nil {
		s := run.ranges[0]
		<-s.opened
		n := min(int64(len(p)), s.end-run.at)
		if run.err = s.err; run.err == nil {
			_, run.err = io.ReadFull(s.body, p[:n])
		}
		p = p[n:]
		run.advance(n)
	}
	return run.err
}

func (run *run) advance(n int64) {
	if run.at += n; run.at == run.ranges[0].end {
		run.ranges[0].cancel()
		run.ranges = run.ranges[1:]
	}
}
