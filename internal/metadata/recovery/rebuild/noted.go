package rebuild

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/history"
)

// Noted is a member's word that the log was applied up to an entry. It is like a mark, but outlasts a restore of the bucket.
type Noted struct {
	Member string
	Number uint64
	Hash   catalog.Hash
	// Parting says what else shows that the bucket has another history, if anything does. See package lineage.
	Parting string
	// Claims has catalog.CommandID.Token of the intents whose bytes the member knows to have been stored.
	Claims []string
}

func claimsIn(notes []Noted) map[string]bool {
	claims := map[string]bool{}
	for _, n := range notes {
		for _, token := range n.Claims {
			claims[token] = true
		}
	}
	return claims
}

const lacksNoted = "the bucket has gone back to an earlier state"

// ErrLacksNoted is the ErrIncomplete of a bucket that looks whole, but lacks what a member has noted.
var ErrLacksNoted = fmt.Errorf("%w: %s", ErrIncomplete, lacksNoted)

// IsLacksNoted reports whether a catalog's obstacle is ErrLacksNoted.
func IsLacksNoted(obstacle string) bool { return strings.Contains(obstacle, lacksNoted) }

// hasSeen comes before the number of a noted entry in every obstacle.
const hasSeen = " has seen entry "

// SeenIn returns the noted entry that a catalog's obstacle names, or 0.
func SeenIn(obstacle string) (number uint64) {
	_, rest, _ := strings.Cut(obstacle, hasSeen)
	_, _ = fmt.Sscanf(rest, "%d", &number) // or else it names none
	return number
}

// withNotes adds to a loss what the members have noted. The replay has not got as far as comparing
// that, and the operator must not take an earlier copy of the bucket for one that lacks a single object.
func withNotes(loss error, notes []Noted) error {
	if len(notes) == 0 || errors.Is(loss, ErrLacksNoted) {
		return loss
	}
	n := slices.MaxFunc(notes, func(a, b Noted) int { return cmp.Compare(a.Number, b.Number) })
	if n.Parting != "" {
		return fmt.Errorf("%w (member %s"+hasSeen+"%d, and %s, for %s)", loss, n.Member, n.Number, lacksNoted, n.Parting)
	}
	return fmt.Errorf("%w (member %s"+hasSeen+"%d)", loss, n.Member, n.Number)
}

// checkNoted fails if entries, applied from a position, pass a noted entry with another hash, or end the log before it.
// A note that the checkpoint has left behind cannot be compared, and fails only by its Parting.
func checkNoted(notes []Noted, from catalog.Position, entries []catalog.Entry, ended bool) error {
	last := from.Number + uint64(len(entries))
	for _, n := range notes {
		if ended && last < n.Number {
			return fmt.Errorf("%w: its log ends at entry %d, but member %s has seen entry %d", ErrLacksNoted, last, n.Member, n.Number)
		}
		if n.Number < from.Number && n.Parting != "" {
			return fmt.Errorf("%w, and on from there: member %s has seen entry %d, but %s", ErrLacksNoted, n.Member, n.Number, n.Parting)
		}
		if n.Number == from.Number && n.Hash != from.Hash || (history.Mark{Number: n.Number, Hash: n.Hash}).Contradicts(from, entries) != nil {
			return fmt.Errorf("%w, and on from there: its entry %d is not the one that member %s has seen", ErrLacksNoted, n.Number, n.Member)
		}
	}
	return nil
}
