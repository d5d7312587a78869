package admission

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"mayfly/internal/base/fair"
)

// See journal/admission-control.md for newWait, reviewEvery, maxStall and maxStallInLine. See journal/write-cost.md for
// longWait.
const (
	// newWait is how long new work is slowed, in each line, before a slow bucket
	// gets it refused.
	newWait = 4 * time.Second
	// reviewEvery is under the second for which SDKs wait for "100 Continue", so
	// that a write with no hope is refused before its body is sent.
	reviewEvery = 500 * time.Millisecond
	// longWait is how long a stripe waits behind older work while the bucket keeps up. After
	// that it goes first, or the last of a rush of large objects would wait for all the others.
	longWait = 2 * reviewEvery
	// maxStall is how long a client may see no progress, and maxStallInLine how much
	// of that may pass before its last upload begins.
	maxStall       = 27 * time.Second
	maxStallInLine = 22 * time.Second
	// SocketBuffers is how much of a body's end may have left the client long ago.
	// Reading that is no progress that the client could see.
	SocketBuffers = 32 << 20
	maxWaiting    = 2048

	// A job reserves the turns that its senders could fill in reserveAhead, up to
	// maxReserved, and loses them when one of its stripes is overdue.
	reserveAhead = time.Second
	maxReserved  = 128 << 20
	// It loses them too when one of its writes has been held up elsewhere for heldUpAfter.
	// See journal/runs/four-failed-runs.md.
	heldUpAfter = 100 * time.Millisecond
	// jobMemory is how long an upload keeps its place between two parts.
	jobMemory = 10 * time.Second
)

// ErrFull means that the bucket had no time for a write.
var ErrFull = errors.New("too many writes are waiting for the bucket")

// Gate hands out memory and turns for uploads. It is safe for concurrent use.
type Gate struct {
	// DiskHasRoom says whether a sender that is not known to be slow can safely be received
	// on disk. By default it always can. Change it only before the first use.
	DiskHasRoom func() bool
	// Gateways, if set, says how many gates share the bucket. Set it before the first use.
	Gateways func() int

	memory, held atomic.Int64 // the queue's, for those who must not wait for the lock

	mu      sync.Mutex
	queue   *queue
	jobs    map[string]*job
	lastJob uint64
}

// Stats is a gate's state.
type Stats struct {
	HeldBytes     int64 // received or being received, and not yet let go
	WindowBytes   int64 // how much the bucket is thought to take
	Waiting       int
	UploadedBytes int64 // since the start
}

// NewGate returns a gate that lets writers hold that many bytes, and an eighth more for clients that have few.
func NewGate(memory int64) *Gate {
	return &Gate{DiskHasRoom: func() bool { return true }, queue: newQueue(memory), jobs: map[string]*job{}}
}

// SetMemory changes how many bytes writers may hold. Those who hold more keep it until they leave.
func (g *Gate) SetMemory(memory int64) {
	if before := g.memory.Swap(memory); before != memory {
		g.update(func(q *queue) { q.memory = g.memory.Load() })
	}
}

// Held is Stats().HeldBytes, and never waits.
func (g *Gate) Held() int64 { return g.held.Load() }

// Stats returns the state now.
func (g *Gate) Stats() Stats {
	g.mu.Lock()
	defer g.mu.Unlock()
	q := g.queue
	return Stats{HeldBytes: q.room.used, WindowBytes: q.limit(time.Now()), Waiting: len(q.room.waiting) + len(q.turns.waiting), UploadedBytes: q.uploadedBytes}
}

// AddWaits adds the stripes that wait for memory or a turn. Those of slow senders and of modest users are left
// out, since their waits do not show that their user sends too much.
func (g *Gate) AddWaits(to fair.Waits) {
	g.mu.Lock()
	defer g.mu.Unlock()
	modest := g.queue.modestUsers()
	for _, p := range slices.Concat(g.queue.room.waiting, g.queue.turns.waiting) {
		if !p.slow && !modest[p.writer.job.user.Name] {
			to.Add(p.writer.job.user.Name, p.since)
		}
	}
}

// UnderWay is the size of a user's stripes that hold memory or wait for it. As in AddWaits, slow senders' waits are left out.
func (g *Gate) UnderWay(user string) int64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	bytes := g.queue.room.clients[user]
	for _, p := range g.queue.room.waiting {
		if !p.slow && p.writer.job.user.Name == user {
			bytes += p.size
		}
	}
	return bytes
}

// Moved is how many bytes the bucket has taken since the start.
func (g *Gate) Moved() int64 { return g.Stats().UploadedBytes }

// Starved reports whether writers wait for memory though the bucket keeps up.
// Whoever holds a pass for work that is optional should then leave.
func (g *Gate) Starved() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(g.queue.room.waiting) > 0 && !g.queue.limiter.slow(time.Now())
}

