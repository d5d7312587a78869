// Package blocks is an agent's one table of object bytes, which all its downloads share.
//
// It guarantees that:
//   - downloads that want the same bytes at about the same time fetch them once;
//   - bytes are found only by the id that a gateway gave for them, in its answer to the
//     client's own request. So the table never decides who may read, nor which version is current;
//   - it never has more than its budget, and no download waits for room: one that finds none
//     fetches for itself;
//   - bytes are gone within Life of their arrival, whoever still wants them. Only a download that could not
//     get them again may Hold them for longer, and no other finds them then.
//
// The table holds extents: runs of an object's bytes that do not overlap. Each is filled by a
// goroutine of its own, so that no client's pace holds up another's. An extent is
//
//  1. claimed, by downloads that are reading it or will soon;
//  2. idle, if it is whole and unclaimed but may be wanted again; or
//  3. dropped: it has failed, expired, been given up, or made room. Whoever still has a claim
//     on it fetches the rest elsewhere.
//
// journal/agents-table.md has the measurements.
package blocks

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"
)

const (
	// Life is under the 2 s for which an agent may keep bytes when gateways have no cache.
	// It is also how long `mayfly evict` takes to reach agents.
	Life = 1800 * time.Millisecond

	// linger is how long an extent that this machine has finished with can still be lent. Its home refers others to
	// it up to the last byte, and one that came too late would have the block fetched from instances again.
	linger = 20 * time.Millisecond

	// mostFilling bounds the connections that the table has to gateways.
	mostFilling = 128
	// restAfter is how long the table is empty before its memory goes back to the system.
	restAfter = 30 * time.Second
)

var (
	// ErrDropped means that an extent has left the table before the claim on it was read.
	ErrDropped = errors.New("the bytes have left the agent's table")
	// ErrSource wraps the error of an extent's source.
	ErrSource = errors.New("a block could not be fetched")
)

// Source fetches one run of bytes. The table calls it from one goroutine.
type Source interface {
	// Open returns once a gateway has agreed to send the bytes.
	Open() error
	// Read returns at least one byte or an error, and prefers to fill p.
	Read(p []byte) (int, error)
	Close()
}

// Fetch makes the source of the bytes [from, to) of an object. The source must end with ctx.
type Fetch func(ctx context.Context, from, to int64) Source

// Table holds the object bytes that an agent's downloads share. It is safe for concurrent use.
type Table struct {
	mu       sync.Mutex
	frames   frames
	objects  map[string]*object // by id, while they have readers or extents
	idle     []*extent          // the longest idle first
	claimed  int                // frames of extents that are not idle, and those that are borrowed
	borrowed int
	spared   int // frames, which count as claimed too. See Spare
	held     int // frames of extents that have a Hold
	filling  int
	ending   int       // of those that are filling, the ones that have been dropped
	ended    sync.Cond // for a change of that
	large    int       // objects that have a large download
	rest     *time.Timer
}

type object struct {
	id      string
	mayKeep bool // as its latest download was told
	readers []*Reader
	extents []*extent
}

type extent struct {
	object   *object
	from, to int64
	frames   [][]byte // each is nil once it has been freed
	cancel   context.CancelFunc

	opened  bool
	filled  int64         // bytes from its start. Those never change.
	err     error         // why it was dropped
	changed chan struct{} // closed and replaced whenever one of those three changes

	claims   int
	expected bool // one of those is kept for a download that has yet to begin
	spent    bool // it only lingers, and no download finds it

	// These use its frames outside the lock, and so keep them after a drop.
	filling bool
	holds   int
	giving  []int // the indexes of the frames that are being copied
}

// New returns a table that holds at most budget bytes.
func New(budget int64) (*Table, error) {
	frames, err := mapFrames(budget)
	t := &Table{frames: frames, objects: map[string]*object{}}
	t.ended.L = &t.mu
	t.rest = time.AfterFunc(restAfter, t.Trim)
	return t, err
}

// Trim returns to the system all memory that no download has a claim on.
func (t *Table) Trim() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for len(t.idle) > 0 {
		t.drop(t.idle[0], ErrDropped)
	}
	t.frames.trim()
}

