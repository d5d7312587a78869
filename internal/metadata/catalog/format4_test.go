package catalog

import (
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

func TestADelayHasFormatFour(t *testing.T) {
	until := time.UnixMilli(1_800_000_000_000).UTC()
	record := encode(object.Version{DelayedUntil: until}, codeVersion)
	if record[0] != 4 {
		t.Errorf("the record has format %d", record[0])
	}
	if _, err := decode(record, skimVersion); err != nil {
		t.Error(err)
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
