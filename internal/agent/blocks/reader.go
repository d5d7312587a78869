package blocks

import (
	"context"
	"slices"
)

// Download says what a client has been allowed to read.
type Download struct {
	// Object is the gateway's id for the bytes of one version.
	Object   string
	From, To int64
	// Large means that it can let other downloads pass.
	Large bool
	// MayKeep allows bytes to stay for downloads that have not begun yet. Otherwise
	// they stay only while one that has begun still needs them.
	MayKeep bool
}

// Reader is one download's use of the table. It is for one goroutine.
type Reader struct {
	Download

	table  *Table
	object *object
	asked  int64 // it will make no claim before this offset
}

// Open adds a download, until its Close.
func (t *Table) Open(d Download) *Reader {
	t.mu.Lock()
	defer t.mu.Unlock()
	o := t.objects[d.Object]
	if o == nil {
		o = &object{id: d.Object}
		t.objects[d.Object] = o
	}
	o.mayKeep = d.MayKeep
	if d.Large && !o.hasLarge() {
		t.large++
	}
	r := &Reader{Download: d, table: t, object: o, asked: d.From}
	o.readers = append(o.readers, r)
	return r
}

// Close must follow the release of all claims.
func (r *Reader) Close() {
	t, o := r.table, r.object
	t.mu.Lock()
	defer t.mu.Unlock()
	o.readers = remove(o.readers, r)
	if r.Large && !o.hasLarge() {
		t.large--
	}
	for _, e := range slices.Clone(o.extents) {
		if e.claims == 0 && !e.spent && !e.mayStay() {
			t.retire(e)
		}
	}
	t.forgetIfUnused(o)
}

func (o *object) hasLarge() bool {
	return slices.ContainsFunc(o.readers, func(r *Reader) bool { return r.Large })
}

// mayStay reports whether an extent without claims is worth its memory.
func (e *extent) mayStay() bool {
	wants := func(other *Reader) bool { return other.asked < e.to && e.from < other.To }
	return e.filled == e.to-e.from && (e.object.mayKeep || slices.ContainsFunc(e.object.readers, wants))
}

// Window returns how far this download may claim ahead of its client, if one stream needs
// perObject. Ten ranges of an object get a tenth each, since together they need no more than
// one stream does. Ten readers of the same range get all of it, since they share their extents.
func (r *Reader) Window(perObject int64) int64 {
	t := r.table
	t.mu.Lock()
	defer t.mu.Unlock()
	if r.Large {
		perObject = min(perObject, int64(t.frames.total)*frameSize*3/4/int64(t.large))
	}
	starts := map[int64]bool{}
	for _, other := range r.object.readers {
		starts[other.From] = true
	}
	return perObject / int64(len(starts))
}

// Claim is a download's wish for the bytes [From, To).
type Claim struct {
	From, To int64
	// Own means that the extent is being fetched by this download's Fetch, so that
	// an error of its source is this download's own.
	Own bool

	table  *Table
	extent *extent
	held   bool
}

// Claim asks for bytes from an offset on, up to another at most. They come from an extent that
// holds the first of them, or else from a new one. It returns nil if there is no room for that.
// ahead says that the client does not need them yet.
func (r *Reader) Claim(from, to int64, ahead bool, fetch Fetch) *Claim {
	t := r.table
	t.mu.Lock()
	defer t.mu.Unlock()
	c := &Claim{From: from, table: t}
	c.extent, c.To = r.object.find(from, to)
	if c.extent == nil {
		c.Own = true
		c.extent = t.add(r.object, from, c.To, ahead && r.Large, fetch)
	}
	if c.extent == nil {
		return nil
	}
	t.wake(c.extent)
	if !c.extent.expected {
		c.extent.claims++
	}
	c.extent.expected = false
	r.asked = c.To
	return c
}

// find returns the extent that has the byte at from, if any, and how far up to another offset that answer holds.
func (o *object) find(from, to int64) (*extent, int64) {
	for _, e := range o.extents {
		if e.spent {
			continue
		}
		if e.from <= from && from < e.to {
			return e, min(to, e.to)
		}
		if from < e.from {
			to = min(to, e.from)
		}
	}
	return nil, to
}

// Expect is Claim on behalf of a download that will probably begin soon, and which then takes the claim over.
// It returns where those bytes end. That is from if the table has no room for a guess.
func (r *Reader) Expect(from, to int64, fetch Fetch) (end int64) {
	t := r.table
	t.mu.Lock()
	defer t.mu.Unlock()
	e, to := r.object.find(from, to)
	if e == nil && t.mayGuess() {
		if e = t.add(r.object, from, to, true, fetch); e != nil {
			e.claims++
			e.expected = true
		}
	}
	if e == nil {
		return from
	}
	r.asked = to
	return to
}

