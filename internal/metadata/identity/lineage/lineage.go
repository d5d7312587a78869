// Package lineage says whether a bucket's history extends one that somebody has seen.
//
// A bucket that was emptied, put back to an earlier state, or replaced by a copy that has gone its own way, looks whole.
// Only somebody who saw the other state can tell. So each member keeps a Note of the last entry that it saw applied
// (notebook.go), and no catalog opens unless, for each note,
//
//   - the bucket holds the note's store,
//   - its log reaches the note's entry with the note's hash, which the rebuild finds out as it replays, and
//   - where a checkpoint has replaced that entry, no other catalog has gone on from an earlier one (Note.Parting).
//
// A note never makes anything count as saved. It only refuses, or by a claim puts a key in doubt, and only for what was once in the bucket. So a
// disk that is old, empty or damaged can cost an alarm, but cannot raise a false one. Only a majority of old disks
// from 505ead59 can (Unvouched).
//
// The operator gives a history up with a restore or a salvage, each of which is good for one use (restores.go).
// See journal/members-note.md.
package lineage

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/checkpoint"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/metadata/identity"
)

// Note says that a store's log was applied up to an entry.
type Note struct {
	Member  string          `json:"member"`
	Store   string          `json:"store"`
	Number  uint64          `json:"entry"`
	Hash    catalog.Hash    `json:"hash"`
	Opening catalog.Opening `json:"opening"` // of the catalog that showed it
	// Epoch and Founders are that catalog's too. The notes of earlier releases lack them.
	Epoch    uint64 `json:"epoch,omitempty"`
	Founders string `json:"founders,omitempty"`
	// Time is when the member saw the entry, in Unix milliseconds. It too is lacking in those.
	Time int64 `json:"time,omitempty"`
	// Restores are known to have been recorded by then, in whichever bucket.
	Restores []identity.Restore `json:"restores,omitempty"`
	Claims   Claims             `json:"claims,omitzero"`
	// Later is of a catalog that the member has served while it could not compare this note with the bucket. Both count.
	Later *Note `json:"later,omitempty"`
}

// Claims name the intents whose bytes are known to have been stored, although the log does not say so yet.
// See rule 6 of catalog/intents.go.
type Claims struct {
	// At is the entry after which those intents were open. The log has decided any that a later list leaves out.
	At uint64 `json:"at"`
	// Intents has catalog.CommandID.Token of each.
	Intents []string `json:"intents"`
}

// ClaimsAt returns the claims for some intents that are open after an entry.
func ClaimsAt(entry uint64, intents []catalog.CommandID) Claims {
	c := Claims{At: entry}
	for _, id := range intents {
		c.Intents = append(c.Intents, id.Token())
	}
	return c
}

// With returns the claims that hold once both lists have been heard, in either order.
func (c Claims) With(other Claims) Claims {
	switch {
	case other.At > c.At:
		return other
	case other.At == c.At:
		c.Intents = slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.Intents, other.Intents))))
	}
	return c
}

// claimsOf returns those that the note, which may be nil, has of the catalog with that opening.
func (n *Note) claimsOf(o catalog.Opening) Claims {
	switch {
	case n == nil:
		return Claims{}
	case n.Opening == o:
		return n.Claims
	}
	return n.Later.claimsOf(o)
}

// Has reports whether the note, which may be nil, remembers an entry of the catalog with that opening.
func (n *Note) Has(o catalog.Opening, number uint64) bool {
	return n != nil && (n.Opening == o && n.Number >= number || n.Later.Has(o, number))
}

// Each returns the note, unless it is nil, and its later one, as notes of one catalog each.
func (n *Note) Each() []Note {
	if n == nil {
		return nil
	}
	alone := *n
	alone.Later = nil
	return append(n.Later.Each(), alone)
}

// LackedBy reports whether the catalog with that opening was built without the noted entry.
func (n Note) LackedBy(o catalog.Opening) bool {
	return o.Lacks(catalog.Sighting{Opening: n.Opening, Number: n.Number})
}

// Parting says what shows that the bucket's history has left the note's before the noted entry, or returns "".
// opened is the newest epoch that may have gone on in the bucket.
//
// A copy of a bucket goes its own way only under a catalog of its own. If it was made before the note's epoch, it has
// another record of that epoch, or none. If it was made during it, a later epoch began there before the noted entry.
// Truncation deletes neither of these traces.
func (n Note) Parting(ctx context.Context, bucket backing.Bucket, opened uint64) (string, error) {
	var founders string
	var starts []history.Start
	var requests errgroup.Group
	if n.Founders != "" {
		requests.Go(func() (err error) {
			founders, err = identity.FoundersOf(ctx, bucket, n.Epoch)
			return err
		})
	}
	requests.Go(func() (err error) {
		starts, err = history.ListStarts(ctx, bucket)
		return err
	})
	if err := requests.Wait(); err != nil {
		return "", err
	}
	unnamed := attribute(starts, n.Epoch, opened)
	var saver catalog.Head
	if unnamed > n.Epoch {
		var err error
		if saver, err = n.saverBeyond(ctx, bucket); err != nil {
			return "", err
		}
	}
	const goneOn = "another catalog has gone on there from entry %d"
	var trace string
	switch early := slices.IndexFunc(starts, n.cutShortBy); {
	case saver.Ready && saver.Opening == n.Opening:
		return "", nil
	case opened < n.Epoch, founders != "" && founders != n.Founders:
		trace = fmt.Sprintf("it never had the member's catalog of epoch %d", n.Epoch)
	case saver.Ready && n.LackedBy(saver.Opening):
		trace = fmt.Sprintf(goneOn, saver.Opening.Number)
	case early >= 0:
		trace = fmt.Sprintf(goneOn, starts[early].Number-1)
	default:
		return "", nil
	}
	// The traces stay if the operator has since copied the right log over the wrong one.
	if held, err := n.entryHeldBy(ctx, bucket); held || err != nil {
		return "", err
	}
	return trace, nil
}

// cutShortBy reports whether a later catalog than the note's has found the log without the noted entry.
func (n Note) cutShortBy(s history.Start) bool {
	if s.Number > n.Number {
		return false
	}
	if n.Epoch == 0 {
		return s.Number > n.Opening.Number+1
	}
	return s.Number > n.Opening.Number && s.Epoch > n.Epoch
}

// entryHeldBy reports whether the log or the newest checkpoint still shows the noted hash. That is the hash of the
// last entry that was not void, so it may lie a few numbers back.
func (n Note) entryHeldBy(ctx context.Context, bucket backing.Bucket) (bool, error) {
	m, err := history.NewestCheckpoint(ctx, bucket)
	for number := n.Number; err == nil && number > m.Position.Number && n.Number-number <= history.MaxDepth; number-- {
		var e *catalog.Entry
		if e, err = history.FetchOne(ctx, bucket, number, n.Number); e == nil {
			break
		}
		if e.Hash == n.Hash {
			return true, nil
		}
	}
	if errors.Is(err, checkpoint.ErrIncomplete) { // which the rebuild reports
		return false, nil
	}
	return m.Position.Number == n.Number && m.Position.Hash == n.Hash, err
}
