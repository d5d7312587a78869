package catalog

import (
	"reflect"
	"testing"

	"mayfly/internal/object"
)

func TestDatedCommandsAndCopiedRangesHaveFormatSeven(t *testing.T) {
	ref := object.BucketRef{Name: "b", Incarnation: 7}
	fence := &Fence{Began: 7, Wanted: 300, Origin: &Origin{}}
	part := object.Part{Number: 2, SourceStamp: 9, Copied: object.CopiedRange{Key: 1 << 63, Version: 5, FromStart: true, MayCut: true}}
	commands := []Command{
		{Fence: fence, Op: PutPart{ref, "k", "id", part, 8}},
		{Fence: fence, Op: AnnouncePart{ref, "k", "id", part, 8}},
		{Fence: fence, DatedAfter: 300, NotesACL: true, Op: Copy{Bucket: ref, Key: "k"}},
	}
	compareWithStored(t, "testdata/entry-v7.hex", Entry{Number: 301, Commands: commands})
	for _, command := range commands {
		if first := (&Entry{Commands: []Command{command}}).Seal()[0]; first != 7 {
			t.Errorf("an entry with %T has format %d", command.Op, first)
		}
	}
	part.Unconfirmed = true
	if got, err := decode(encode(part, codePartRecord), codePartRecord); err != nil || !reflect.DeepEqual(got, part) {
		t.Errorf("the part's record gives %+v, %v", got, err)
	}
}
