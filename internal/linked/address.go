package linked

// This file notices a move that the operator has not counted (moves.go).
//
// For each count of moves, the catalog has the addresses at which the link is served, and those that it has left.
// A gateway that starts with a new address joins those of the former that it can show to lead to its bucket (mark.go).
// It takes the place of the others, and their gateways serve no more. An address that has been left never takes
// the link back, since its gateway may merely have been restarted with an outdated file. It can only join again.
// Once a URL has been left, the same holds for any new one, which may be another spelling of it.
//
// An address is a URL and the identity with which it is reached (witness.go).
// A link without users makes no mark, so each new URL of it is a move.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"mayfly/internal/object"
)

var errApart = fmt.Errorf(`%w: the link is served at another address or with other credentials, which are not known to lead to the same bucket. `+
	`If they do, set "many_addresses". To move the link to this gateway's address, raise "moves"`, object.ErrUnavailable)

type address struct {
	URL    string `json:"url"` // of the bucket itself
	Region string `json:"region"`
	// Identity is a hash. Format 5 had none.
	Identity string `json:"identity,omitempty"`
}

// addresses is stored as JSON.
type addresses struct {
	Served []address `json:"served"`
	Left   []address `json:"left,omitempty"`

	text string // as it is stored
}

func (b *Bucket) hasURL(a address) bool      { return a.URL == b.root.String() }
func (b *Bucket) hasIdentity(a address) bool { return a.Identity == b.own.Load().Identity }
func (b *Bucket) isAt(a address) bool        { return b.hasURL(a) && b.hasIdentity(a) }

// mayBeOutdated reports whether this gateway's address may lead to a bucket that the link has left.
func (b *Bucket) mayBeOutdated(noted addresses) bool {
	isNewURL := !slices.ContainsFunc(noted.Served, b.hasURL)
	isNewIdentity := !slices.ContainsFunc(noted.Served, b.hasIdentity)
	return slices.ContainsFunc(noted.Left, func(left address) bool {
		urlWasLeft := !slices.ContainsFunc(noted.Served, func(a address) bool { return a.URL == left.URL })
		return b.isAt(left) || isNewURL && urlWasLeft || isNewIdentity && b.hasIdentity(left)
	})
}

func (b *Bucket) addressesNote() string {
	return fmt.Sprint(b.declarationNote(), "/addresses/", b.Moves)
}

func (b *Bucket) notedAddresses(ctx context.Context) (noted addresses, err error) {
	noted.text, err = b.set.config.Note(ctx, b.addressesNote())
	_ = json.Unmarshal([]byte(noted.text), &noted) // it fails only if there is none
	return noted, err
}

// checkAddress leaves a link that is still being opened to admit.
func (b *Bucket) checkAddress(ctx context.Context) error {
	if b.ManyAddresses || !b.isOpen() && !b.apart.Load() {
		return nil
	}
	noted, err := b.notedAddresses(ctx)
	if err != nil || noted.text == "" || slices.ContainsFunc(noted.Served, b.isAt) {
		return err
	}
	b.apart.Store(true)
	b.noteFailure()
	return errApart
}

// declareAddress comes before a link is opened, and again while its address is not served.
func (b *Bucket) declareAddress(ctx context.Context) error {
	if b.ManyAddresses {
		return nil
	}
	for {
		err := b.noteAddress(ctx)
		if err == nil || err == errApart {
			b.apart.Store(err != nil)
		}
		if lostRace := errors.Is(err, object.ErrPreconditionFailed); !lostRace {
			return err
		}
	}
}

func (b *Bucket) noteAddress(ctx context.Context) error {
	noted, err := b.notedAddresses(ctx)
	if err != nil || slices.ContainsFunc(noted.Served, b.isAt) {
		return err
	}
	unidentified := slices.IndexFunc(noted.Served, func(a address) bool { return b.hasURL(a) && a.Identity == "" })
	if unidentified >= 0 {
		noted.Served[unidentified] = *b.own.Load()
	} else if err := b.addAddress(ctx, &noted); err != nil {
		return err
	}
	text, _ := json.Marshal(noted) // strings always encode
	if noted.text == "" {          // a full catalog allows only this way
		return b.set.config.SetNote(ctx, b.addressesNote(), string(text))
	}
	return b.set.config.ReplaceNote(ctx, b.addressesNote(), noted.text, string(text))
}

// addAddress has a new address keep only those that it has seen to be its like. Any other may have been
// the same bucket as they were once, and have stayed behind when their name was pointed elsewhere.
func (b *Bucket) addAddress(ctx context.Context, noted *addresses) error {
	mayBeOutdated := b.mayBeOutdated(*noted)
	if mayBeOutdated && !b.comparisons.Allow() {
		return errApart
	}
	found := b.compare(ctx, noted.Served)
	comesBack := slices.ContainsFunc(noted.Left, b.isAt)
	switch {
	case mayBeOutdated && len(found.same) == 0, comesBack && found.differs:
		return errApart
	case comesBack:
		noted.Left = slices.DeleteFunc(noted.Left, b.isAt)
	default:
		unproven := slices.DeleteFunc(noted.Served, func(a address) bool { return slices.Contains(found.same, a) })
		noted.Left = append(noted.Left, unproven...)
		noted.Served = found.same
	}
	noted.Served = append(noted.Served, *b.own.Load())
	return nil
}
