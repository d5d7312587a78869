package validate

import (
	"fmt"

	"mayfly/lab/check/history"
)

// Chores counts what the clients of that name got done.
type Chores struct{ Batches, CopiedParts, PartLists, UploadLists, Expiries int }

func (c Chores) String() string {
	return fmt.Sprintf("%d batches deleted, %d parts copied, %d listings of parts and %d of uploads, %d expiries seen",
		c.Batches, c.CopiedParts, c.PartLists, c.UploadLists, c.Expiries)
}

// countChores takes a key that has vanished since it was given an expiring version for an
// expiry: no client deletes those.
func countChores(ops []history.Op) (c Chores) {
	uploads, doomed := map[string]bool{}, map[string]history.Time{}
	for i := range ops {
		op := &ops[i]
		if since, ok := doomed[op.Key]; ok && op.Outcome == history.Absent && since < op.Call {
			c.Expiries++
			delete(doomed, op.Key)
		}
		switch {
		case !op.Outcome.Succeeded():
		case op.Kind == history.DeleteMany:
			c.Batches++
		case op.Kind == history.CopyPart && op.Outcome == history.Done:
			c.CopiedParts++
		case op.Kind == history.ListUploads:
			c.UploadLists++
		case op.Kind == history.Begin:
			uploads[op.Upload] = true
		case uploads[op.Key]:
			c.PartLists++
		case op.Expires:
			doomed[op.Key] = op.Return
		}
	}
	return c
}
