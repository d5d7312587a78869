package store_test

import (
	"testing"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
)

func TestAFullCatalogLetsABucketsSettingsOnlyShrink(t *testing.T) {
	run(t, func(f fixture) {
		f.KV.SetQuota(1)
		time.Sleep(time.Second)
		for _, more := range []object.Settings{
			{Lifecycle: &[]object.Rule{{ExpireAfterDays: 1}}}, {Tags: &map[string]string{"a": "b"}}, {ACL: new("grants")},
		} {
			_, err := f.CommitLog.Commit(f.t.Context(), catalog.SetBucket{Bucket: f.b, Settings: more})
			f.want(err, object.ErrCatalogFull)
		}
		none := object.Settings{Lifecycle: new([]object.Rule), Tags: new(map[string]string), ACL: new("")}
		f.KV.SetQuota(1 << 20) // there is room, but the last measurement stands for a second
		_, err := f.CommitLog.Commit(f.t.Context(), catalog.SetBucket{Bucket: f.b, Settings: none})
		f.want(err, nil)
	})
}
