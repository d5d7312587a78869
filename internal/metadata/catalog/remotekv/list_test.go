package remotekv_test

import (
	"context"
	"fmt"
	"reflect"
	"testing"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/metadata/catalog/remotekv"
	"mayfly/internal/metadata/catalog/tables/tablestest"
	"mayfly/internal/object"
)

// counted is a member that counts its calls, and the bytes of its answers.
type counted struct {
	kv           catalog.KV
	calls, bytes int
}

func (c *counted) Records(ctx context.Context, request []byte) ([]byte, error) {
	reply, err := remotekv.Serve(ctx, c.kv, request)
	c.calls++
	c.bytes += len(reply)
	return reply, err
}

func (c *counted) RecordsAside(ctx context.Context, request []byte) ([]byte, error) {
	return c.Records(ctx, request)
}

func TestAListingIsOneCallThatCarriesNoBodies(t *testing.T) {
	ref := object.BucketRef{Name: "b"}
	filling := catalog.SwapHead(catalog.Head{}, catalog.Head{Epoch: 1, Ready: true})
	filling.Writes = append(filling.Writes, catalog.BucketRecord(object.Bucket{BucketRef: ref}))
	for i := range 300 {
		key := fmt.Sprintf("work/%02d%s%d", i/10, []string{"/", "/", "\xff", "--"}[i/10%4], i%10)
		v := object.Version{Key: key, Size: 4000, Inline: make([]byte, 4000), Stamp: uint64(i), Modified: time.Unix(int64(i), 0)}
		filling.Writes = append(filling.Writes, catalog.VersionRecord("b", v))
	}
	member, model := &counted{kv: tablestest.New(t, nil, 1)[0]}, memkv.New() // the model skips no groups
	must(t, member.kv.Write(t.Context(), filling))
	must(t, model.Write(t.Context(), filling))
	for _, delimiter := range []string{"", "/", "--", "\xff"} {
		for _, prefix := range []string{"", "work/", "work/1", "none"} {
			q := object.Query{Prefix: prefix, Delimiter: delimiter, Limit: 25, Summary: true}
			for more := true; more; {
				want, err := catalog.New(model).List(t.Context(), ref, q)
				must(t, err)
				*member = counted{kv: member.kv}
				got, err := catalog.New(remotekv.New(member)).List(t.Context(), ref, q)
				if err != nil || !reflect.DeepEqual(got, want) || len(got.Items) > 0 && got.Items[0].Size != 4000 {
					t.Fatalf("%+v gave %+v, %v", q, got, err)
				}
				if member.calls != 1 || member.bytes > 4000 {
					t.Errorf("%+v took %d calls and %d bytes", q, member.calls, member.bytes)
				}
				more = got.Truncated
				q.After = got.Next
			}
		}
	}
}
