package history

import (
	"context"
	"errors"
	"slices"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
)

// A salvage may fail or be paused at any step, and meanwhile the lost object may be put back. Then
// either the old log goes on or the salvaged checkpoint replaces it, and never both:
//
//  1. Salvage first takes the log's next number with a claim, which is a void entry.
//  2. The number of its checkpoint follows from that of the claim.
//  3. Whoever would apply a claim first creates the key of that checkpoint's manifest, empty.
//
// So one key decides. If salvage creates it, the old log ends at the claim. If not, salvage has
// changed nothing that a rebuild reads.

// Claimed stands in a claim where the hash of its predecessor would.
const Claimed = "salvage's claim."

// ErrSalvaged means that it is too late to call a salvage off.
var ErrSalvaged = errors.New("a salvage has ended this log: restart all of the catalog's members")

func isClaim(e catalog.Entry) bool { return string(e.Previous[:]) == Claimed }

// ClaimsAmong returns the entries that are claims.
func ClaimsAmong(entries []catalog.Entry) []catalog.Entry {
	return slices.DeleteFunc(slices.Clone(entries), func(e catalog.Entry) bool { return !isClaim(e) })
}

// SalvagedAt is rule 2. The number lies beyond every trace of the old history, and beyond any entry still on its way.
func SalvagedAt(claim uint64) uint64 { return claim - 1 + catalog.CommandLife }

// CallOffSalvage is rule 3.
func CallOffSalvage(ctx context.Context, bucket backing.Bucket, claims []catalog.Entry) error {
	for _, claim := range claims {
		err := Create(ctx, bucket, Numbered(ManifestPrefix, SalvagedAt(claim.Number)), nil, MaxHedgeDelay)
		if errors.Is(err, ErrTaken) {
			return ErrSalvaged
		}
		if err != nil {
			return err
		}
	}
	return nil
}