// Backlogged reports whether uploads are queueing at the bucket, so that anything else
// which is asked of the bucket now is taken from the writers.
func (g *Gate) Backlogged() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	limiter := &g.queue.limiter
	return len(limiter.started) > 0 && limiter.strained(time.Now())
}

// TurnAway fails every write that is waiting. It is for when the bucket is gone:
// finding that out one round after another would take too long.
func (g *Gate) TurnAway(cause error) {
	g.update(func(q *queue) { refuse(q, cause, func(*Pass) bool { return true }) })
}

// refuse ends the wait of the chosen passes, unless they have their verdict already.
func refuse(q *queue, cause error, chosen func(*Pass) bool) {
	for _, p := range q.remove(chosen) {
		p.verdict <- cause
	}
}

// update makes a change, then lets go on whoever can.
func (g *Gate) update(change func(*queue)) {
	g.mu.Lock()
	defer g.mu.Unlock()
	change(g.queue)
	g.queue.diskHasRoom = g.DiskHasRoom()
	now := time.Now()
	granted := g.queue.grant(now)
	g.held.Store(g.queue.room.used)
	for _, p := range granted {
		p.verdict <- nil
	}
	holders, waiters := g.queue.evict(now)
	for _, p := range holders {
		p.evict()
	}
	for _, p := range waiters {
		p.evict()
		p.verdict <- nil
	}
}

// Writer is one write by one client. Its stripes pass one after another: Enter,
// receive the bytes, AwaitTurn, and then upload in the background.
type Writer struct {
	gate    *Gate
	jobName string
	stalled time.Duration // since the client last saw progress
	early   int64         // bytes of later stripes that have arrived already

	// Guarded by the gate.
	job      *job
	refusals int   // the job's, when this write came
	left     int64 // bytes that have had none
}

// NewWriter starts a write of size bytes. Writes that name the same job share its
// place in line. Close the writer when it asks for no more turns.
func (g *Gate) NewWriter(user fair.User, jobName string, size int64) *Writer {
	gateways := 1
	if g.Gateways != nil {
		gateways = g.Gateways()
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.queue.limiter.gateways = gateways
	j := g.jobs[jobName]
	if j == nil {
		g.lastJob++
		j = &job{user: user, number: g.lastJob}
		g.jobs[jobName] = j
	}
	j.open++
	j.writers++
	w := &Writer{gate: g, jobName: jobName, job: j, refusals: j.refusals}
	g.queue.expect(w, size)
	return w
}

// StallLeft is how much longer the client may be left without progress.
func (w *Writer) StallLeft() time.Duration { return maxStall - w.stalled }

// ReceivedEarly says that so many bytes beyond the current stripe have arrived. The client will
// see no progress until they have had their turns.
func (w *Writer) ReceivedEarly(bytes int64) { w.early = bytes }

// WaitElsewhere calls wait, which holds the write up between two stripes until it is done or its
// context ends. That time counts as time in line, so the write is refused if it lasts too long.
// Meanwhile the write cannot use the turns that its job has reserved, so others may have them.
func (w *Writer) WaitElsewhere(ctx context.Context, wait func(context.Context)) error {
	heldUp := time.AfterFunc(heldUpAfter, func() { w.gate.update(func(q *queue) { q.reserve(w.job, 0) }) })
	defer heldUp.Stop()
	return w.Stall(ctx, wait)
}

// Stall is WaitElsewhere for the write's own work, in which its client sees no progress. Its job keeps its turns.
func (w *Writer) Stall(ctx context.Context, wait func(context.Context)) error {
	ctx, cancel := context.WithTimeoutCause(ctx, maxStallInLine-w.stalled, ErrFull)
	defer cancel()
	start := time.Now()
	wait(ctx)
	w.stalled += time.Since(start)
	return context.Cause(ctx)
}

// Close ends the write.
func (w *Writer) Close() {
	g := w.gate
	g.update(func(q *queue) {
		w.job.open--
		q.expect(w, -w.left)
	})
	time.AfterFunc(jobMemory, func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		w.job.writers--
		if w.job.writers == 0 {
			delete(g.jobs, w.jobName)
		}
	})
}

// Pass is memory for one stripe of a write, from before it is received until Leave.
type Pass struct {
	writer  *Writer
	size    int64
	verdict chan error
	entered time.Time
	overdue *time.Timer
	evicted context.Context
	evict   context.CancelFunc

	// Guarded by the gate.
	held, unbegun int64     // memory that it is charged for, and that again if its job has not begun
	slow          bool      // it has been overdue
	boosted       bool      // it has no penalty, whatever it was
	received      bool      // its sender is not waited for any more
	since         time.Time // when it first joined a line
	waitedLong    bool      // for longWait, or more
	began         time.Time // its turn
}

