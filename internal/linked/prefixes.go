package linked

// This file keeps gateways whose files name different immutable prefixes, as in a rollout, from serving stale objects.
//
// A gateway that starts declares its prefixes in the catalog, in place of any others. A key is changed only if neither
// its gateway's file nor that declaration freezes it. An object is remembered only if both do, and only while the same
// declaration stands. A change that was admitted before the declaration may still be on its way, so nothing is remembered
// for handoverTime. Only a Complete can take longer. So one that would replace an object leaves a note of that object's
// ETag until its outcome is known, and a version with that ETag is not remembered for longestJoin.
// See journal/bugs/linked-prefixes-differ-in-a-rollout.md.

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
)

const (
	// handoverTime is ample for a change that was admitted before a declaration, and for its lock.
	handoverTime = 6 * time.Minute
	// longestJoin is far beyond the "several minutes" that AWS documents for a Complete.
	longestJoin = 6 * time.Hour
	// forgetTime outlasts an election.
	forgetTime = 5 * time.Second
)

var errFrozen = Refusal{http.StatusForbidden, "AccessDenied", "The key is under an immutable prefix, which cannot be changed through Mayfly."}

// declaration is stored as JSON. Its zero value, for none, freezes nothing.
type declaration struct {
	ID       string   `json:"id"`
	Prefixes []string `json:"prefixes"`

	text     string    // as it is stored
	replaces bool      // other prefixes may have been in force before
	seen     time.Time // first, by this gateway
}

func (d *declaration) link() Link { return Link{ImmutablePrefixes: d.Prefixes} }

func (b *Bucket) declarationNote() string { return catalog.PrefixesNote + b.Bucket }

// replacedNote is set before any declaration is removed, and stays. So it does not matter who makes the next, or when.
func (b *Bucket) replacedNote() string { return b.declarationNote() + "/replaced" }

// handoverNote has the id of a declaration that has stood for handoverTime, so that a gateway which starts later need not wait again.
func (b *Bucket) handoverNote() string { return b.declarationNote() + "/handed-over" }

// keepHandover returns once the declaration that the link was opened under needs no more waiting for, or ctx has ended.
func (b *Bucket) keepHandover(ctx context.Context) {
	for len(b.ImmutablePrefixes) > 0 && sleep.For(ctx, vetWait) {
		if !b.isOpen() {
			continue
		}
		if err := b.noteHandover(ctx); err == nil {
			return
		}
	}
}

func (b *Bucket) noteHandover(ctx context.Context) error {
	d, err := b.declared(ctx)
	if err != nil || !d.replaces {
		return err
	}
	if !sleep.For(ctx, handoverTime-time.Since(d.seen)) {
		return ctx.Err()
	}
	old, err := b.set.config.Note(ctx, b.handoverNote())
	if err != nil {
		return err
	}
	return b.set.config.ReplaceNote(ctx, b.handoverNote(), old, d.ID)
}

// declared returns the declaration that stands now.
func (b *Bucket) declared(ctx context.Context) (*declaration, error) {
	text, err := b.set.config.Note(ctx, b.declarationNote())
	if err != nil {
		return nil, err
	}
	now := &declaration{text: text, seen: time.Now()}
	_ = json.Unmarshal([]byte(text), now) // it fails only if there is none
	if last := b.declaration.Load(); last.ID == now.ID {
		return last, nil
	}
	replaced, err := b.set.config.Note(ctx, b.replacedNote())
	if err != nil {
		return nil, err
	}
	handedOver, err := b.set.config.Note(ctx, b.handoverNote())
	if err != nil {
		return nil, err
	}
	now.replaces = replaced != "" && handedOver != now.ID
	b.declaration.Store(now)
	return now, nil
}

// declare comes before a link is opened.
func (b *Bucket) declare(ctx context.Context) error {
	own := slices.Sorted(slices.Values(b.ImmutablePrefixes))
	mine, _ := json.Marshal(declaration{ID: rand.Text(), Prefixes: own}) // strings always encode
	for {
		old, err := b.declared(ctx)
		if err != nil || old.ID != "" && slices.Equal(old.Prefixes, own) {
			return err
		}
		if old.ID != "" {
			err = b.removeDeclaration(ctx, old)
		}
		if err == nil {
			err = b.set.config.SetNote(ctx, b.declarationNote(), string(mine))
		}
		if lostRace := errors.Is(err, object.ErrPreconditionFailed); !lostRace {
			return err
		}
	}
}

