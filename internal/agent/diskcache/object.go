package diskcache

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"slices"
	"time"

	"mayfly/internal/base/owntime"
)

// markEvery is how often a run's file is told that it has been read.
const markEvery = time.Minute

// Object is one download's use of the cache. It is safe for concurrent use. A nil Object holds and keeps nothing.
type Object struct {
	cache *Cache
	name  Name
	began time.Time
	use   Use
}

// Use describes a download.
type Use struct {
	UnderKMS bool
	// Large allows it to wait for the disk to take its bytes.
	Large bool
	// Guess says that it has no client. Its bytes are read for the first time when a client comes for them.
	Guess bool
}

// Object returns nil if those bytes must stay off the disk.
func (c *Cache) Object(n Name, use Use) *Object {
	if c == nil || use.UnderKMS && !c.kms {
		return nil
	}
	if _, wellFormed := parseFile(fileName{runName: runName{Name: n}}.file()); !wellFormed {
		return nil
	}
	return &Object{cache: c, name: n, began: time.Now(), use: use}
}

// Name returns the name of the object's bytes.
func (o *Object) Name() Name { return o.name }

// Has reports whether the cache holds all of the bytes [from, to).
func (o *Object) Has(from, to int64) bool { return from < to && o.reach(from, to) >= to }

// Reach returns the offset up to which the cache holds all bytes from another on.
func (o *Object) Reach(from int64) int64 { return o.reach(from, math.MaxInt64) }

func (o *Object) reach(from, enough int64) int64 {
	if o == nil || o.cache.reading.off.Load() {
		return from
	}
	o.cache.mu.Lock()
	defer o.cache.mu.Unlock()
	if runs := o.cache.index.cover(o.name, from, enough); len(runs) > 0 {
		return runs[len(runs)-1].end()
	}
	return from
}

// Pin keeps the bytes [from, to) from making room for others until ctx ends. It reports false unless the cache holds them all.
func (o *Object) Pin(ctx context.Context, from, to int64) (pinned bool) {
	if o == nil || o.cache.reading.off.Load() {
		return false
	}
	var runs []*run
	count := func(change int) {
		for _, r := range runs {
			r.pins += change
		}
	}
	o.cache.change(func(x *index) {
		runs = slices.Clone(x.cover(o.name, from, to))
		if pinned = len(runs) > 0 && runs[len(runs)-1].end() >= to; pinned {
			count(+1)
			context.AfterFunc(ctx, func() { o.cache.change(func(*index) { count(-1) }) })
		}
	})
	return pinned
}

// NoteRead counts the bytes [from, to) as read, before they are. So they will be the last to make room.
func (o *Object) NoteRead(from, to int64) {
	o.cache.change(func(x *index) {
		for _, r := range x.cover(o.name, from, to) {
			x.noteRead(r, o.began, time.Now())
		}
	})
}

// patience adds up how long the disk has taken over the last run's worth of bytes.
type patience struct {
	bytes int64
	spent time.Duration
}

func (p *patience) count(bytes int, took time.Duration) {
	if p.bytes >= longestRun {
		*p = patience{}
	}
	p.bytes += int64(bytes)
	p.spent += took
}

func (p *patience) left() time.Duration { return slowAfter - p.spent }

// Reader reads an object's bytes from the disk. It is for one goroutine.
type Reader struct {
	object   *Object
	patience patience
}

// Reader returns a reader, which needs no closing.
func (o *Object) Reader() Reader { return Reader{object: o} }

// cellsRead is the outcome of one call of the disk. Its buffer is borrowed from the lane.
type cellsRead struct {
	buffer, cells []byte
	offset        int64 // of the first cell, in the object
	took          time.Duration
	err           error
}

