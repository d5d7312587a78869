package lineage

import (
	"crypto/rand"
	"errors"
	"fmt"
	"testing"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/tables"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/metadata/identity"
)

// serve leaves the traces of a catalog that opens after one entry, and returns its note of another.
func serve(t *testing.T, bucket *backingtest.Fake, opening, last uint64) Note {
	ctx := t.Context()
	epochs, err := identity.ReadEpochs(ctx, bucket)
	must(t, err)
	record, err := epochs.Append(ctx, bucket, identity.EpochRecord{Founders: map[string]string{"a": rand.Text()}})
	must(t, err)
	_, err = identity.MarkOpened(ctx, bucket, "b", record.Epoch)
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

// serveAsEarlierRelease leaves only the start that names no epoch.
func serveAsEarlierRelease(t *testing.T, bucket *backingtest.Fake, opening, last uint64) Note {
	n := serve(t, bucket, opening, last)
	must(t, bucket.Delete(t.Context(), fmt.Sprint(history.Numbered(history.StartPrefix, opening+1), ".", n.Epoch)))
	n.Opening.Nonce = n.Epoch
	return n
}

// save has a note's catalog write a checkpoint.
func save(t *testing.T, bucket backing.Bucket, by Note, number uint64) {
	records, err := tables.Open(t.TempDir() + "/tables")
	must(t, err)
	must(t, records.Apply(catalog.SwapHead(catalog.Head{}, headAt(by.Opening, number)), tables.Position{Count: 1, Revision: 1}))
	m, err := records.Save(t.Context(), bucket, nil)
	must(t, errors.Join(err, m.WriteDraft(t.Context(), bucket), m.Publish(t.Context(), bucket), records.Close()))
}

func TestACopyThatOnlyAnEarlierReleaseHasServedIsKnownWithoutItsLog(t *testing.T) {
	bucket := backingtest.New()
	original := serve(t, bucket, 0, 10)
	putBack := bucket.Snapshot()
	serveAsEarlierRelease(t, bucket, 5, 99)
	expectParted(t, bucket, true, original)
	serve(t, bucket, 99, 100)
	expectParted(t, bucket, true, original)

	putBack()
	save(t, bucket, serveAsEarlierRelease(t, bucket, 0, 99), 99)
	expectParted(t, bucket, true, original)
}

func TestTheStartOfADeposedLeaderOfAnEarlierReleaseRaisesNoAlarm(t *testing.T) {
	bucket := backingtest.New()
	old := serve(t, bucket, 0, 10)
	must(t, bucket.Create(t.Context(), history.Numbered(history.StartPrefix, 5)))
	serve(t, bucket, 20, 30)
	expectParted(t, bucket, false, old)
	save(t, bucket, old, 20)
	serveAsEarlierRelease(t, bucket, 30, 40)
	expectParted(t, bucket, false, old)
}

func TestMostNotesOfAnEarlierReleaseRefuseACatalogThatNoneHasServed(t *testing.T) {
	bucket := backingtest.New()
	former := func(n Note) Note { return Note{Store: n.Store, Number: n.Number, Hash: n.Hash, Opening: n.Opening} }
	expectRefusal := func(want bool, notes ...Note) {
		t.Helper()
		if trace, err := Unvouched(t.Context(), bucket, notes, 2); err != nil || (trace != "") != want {
			t.Errorf("the bucket shows %q (%v)", trace, err)
		}
	}
	first := serveAsEarlierRelease(t, bucket, 5, 10)
	old := former(first)
	save(t, bucket, first, 15)
	expectRefusal(false, old, old)
	second := serveAsEarlierRelease(t, bucket, 20, 30)
	save(t, bucket, second, 40)
	expectRefusal(true, old, old)
	expectRefusal(false, old)
	expectRefusal(false, first, first)
	expectRefusal(false, old, old, former(second))
	expectRefusal(false, old, old, former(serveAsEarlierRelease(t, bucket, 40, 50)))
}
