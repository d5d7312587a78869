package rebuild

import (
	"context"
	"log/slog"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/history"
)

// This file gives the verdict on each write that the log leaves unfinished. Its protocol is told in catalog/intents.go.
//
// The bucket shows the write's intent, and whether its bytes are there. It does not show whether the write was
// acknowledged. A claim, in the log or in a member's note, shows that the bytes were once stored.
//
//	the intent                      with all its bytes   without
//	is resolved, in a checkpoint    is made              is made, and cannot be read
//	has a claim                     is made              puts its key in doubt
//	is of one trip, with no claim   is made              is cancelled, and its key is named as missing
//	is any other                    is made              is cancelled
//
// A rebuild logs these verdicts before it serves. A backup or an export logs nothing, so it waits for the log's own
// verdicts (undecided.go). Only the export of a store that has stopped uses this table. It has no notes, and leaves out
// a write of the last row, of which no client can have been told. Salvage trusts no verdict, and puts each such key in doubt.

const parallelVerdicts = 64

// Fates has the state in which each intent ends. One that stays open is cancelled.
type Fates map[catalog.CommandID]catalog.IntentState

// FindFates says what a rebuild would make of a catalog's intents. It changes neither the catalog nor the bucket.
func FindFates(ctx context.Context, c *catalog.Catalog, head catalog.Head, bucket backing.Bucket) (Fates, error) {
	fates := Fates{}
	_, _, err := c.EndIntents(ctx, head, func(intents []*catalog.Intent) error {
		err := verdicts{finder: newFinder(bucket), logger: slog.New(slog.DiscardHandler)}.decideAll(ctx, intents)
		for _, in := range intents {
			fates[in.ID] = in.State
		}
		return err
	})
	return fates, err
}

// mayBeAcknowledged reports whether a client can have been told of an unfinished version. At level 0 no claim was needed.
func mayBeAcknowledged(in catalog.Intent, level uint64) bool {
	return in.State != catalog.Open || in.OneTrip || level == 0
}

// SettleIntents ends the intents of a catalog that has replayed the log, and that nobody else
// uses. It returns the new head. That lies beyond the log, so no entry may follow.
func SettleIntents(ctx context.Context, c *catalog.Catalog, head catalog.Head, fates Fates) (catalog.Head, error) {
	for {
		entries, _, err := c.EndIntents(ctx, head, func(intents []*catalog.Intent) error {
			for _, in := range intents {
				in.State = fates[in.ID]
			}
			return nil
		})
		if err != nil || len(entries) == 0 {
			return head, err
		}
		applied, err := c.Apply(ctx, head, entries)
		if err != nil {
			return head, err
		}
		head = applied.Head
	}
}

// logVerdicts ends the intents of a catalog that has come to the log's end, and returns how many entries that has added.
//
// The verdicts must win a number before anyone reads them, since an old leader's entry may still land. The rebuild
// has taken the key of that number's copy (history/takeover.go), and mends it when it reads the entry back.
func (r recovery) logVerdicts(ctx context.Context, head catalog.Head, cancellations *catalog.Cancellations) (logged int, _ error) {
	v := verdicts{finder: r.finder, logger: r.logger, notedClaims: claimsIn(r.notes), plug: true}
	_, entries, err := r.catalog.EndIntents(ctx, head, func(intents []*catalog.Intent) error { return v.decideAll(ctx, intents) })
	if err == nil && len(entries) == 0 {
		entries, err = r.entryForLevelZero(ctx, head, cancellations)
	}
	// Each entry is sent only once the one before has won its number, so a rival can leave no gap among them.
	for i := 0; i < len(entries) && err == nil; i++ {
		err = history.Create(ctx, r.bucket, history.Numbered(history.LogPrefix, head.Number+1+uint64(i)), entries[i], history.MaxHedgeDelay)
	}
	return len(entries), err
}

// verdicts decides, from the bucket alone, which intents take effect.
type verdicts struct {
	*finder
	logger *slog.Logger
	// notedClaims has those of the members' notes, by their tokens.
	notedClaims map[string]bool
	// plug makes a cancellation final. The catalog that is being replaced may still run, and needs no trip to the bucket to
	// resolve an intent. So a segment that has not arrived must never arrive, and an empty object takes its key.
	plug bool
}

func (v verdicts) decideAll(ctx context.Context, intents []*catalog.Intent) error {
	if err := v.lookFor(ctx, intents...); err != nil {
		return err
	}
	deciding, ctx := errgroup.WithContext(ctx)
	deciding.SetLimit(parallelVerdicts)
	for _, in := range intents {
		deciding.Go(func() error { return v.decide(ctx, in) })
	}
	return deciding.Wait()
}

func (v verdicts) decide(ctx context.Context, in *catalog.Intent) error {
	if in.State == catalog.Open && v.notedClaims[in.ID.Token()] {
		in.State = catalog.Claimed
	}
	whole, err := v.isWhole(ctx, in)
	if err == nil && !whole && in.State == catalog.Open && in.Fresh && v.plug {
		if err = v.plugOnce(ctx, in); err == nil {
			whole, err = v.isWhole(ctx, in) // every missing segment may have beaten its plug
		}
	}
	switch {
	case err != nil:
		return err
	case whole:
	case in.State == catalog.Open && in.OneTrip:
		v.logger.Warn("the first write of a key is cancelled, because the bucket lacks some of its bytes; it was acknowledged only if the members have lost their notes",
			"bucket", in.Bucket, "key", in.Key)
		in.State = catalog.Missing
		return nil
	case in.State == catalog.Open:
		v.logger.Warn("a write that was under way is cancelled, because the bucket lacks some of its bytes", "bucket", in.Bucket, "key", in.Key)
		return nil
	case in.State == catalog.Claimed: // either the bucket has lost them, or they went to a copy of it
		v.logger.Error("the bucket lacks bytes of a write that may have been acknowledged, so its key is put in doubt", "bucket", in.Bucket, "key", in.Key)
		in.State = catalog.Doubtful
		return nil
	default:
		v.logger.Error("an acknowledged write is kept, but cannot be read, because the bucket lacks some of its bytes", "bucket", in.Bucket, "key", in.Key)
	}
	in.State = catalog.Resolved
	return nil
}
