package lineage

import (
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/checkpoint"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/metadata/identity"
)

func restoresIn(t *testing.T, bucket backing.Bucket) Restores {
	epochs, err := identity.ListEpochs(t.Context(), bucket)
	must(t, err)
	return Restores{Bucket: bucket, Listed: epochs.Restores, Majority: 2}
}

// noteOf is that of a member in the epoch that opened at entry 10 times its number.
func noteOf(member string, epoch, number uint64, known ...identity.Restore) Note {
	return Note{Member: member, Store: "S", Epoch: epoch, Opening: catalog.Opening{Number: 10 * epoch, Nonce: epoch}, Number: number, Restores: known}
}

// expectInForce starts members with these notes on the bucket.
func expectInForce(t *testing.T, bucket backing.Bucket, want string, notes ...Note) {
	t.Helper()
	inForce, err := restoresIn(t, bucket).Use(t.Context(), notes)
	must(t, err)
	got := ""
	for _, n := range inForce {
		got += n.Member
	}
	if got != want {
		t.Errorf("the notes of %q are in force, want those of %q", got, want)
	}
}

func TestOnlyALaterRestoreVoidsANote(t *testing.T) {
	bucket := backingtest.New()
	must(t, identity.RecordRestore(t.Context(), bucket))
	n := noteOf("a", 1, 15, restoresIn(t, bucket).Listed...)
	expectInForce(t, backingtest.New(), "a", n)
	expectInForce(t, bucket, "a", n)
	must(t, identity.RecordRestore(t.Context(), bucket))
	expectInForce(t, bucket, "", n)
}

func TestARestoreIsGoodForOneUse(t *testing.T) {
	bucket := backingtest.New()
	must(t, identity.RecordRestore(t.Context(), bucket))
	expectInForce(t, bucket, "", noteOf("a", 2, 25))
	expectInForce(t, bucket, "", noteOf("a", 2, 25), noteOf("b", 2, 26), noteOf("c", 1, 15))
	expectInForce(t, bucket, "a", noteOf("a", 3, 30), noteOf("b", 2, 25))
	known := restoresIn(t, bucket).Listed
	expectInForce(t, bucket, "abc", noteOf("a", 3, 30), noteOf("b", 3, 30), noteOf("c", 4, 40, known...))
}

func TestARestoreThatNewMembersHaveUsedVoidsOnlyADiskThatJoinsThem(t *testing.T) {
	bucket := backingtest.New()
	must(t, identity.RecordRestore(t.Context(), bucket))
	expectInForce(t, bucket, "")
	expectInForce(t, bucket, "c", noteOf("c", 2, 25))
	known := restoresIn(t, bucket).Listed
	expectInForce(t, bucket, "ab", noteOf("a", 1, 11, known...), noteOf("b", 1, 11, known...), noteOf("c", 2, 25))
}

func TestAnOldDiskBesideOneNewMemberDoesNotStopTheRestoredBucket(t *testing.T) {
	bucket := backingtest.New()
	must(t, identity.RecordRestore(t.Context(), bucket))
	expectInForce(t, bucket, "")
	served, old := noteOf("a", 1, 11, restoresIn(t, bucket).Listed...), noteOf("c", 2, 25)
	expectInForce(t, bucket, "a", served, old)

	// Beside a drill, the original's members are more, or have gone on.
	expectInForce(t, bucket, "abc", served, noteOf("b", 2, 25), old)
	old.Time = time.Now().Add(time.Minute).UnixMilli()
	expectInForce(t, bucket, "ac", served, old)
}

func TestAnOldDiskDoesNotStopTheRebuildThatUsesARestore(t *testing.T) {
	bucket := backingtest.New()
	must(t, identity.RecordRestore(t.Context(), bucket))
	inForce := func(founders string, notes ...Note) int {
		restores := restoresIn(t, bucket)
		restores.Founders = founders
		notes, err := restores.Use(t.Context(), notes)
		must(t, err)
		return len(notes)
	}
	inForce("first")
	if same, other := inForce("first", noteOf("c", 2, 25)), inForce("other", noteOf("c", 2, 25)); same != 0 || other != 1 {
		t.Errorf("%d notes are in force in the catalog that has used the restore, and %d in another", same, other)
	}
}

func TestARestoreOfAnEarlierReleaseIsGoodUntilARebuildHasFollowedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, restore := history.Numbered(history.StartPrefix, 7), identity.Restore("FORMER").Key()
		for want, keys := range map[string][]string{"": {start, restore}, "a": {restore, start}} {
			bucket := backingtest.New()
			for _, key := range keys {
				must(t, bucket.Put(t.Context(), key, backing.AnyEncryption))
				time.Sleep(time.Second)
			}
			expectInForce(t, bucket, want, noteOf("a", 0, 25))
		}
	})
}

func TestASalvageVoidsNotesOnlyOnceItIsPublished(t *testing.T) {
	ctx, bucket := t.Context(), backingtest.New()
	must(t, identity.RecordSalvage(ctx, bucket, 2100))
	expectInForce(t, bucket, "a", noteOf("a", 2, 25))
	must(t, checkpoint.New(checkpoint.SalvagePrefix, catalog.Position{Number: 2100}).Publish(ctx, bucket))
	expectInForce(t, bucket, "", noteOf("a", 2, 25))

	must(t, identity.RecordSalvage(ctx, bucket, 4200))
	const claim = 4200 - catalog.CommandLife + 1
	must(t, restoresIn(t, bucket).DropCalledOff(ctx, headAt(catalog.Opening{Number: 2100}, claim-1)))
	if left := restoresIn(t, bucket).Listed; len(left) != 2 {
		t.Errorf("beside a catalog that has not applied the second claim, only the records %q are left", left)
	}
	must(t, restoresIn(t, bucket).DropCalledOff(ctx, headAt(catalog.Opening{Number: 2100}, claim)))
	if left := restoresIn(t, bucket).Listed; len(left) != 1 || left[0].From() != 2100 {
		t.Errorf("of a salvage that was published and one that was called off, the records %q are left", left)
	}
}
