package commitlog

// This file carries out staged writes, whose protocol is described in catalog/intents.go: a gateway's calls, and the
// appender's resolutions. rebuild/intents.go decides those that a lost catalog has left.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/metadata/catalog"
)

// Staged is an intent that has been logged and published.
type Staged struct {
	// Result is the write's, if the intent is resolved.
	Result catalog.Result

	log     *Log
	command catalog.Command
	outcome catalog.Outcome
	heard   time.Time
}

// Stage logs a client's command as an intent. It returns nil and no error if the leader declines to.
// After an error there may be an intent all the same. In either case the command may still be committed plainly.
func (l *Log) Stage(ctx context.Context, fence catalog.Fence, bytes BytesCheck, draft catalog.Command) (*Staged, error) {
	draft.Stage = true
	bytes.recheck = func(context.Context) error { return errBytesOnTheirWay }
	commands, outcome, err := l.send(ctx, &fence, bytes, []catalog.Command{draft})
	if errors.Is(err, errBytesOnTheirWay) {
		return nil, nil
	}
	if err != nil || !outcome.Results[0].HasIntent() {
		return nil, err
	}
	result := outcome.Results[0]
	result.Stage = 0
	return &Staged{Result: result, log: l, command: commands[0], outcome: outcome, heard: time.Now()}, nil
}

var errBytesOnTheirWay = errors.New("the catalog has been rebuilt, and the bytes cannot be looked for yet")

// Resolve makes the write take effect, and must be called only once all its bytes are in the bucket. If it returns
// false and no error, the write may or may not have taken effect, and a plain commit will see to it that it does once.
//
// Unless the leader has vouched for the intent's entry, Resolve first confirms that the entry is in the right bucket
// (confirm.go), and calls askWitness, which must have the members find any bytes that the write has stored. Meanwhile it
// logs a claim (catalog.Claim) that the bytes were stored.
func (s *Staged) Resolve(ctx context.Context, askWitness func() error) (resolved bool, _ error) {
	l := s.log
	if time.Since(s.heard) > catalog.StaleAfter {
		return false, nil // the leader has cancelled it
	}
	if !s.outcome.Direct {
		if err := s.gatherEvidence(ctx, askWitness); err != nil {
			return false, err
		}
	}
	ctx, cancel := l.withCommitLimit(ctx)
	defer cancel()
	outcome, err := l.deliver(ctx, Offer{Store: l.cfg.Catalog.Store(), Resolve: s.command.ID}, BytesCheck{})
	return outcome.Resolved, err
}

func (s *Staged) gatherEvidence(ctx context.Context, askWitness func() error) error {
	l := s.log
	var evidence errgroup.Group
	evidence.Go(func() error { return l.confirmFor(ctx, []catalog.Command{s.command}, s.outcome) })
	claim := func() error {
		if !catalog.NeedsClaim(s.command.Op) {
			return nil
		}
		_, err := l.Commit(ctx, catalog.Claim{Intent: s.command.ID})
		return err
	}
	// If bytes are claimed and a rebuild does not find them, their key is put in doubt. So if the members did not find
	// this gateway's last write, which may have gone to a copy of the bucket, the claim waits until they have found this
	// one.
	doubtful := l.unwitnessed.Load()
	if !doubtful {
		evidence.Go(claim)
	}
	err := askWitness()
	if ctx.Err() == nil && catalog.BroughtBytes(s.command.Op) > 0 {
		l.unwitnessed.Store(err != nil)
	}
	if doubtful && err == nil {
		err = claim()
	}
	return cmp.Or(err, evidence.Wait())
}

// resolvers are the gateways that wait for the appender to resolve an intent.
type resolvers struct {
	mu      sync.Mutex
	waiting []*resolver
}

type resolver struct {
	intent   catalog.CommandID
	verdict  catalog.IntentVerdict // once the judge has made it
	resolved chan bool
}

func (a *appender) resolve(ctx context.Context, intent catalog.CommandID) (catalog.Outcome, error) {
	r := &resolver{intent: intent, resolved: make(chan bool, 1)}
	all := &a.resolvers
	all.mu.Lock()
	all.waiting = append(all.waiting, r)
	all.mu.Unlock()
	signal(a.wake)
	select {
	case resolved := <-r.resolved:
		return catalog.Outcome{Resolved: resolved}, nil
	case <-ctx.Done():
		all.mu.Lock()
		defer all.mu.Unlock()
		all.waiting = slices.DeleteFunc(all.waiting, func(other *resolver) bool { return other == r })
		return catalog.Outcome{}, ctx.Err()
	}
}

// take returns the resolvers whose intents the judge resolves, and answers the others with false.
func (all *resolvers) take(judge *catalog.Judge, applied uint64) (taken []*resolver) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, r := range all.waiting {
		var ok bool
		if r.verdict, ok = judge.Resolve(r.intent, applied); ok {
			taken = append(taken, r)
		} else {
			r.resolved <- false
		}
	}
	all.waiting = nil
	return taken
}

// intentsDueIn returns how soon the judge needs an entry for its intents. Call it only while the judge is not in use.
func (a *appender) intentsDueIn() time.Duration {
	if a.judge != nil {
		if due, ever := a.judge.Due(); ever {
			return time.Until(due)
		}
	}
	return time.Hour
}

// publishVerdicts resolves intents and answers their gateways. If voiding is not nil, it also publishes that
// the intents which that flight cancels are void, and then lets the flight be sent.
func (a *appender) publishVerdicts(ctx context.Context, at catalog.Head, taken []*resolver, voiding *flight) (catalog.Head, error) {
	var verdicts []catalog.IntentVerdict
	var claimed []catalog.CommandID
	for _, r := range taken {
		verdicts = append(verdicts, r.verdict)
		if r.verdict.NeedsNote {
			claimed = append(claimed, r.intent)
		}
	}
	if voiding != nil {
		verdicts = append(verdicts, *voiding.voids)
	}
	err := a.claims.note(ctx, at, claimed)
	if err == nil {
		at, err = a.catalog.PublishVerdicts(ctx, at, verdicts)
	}
	answer(taken, err == nil)
	if err == nil && voiding != nil {
		close(voiding.cleared)
	}
	return at, err
}

// NoteClaims returns nil once most members have synced the claims. A claim says that an intent's bytes were stored.
// The list has all noted claims whose intents are open at the head, so it replaces the list of any earlier entry.
type NoteClaims func(ctx context.Context, at catalog.Head, claims []catalog.CommandID) error

// claims lists the claims that the members have been asked to note for one judge, and whose intents no applied entry has ended.
// Only one publication uses them at a time.
type claims struct {
	notes NoteClaims
	open  []catalog.CommandID
}

var errNoNotes = errors.New("this leader cannot have claims noted")

func (c *claims) note(ctx context.Context, at catalog.Head, more []catalog.CommandID) error {
	switch {
	case len(more) == 0:
		return nil
	case c.notes == nil:
		return errNoNotes
	}
	c.open = append(c.open, more...)
	return c.notes(ctx, at, slices.Clone(c.open))
}

func (c *claims) forget(applied []catalog.Entry) {
	for _, e := range applied {
		c.open = slices.DeleteFunc(c.open, e.Ends)
	}
}

func answer(taken []*resolver, resolved bool) {
	for _, r := range taken {
		r.resolved <- resolved
	}
}
