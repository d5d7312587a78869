package upkeep

// Each command leaves a receipt and a fence's record, which go only some thousand entries later. After batches
// of deletes there may be millions, which slow each rebuild for as long as the log is idle. They can also fill a
// small catalog, which then refuses the writes that would make entries. So the leading gateway moves
// the log on with commands that do nothing. See journal/bugs/batch-deletes-fill-a-small-catalog.md.

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/metadata/catalog"
)

const (
	// manyReceipts are worth that. In a full catalog someReceipts are, which is more than outlive itself can leave.
	manyReceipts = 50_000
	someReceipts = 10_000
	// The log is idle if it makes fewer than busyEntries from one poll to the next.
	busyEntries = 10
	// outlive has idleCommits under way. idleGap leaves a client's command, whose life is counted in entries, more than its time.
	idleCommits = 4
	idleGap     = 20 * time.Millisecond
)

// makeRoom is told the log's position at each poll, while this gateway leads.
func (k *Keeper) makeRoom(ctx context.Context) {
	var last catalog.Position
	fewer := map[int]uint64{} // by limit, the stamp at which the receipts were last found below it, or outlived
	for {
		select {
		case at := <-k.positions:
			idle := at.Number < last.Number+busyEntries
			last = at
			if !idle || at.Stamp < someReceipts {
				continue
			}
			limit := manyReceipts
			if k.cfg.Catalog.Full(ctx) {
				limit = someReceipts
			}
			if at.Stamp >= fewer[limit]+someReceipts && k.dropReceipts(ctx, limit) == nil {
				fewer[limit] = at.Stamp
			}
		case <-ctx.Done():
			return
		}
	}
}

// dropReceipts does nothing if they are below the limit.
func (k *Keeper) dropReceipts(ctx context.Context, limit int) error {
	snapshot, err := k.cfg.Catalog.Snapshot(ctx)
	if err != nil {
		return err
	}
	if many, err := snapshot.HasReceipts(ctx, limit); err != nil || !many {
		return err
	}
	return k.outlive(ctx, snapshot.Head.Number+catalog.RecordLife)
}

// outlive returns once the log has reached an entry, or another gateway leads.
func (k *Keeper) outlive(ctx context.Context, until uint64) error {
	turns := time.NewTicker(idleGap)
	defer turns.Stop()
	commits, ctx := errgroup.WithContext(ctx)
	for range idleCommits {
		commits.Go(func() (err error) {
			for err == nil && k.Leads() && k.cfg.Catalog.Furthest().Number < until {
				<-turns.C
				_, err = k.cfg.Log.Commit(ctx, catalog.Collected{})
			}
			return err
		})
	}
	return commits.Wait()
}
