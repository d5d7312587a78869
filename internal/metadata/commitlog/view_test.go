package commitlog_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
	"mayfly/internal/stripe"
)

func TestAViewHasEveryAcknowledgedWriteAndChangesNothing(t *testing.T) {
	t.Setenv("TMPDIR", "/absent") // as in the image
	synctest.Test(t, func(t *testing.T) {
		r := checkpointed(t)
		b, err := r.Bucket(t.Context(), "b")
		must(t, err)
		following, err := rebuild.OpenView(t.Context(), r.Backing)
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
			fresh, err := rebuild.OpenView(t.Context(), stopped)
			must(t, err)
			must(t, following.Advance(t.Context()))
			for _, view := range []*rebuild.View{fresh, following} {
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

func TestAViewDoesNotTakeACollectedWriteForAFailedOne(t *testing.T) {
	storetest.InBothWays(t, func(t *testing.T, direct bool) {
		synctest.Test(t, func(t *testing.T) {
			r := storetest.NewIn(t, direct)
			must(t, r.CreateBucket(t.Context(), object.Bucket{BucketRef: object.BucketRef{Name: "b"}}))
			b, err := r.Bucket(t.Context(), "b")
			must(t, err)
			put := func(size int) object.Version {
				v, err := r.Put(t.Context(), b.BucketRef, "k", object.Attributes{}, object.Condition{}, storetest.Body(make([]byte, size)))
				must(t, err)
				return v
			}
			put(1)
			acknowledged := put(2 * object.MaxInline) // which is still an intent
			var later object.Version
			paused := &pausedAtHead{Bucket: without(t, r)} // the store stands still until the view looks for bytes
			paused.meanwhile = sync.OnceFunc(func() {
				later = put(3 * object.MaxInline)
				time.Sleep(time.Second)
				must(t, r.Backing.Delete(t.Context(), acknowledged.Blobs[0].SegmentKeys()...)) // as the collector would
				paused.Bucket = r.Backing
			})

			view, err := rebuild.OpenView(t.Context(), paused)
			must(t, err)
			defer view.Close()
			found, err := view.Lookup(t.Context(), b.BucketRef, "k")
			if err != nil || later.Size == 0 || found.Version.Size != later.Size {
				t.Errorf("the view has %+v (%v), and the store %d bytes", found.Version, err, later.Size)
			}
		})
	})
}

// pausedAtHead calls a function before it looks for a segment.
type pausedAtHead struct {
	backing.Bucket
	meanwhile func()
}

func (p *pausedAtHead) Head(ctx context.Context, key string, required object.Encryption) (int64, error) {
	if _, isSegment := stripe.ParseSegmentKey(key); isSegment {
		p.meanwhile()
	}
	return p.Bucket.Head(ctx, key, required)
}

func TestAViewOpensAlthoughTheLogGoesOnWhileItChecksTheEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := storetest.New(t)
		grow(t, r, 5)
		seen := without(t, r)
		for range 3 {
			grow(t, r, 5)
		}
		view, err := rebuild.OpenView(t.Context(), &overtaken{Bucket: r.Backing, earlier: seen})
		must(t, err)
		defer view.Close()
		snapshot, err := view.Snapshot(t.Context())
		must(t, err)
		if keys := keysOf(t, snapshot, "b"); len(keys) < 5 {
			t.Errorf("the view has %d keys", len(keys))
		}
	})
}

func TestAViewGoesOnFromWhereAnOutageStoppedIt(t *testing.T) {
	for outage, opens := range map[time.Duration]bool{20 * time.Second: true, time.Hour: false} {
		synctest.Test(t, func(t *testing.T) {
			r := storetest.New(t)
			for i := range 100 {
				must(t, r.CreateBucket(t.Context(), object.Bucket{BucketRef: object.BucketRef{Name: fmt.Sprint("b", i)}}))
			}
			bucket, began := without(t, r), time.Now()
			var firstEntryReads atomic.Int64
			bucket.SetHook(func(c backingtest.Call) backingtest.Fault {
				if c.Key == history.Numbered(history.LogPrefix, 1) {
					firstEntryReads.Add(1)
				}
				if strings.HasSuffix(c.Key, "00090") && time.Since(began) < outage {
					return backingtest.Hang
				}
				return backingtest.None
			})
			view, err := rebuild.OpenView(t.Context(), bucket)
			if (err == nil) != opens || firstEntryReads.Load() != 1 || time.Since(began) > 2*time.Minute {
				t.Fatalf("beside an outage of %v: %v after %v, and %d reads of the first entry", outage, err, time.Since(began), firstEntryReads.Load())
			}
			if opens {
				_, err := view.Bucket(t.Context(), "b99")
				must(t, errors.Join(err, view.Close()))
			}
		})
	}
}

// overtaken answers the first read of each key from an earlier state.
type overtaken struct {
	backing.Bucket
	earlier backing.Bucket
	read    sync.Map
}

func (o *overtaken) Get(ctx context.Context, key string) ([]byte, error) {
	if _, again := o.read.LoadOrStore(key, true); again {
		return o.Bucket.Get(ctx, key)
	}
	return o.earlier.Get(ctx, key)
}

func TestAViewOfAnIdleStoreHasNoLateEntryOfAnEarlierLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, r := t.Context(), storetest.New(t)
		must(t, r.CreateBucket(ctx, object.Bucket{BucketRef: object.BucketRef{Name: "b"}}))
		storetest.StartLog(t, r.Catalog, r.Backing) // the next leader
		time.Sleep(time.Second)
		head, err := r.Catalog.Head(ctx)
		late := catalog.Entry{Number: head.Number + 1, Previous: head.Hash, Clears: []catalog.Range{catalog.BucketRecords()}}
		must(t, errors.Join(err, r.Backing.Create(ctx, history.Numbered(history.CopyPrefix, late.Number), late.Seal())))

		view, err := rebuild.OpenView(ctx, r.Backing)
		must(t, err)
		defer view.Close()
		if _, err := view.Bucket(ctx, "b"); err != nil || view.Guess() != nil {
			t.Errorf("%v, after the guess %+v", err, view.Guess())
		}
	})
}

