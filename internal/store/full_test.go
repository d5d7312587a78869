package store_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"mayfly/internal/base/knownissue"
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

func TestABurstOfRulesDoesNotPassASmallQuota(t *testing.T) {
	run(t, func(f fixture) {
		const quota = 1 << 20
		f.KV.SetQuota(quota)
		time.Sleep(time.Second)
		rules := []object.Rule{{Prefix: strings.Repeat("-", quota/4)}}
		for i := range 5 { // on the fake clock, all within one measurement
			name := fmt.Sprint("burst-", i)
			_ = f.CreateBucket(f.t.Context(), object.Bucket{BucketRef: object.BucketRef{Name: name}, Lifecycle: rules})
		}
		var failure error
		if used, _, _ := f.KV.Usage(f.t.Context()); used >= quota {
			failure = fmt.Errorf("%d of %d bytes are in use", used, quota)
		}
		knownissue.Expect(f.t, "bug-burst-fills-a-small-catalog.md", failure)
	})
}
