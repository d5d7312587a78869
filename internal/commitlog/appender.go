package commitlog

import (
	"context"
	"errors"
	"slices"
	"time"

	"mayfly/internal/catalog"
	"mayfly/internal/sleep"
)

const (
	// gap is the least time between two entries that are on their way together.
	// It bounds the bill at 100 requests a second.
	gap = 10 * time.Millisecond

	firstBackoff = 10 * time.Millisecond
	maxBackoff   = 400 * time.Millisecond

	// An appender that loses this many streaks in a row has a rival. One loss may be
	// only to an entry that a dead appender left.
	maxLosses = 2
)

// appender turns queued requests into entries.
//
// It works in streaks. A streak starts from the catalog's head and assumes that
// it will win every number, so it sends an entry without waiting for the one
// before, and a commit costs one trip to the bucket. Any surprise ends the
// streak; the next one first applies whatever the log holds, its own entries or
// not, and asks the catalog what became of the requests.
type appender struct {
	Config
	queue
	wins   wins
	marker *marker
}

func newAppender(cfg Config) *appender {
	return &appender{Config: cfg, queue: queue{wake: make(chan struct{}, 1)}, wins: wins{news: make(chan struct{}, 1)}, marker: newMarker(cfg.Bucket)}
}

func (a *appender) run(ctx context.Context) {
	for {
		select {
		case <-a.wake:
		case <-ctx.Done():
			return
		}
		a.drain(ctx)
	}
}

// drain returns once the log is applied to its end, even if nobody waits any more,
// or once a rival is seeing to that.
func (a *appender) drain(ctx context.Context) {
	backoff, losses := firstBackoff, 0
	for surprised := false; ctx.Err() == nil; surprised = true {
		p := pipeline{depth: a.Depth}
		err := a.streak(ctx, &p, surprised)
		a.abandon(&p)
		if p.won {
			backoff, losses = firstBackoff, 0
		}
		switch {
		case err == nil:
			return
		case errors.Is(err, errUnread):
			a.Log.Warn("not appending for a moment, in case another gateway is waiting", "error", err)
			a.wins.forget()
			sleep.For(ctx, standBack)
		case contended(err):
			if losses++; losses >= maxLosses && a.relay(ctx) {
				return
			}
		default:
			if backoff == firstBackoff && ctx.Err() == nil {
				a.Log.Warn("commit log append failed, and will be tried again", "error", err)
			}
			sleep.For(ctx, jitter(backoff))
			backoff = min(2*backoff, maxBackoff)
		}
	}
}

func contended(err error) bool {
	return errors.Is(err, errTaken) || errors.Is(err, catalog.ErrConflict)
}

// jitter keeps rival appenders out of step. It draws on the clock, so a simulation replays.
func jitter(limit time.Duration) time.Duration {
	return time.Duration(uint64(time.Now().UnixNano()) * 0x9e3779b97f4a7c15 >> 1 % uint64(limit))
}

// flight is an entry on its way to the bucket.
type flight struct {
	entry    catalog.Entry
	requests []request
	landed   chan struct{}
	err      error // valid once landed is closed
}

// direct reports whether it has a command that was not relayed.
func (f *flight) direct() bool {
	return slices.ContainsFunc(f.requests, func(r request) bool { return !r.relayed })
}

// pipeline is the state of one streak.
type pipeline struct {
	head    catalog.Head
	catalog *catalog.Lookahead
	flights []*flight // consecutive, from head.Number+1
	depth   int
	won     bool // some entry of the streak has been applied
}

// streak returns nil once the queue is empty and all its entries are applied.
func (a *appender) streak(ctx context.Context, p *pipeline, surprised bool) error {
	snapshot, err := a.Catalog.Snapshot(ctx)
	if err != nil {
		return err
	}
	p.head = snapshot.Head
	if surprised || a.usurps() {
		p.depth = 1 // until it wins a number: entries sent after a lost one are void
	}
	if surprised {
		if p.head, err = a.catchUp(ctx, p.head); err != nil {
			return err
		}
	}
	p.catalog = a.Catalog.Lookahead(p.head)
	var launched time.Time
	var gapEnds <-chan time.Time
	var applying <-chan landing // nil unless the leading flights are being applied
	for {
		if len(p.flights) == 0 || len(p.flights) < p.depth && time.Since(launched) >= gap {
			if requests := a.take(maxBatch, maxBatchBytes); len(requests) > 0 {
				a.launch(ctx, p, requests)
				launched, gapEnds = time.Now(), time.After(gap)
			}
		}
		if len(p.flights) == 0 {
			return nil
		}
		landed := p.flights[0].landed
		if applying != nil {
			landed = nil
		}
		select {
		case <-a.wake:
		case <-gapEnds:
		case <-landed:
			if err := p.flights[0].err; err != nil {
				return err
			}
			applying = a.land(ctx, p.catalog, p.arrived())
		case done := <-applying:
			if applying = nil; done.err != nil {
				return done.err
			}
			p.flights = p.flights[done.head.Number-p.head.Number:]
			p.head, p.depth, p.won = done.head, a.Depth, true
			if a.wins.deaf() {
				return errUnread
			}
		}
	}
}

