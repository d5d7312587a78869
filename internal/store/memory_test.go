package store_test

import (
	"reflect"
	"testing"

	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
)

func TestASummaryKeepsOnlyWhatAListingShows(t *testing.T) {
	run(t, func(f fixture) {
		attributes := object.Attributes{Metadata: map[string]string{"sample": "NA12878"}}
		v, err := f.Put(f.t.Context(), f.b, "key", attributes, object.Condition{}, storetest.Body(large(1)))
		f.want(err, nil)
		page, err := f.List(f.t.Context(), f.b, object.Query{Limit: 1, Summary: true})
		f.want(err, nil)
		got := page.Items[0]
		shown := got.Key == v.Key && got.Size == v.Size && got.Modified.Equal(v.Modified) && got.Digest == v.Digest
		if !shown || got.Blobs != nil || !reflect.ValueOf(got.Attributes).IsZero() {
			f.t.Errorf("%+v was listed as %+v", v, got)
		}
	})
}

func TestReadersOfAnObjectOfManyPartsShareItsRecord(t *testing.T) {
	run(t, func(f fixture) {
		u, data := f.upload(), fullPart(1)
		var parts []object.Part
		for number := 1; number <= 64; number++ {
			parts = append(parts, u.send(number, data))
		}
		v, err := u.complete(object.Condition{}, func() {}, parts...)
		f.want(err, nil)
		first, err := f.Get(f.t.Context(), f.b, v.Key)
		f.want(err, nil)
		defer first.Close()
		second, err := f.Get(f.t.Context(), f.b, v.Key)
		f.want(err, nil)
		defer second.Close()
		if &first.Version.Blobs[0] != &second.Version.Blobs[0] || &first.Version.Parts[0] != &second.Version.Parts[0] {
			f.t.Error("each reader keeps its own lists")
		}
	})
}
