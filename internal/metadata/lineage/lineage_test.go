package lineage

import (
	"crypto/rand"
	"errors"
	"testing"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/base/knownissue"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/history"
	"mayfly/internal/metadata/identity"
)

// serve leaves the traces of a catalog that opens after one entry, and returns its note of another.
func serve(t *testing.T, bucket *backingtest.Fake, opening, last uint64) Note {
	ctx := t.Context()
	epochs, err := identity.ReadEpochs(ctx, bucket)
	must(t, err)
	record, err := epochs.Append(ctx, bucket, identity.EpochRecord{Founders: map[string]string{"a": rand.Text()}})
	must(t, err)
	_, err = identity.MarkOpened(ctx, bucket, record.Epoch)
	must(t, err)
	must(t, history.Start{Number: opening + 1, Epoch: record.Epoch}.Write(ctx, bucket))
	founders, err := identity.FoundersOf(ctx, bucket, record.Epoch)
	must(t, err)
	return Note{Store: record.Store, Epoch: record.Epoch, Founders: founders, Opening: catalog.Opening{Number: opening}, Number: last, Hash: catalog.Hash{1}}
}

func expectParted(t *testing.T, bucket *backingtest.Fake, want bool, notes ...Note) {
	t.Helper()
	epochs, err := identity.ListEpochs(t.Context(), bucket)
	must(t, err)
	for _, n := range notes {
		if trace, err := n.Parting(t.Context(), bucket, epochs.Opened); err != nil || (trace != "") != want {
			t.Errorf("for entry %d of epoch %d, the bucket shows %q (%v)", n.Number, n.Epoch, trace, err)
		}
	}
}

func TestACopyThatHasGoneItsOwnWayIsKnownWithoutItsLog(t *testing.T) {
	bucket := backingtest.New()
	first := serve(t, bucket, 0, 10)
	putBack := bucket.Snapshot()
	beforeTheCopy := first
	beforeTheCopy.Number = 9
	former := Note{Store: first.Store, Number: first.Number, Hash: first.Hash}
	second, third := serve(t, bucket, 10, 20), serve(t, bucket, 20, 30)
	serve(t, bucket, 30, 40)
	expectParted(t, bucket, false, beforeTheCopy, first, former, second, third)

	putBack()
	serve(t, bucket, 9, 99)
	expectParted(t, bucket, false, beforeTheCopy)
	expectParted(t, bucket, true, first, former, second, third)

	right := catalog.Entry{Number: first.Number}
	must(t, bucket.Create(t.Context(), history.Numbered(history.LogPrefix, right.Number), right.Seal()))
	first.Hash = right.Hash
	expectParted(t, bucket, false, first)
}

func TestACopyThatOnlyAnEarlierReleaseHasServedIsKnownWithoutItsLog(t *testing.T) {
	ctx, bucket := t.Context(), backingtest.New()
	original := serve(t, bucket, 0, 10)
	fork := serve(t, bucket, 5, 99)
	expectParted(t, bucket, true, original)

	// An earlier release leaves only the start that names no epoch.
	start := history.Numbered(history.StartPrefix, fork.Opening.Number+1)
	must(t, backing.Walk(ctx, bucket, start, start, func(e backing.Entry) error { return bucket.Delete(ctx, e.Key) }))
	trace, err := original.Parting(ctx, bucket, fork.Epoch)
	must(t, err)
	var failure error
	if trace == "" {
		failure = errors.New("a note of entry 10 passes for a copy that has gone on from entry 5")
	}
	knownissue.Expect(t, "bugs/members-believe-a-forked-bucket.md", failure)
}