func TestAViewWaitsForALoneCopyOnlyIfSomeEntryFromThereOnCounts(t *testing.T) {
	for _, goesOn := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			ctx, r := t.Context(), storetest.New(t)
			must(t, r.CreateBucket(ctx, object.Bucket{BucketRef: object.BucketRef{Name: "b"}}))
			bucket := without(t, r)
			head, err := r.Catalog.Head(ctx)
			void := catalog.Entry{Number: head.Number + 1, Previous: catalog.Hash{1}}
			must(t, errors.Join(err, bucket.Create(ctx, history.Numbered(history.CopyPrefix, void.Number), void.Seal())))
			if goesOn {
				next := catalog.Entry{Number: head.Number + 2, Previous: head.Hash, Clears: []catalog.Range{catalog.BucketRecords()}}
				must(t, bucket.Create(ctx, history.Numbered(history.LogPrefix, next.Number), next.Seal()))
			}

			view, err := rebuild.OpenView(ctx, bucket)
			must(t, err)
			defer view.Close()
			if _, err := view.Bucket(ctx, "b"); (err != nil) != goesOn || (view.Guess() != nil) != goesOn {
				t.Errorf("the log goes on: %v; the view answers %v, after the guess %+v", goesOn, err, view.Guess())
			}
		})
	}
}

func TestAnIdleLeaderDecidesALateFirstEntryAfterARebuild(t *testing.T) {
	for _, prefix := range []string{history.LogPrefix, history.CopyPrefix} {
		synctest.Test(t, func(t *testing.T) { expectLateEntryDecided(t, storetest.New(t), prefix) })
	}
}

