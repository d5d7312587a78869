package rebuild

// This file is how a view treats the writes that the log's end leaves undecided: intents, and an entry of which
// only the copy has landed.
//
// The bucket does not show whether such a write was acknowledged. A rebuild commits an intent whose bytes are there,
// and is right because it logs that verdict. A view logs nothing, and a leader cancels the very same intent if its
// gateway has died. So a view waits until the log has decided, which takes a running store a few seconds at most.
// Writes that were staged after the view began are left out, since nobody had been told of their success by then.
//
// The log of a stopped store never decides. Its next start is a rebuild, so if the store shows no sign of life, the
// view in the end does what that would do with a write that may have been acknowledged.
// It tells its caller that it has. See journal/bugs/backup-holds-writes-that-never-happened.md.

import (
	"context"
	"errors"
	"slices"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/catalog"
)

const (
	// stoppedAfter is longer than an election or a rebuild, and the life of an intent, together.
	stoppedAfter = 20 * time.Second
	// longestWait is for a store that shows signs of life.
	longestWait = time.Minute

	firstPause = 50 * time.Millisecond
	lastPause  = time.Second
)

// ErrUndecidedEntry says that a view would lack an entry whose writes may have been acknowledged.
var ErrUndecidedEntry = errors.New("the store's log stands still at an entry that has only its copy: start the members, or stop every node, and try again")

// Guess is what a view has decided in the log's place.
type Guess struct {
	// Stopped says that the store has shown no sign of life. Otherwise its log may well decide differently.
	Stopped bool
	// Writes are those that the view has made, or has named as missing, although the log has not decided them.
	Writes []catalog.Intent
}

// Guess returns nil if the log has decided all that the view holds.
func (v *View) Guess() *Guess { return v.guess }

// awaitVerdicts reads the log until that has decided every write that it held at first, or stands still.
// It returns the fates of the intents that are left.
func (v *View) awaitVerdicts(ctx context.Context) (Fates, error) {
	if err := v.reachEnd(ctx, false); err != nil {
		return nil, err
	}
	mark := v.lastEntry
	if v.atLoneCopy {
		mark++
	}
	var life pulse
	// Pauses are added up, and no clock is read, since the store may have been suspended together with this process.
	for waited, pause := time.Duration(0), firstPause; ; waited, pause = waited+pause, min(2*pause, lastPause) {
		awaited, fates, err := v.undecidedUpTo(ctx, mark)
		if err != nil || len(awaited) == 0 && (v.lastEntry >= mark || !v.atLoneCopy) {
			return fates, err
		}
		if err := life.take(ctx, v); err != nil {
			return nil, err
		}
		if stopped := life.stillFor >= stoppedAfter; stopped || waited >= longestWait {
			if fates, err := v.guessFates(ctx, stopped); err != nil || v.guess != nil {
				return fates, err
			}
		}
		if !sleep.For(ctx, pause) {
			return nil, ctx.Err()
		}
		life.stillFor += pause
		if err := v.reachEnd(ctx, false); err != nil {
			return nil, err
		}
	}
}

// undecidedUpTo returns the intents that may have been staged up to an entry, and have no verdict. If there are none, fates ends the others.
func (v *View) undecidedUpTo(ctx context.Context, mark uint64) (awaited []catalog.Intent, fates Fates, _ error) {
	snapshot, err := v.Snapshot(ctx)
	if err != nil {
		return nil, nil, err
	}
	resolved, err := snapshot.Unsettled(ctx) // as a checkpoint may show them
	if err != nil {
		return nil, nil, err
	}
	fates = Fates{}
	for _, in := range resolved {
		fates[in.ID] = catalog.Resolved
	}
	awaited, err = snapshot.Undecided(ctx)
	needless := func(in catalog.Intent) bool {
		return in.ID.Seen >= mark || !slices.ContainsFunc(in.Written(), v.wanted.Contains)
	}
	return slices.DeleteFunc(awaited, needless), fates, err
}

// guessFates decides as a rebuild would, and sets v.guess. It does neither if the log has moved meanwhile:
// an intent's bytes may then be missing because its write has succeeded, been replaced and been collected.
func (v *View) guessFates(ctx context.Context, stopped bool) (Fates, error) {
	if err := v.reachEnd(ctx, stopped); err != nil {
		return nil, err
	}
	snapshot, err := v.Snapshot(ctx)
	if err != nil {
		return nil, err
	}
	writes, err := snapshot.Undecided(ctx)
	if err != nil {
		return nil, err
	}
	fates, err := FindFates(ctx, v.Catalog, snapshot.Head, v.bucket)
	if err == nil {
		err = v.reachEnd(ctx, stopped)
	}
	if err != nil {
		return nil, err
	}
	if v.lastEntry != snapshot.Head.Number {
		return nil, v.startOver(ctx)
	}
	if v.atLoneCopy {
		return nil, ErrUndecidedEntry
	}
	for _, in := range writes {
		if !mayBeAcknowledged(in, snapshot.Head.Level) { // so the key still has the version before, whatever comes next
			fates[in.ID] = catalog.Open
		}
	}
	v.guess = &Guess{stopped, slices.DeleteFunc(writes, func(in catalog.Intent) bool { return fates[in.ID] == catalog.Open })}
	return fates, nil
}

// pulse is what a running store changes in its bucket. Even while its log cannot move, members that start
// write under epochs/, and each gateway that has lost the catalog writes under gateways/ every few seconds.
type pulse struct {
	lastEntry uint64
	listed    []backing.Entry
	stillFor  time.Duration
}

func (p *pulse) take(ctx context.Context, v *View) error {
	now := pulse{lastEntry: v.lastEntry}
	for _, prefix := range []string{"epochs/", "gateways/"} {
		listed, err := backing.ListAll(ctx, v.bucket, prefix)
		if err != nil {
			return err
		}
		now.listed = append(now.listed, listed...)
	}
	same := func(a, b backing.Entry) bool {
		return a.Key == b.Key && a.ETag == b.ETag && a.Modified.Equal(b.Modified)
	}
	if now.lastEntry != p.lastEntry || !slices.EqualFunc(now.listed, p.listed, same) {
		*p = now
	}
	return nil
}
