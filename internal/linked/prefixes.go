package linked

// This file keeps gateways whose files name different immutable prefixes, as in a rollout, from serving stale objects.
//
// A gateway that starts declares its prefixes in the catalog, in place of any others. A key is changed only if neither
// its gateway's file nor that declaration freezes it. An object is remembered only if both do, and only while the same
// declaration stands. See journal/bugs/linked-prefixes-differ-in-a-rollout.md.

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
)

// handoverTime outlasts a change that was admitted before a declaration, and its lock. Any that may take longer has a note by then.
const handoverTime = joinStall + time.Minute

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
	now.replaces = replaced != ""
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

// mayRemember is lastsUnder, unless a join or a snapshot may still be at work on the key. Those can outlast
// any lock, and a join may be older than the first declaration.
func (b *Bucket) mayRemember(ctx context.Context, d *declaration, key string) bool {
	noted := func(name string) bool {
		text, err := b.set.config.Note(ctx, name)
		return err != nil || text != ""
	}
	return b.lastsUnder(d, key) && !noted(b.joinNoteOf(Request{Key: key})) && !(d.replaces && noted(b.snapshotNote(key)))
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
