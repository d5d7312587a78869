package commitlog_test

import (
	"fmt"
	"testing"
	"testing/synctest"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
)

func TestAViewHasEveryAcknowledgedWriteAndChangesNothing(t *testing.T) {
	t.Setenv("TMPDIR", "/absent") // as in the image
	synctest.Test(t, func(t *testing.T) {
		r := checkpointed(t)
		b, err := r.Bucket(t.Context(), "b")
		must(t, err)
		following, err := commitlog.OpenView(t.Context(), r.Backing)
		must(t, err)
		defer following.Close()
		for i := range 3 {
			key := fmt.Sprint("staged", i)
			want, err := r.Put(t.Context(), b.BucketRef, key, object.Attributes{}, object.Condition{}, storetest.Body(make([]byte, 2*object.MaxInline)))
			must(t, err)
			stopped := without(t, r) // before the log has settled the write
			stopped.SetHook(func(c backingtest.Call) backingtest.Fault {
				if c.Op != "get" && c.Op != "list" && c.Op != "head" {
					t.Errorf("the view has sent %+v", c)
				}
				return backingtest.None
			})
			fresh, err := commitlog.OpenView(t.Context(), stopped)
			must(t, err)
			must(t, following.Advance(t.Context()))
			for _, view := range []*commitlog.View{fresh, following} {
				found, err := view.Lookup(t.Context(), b.BucketRef, key)
				if err != nil || found.Version == nil || found.Version.Content != want.Content {
					t.Errorf("%s: %+v, %v", key, found.Version, err)
				}
				snapshot, err := view.Snapshot(t.Context())
				must(t, err)
				if keys := keysOf(t, snapshot, "b"); len(keys) != 20_011+i {
					t.Errorf("the view has %d keys", len(keys))
				}
			}
			must(t, fresh.Close())
		}
	})
}
