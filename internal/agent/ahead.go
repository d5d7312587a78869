package agent

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// journal/the-peak.md has the reasons for these.
const (
	// aheadLimit is how many bytes of one object may have been asked for and not yet given to
	// clients. It allows 2.5 GB/s, since a block takes 40 ms to come, and it fits the default memory.
	aheadLimit = 96 << 20
	// mostBlocksAhead bounds the connections that all downloads together have for reading ahead.
	mostBlocksAhead = 64
)

// keepLimit is how long bytes may wait for their block's turn. It is under the 2 s for which read-ahead may be kept.
const keepLimit = 1800 * time.Millisecond

// crowdOfRequests is the most requests, of any kind, beside which anything is read ahead. More of them
// keep the link busy without it, and their connections need the memory: with both, the garbage collector
// would run without a pause. See journal/four-failed-runs.md.
const crowdOfRequests = 256

// aheadBudget bounds what an agent reads ahead of its clients. Nobody waits for it: a download
// that finds it taken asks for one block at a time.
type aheadBudget struct {
	blocks   *semaphore.Weighted
	frames   *buffers
	requests atomic.Int64 // under way in the agent
	tickets  atomic.Int64 // the bytes of large ones
	memory   allowances

	mu      sync.Mutex
	readers map[string]int64 // by path
}

func newAheadBudget(memory allowances) *aheadBudget {
	return &aheadBudget{blocks: semaphore.NewWeighted(mostBlocksAhead), frames: newBuffers(memory.readAhead), memory: memory, readers: map[string]int64{}}
}

// join counts a reader of a path until leave is called.
func (w *aheadBudget) join(path string) (leave func()) {
	w.count(path, 1)
	return func() { w.count(path, -1) }
}

func (w *aheadBudget) count(path string, change int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.readers[path] += change
	if w.readers[path] == 0 {
		delete(w.readers, path)
	}
}

// crowded reports whether there are too many requests, or tickets, for any to read ahead.
func (w *aheadBudget) crowded() bool {
	return w.requests.Load() > crowdOfRequests || w.tickets.Load() > w.memory.tickets
}

// holdTicket counts a large ticket until release is called. A download needs its ticket, and can do
// without reading ahead. So tickets that outgrow their own memory take that of the read-ahead.
func (w *aheadBudget) holdTicket(size int64) (release func(), fits bool) {
	held := w.tickets.Add(size)
	return func() { w.tickets.Add(-size) }, held <= w.memory.tickets+w.memory.readAhead
}

// share returns one reader's part of the budget. Ten ranges of an object get a tenth each,
// since together they need no more than one stream does.
func (w *aheadBudget) share(path string) int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return aheadLimit / w.readers[path]
}

// readAhead is a block that a goroutine is reading into memory. The goroutine stops when the
// block is whole, when memory runs out, or when the block's turn comes. What it has not read
// by then waits in the socket and in the gateway. If an earlier block keeps its bytes
// waiting for keepLimit, it drops itself.
type readAhead struct {
	budget *aheadBudget
	waited time.Duration // the download's, when the block was asked for
	cancel context.CancelFunc
	turn   chan struct{}
	taken  atomic.Bool // by finish or by drop, whichever came first

	frames chan frame
	// These belong to the goroutine until frames is closed.
	block *block
	err   error
}

type frame struct {
	bytes   []byte
	release func()
}

// start reads a block ahead, for which the caller has taken one of w.blocks.
func (w *aheadBudget) start(b *block, waited time.Duration) *readAhead {
	a := &readAhead{budget: w, waited: waited, block: b, turn: make(chan struct{}), frames: make(chan frame, (b.end-b.next)/largeBuffer+1)}
	parent := b.ctx
	b.ctx, a.cancel = context.WithCancel(parent)
	go func() {
		defer close(a.frames)
		a.err = a.read()
		b.ctx = parent
	}()
	return a
}

func (a *readAhead) read() error {
	b := a.block
	if err := b.findSource(true); err != nil {
		return err
	}
	expire := sync.OnceFunc(func() { time.AfterFunc(keepLimit, a.drop) })
	for !b.done() && len(a.frames) < cap(a.frames) && !a.budget.crowded() {
		select {
		case <-a.turn:
			return nil
		default:
		}
		buffer, release, ok := a.budget.frames.tryGet()
		if !ok {
			return nil
		}
		n, err := b.read(buffer, true)
		if err != nil {
			release()
			return err
		}
		expire()
		a.frames <- frame{buffer[:n], release}
	}
	return nil
}

// finish passes on all that was read ahead, and returns the block for its rest to be read.
// The caller must close the block, also after an error. If the block has dropped itself, there is
// none, and the error is errNarrow: reading further ahead would be in vain too.
func (a *readAhead) finish(give func([]byte) error) (*block, error) {
	dropped := a.taken.Swap(true)
	if dropped {
		return nil, errNarrow
	}
	return a.empty(give)
}

func (a *readAhead) empty(give func([]byte) error) (_ *block, err error) {
	defer a.budget.blocks.Release(1)
	defer a.cancel()
	close(a.turn)
	for f := range a.frames {
		if err == nil {
			err = give(f.bytes)
		}
		f.release()
		if err != nil {
			a.cancel()
		}
	}
	if err == nil {
		err = a.err
	}
	return a.block, err
}

// drop gives up the block, and returns at once.
func (a *readAhead) drop() {
	taken := a.taken.Swap(true)
	if taken {
		return
	}
	a.cancel()
	go func() {
		b, _ := a.empty(func([]byte) error { return nil }) // nobody wants its error either
		b.close()
	}()
}
