package gc

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
)

// stalling is a client whose write never gets beyond its intent, as if its gateway had died.
type stalling struct {
	ctx    context.Context
	staged bool
}

func (s *stalling) Waiting(catalog.CommandID) error {
	s.staged = true
	return nil
}

func (s *stalling) Allowed() error {
	if s.staged {
		<-s.ctx.Done()
	}
	return s.ctx.Err()
}

type leading struct{ Upkeep }

func (leading) Leads() bool { return true }

func TestAStoreWhoseLogIsStuckShowsLifeInItsBucket(t *testing.T) {
	for _, trouble := range []string{"none", "an open intent", "members without the bucket"} {
		synctest.Test(t, func(t *testing.T) {
			ctx, r := t.Context(), &rig{Rig: storetest.New(t), t: t}
			r.must(r.CreateBucket(ctx, object.Bucket{BucketRef: object.BucketRef{Name: "b"}}))
			b, err := r.Bucket(ctx, "b")
			r.must(err)
			c := &Collector{cfg: Config{
				Catalog: r.Catalog, Upkeep: leading{}, MemberLacksBucket: func() bool { return trouble == "members without the bucket" },
			}}
			go c.watchForStandstill(ctx)
			go stayRegistered(ctx, r.Backing, c.cfg.Self, &fakeRoster{}, &c.standstill)
			if trouble == "an open intent" {
				write := r.NewWrite(&stalling{ctx: ctx}, catalog.Origin{}, time.Now())
				go write.Put(ctx, b.BucketRef, "k", object.Attributes{}, object.Condition{}, storetest.Body(make([]byte, 70_000)))
			}
			time.Sleep(time.Second)
			var renewals atomic.Int64
			r.Backing.SetHook(func(c backingtest.Call) backingtest.Fault {
				if strings.HasPrefix(c.Key, registerPrefix) {
					renewals.Add(1)
					return backingtest.None
				}
				return backingtest.Hang
			})
			for range 3 {
				time.Sleep(10 * time.Second)
				if count := renewals.Swap(0); (count == 0) != (trouble == "none") {
					t.Errorf("trouble: %s; renewals in 10 s: %d", trouble, count)
				}
			}
		})
	}
}
