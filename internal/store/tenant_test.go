package store_test

import (
	"context"
	"testing"

	"mayfly/internal/base/fair"
	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
	"mayfly/internal/stripe"
)

func TestNewContentNamesItsWriterAsItsTenant(t *testing.T) {
	run(t, func(f fixture) {
		as := func(name string) context.Context { return fair.WithUser(f.t.Context(), fair.User{Name: name}) }
		put, err := f.Put(as("aligner"), f.b, "key", object.Attributes{}, object.Condition{}, storetest.Body(make([]byte, 100_000)))
		f.want(err, nil)
		id, err := f.CreateUpload(as("caller"), f.b, object.Upload{Key: "key"})
		f.want(err, nil)
		upload, _ := object.UploadContent(id)
		if put.Content.Tenant() != stripe.TenantOf("aligner") || upload.Tenant() != stripe.TenantOf("caller") {
			f.t.Errorf("the PUT's tenant is %x, and the upload's %x", put.Content.Tenant(), upload.Tenant())
		}
	})
}
