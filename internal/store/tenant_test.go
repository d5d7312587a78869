package store_test

import (
	"testing"

	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
	"mayfly/internal/stripe"
)

func TestNewContentNamesItsWriterAsItsTenant(t *testing.T) {
	run(t, func(f fixture) {
		body := storetest.Body(make([]byte, 100_000))
		body.User = "aligner"
		put, err := f.put("key", object.Condition{}, body)
		f.want(err, nil)
		id, err := f.CreateUpload(f.t.Context(), f.b, object.Upload{Key: "key", Initiator: "caller"})
		f.want(err, nil)
		upload, _ := object.UploadContent(id)
		if put.Content.Tenant() != stripe.TenantOf("aligner") || upload.Tenant() != stripe.TenantOf("caller") {
			f.t.Errorf("the PUT's tenant is %x, and the upload's %x", put.Content.Tenant(), upload.Tenant())
		}
	})
}