// ReadAt copies checked bytes into p, and returns how many. After 0, the caller must fetch them elsewhere.
func (r *Reader) ReadAt(ctx context.Context, p []byte, offset int64) int {
	if r.object == nil || r.object.cache.reading.off.Load() {
		return 0
	}
	c := r.object.cache
	limited, cancel := owntime.WithTimeout(ctx, hungAfter)
	defer cancel()
	run, end, mark := r.object.await(limited, offset)
	if run == nil {
		return 0
	}
	read, answered := c.readCells(limited, run.fileName, offset, min(end, offset+int64(len(p))), end, mark)
	if !answered {
		if ctx.Err() == nil {
			c.turnOff(&c.reading, errHung)
		}
		return 0
	}
	defer func() { c.reading.buffers <- read.buffer }()
	if read.err != nil {
		c.lose(run, read.err)
		return 0
	}
	n := 0
	eachCell(read.cells, read.offset, func(at int64, cell, _ []byte) { n += copy(p[n:], cell[max(0, offset-at):]) })
	r.patience.count(n, read.took)
	if r.patience.left() <= 0 {
		c.turnOff(&c.reading, errSlow)
	}
	return n
}

// await returns the run that holds a byte, once its file has all up to end. mark says that the file is to be told of the read.
func (o *Object) await(ctx context.Context, offset int64) (r *run, end int64, mark bool) {
	var written chan struct{}
	o.cache.change(func(x *index) {
		if r, _ = x.find(o.name, offset, 1); r == nil {
			return
		}
		now := time.Now()
		x.noteRead(r, o.began, now)
		if mark = r.reused && now.Sub(r.marked) > markEvery; mark {
			r.marked = now
		}
		end = r.end()
		written = r.written
	})
	if written != nil {
		select {
		case <-written:
		case <-ctx.Done():
			return nil, 0, false
		}
	}
	return r, end, mark
}

// readCells reads and checks the first cells that hold the bytes [from, to), of a run that ends at runEnd.
// The call has a goroutine and a buffer of its own, so that it can be left behind.
func (c *Cache) readCells(ctx context.Context, name fileName, from, to, runEnd int64, mark bool) (_ cellsRead, answered bool) {
	read := cellsRead{offset: from - (from-name.from)%cellSize}
	select {
	case read.buffer = <-c.reading.buffers:
	case <-ctx.Done():
		return cellsRead{}, false
	}
	read.buffer = allocated(read.buffer)
	length := min((to-read.offset+cellSize-1)/cellSize*cellSize, longestCall, runEnd-read.offset)
	read.cells = read.buffer[:storedSize(length)]
	outcome := make(chan cellsRead)
	go func() {
		if mark {
			_ = c.disk.markRead(name.file()) // without it, a successor merely takes the run for one that was read once
		}
		began := time.Now()
		read.err = c.disk.readAt(name.file(), read.cells, storedSize(read.offset-name.from))
		read.took = time.Since(began)
		if read.err == nil {
			read.err = verify(name.Name, read.offset, read.cells)
		}
		select {
		case outcome <- read:
		case <-ctx.Done():
			c.reading.buffers <- read.buffer
		}
	}()
	select {
	case done := <-outcome:
		return done, true
	case <-ctx.Done():
		return cellsRead{}, false
	}
}

func allocated(buffer []byte) []byte {
	if buffer == nil {
		return make([]byte, storedSize(longestCall))
	}
	return buffer
}

// lose drops a run that could not be read.
func (c *Cache) lose(r *run, why error) {
	c.change(func(x *index) { x.drop(r) })
	switch {
	case errors.Is(why, fs.ErrNotExist): // it has just made room, here or in another process
	case errors.Is(why, errDamaged):
		c.logger.Warn("a file of the disk cache was damaged, and is fetched again", "file", r.file())
	default:
		c.turnOff(&c.reading, why)
	}
}

// Writer stores consecutive bytes of an object, as far as the cache lacks them and has room. It is for one goroutine.
// The zero Writer stores nothing.
type Writer struct {
	object   *Object
	offset   int64  // of the next byte to be stored
	held     []byte // those bytes, while they fill no cell
	passTo   int64  // bytes before this offset are passed over
	run      *run   // the last that it stored in
	patience patience
}

