package identity_test

import (
	"encoding/json"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/identity"
	"mayfly/internal/stripe"
)

func TestNoStoreIsFoundedOnPartOfAnother(t *testing.T) {
	segment := stripe.NewBlob(stripe.NewContentID(), 1<<20, stripe.Shape{Data: 10, Rows: 64}).SegmentKeys()[0]
	for _, c := range []struct {
		keys    []string
		founded bool
	}{
		{[]string{"README", "probe/trial"}, true},
		{[]string{segment}, false},
		{[]string{"checkpoint-parts/1/a/0", "checkpoints/1"}, false},
		{[]string{segment, "log/1"}, true},
		{[]string{"checkpoint-parts/1/a/0", "checkpoints/1", "marks/1"}, true},
	} {
		bucket := backingtest.New()
		for _, key := range c.keys {
			must(t, bucket.Put(t.Context(), key, backing.AnyEncryption))
		}
		if _, err := (identity.Epochs{}).Append(t.Context(), bucket, identity.EpochRecord{}); c.founded != (err == nil) {
			t.Errorf("beside %v: %v", c.keys, err)
		}
	}
}

func TestADamagedEpochRecordIsPassedOver(t *testing.T) {
	ctx := t.Context()
	bucket := newStore(t)
	first, err := identity.MarkOpened(ctx, bucket, "b", 1)
	must(t, err)
	must(t, bucket.Put(ctx, "epochs/4294967294", backing.AnyEncryption))
	must(t, bucket.Put(ctx, "epochs/4294967293", backing.AnyEncryption, []byte(`{"format": 3, "sto`)))

	epochs, err := identity.ReadEpochs(ctx, bucket)
	must(t, err)
	next, err := epochs.Append(ctx, bucket, identity.EpochRecord{})
	if err != nil || next.Store != first.Store || next.Epoch != 3 {
		t.Errorf("after store %s, the next epoch is %+v, %v", first.Store, next, err)
	}
}

func TestNoFlippedBitInAnEpochRecordChangesWhatIsRead(t *testing.T) {
	const key = "epochs/4294967294"
	ctx := t.Context()
	bucket := newStore(t)
	want, err := identity.MarkOpened(ctx, bucket, "b", 1)
	must(t, err)
	sound, err := bucket.Get(ctx, key)
	must(t, err)
	for bit := range 8 * len(sound) {
		damaged := slices.Clone(sound)
		damaged[bit/8] ^= 1 << (bit % 8)
		must(t, bucket.Put(ctx, key, backing.AnyEncryption, damaged))
		if epochs, err := identity.ReadEpochs(ctx, bucket); err != nil || !reflect.DeepEqual(epochs.Last, want) {
			t.Fatalf("%s gives %+v, %v", damaged, epochs.Last, err)
		}
	}
}

func TestAnEpochRecordThatTheServerCannotReadIsReadFromItsCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		bucket := newStore(t)
		want, err := identity.MarkOpened(ctx, bucket, "b", 1)
		must(t, err)
		way := startNode(t, addressOf(startServer(t, bucket)))
		bucket.SetHook(func(c backingtest.Call) backingtest.Fault {
			if c.Key == "epochs/4294967294" {
				return backingtest.Fail
			}
			return backingtest.None
		})
		if epochs, err := identity.ReadEpochs(ctx, bucket); err != nil || epochs.Last.Store != want.Store {
			t.Errorf("the last record is %+v, %v", epochs.Last, err)
		}
		must(t, way.Bucket.Delete(ctx, "key"))
	})
}

func TestTheFirstReleaseDoesNotTakeAnUpgradedStoresID(t *testing.T) {
	ctx := t.Context()
	bucket := newStore(t)
	upgraded, err := identity.MarkOpened(ctx, bucket, "b", 1)
	must(t, err)
	must(t, bucket.Put(ctx, "epochs/4294967293", backing.AnyEncryption, []byte(`{"epoch":2,"members":["a"]}`)))
	must(t, bucket.Put(ctx, "epochs/4294967292", backing.AnyEncryption, []byte(`{"epoch":3,"members":["a"]}`)))

	epochs, err := identity.ReadEpochs(ctx, bucket)
	must(t, err)
	next, err := epochs.Append(ctx, bucket, identity.EpochRecord{})
	if err != nil || epochs.Last.Epoch != 1 || next.Store != upgraded.Store || next.Epoch != 4 {
		t.Errorf("after %+v, the next epoch is %+v, %v", epochs.Last, next, err)
	}
}

// The first release reads the first object under epochs/, and writes a record of its own unless that is no JSON.
// The next two releases go by the newest record alone, so they would then take the store for one of format 1.
func TestTheFirstReleaseWritesNoEpochRecordIntoThisStore(t *testing.T) {
	ctx := t.Context()
	bucket := newStore(t)
	_, err := identity.MarkOpened(ctx, bucket, "b", 1)
	must(t, err)
	page, err := bucket.List(ctx, "epochs/", "")
	must(t, err)
	first, err := bucket.Get(ctx, page.Entries[0].Key)
	must(t, err)
	if json.Valid(first) {
		t.Errorf("it would follow %s", page.Entries[0].Key)
	}
}
