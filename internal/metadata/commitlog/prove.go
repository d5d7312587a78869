package commitlog

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
)

// proofRounds is how often Prove tries to bring its trial catalog level with a busy one.
// It is a round number that was not measured.
const proofRounds = 10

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

// Prove rebuilds a catalog in memory, as Recover would, and compares it with live, record by
// record. It changes nothing, and may run beside traffic. An error means that it could not tell.
func Prove(ctx context.Context, live *catalog.Catalog, bucket backing.Bucket) (Proof, error) {
	snapshot, err := live.Snapshot(ctx)
	if err != nil {
		return Proof{}, err
	}
	_, faults, err := survey(ctx, bucket, snapshot.Head.Number, func(all []item) []item { return all })
	if err != nil {
		return Proof{}, err
	}
	proof := Proof{Faults: append([]string{}, faults...)}
	err = proof.rebuildAndCompare(ctx, live, bucket)
	proof.Rebuilds = err == nil
	if errors.Is(err, ErrIncomplete) || errors.Is(err, errDiffers) {
		proof.Faults = append(proof.Faults, err.Error())
		return proof, nil
	}
	return proof, err
}

var errDiffers = errors.New("the bucket gives another catalog than the live one")

func (p *Proof) rebuildAndCompare(ctx context.Context, live *catalog.Catalog, bucket backing.Bucket) error {
	trial := catalog.New(memkv.NewWithoutHistory())
	// The first round may take longer than a snapshot lasts, so only the later ones compare. They
	// can miss if a new checkpoint overtakes the snapshot, or it shows a large entry half applied.
	for round := uint64(1); ; round++ {
		want, err := live.Snapshot(ctx)
		if err != nil {
			return err
		}
		if err := (recovery{catalog: trial, bucket: bucket, epoch: round, last: want.Head.Number, trial: true}).run(ctx); err != nil {
			return err
		}
		got, err := trial.Snapshot(ctx)
		switch {
		case err != nil:
			return err
		case round > 1 && got.Head.Position == want.Head.Position:
			p.Entry = want.Head.Number
			return p.compare(ctx, want, got)
		case round == proofRounds:
			return fmt.Errorf("%w: it ends at entry %d after %d commands, and the live one at entry %d after %d",
				errDiffers, got.Head.Number, got.Head.Stamp, want.Head.Number, want.Head.Stamp)
		}
	}
}

func (p *Proof) compare(ctx context.Context, live, trial *catalog.Snapshot) error {
	unsettled, err := live.Unsettled(ctx)
	if err != nil {
		return err
	}
	aheadOfLog := unsettled.Changed()
	next, stop := iter.Pull(func(yield func(catalog.Pair) bool) {
		// A KV in memory cannot fail, so the only error is our own.
		_ = trial.Records(ctx, func(record catalog.Pair) error {
			if !aheadOfLog(record.Key) && !yield(record) {
				return errDiffers
			}
			return nil
		})
	})
	defer stop()
	err = live.Records(ctx, func(want catalog.Pair) error {
		if aheadOfLog(want.Key) {
			return nil
		}
		got, _ := next()
		if got.Key != want.Key || string(got.Value) != string(want.Value) {
			return fmt.Errorf("%w, at or before the record %q", errDiffers, want.Key)
		}
		p.Records++
		return nil
	})
	if err != nil {
		return err
	}
	if extra, more := next(); more {
		return fmt.Errorf("%w, with the further record %q", errDiffers, extra.Key)
	}
	return nil
}