// add starts to fill a new extent, or returns nil if there is no room. A quarter of
// the table is kept from those who can wait, so that a small download finds room at once.
func (t *Table) add(o *object, from, to int64, canWait bool, fetch Fetch) *extent {
	count := int((to - from + frameSize - 1) / frameSize)
	room, connections := t.frames.total, mostFilling
	if canWait {
		room, connections = room*3/4, connections*3/4
	}
	if t.claimed+count > room || t.filling >= connections {
		return nil
	}
	for t.frames.free() < count {
		t.drop(t.idle[0], ErrDropped)
	}
	ctx, cancel := context.WithCancel(context.Background())
	e := &extent{object: o, from: from, to: to, frames: t.frames.take(count), cancel: cancel, changed: make(chan struct{}), filling: true}
	o.extents = append(o.extents, e)
	t.claimed += count
	t.filling++
	go t.fill(e, fetch(ctx, from, to))
	return e
}

func (t *Table) fill(e *extent, source Source) {
	err := source.Open()
	for filled := int64(0); err == nil && filled < e.to-e.from; {
		if err = t.publish(e, filled); err == nil {
			var n int
			n, err = source.Read(e.frameAt(filled, e.to-e.from))
			filled += int64(n)
		}
	}
	source.Close()

	t.mu.Lock()
	defer t.mu.Unlock()
	t.filling--
	e.filling = false
	if e.err != nil {
		t.ending--
		t.ended.Broadcast()
	}
	if err != nil {
		t.drop(e, fmt.Errorf("%w: %w", ErrSource, err))
	} else {
		e.filled = e.to - e.from
		e.signal()
		time.AfterFunc(Life, func() { t.expire(e) })
	}
	t.freeUnused(e)
}

// publish lets readers have what has been filled. It fails if nobody wants the rest.
func (t *Table) publish(e *extent, filled int64) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	e.opened = true
	e.filled = filled
	e.signal()
	return e.err
}

func (t *Table) expire(e *extent) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.drop(e, ErrDropped)
}

// retire ends an idle extent that no download of this machine may use any more.
func (t *Table) retire(e *extent) {
	if e.filled < e.to-e.from {
		t.drop(e, ErrDropped)
		return
	}
	e.spent = true
	time.AfterFunc(linger, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if e.claims == 0 {
			t.drop(e, ErrDropped)
		}
	})
}

// frameAt returns the bytes from one offset in the extent up to another, or to the end of their frame.
func (e *extent) frameAt(from, to int64) []byte {
	rest := e.frames[from/frameSize][from%frameSize:]
	return rest[:min(int64(len(rest)), to-from)]
}

func (e *extent) signal() {
	close(e.changed)
	e.changed = make(chan struct{})
}

// drop takes an extent out of the table. Its frames follow once nobody is using them.
func (t *Table) drop(e *extent, why error) {
	if e.err != nil {
		return
	}
	t.wake(e)
	e.err = why
	e.cancel()
	e.signal()
	e.object.extents = remove(e.object.extents, e)
	t.forgetIfUnused(e.object)
	if e.filling {
		t.ending++
	}
	t.freeUnused(e)
}

// wake ends an extent's idleness, if it is idle.
func (t *Table) wake(e *extent) {
	if slices.Contains(t.idle, e) {
		t.idle = remove(t.idle, e)
		t.claimed += len(e.frames)
	}
}

// freeUnused frees those frames of a dropped extent that nobody is using. A slow client so keeps one frame, and not all.
func (t *Table) freeUnused(e *extent) {
	if e.err == nil || e.filling || e.holds > 0 {
		return
	}
	for i := range e.frames {
		if e.frames[i] != nil && !slices.Contains(e.giving, i) {
			t.claimed--
			t.frames.give(e.frames[i : i+1])
			e.frames[i] = nil
		}
	}
}

func (t *Table) forgetIfUnused(o *object) {
	if len(o.readers) == 0 && len(o.extents) == 0 {
		delete(t.objects, o.id)
		t.rest.Reset(restAfter)
	}
}

func remove[T comparable](list []T, unwanted T) []T {
	return slices.DeleteFunc(list, func(item T) bool { return item == unwanted })
}
