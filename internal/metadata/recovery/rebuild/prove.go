package rebuild

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/history"
)

const (
	// proofRounds is how often in a row Prove may fail to bring its view level with a busy catalog.
	proofRounds = 10
	// Prove compares proofPages of proofPage records each, and then takes a newer snapshot.
	proofPage  = 10_000
	proofPages = 100
)

// Proof is the outcome of a trial rebuild.
type Proof struct {
	// Rebuilds says that the bucket alone gave the catalog that the live one was after Entry.
	Rebuilds bool   `json:"rebuilds"`
	Entry    uint64 `json:"log_entry"`
	Records  int64  `json:"records"`
	// Faults says what is missing, damaged or different. A fault in one copy
	// of an object is listed too, although the rebuild succeeds.
	Faults []string `json:"faults"`
}

// Prove compares a View of the bucket with live, record by record, and a large catalog piece by piece, each
// at an entry of its own. It changes nothing, and may run beside traffic. An error means that it could not tell.
func Prove(ctx context.Context, live *catalog.Catalog, bucket backing.Bucket) (Proof, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	snapshot, err := live.Snapshot(ctx)
	if err != nil {
		return Proof{}, err
	}
	_, faults, err := history.Survey(ctx, newHedgeLimiter(ctx, backing.WithRejectionsRepeated(bucket)), snapshot.Head.Number, func(all []history.Item) []history.Item { return all })
	if err != nil {
		return Proof{}, err
	}
	proof := Proof{Faults: append([]string{}, faults...)}
	err = proof.rebuildAndCompare(ctx, live, bucket)
	if err == nil {
		err = checkNothingBeyond(ctx, live, bucket, proof.Entry)
	}
	proof.Rebuilds = err == nil
	if errors.Is(err, ErrIncomplete) || errors.Is(err, errDiffers) {
		proof.Faults = append(proof.Faults, err.Error())
		return proof, nil
	}
	return proof, err
}

// checkNothingBeyond fails if the bucket shows an entry applied that the catalog has not reached. A rebuild would
// demand that entry, where the trial stops at the catalog's head.
func checkNothingBeyond(ctx context.Context, live *catalog.Catalog, bucket backing.Bucket, reached uint64) error {
	applied, err := history.LastKnownApplied(ctx, bucket, reached+1)
	if err != nil || applied <= reached {
		return err
	}
	now, err := live.Snapshot(ctx)
	if err != nil || applied <= now.Head.Number {
		return err
	}
	return fmt.Errorf("%w: it shows entry %d applied, though the live one is at entry %d: no repair deletes such a mark, checkpoint or entry of another history, so do that by hand",
		errDiffers, applied, now.Head.Number)
}

var errDiffers = errors.New("the bucket gives another catalog than the live one")

// rebuildAndCompare compares a catalog made from the bucket with the live one, a range at a time. Before each
// range it replays the log up to the live catalog's position.
func (p *Proof) rebuildAndCompare(ctx context.Context, live *catalog.Catalog, bucket backing.Bucket) error {
	view, err := newView(ctx, bucket)
	if err != nil {
		return err
	}
	defer view.Close()
	misses := 0
	for rest := catalog.AllRecords(); rest.From < rest.To; {
		want, err := live.Snapshot(ctx)
		if err != nil {
			return err
		}
		if err := view.outlastCheckpoints(ctx, func() error { return view.reach(ctx, want.Head.Number, true) }); err != nil {
			return err
		}
		got, err := view.Snapshot(ctx)
		if err != nil {
			return err
		}
		from := rest.From
		level := got.Head.Position == want.Head.Position
		if level {
			p.Entry = want.Head.Number
			err = p.compare(ctx, want, got, &rest)
			want.Leave(ctx, rest)
		} else {
			err = fmt.Errorf("%w: it ends at entry %d after %d commands, and the live one at entry %d after %d",
				errDiffers, got.Head.Number, got.Head.Stamp, want.Head.Number, want.Head.Stamp)
		}
		misses++
		if rest.From != from {
			misses = 0
		}
		// A new checkpoint may have overtaken the snapshot, or replaced a table of the view.
		excusable := !level || errors.Is(err, ErrIncomplete)
		if err != nil && (!excusable || misses == proofRounds) {
			return err
		}
	}
	return nil
}

// compare takes one piece off the start of rest.
func (p *Proof) compare(ctx context.Context, live, trial *catalog.Snapshot, rest *catalog.Range) error {
	unsettled, err := live.Unsettled(ctx)
	if err != nil {
		return err
	}
	aheadOfLog := unsettled.Changed()
	for page := 0; page < proofPages && rest.From < rest.To; page++ {
		want, end, err := live.Page(ctx, *rest, proofPage)
		if err != nil {
			return err
		}
		want = slices.DeleteFunc(want, func(p catalog.Pair) bool { return aheadOfLog(p.Key) })
		count := int64(len(want))
		err = trial.RecordsIn(ctx, catalog.Range{From: rest.From, To: end}, func(got catalog.Pair) error {
			if aheadOfLog(got.Key) {
				return nil
			}
			if len(want) == 0 || got.Key < want[0].Key {
				return fmt.Errorf("%w, with the further record %q", errDiffers, got.Key)
			}
			if got.Key != want[0].Key || !bytes.Equal(got.Value, want[0].Value) {
				return fmt.Errorf("%w, at the record %q", errDiffers, want[0].Key)
			}
			want = want[1:]
			return nil
		})
		if err != nil {
			return err
		}
		if len(want) > 0 {
			return fmt.Errorf("%w, without the record %q", errDiffers, want[0].Key)
		}
		p.Records += count
		rest.From = end
	}
	return nil
}
