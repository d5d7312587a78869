package catalog

import (
	"context"
	"slices"
	"testing"
	"time"

	"mayfly/internal/object"
)

func TestOriginsAndTheirKindsHaveFormatThree(t *testing.T) {
	ref := object.BucketRef{Name: "b", Incarnation: 7}
	fence := &Fence{Began: 7, Wanted: 300, Origin: &Origin{Call: 1 << 63, Attempt: 2, Signer: 3, Signed: 1_800_000_000, Guest: true}}
	commands := []Command{
		{Fence: fence, Op: PutPart{ref, "k", "id", object.Part{Number: 2, SourceStamp: 9}, 8}},
		{Op: Redate{ref, "k", time.UnixMilli(1_800_000_000_999).UTC()}},
		{Op: ExpireUpload{Abort{ref, "k", "id"}, 4}},
		{Op: LinkName{"name"}},
		{Op: UnlinkName{"name", 5}},
		{Op: ChangeLinked{"b/k"}},
		{Op: SetLinkedSource{"b/u", "t"}},
	}
	for number, kind := range opKinds() {
		stored := slices.ContainsFunc(commands, func(c Command) bool { return kindOf(c.Op) == number })
		if number >= firstKindOfThirdFormat && number < firstKindOfFifthFormat && kind != nil && !stored {
			t.Errorf("%T has no stored bytes", kind)
		}
	}
	compareWithStored(t, "testdata/entry-v3.hex", Entry{Number: 9, Commands: commands})
	for _, command := range commands {
		e := Entry{Commands: []Command{{Fence: new(Fence), Op: Collected{}}, command}}
		if first := e.Seal()[0]; first != 3 {
			t.Errorf("an entry with %T has format %d", command.Op, first)
		}
	}
}

// Their senders were told the outcome, so a replay must reach it again.
func TestCommandsOfFormatTwoKeepTheirRules(t *testing.T) {
	at := time.UnixMilli(1_800_000_000_300).UTC()
	ref := object.BucketRef{Name: "b"}
	s := newState(t.Context(), emptyKV{})
	perform := func(began uint64, op Op) error {
		return s.perform(Command{Fence: &Fence{Began: began, Wanted: began}, Op: op})
	}
	for i, op := range []Op{
		CreateBucket{object.Bucket{BucketRef: ref}},
		Put{Bucket: ref, Version: object.Version{Key: "k", Modified: at}},
		Put{Bucket: ref, Version: object.Version{Key: "k", Modified: at}},
	} {
		if err := perform(uint64(i), op); err != nil {
			t.Fatal(err)
		}
	}
	if want := at.Add(699 * time.Millisecond); !s.dated.Equal(want) {
		t.Errorf("the second version is dated %v", s.dated)
	}
	for _, op := range []Op{
		Copy{Bucket: ref, Key: "to", Source: object.Copy{From: ref, FromKey: "k", FromIf: object.Condition{UnmodifiedSince: at}}},
		Delete{Bucket: ref, Key: "k", If: object.Condition{ModifiedAt: at}},
		Delete{Bucket: ref, Key: "to"},
		DeleteBucket{ref},
	} {
		began := uint64(1) // before the source's last write, and the deletes
		if _, deletes := op.(Delete); deletes {
			began = 3
		}
		if err := perform(began, op); err != nil {
			t.Errorf("%T: %v", op, err)
		}
	}
}

type emptyKV struct{ KV }

func (emptyKV) Get(_ context.Context, keys ...string) ([][]byte, int64, error) {
	return make([][]byte, len(keys)), 1, nil
}

func (emptyKV) Scan(context.Context, Query) ([]Pair, bool, error) { return nil, false, nil }
