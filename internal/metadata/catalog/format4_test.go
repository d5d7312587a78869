package catalog

import (
	"reflect"
	"testing"
	"time"

	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

func TestForecastsHaveFormatFour(t *testing.T) {
	forecast := &Forecast{Entry: 300, Refusal: object.ErrNoSuchKey, Copy: 1 << 63}
	op := Delete{Bucket: object.BucketRef{Name: "b", Incarnation: 7}, Key: "k"}
	e := Entry{Number: 301, Commands: []Command{
		{Forecast: forecast, Op: op},
		{Forecast: forecast, Fence: &Fence{Began: 7, Wanted: 300, Origin: &Origin{Call: 1}}, Op: op},
	}}
	compareWithStored(t, "testdata/entry-v4.hex", e)
	if first := e.Seal()[0]; first != 4 {
		t.Errorf("the entry has format %d", first)
	}
}

func TestAVersionOfFormatFourIsReadWithoutTheTimeAtItsEnd(t *testing.T) {
	want := object.Version{Size: 3, Modified: time.UnixMilli(1_800_000_000_000).UTC(), Inline: []byte("old")}
	record := append(encode(want, codeVersion), encode(want.Modified.Add(time.Minute), (*coder).time)[1:]...)
	record[0] = 4
	for _, code := range []func(*coder, *object.Version){codeVersion, skimVersion} {
		if got, err := decode(record, code); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, %v", got, err)
		}
	}
}

func TestAnEntryThatNamesATaggedBlobHasFormatFour(t *testing.T) {
	blob := stripe.Blob{Size: 5000, Shape: stripe.Shape{Data: 10, Rows: 64, Key: 7}}
	version, part := object.Version{Blobs: []stripe.Blob{blob}}, PutPart{Part: object.Part{Blob: blob}}
	for _, op := range []Op{Put{Version: version}, Complete{Version: version}, part, AnnouncePart(part)} {
		e := Entry{Commands: []Command{{Op: op}}}
		if first := e.Seal()[0]; first != 4 {
			t.Errorf("an entry with %T has format %d", op, first)
		}
	}
}
