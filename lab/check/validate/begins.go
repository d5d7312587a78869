package validate

// What docs/limits.md says of a new upload on S3: it is answered just before the bucket has its record.

import (
	"slices"
	"time"

	"mayfly/lab/check/history"
)

const (
	beginLimit     = time.Second     // of an outage, in which an upload may still be begun
	beginLoggedFor = 2 * time.Second // after its answer, in which a rebuild may lack an upload
)

// begunInTime reports whether op began an upload, in one of the store's own buckets, as an outage began.
func (w *activeFaults) begunInTime(op *history.Op) bool {
	outage, _ := w.noBucket.first(op.Call, op.Return)
	return op.Kind == history.Begin && !op.Linked() && op.Call-outage.from < beginLimit
}

// withoutExcusedListings leaves out each listing that lacks an upload which was begun just as the catalog was lost,
// unless the rebuilt catalog is known to have had that upload.
func (w *activeFaults) withoutExcusedListings(ops []history.Op) []history.Op {
	lostAt := map[string]history.Time{}
	for _, op := range ops {
		if op.Kind == history.Begin && op.Outcome == history.Done && op.Upload != "" {
			if rebuild, found := w.rebuild.first(op.Call, op.Return+beginLoggedFor); found {
				lostAt[op.Upload] = rebuild.to
			}
		}
	}
	if len(lostAt) == 0 {
		return ops
	}
	return slices.DeleteFunc(slices.Clone(ops), func(listing history.Op) bool {
		lost, atRisk := lostAt[listing.Key]
		if !atRisk || listing.Kind != history.ListUploads || listing.Outcome != history.Done || listing.Version.Exists() {
			return false
		}
		return !slices.ContainsFunc(ops, func(op history.Op) bool {
			changedIt := op.Upload == listing.Key && op.Kind != history.Begin
			sawIt := op.Key == listing.Key && op.Version.Exists() && op.Call > lost
			return (changedIt || sawIt) && op.Outcome == history.Done && op.Return < listing.Call
		})
	})
}