func (b *Bucket) removeDeclaration(ctx context.Context, old *declaration) error {
	if err := b.set.config.SetNote(ctx, b.replacedNote(), "yes"); err != nil {
		return err
	}
	return b.set.config.ReplaceNote(ctx, b.declarationNote(), old.text, "")
}

// lastsUnder reports whether a key is sure to name an object that no gateway changes while a declaration stands.
func (b *Bucket) lastsUnder(d *declaration, key string) bool {
	return b.covers(key) && d.link().covers(key) && (!d.replaces || time.Since(d.seen) > handoverTime)
}

// completeNote names the note of a key's latest Complete. That is noteStart, the ETags of its If-Match, and a
// random text, so that the late removal of one try's note leaves that of the next.
func (b *Bucket) completeNote(key string) string { return "joining\x00" + b.keyName(Request{Key: key}) }

// noteSeen is added to a note by the first reader that it holds up, with the bucket's time.
const noteStart, noteSeen = "if-match ", " seen "

// completeAtWork returns the note of a key's latest Complete, unless that must have ended by now.
func (b *Bucket) completeAtWork(ctx context.Context, key string) (string, error) {
	note, err := b.set.config.Note(ctx, b.completeNote(key))
	_, when, _ := strings.Cut(note, noteSeen)
	if seen, err := time.Parse(time.RFC3339, when); err == nil && b.clock.now().Sub(seen) > longestJoin {
		return "", nil
	}
	return note, err
}

// dateNote begins the wait for longestJoin, unless that has been done. If it fails, the next reader tries.
func (b *Bucket) dateNote(ctx context.Context, key, note string) {
	if strings.Contains(note, noteSeen) {
		return
	}
	b.datings.DoChan(note, func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), forgetTime)
		defer cancel()
		return nil, b.set.config.ReplaceNote(ctx, b.completeNote(key), note, note+noteSeen+b.clock.now().UTC().Format(time.RFC3339))
	})
}

// mayBeReplaced reports whether the Complete of a note could still replace a version. A note that names no version covers all.
func mayBeReplaced(note, etag string) bool {
	return note != "" && (!strings.HasPrefix(note, noteStart) || strings.Contains(note, etag))
}

// noteComplete notes which version a Complete with those conditions may replace.
func (c *change) noteComplete(ctx context.Context, conditions http.Header) error {
	if conditions.Get("If-None-Match") == object.Any {
		return nil
	}
	name := c.completeNote(c.request.Key)
	old, err := c.set.config.Note(ctx, name)
	if err != nil {
		return err
	}
	if c.note == "" {
		c.earlierNote = old
	}
	named := noteStart + strings.Join(conditions.Values("If-Match"), ",") + " "
	if c.earlierNote != "" && !strings.HasPrefix(c.earlierNote, named) {
		named = "any " // the earlier Complete may still replace another version, and this note takes the place of its note
	}
	c.note = named + rand.Text()
	err = c.set.config.ReplaceNote(ctx, name, old, c.note)
	if errors.Is(err, object.ErrPreconditionFailed) { // this change has lost its lock, as in a pause
		return fmt.Errorf("%w: another Complete of this key is under way", object.ErrBusy)
	}
	return err
}

// forgetComplete removes the note of a Complete whose outcome is known. One that has failed puts the earlier note back.
// One that has succeeded need not, since it has broken the condition of any earlier Complete.
func (c *change) forgetComplete(ctx context.Context, outcome error) {
	if c.note == "" {
		return
	}
	var left string
	if outcome != nil {
		left = c.earlierNote
	}
	ctx, cancel := context.WithTimeout(ctx, forgetTime)
	defer cancel()
	_ = c.set.config.ReplaceNote(ctx, c.completeNote(c.request.Key), c.note, left) // a note that stays costs reads a HEAD, at worst
}

// lasting goes by the declaration that was read last. Lookup reads it for each key that this gateway's file covers.
func (b *Bucket) lasting(key string) bool { return b.lastsUnder(b.declaration.Load(), key) }

// checkDeclared is for a change that has its lock.
func (b *Bucket) checkDeclared(ctx context.Context, key string) error {
	d, err := b.declared(ctx)
	if err == nil && d.link().frozen(key) {
		return errFrozen
	}
	return err
}
