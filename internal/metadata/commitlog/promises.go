package commitlog

// This file carries out promised Creates, whose protocol is described in catalog/promises.go.

import (
	"context"
	"errors"
	"slices"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
)

const (
	// promiseWithin is how long after a commit that it has vouched for, or a probe, a leader takes the bucket for reachable.
	promiseWithin = time.Second
	// For probeFor after a Create, an idle leader sends a probe every probeEvery. That costs 3 cents an hour.
	probeFor   = time.Hour
	probeEvery = promiseWithin * 3 / 4
	// promiseKeptIn is when a gateway looks whether a promised command has been logged.
	promiseKeptIn = 300 * time.Millisecond
	// promiseKeptFor outlasts a rebuild of the catalog.
	promiseKeptFor = 2 * time.Minute
)

// Promise returns true if a client's Create is sure to be judged. Otherwise it may be all the same, and the caller can commit it plainly.
func (l *Log) Promise(ctx context.Context, fence catalog.Fence, p catalog.Promise) (bool, error) {
	ctx, cancel := l.withCommitLimit(ctx)
	defer cancel()
	seen := l.cfg.Catalog.Furthest()
	commands, err := l.commandsOf(ctx, &fence, []catalog.Command{p.Command()})
	if err != nil {
		return false, err
	}
	outcome, err := l.deliver(ctx, Offer{Store: l.cfg.Catalog.Store(), Seen: seen, Promise: true, Commands: commands}, BytesCheck{})
	if err != nil || !outcome.Resolved {
		return false, err
	}
	l.unkept.Add(1)
	watched := l.inBackground(func(ctx context.Context) {
		defer l.unkept.Add(-1)
		l.keepSending(ctx, p)
	})
	if !watched {
		l.unkept.Add(-1)
	}
	return watched, nil
}

// AwaitPromises is for a gateway that stops. The members may stop next, and raft does not outlive them.
func (l *Log) AwaitPromises(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, promiseWithin)
	defer cancel()
	for l.unkept.Load() > 0 && sleep.For(ctx, firstBackoff) {
	}
}

// keepSending sees a promised command into the log, even if the catalog is lost first.
func (l *Log) keepSending(ctx context.Context, p catalog.Promise) {
	ctx, cancel := context.WithTimeout(ctx, promiseKeptFor)
	defer cancel()
	for sleep.For(ctx, promiseKeptIn) {
		err := l.AwaitPromise(ctx, p)
		if _, refused := errors.AsType[object.Refusal](err); err == nil || refused {
			return
		}
	}
}

// AwaitPromise returns nil once the log has judged a promised command, or never will. It sends the command if that is still to come.
func (l *Log) AwaitPromise(ctx context.Context, p catalog.Promise) error {
	_, standing, _, err := l.cfg.Catalog.PromisedUpload(ctx, p)
	if errors.Is(err, object.ErrNoSuchUpload) {
		return nil
	}
	if err == nil && standing != catalog.Judged {
		_, err = l.CommitFenced(ctx, nil, BytesCheck{}, []catalog.Command{p.Command()})
	}
	return err
}

// promise is the appender's half.
func (a *appender) promise(ctx context.Context, commands []catalog.Command) (catalog.Outcome, error) {
	a.lastCreate.Store(new(time.Now()))
	signal(a.creates)
	if vouched := a.vouched.Load(); len(commands) != 1 || vouched == nil || time.Since(*vouched) >= promiseWithin {
		return catalog.Outcome{}, nil
	}
	return a.awaitVerdict(ctx, &resolver{promised: &commands[0]})
}

// keepPromising lets an idle leader promise too. Otherwise each upload of a task that has the store to itself would wait
// for its Create. It sends nothing before the first Create, or long after the last.
func (a *appender) keepPromising(ctx context.Context) {
	for {
		select {
		case <-a.creates:
		case <-ctx.Done():
			return
		}
		for pause := probeEvery; time.Since(*a.lastCreate.Load()) < probeFor && sleep.For(ctx, pause); {
			began := time.Now()
			vouched := a.vouched.Load()
			pause = probeEvery
			switch {
			case vouched == nil:
			case began.Sub(*vouched) < probeEvery:
				pause -= began.Sub(*vouched)
			case a.probe(ctx):
				a.vouched.CompareAndSwap(vouched, &began)
				pause -= time.Since(began)
			}
		}
	}
}

// probe reports whether the bucket takes a write. Its guard sees to it that it also answers reads, and is the store's.
// A log that is at work must show that by its commits, since it may be stuck.
func (a *appender) probe(ctx context.Context) bool {
	if _, whole := a.gaps.Verified(); !whole || a.draining.Load() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, promiseWithin)
	defer cancel()
	return backing.ProbeWrite(ctx, a.bucket) == nil
}

// queuePromised queues commands that raft holds, unless they are queued already. No caller waits for them.
func (q *queue) queuePromised(commands []catalog.Command) {
	if len(commands) == 0 {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, c := range commands {
		if !slices.ContainsFunc(q.requests, func(r request) bool { return r.promised && r.ID == c.ID }) {
			r := newRequest(context.Background(), c, laneOf(c, 1), new(uint64))
			r.need = patient
			r.promised = true
			q.requests = append(q.requests, r)
			q.size += r.size
		}
	}
}
