package commitlog

// Each command leaves a receipt and a fence's record, which go only some thousand entries later. After batches of
// deletes these alone can fill a small catalog. That then refuses the writes that would make entries, and so would
// stay full. So the leading gateway moves the log on with commands that do nothing.
// See journal/bug-batch-deletes-fill-a-small-catalog.md.

import (
	"context"

	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/catalog"
)

// These are round numbers that were not measured.
const (
	// leastCrowd is how many commands must have shared entries for that to be worth it.
	leastCrowd = 1000
	// idleGap leaves a client's command, whose life is counted in entries, more than its time.
	idleGap = 2 * gap
)

// crowd counts the commands beyond one for each entry. Those of makeRoom add nothing to it.
func crowd(p catalog.Position) uint64 { return p.Stamp - min(p.Stamp, p.Number) }

// makeRoom is told the log's position now and then, while this gateway leads.
func (l *Log) makeRoom(ctx context.Context) {
	var outlived uint64 // the crowd that has left no records
	for {
		select {
		case at := <-l.positions:
			if crowd(at) >= outlived+leastCrowd && l.outlive(ctx) {
				outlived = crowd(at)
			}
		case <-ctx.Done():
			return
		}
	}
}

// outlive reports whether the log has gone on for as long as any command's records last. It stops once there is room.
func (l *Log) outlive(ctx context.Context) bool {
	for entries := 0; entries < catalog.RecordLife; {
		if !l.Leads() || !l.cfg.Catalog.Full(ctx) || !sleep.For(ctx, idleGap) {
			return false
		}
		if _, err := l.Commit(ctx, catalog.Collected{}); err == nil {
			entries++
		}
	}
	return true
}