// Writer returns a writer of the bytes from an offset on.
func (o *Object) Writer(offset int64) *Writer { return &Writer{object: o, offset: offset} }

// Write copies p, and returns before the disk has it.
func (w *Writer) Write(p []byte) {
	if w.object == nil {
		return
	}
	if len(w.held) > 0 {
		n := min(len(p), cellSize-len(w.held))
		w.held = append(w.held, p[:n]...)
		p = p[n:]
		if len(w.held) < cellSize {
			return
		}
		w.Flush()
	}
	for len(p) >= cellSize {
		p = p[w.store(p[:min(len(p)/cellSize*cellSize, longestCall)]):]
	}
	w.held = append(w.held, p...)
}

// Flush stores the last bytes.
func (w *Writer) Flush() {
	for rest := w.held; len(rest) > 0; {
		rest = rest[w.store(rest):]
	}
	w.held = w.held[:0]
}

// store stores or passes over the first of some bytes, and returns how many that were.
func (w *Writer) store(p []byte) (n int64) {
	c := w.object.cache
	offset := w.offset
	defer func() { w.offset += n }()
	if offset < w.passTo {
		return min(int64(len(p)), w.passTo-offset)
	}
	buffer, ok := w.borrow(len(p))
	if !ok {
		return int64(len(p))
	}
	var r *run
	mode := readOnce
	c.change(func(x *index) {
		if r, n = w.reserve(x, int64(len(p))); r != nil && r.reused {
			mode = readAgain
		}
	})
	if r == nil {
		c.writing.buffers <- buffer
		return n
	}
	buffer = allocated(buffer)
	cells := spread(buffer, p[:n])
	go func() {
		c.writeCells(r, offset, cells, mode)
		c.writing.buffers <- buffer
	}()
	return n
}

// borrow returns a buffer for so many bytes, unless the disk is too far behind.
func (w *Writer) borrow(bytes int) (_ []byte, ok bool) {
	c := w.object.cache
	if c.writing.off.Load() {
		return nil, false
	}
	began := time.Now()
	defer func() { w.patience.count(bytes, time.Since(began)) }()
	select {
	case buffer := <-c.writing.buffers:
		return buffer, true
	default:
	}
	if !w.object.use.Large {
		return nil, false
	}
	ctx, cancel := owntime.WithTimeout(context.Background(), max(w.patience.left(), time.Millisecond))
	defer cancel()
	select {
	case buffer := <-c.writing.buffers:
		return buffer, true
	case <-ctx.Done():
		c.turnOff(&c.writing, errSlow)
		return nil, false
	}
}

// reserve finds a run for up to most of the next bytes, and says for how many. It returns nil for bytes to pass over.
func (w *Writer) reserve(x *index, most int64) (*run, int64) {
	had, n := x.find(w.object.name, w.offset, most)
	if had != nil {
		w.passTo = had.end()
		return nil, 0
	}
	now := time.Now()
	if w.run == nil || w.run.end() != w.offset || !x.extend(w.run, n, now) {
		w.run = x.begin(runName{w.object.name, w.offset}, n, now)
	}
	if w.run == nil {
		w.passTo = w.offset + longestRun
		return nil, 0
	}
	if w.run.size == n && !w.object.use.Guess {
		w.run.firstRead = now
	}
	x.beginWrite(w.run)
	return w.run, n
}

func (c *Cache) writeCells(r *run, offset int64, cells []byte, mode fs.FileMode) {
	seal(r.Name, offset, cells)
	watchdog := owntime.AfterFunc(hungAfter, func() { c.turnOff(&c.writing, errHung) })
	err := c.disk.writeAt(r.file(), cells, storedSize(offset-r.from), mode)
	watchdog.Stop()
	if err != nil {
		c.turnOff(&c.writing, err)
	}
	c.change(func(x *index) {
		if err != nil {
			x.drop(r)
		}
		x.endWrite(r)
	})
}
