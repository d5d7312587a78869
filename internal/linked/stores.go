package linked

// This file keeps a link's users from changing a bucket that holds a backup, or another store.
// They could delete its segments, and nobody would know until those were needed.

import (
	"context"
	"net/http"
	"regexp"
	"slices"
	"time"

	"mayfly/internal/object"
)

// storeLookGap is how often a link that is being written to is looked at again, since a backup may begin in it later.
const storeLookGap = time.Minute

var (
	// storeKey matches the record of an epoch, that of a backup's run, and the label of a server of segments.
	// See docs/design/format.md.
	storeKey      = regexp.MustCompile(`^(epochs/429\d{7}(\.opened)?|backups/\d{20}|probe/server-\w{16,}-\d+)$`)
	storePrefixes = []string{"epochs/429", "backups/0000000000", "probe/server-"}

	errHoldsStore = Refusal{http.StatusForbidden, "AccessDenied", "This linked bucket holds a store or a backup of Mayfly's, so it cannot be changed through a link."}
)

// lookForStore does nothing if it has lately succeeded. Credentials that may not list such keys are taken not to reach them.
func (b *Bucket) lookForStore(ctx context.Context) error {
	if !b.onS3 || b.Anonymous || !b.storeLookIsDue() { // the first two are never written to
		return nil
	}
	var found bool
	for _, prefix := range storePrefixes {
		keys, _, err := b.listKeys(ctx, object.Query{Prefix: prefix, Limit: 10}, b.ask)
		if err != nil && statusOf(err) == 0 {
			return err
		}
		found = found || slices.ContainsFunc(keys, storeKey.MatchString)
	}
	b.holdsStore.Store(found)
	b.storeLookedAt.Store(new(time.Now()))
	return nil
}

func (b *Bucket) storeLookIsDue() bool {
	last := b.storeLookedAt.Load()
	return last == nil || time.Since(*last) > storeLookGap
}

// checkNoStore is for a change of a link that is open.
func (b *Bucket) checkNoStore() error {
	if b.storeLookIsDue() {
		b.noteFailure()
	}
	if b.holdsStore.Load() {
		return errHoldsStore
	}
	return nil
}