func TestAnIdleLeaderDecidesALateEntryThatItHadGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, r := t.Context(), storetest.New(t)
		must(t, r.CreateBucket(ctx, object.Bucket{BucketRef: object.BucketRef{Name: "b"}}))
		r.Backing.SetHook(func(c backingtest.Call) backingtest.Fault {
			if strings.HasPrefix(c.Key, "log") && c.Op != "get" && c.Op != "list" {
				return backingtest.Hang
			}
			return backingtest.None
		})
		if r.CreateBucket(ctx, object.Bucket{BucketRef: object.BucketRef{Name: "c"}}) == nil {
			t.Fatal("a write has succeeded without its entry")
		}
		time.Sleep(time.Minute)
		r.Backing.SetHook(nil)
		expectLateEntryDecided(t, r, history.LogPrefix)
	})
}

func TestAnIdleLeaderCallsNoSalvageOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, r := t.Context(), storetest.New(t)
		time.Sleep(time.Second)
		claim := catalog.Entry{Number: 1, Previous: catalog.Hash([]byte(history.Claimed))}
		must(t, r.Backing.Create(ctx, history.Numbered(history.LogPrefix, claim.Number), claim.Seal()))
		time.Sleep(5 * time.Second)
		if head, err := r.Catalog.Head(ctx); err != nil || head.Number != 0 {
			t.Errorf("the catalog has gone on to %d (%v)", head.Number, err)
		}
	})
}

// expectLateEntryDecided has one object of the next entry land in an idle store.
func expectLateEntryDecided(t *testing.T, r *storetest.Rig, prefix string) {
	ctx := t.Context()
	time.Sleep(15 * time.Second)
	head, err := r.Catalog.Head(ctx)
	late := catalog.Entry{Number: head.Number + 1, Previous: head.Hash}
	must(t, errors.Join(err, r.Backing.Create(ctx, history.Numbered(prefix, late.Number), late.Seal())))
	time.Sleep(5 * time.Second)
	if head, err := r.Catalog.Head(ctx); err != nil || head.Number < late.Number {
		t.Errorf("%s has entry %d, and the catalog stays at %d (%v)", prefix, late.Number, head.Number, err)
	}
}

func TestAViewOfAStoppedStoreHasAnUnmarkedEntryThatHasLostItsOriginal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, r := t.Context(), storetest.New(t)
		must(t, r.CreateBucket(ctx, object.Bucket{BucketRef: object.BucketRef{Name: "b"}}))
		stopped := without(t, r, "marks/")
		head, err := r.Catalog.Head(ctx)
		must(t, errors.Join(err, stopped.Delete(ctx, history.Numbered(history.LogPrefix, head.Number))))
		view, err := rebuild.OpenView(ctx, stopped)
		must(t, err)
		_, err = view.Bucket(ctx, "b")
		must(t, errors.Join(err, view.Close()))
	})
}

func TestAViewWhoseLogIsPastANewCheckpointMovesToItsTables(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, r := t.Context(), checkpointed(t)
		r.Backing.SetHook(func(c backingtest.Call) backingtest.Fault {
			if c.Op == "create" && strings.HasPrefix(c.Key, history.ManifestPrefix) {
				return backingtest.Fail
			}
			return backingtest.None
		})
		grow(t, r, 20_000)
		view, err := rebuild.OpenView(ctx, r.Backing)
		must(t, err)
		defer view.Close()
		before := view.Tables().Base()
		r.Backing.SetHook(nil)
		time.Sleep(time.Minute)
		if left := under(r, before.Folder); len(left) > 0 {
			t.Fatalf("no checkpoint has replaced %q", left)
		}
		must(t, view.Advance(ctx))
		if view.Tables().Base().Folder == before.Folder {
			t.Fatal("the view keeps to tables that are gone")
		}
		same(t, r.Catalog, view.Catalog)
	})
}