// usurps reports whether this gateway has passed over a better appender, which may still
// be at work. Void entries would knock that one out too, and then nobody would append.
func (a *appender) usurps() bool {
	return a.Peers != nil && len(a.Peers.Ahead()) > 0 && !a.wins.recent()
}

func (a *appender) launch(ctx context.Context, p *pipeline, requests []request) {
	f := &flight{requests: requests, landed: make(chan struct{})}
	f.entry.Number, f.entry.Previous = p.head.Number+1, p.head.Hash
	if n := len(p.flights); n > 0 {
		last := p.flights[n-1].entry
		f.entry.Number, f.entry.Previous = last.Number+1, last.Hash
	}
	for _, r := range requests {
		f.entry.Commands = append(f.entry.Commands, r.Command)
	}
	data := f.entry.Seal()
	p.flights = append(p.flights, f)
	p.catalog.Expect(ctx, f.entry)
	go func() {
		defer close(f.landed)
		f.err = claim(ctx, a.Bucket, f.entry.Number, data)
	}()
}

// arrived returns the leading flights that the bucket holds.
func (p *pipeline) arrived() []*flight {
	n := 0
	for n < len(p.flights) && closed(p.flights[n].landed) && p.flights[n].err == nil {
		n++
	}
	return p.flights[:n]
}

type landing struct {
	head catalog.Head
	err  error
}

// land applies flights and answers their callers, while the streak goes on launching.
func (a *appender) land(ctx context.Context, to *catalog.Lookahead, flights []*flight) <-chan landing {
	entries, done := make([]catalog.Entry, len(flights)), make(chan landing, 1)
	for i, f := range flights {
		entries[i] = f.entry
	}
	go func() {
		// Winning a number is not committing: it may be one that truncation has
		// freed. Then the head has moved on, and Apply says so.
		applied, err := a.apply(ctx, to, entries)
		if err == nil && slices.ContainsFunc(flights, (*flight).direct) {
			a.wins.note()
		}
		for _, f := range flights {
			f.requests = settle(f.requests, applied.Results)
		}
		done <- landing{applied.Head, err}
	}()
	return done
}

func (a *appender) apply(ctx context.Context, to *catalog.Lookahead, entries []catalog.Entry) (catalog.Applied, error) {
	applied, err := to.Apply(ctx, entries)
	a.marker.note(applied.Head.Position)
	if len(applied.Released) > 0 {
		a.OnRelease(applied.Released)
	}
	return applied, err
}

// abandon lets a streak's entries land, so that the next does not race them, and requeues their requests.
func (a *appender) abandon(p *pipeline) {
	var requests []request
	for _, f := range p.flights {
		<-f.landed
		requests = append(requests, f.requests...)
	}
	a.putBack(requests)
}

// catchUp applies the entries beyond head, and answers the queued requests that are done.
func (a *appender) catchUp(ctx context.Context, head catalog.Head) (catalog.Head, error) {
	for more := true; more; {
		entries, err := fetch(ctx, a.Bucket, head.Number+1, a.Depth+1)
		if err != nil {
			return head, err
		}
		if more = len(entries) > a.Depth; len(entries) > 0 {
			applied, err := a.apply(ctx, a.Catalog.Lookahead(head), entries)
			if head = applied.Head; err != nil {
				return head, errors.Join(err, a.collectReceipts(ctx))
			}
		}
	}
	return head, a.collectReceipts(ctx)
}

func (a *appender) collectReceipts(ctx context.Context) error {
	requests := a.take(maxQueued, maxQueuedBytes)
	if len(requests) == 0 {
		return nil
	}
	ids := make([]catalog.CommandID, len(requests))
	for i, r := range requests {
		ids[i] = r.ID
	}
	results, err := a.Catalog.Receipts(ctx, ids)
	a.putBack(settle(requests, results))
	return err
}

func closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