// Enter waits until size more bytes may be received. That is into memory, unless the
// pass is Evicted from the start.
func (w *Writer) Enter(ctx context.Context, size int64) (*Pass, error) {
	p := &Pass{writer: w, size: size, since: time.Now(), verdict: make(chan error, 1)}
	p.evicted, p.evict = context.WithCancel(context.Background())
	if err := p.wait(ctx, &w.gate.queue.room); err != nil {
		return nil, err
	}
	p.entered = time.Now()
	p.watchSender(senderClock(ctx))
	return p, nil
}

// Evicted ends when the stripe must be received on disk. Move what has arrived there
// and call Vacate, unless all of it has arrived.
func (p *Pass) Evicted() context.Context { return p.evicted }

// Vacate gives back the memory of an evicted pass. Call it before AwaitTurn or never.
func (p *Pass) Vacate() {
	p.writer.gate.update(func(q *queue) { q.hold(p, 0, false) })
}

// AwaitTurn says that all the bytes are in hand, and waits until they may be uploaded.
// If it returns nil, the pass has its memory even if it was evicted. Call Uploaded when
// the upload has ended.
func (p *Pass) AwaitTurn(ctx context.Context) error {
	p.overdue.Stop()
	w := p.writer
	filling := max(time.Since(p.entered), time.Microsecond)
	var onDisk bool
	w.gate.update(func(q *queue) {
		q.markReceived(p)
		onDisk = p.held == 0
		q.reserve(w.job, min(maxReserved, p.size*int64(reserveAhead)/int64(filling)*int64(w.job.open)))
		if w.early > 0 {
			w.early -= p.size
		} else if w.left-p.size > SocketBuffers {
			w.stalled = 0
		}
	})
	if onDisk {
		if err := p.wait(ctx, &w.gate.queue.room); err != nil {
			return err
		}
	}
	return p.wait(ctx, &w.gate.queue.turns)
}

// WouldHaveTurn reports whether the bucket keeps up, and has room for the stripe at once.
func (p *Pass) WouldHaveTurn() bool {
	g := p.writer.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	q, now := g.queue, time.Now()
	return !p.slow && len(q.turns.waiting) == 0 && q.limiter.keepingUp(now) && q.turns.used+p.size <= q.limiter.forNow(now, q.limit(now))
}

// Uploaded ends the turn, and says whether the bucket took the bytes.
func (p *Pass) Uploaded(taken bool) {
	p.writer.gate.update(func(q *queue) { q.uploaded(time.Now(), p, taken) })
}

// Leave gives the memory back.
func (p *Pass) Leave() {
	p.overdue.Stop()
	p.writer.gate.update(func(q *queue) {
		q.markReceived(p)
		q.endBoost(p)
		q.hold(p, 0, false)
	})
}

// wait stands in a line until the pass is granted or refused.
func (p *Pass) wait(ctx context.Context, l *line) error {
	w := p.writer
	start := time.Now()
	defer func() { w.stalled += time.Since(start) }()
	w.gate.update(func(*queue) {
		if w.dismissed() || !w.job.begun && l.fullFor(w.job.user.Name) {
			p.verdict <- ErrFull
		} else {
			l.waiting = append(l.waiting, p)
		}
	})
	review := time.NewTicker(reviewEvery)
	defer review.Stop()
	for cancelled := ctx.Done(); ; {
		select {
		case err := <-p.verdict:
			return err
		case <-cancelled:
			cancelled = nil
			w.gate.update(func(q *queue) { refuse(q, context.Cause(ctx), func(other *Pass) bool { return other == p }) })
		case <-review.C:
			w.gate.update(func(q *queue) { p.review(q, time.Since(start)) })
		}
	}
}

// review refuses a pass that has stood in a line so long, if that is hopeless.
func (p *Pass) review(q *queue, waited time.Duration) {
	w := p.writer
	now := time.Now()
	if now.Sub(p.since) >= longWait {
		p.waitedLong = true
	}
	// After the first review the body is on its way, and refusing it would only free
	// its place for another. So it stays, and later ones are refused in time.
	hopeless := waited < 2*reviewEvery && !p.received && q.limiter.lagging(now) && !q.heldUpBySenders() && q.farBack(now, p)
	surplus := !w.job.begun && (hopeless || waited >= newWait && q.backedUp(now)) && !q.modestUsers()[w.job.user.Name]
	if len(p.verdict) > 0 || !surplus && w.stalled+waited < maxStallInLine {
		return
	}
	if !w.job.begun {
		w.job.refusals++
	}
	refuse(q, ErrFull, func(other *Pass) bool { return other == p || other.writer.dismissed() })
}

// dismissed reports whether another part of the job was refused before any had a turn.
// They go together: the client may not retry, and the others would then be wasted.
func (w *Writer) dismissed() bool { return w.refusals != w.job.refusals }