// mayGuess keeps half of the table for certain needs. But guesses may always have a quarter, or one large
// download in a single stream would leave a smaller one in ranges with no read-ahead at all.
func (t *Table) mayGuess() bool {
	if t.claimed < t.frames.total/2 {
		return true
	}
	guessed := 0
	for _, o := range t.objects {
		for _, e := range o.extents {
			if e.expected {
				guessed += len(e.frames)
			}
		}
	}
	return guessed < t.frames.total/4
}

// Lend is Copy for another machine's download. It calls found and then give, but only if one extent
// has all of the bytes [from, to), or is getting them. It fetches nothing.
func (t *Table) Lend(ctx context.Context, object string, from, to int64, found func() error, give func([]byte) error) error {
	c := t.claimWhole(object, from, to)
	if c == nil {
		return ErrDropped
	}
	defer c.Release()
	if err := found(); err != nil {
		return err
	}
	return c.Copy(ctx, give)
}

func (t *Table) claimWhole(object string, from, to int64) *Claim {
	t.mu.Lock()
	defer t.mu.Unlock()
	if o := t.objects[object]; o != nil {
		for _, e := range o.extents {
			if e.from <= from && from < to && to <= e.to {
				t.wake(e)
				e.claims++
				return &Claim{From: from, To: to, table: t, extent: e}
			}
		}
	}
	return nil
}

// Release ends the claim, whether or not it has been read.
func (c *Claim) Release() {
	t, e := c.table, c.extent
	t.mu.Lock()
	defer t.mu.Unlock()
	e.claims--
	if c.held {
		defer t.countHold(e, -1)
	}
	if e.claims > 0 || e.err != nil {
		return
	}
	t.idle = append(t.idle, e)
	t.claimed -= len(e.frames)
	if e.spent || !e.mayStay() {
		t.retire(e)
	}
}

// Opened returns once a gateway has agreed to send the bytes.
func (c *Claim) Opened(ctx context.Context) error {
	c.table.mu.Lock()
	defer c.table.mu.Unlock()
	return c.await(ctx, func(e *extent) bool { return e.opened })
}

// Hold returns once all the claim's bytes have come. They then stay until Release, even if they leave the table.
// It fails with ErrDropped if holds would take the half of the table that borrowers may need.
func (c *Claim) Hold(ctx context.Context) error {
	c.table.mu.Lock()
	defer c.table.mu.Unlock()
	err := c.await(ctx, func(e *extent) bool { return e.from+e.filled >= c.To })
	if err != nil {
		return err
	}
	if t, e := c.table, c.extent; e.holds == 0 && t.held+len(e.frames) > t.frames.total/2 {
		return ErrDropped
	}
	c.held = true
	c.table.countHold(c.extent, 1)
	return nil
}

func (t *Table) countHold(e *extent, change int) {
	if e.holds == 0 || e.holds+change == 0 {
		t.held += change * len(e.frames)
	}
	e.holds += change
	t.freeUnused(e)
}

// Copy passes the claim's bytes to give as they arrive. It fails with give's error,
// with ErrSource, or with ErrDropped. give must not keep its argument.
func (c *Claim) Copy(ctx context.Context, give func([]byte) error) error {
	t, e := c.table, c.extent
	t.mu.Lock()
	defer t.mu.Unlock()
	for next, end := c.From-e.from, c.To-e.from; next < end; {
		if err := c.await(ctx, func(e *extent) bool { return e.filled > next }); err != nil {
			return err
		}
		bytes := e.frameAt(next, min(end, e.filled))
		frame := int(next / frameSize)
		e.giving = append(e.giving, frame)
		t.mu.Unlock()
		err := give(bytes)
		t.mu.Lock()
		i := slices.Index(e.giving, frame)
		e.giving = slices.Delete(e.giving, i, i+1)
		t.freeUnused(e)
		if err != nil {
			return err
		}
		next += int64(len(bytes))
	}
	return nil
}

// await needs the table's lock, and gives it up while it waits.
func (c *Claim) await(ctx context.Context, ready func(*extent) bool) error {
	t, e := c.table, c.extent
	if c.held {
		return nil
	}
	for e.err == nil && !ready(e) {
		changed := e.changed
		t.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		t.mu.Lock()
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return e.err
}
