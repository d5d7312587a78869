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
		v, err := f.Put(t.Context(), f.b, "key", attributes, object.Condition{}, storetest.Body(large(1)))
		f.want(err, nil)
		page, err := f.List(t.Context(), f.b, object.Query{Limit: 1, Summary: true})
		f.want(err, nil)
		got := page.Items[0]
		shown := got.Key == v.Key && got.Size == v.Size && got.Modified.Equal(v.Modified) && got.Digest == v.Digest
		if !shown || got.Blobs != nil || !reflect.ValueOf(got.Attributes).IsZero() {
			f.t.Errorf("%+v was listed as %+v", v, got)
		}
	})
}
