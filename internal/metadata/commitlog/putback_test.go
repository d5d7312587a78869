package commitlog_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/base/knownissue"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/metadata/commitlog/upkeep"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/internal/object"
	"mayfly/internal/store"
	"mayfly/internal/store/storetest"
	"mayfly/internal/stripe"
)

// replaceable is the KV of whichever members a gateway reaches.
type replaceable struct{ catalog.KV }

func TestAGatewayNeverServesAnEarlierStateThanItHasSeen(t *testing.T) {
	for name, see := range map[string]func(*storetest.Rig, *catalog.Catalog) error{
		"in a read": func(r *storetest.Rig, gateway *catalog.Catalog) error {
			_, err := r.CommitLog.Commit(context.Background(), catalog.Collected{})
			_, readErr := gateway.Snapshot(context.Background())
			return errors.Join(err, readErr)
		},
		"only in the answer to its commit": func(r *storetest.Rig, gateway *catalog.Catalog) error {
			host := commitlog.NewHost(commitlog.HostConfig{Bucket: r.Backing, Others: alone})
			host.Admit(0)
			ctx, stop := context.WithCancel(context.Background())
			defer stop()
			go host.Lead(ctx, catalog.New(r.KV))
			_, err := commitlog.New(commitlog.Config{Catalog: gateway, Bucket: r.Backing, Members: host}).Commit(ctx, catalog.Collected{})
			return err
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := storetest.New(t)
			grow(t, r, 5)
			earlier := without(t, r)
			members := &replaceable{r.KV}
			gateway := catalog.New(members)
			must(t, see(r, gateway))

			rebuildFrom := func(bucket *backingtest.Fake) *catalog.Catalog {
				members.KV = memkv.New()
				c := catalog.New(members.KV)
				must(t, rebuild.Recover(t.Context(), quiet, c, bucket, 1))
				return c
			}
			log := storetest.StartLog(t, rebuildFrom(earlier), earlier)
			for range 5 { // other gateways write, and pass the number that this one has seen
				_, err := log.Commit(t.Context(), catalog.Collected{})
				must(t, err)
			}
			for _, when := range []string{"after the rebuild", "after the next"} {
				if _, err := gateway.Bucket(t.Context(), "b"); !errors.Is(err, object.ErrUnavailable) {
					t.Errorf("with an entry seen %s, %s a read gives %v", name, when, err)
				}
				rebuildFrom(earlier)
			}
		})
	}
}

func TestTheUpkeepLeavesABucketAloneThatWasPutBackUnderIt(t *testing.T) {
	for _, inline := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r, ctx := storetest.New(t), t.Context()
			grow(t, r, 5)
			b, err := r.Bucket(ctx, "b")
			must(t, err)
			putBack, earlier := r.Backing.Snapshot(), r.Backing.Keys()
			size := 2 * object.MaxInline
			if inline {
				size = 1
			}
			_, err = r.Put(ctx, b.BucketRef, "later", object.Attributes{}, object.Condition{}, storetest.Body(make([]byte, size)))
			must(t, err)
			time.Sleep(time.Minute)
			putBack()
			time.Sleep(time.Minute)

			_, err = r.Bucket(ctx, "b")
			if inline { // nothing that was acknowledged is gone, so this is a loss to repair
				must(t, err)
				same(t, r.Catalog, rebuilt(t, without(t, r)))
			} else if !errors.Is(err, object.ErrUnavailable) || !slices.Equal(r.Backing.Keys(), earlier) {
				t.Errorf("a read gives %v, and the bucket holds %v", err, r.Backing.Keys())
			}
		})
	}
}

func TestNoCheckpointThatIsDueGoesToABucketThatWasPutBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, ctx := storetest.New(t), t.Context()
		grow(t, r, 5)
		b, err := r.Bucket(ctx, "b")
		must(t, err)
		putBack, earlier := r.Backing.Snapshot(), under(r, "checkpoints/")
		r.Backing.SetHook(func(c backingtest.Call) backingtest.Fault {
			if strings.HasPrefix(c.Key, "checkpoint-parts/") {
				return backingtest.Fail
			}
			return backingtest.None
		})
		_, err = r.Put(ctx, b.BucketRef, "later", object.Attributes{}, object.Condition{}, storetest.Body(make([]byte, 2*object.MaxInline)))
		must(t, err)
		grow(t, r, 20_000) // so many make one due
		putBack()
		r.Backing.SetHook(nil)
		time.Sleep(time.Minute)

		if now := under(r, "checkpoints/"); !slices.Equal(now, earlier) {
			t.Errorf("the checkpoints were %v, and are %v", earlier, now)
		}
	})
}

func TestACheckpointIsGivenUpIfTheBucketIsPutBackWhileItIsWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, ctx := storetest.New(t), t.Context()
		grow(t, r, 5)
		b, err := r.Bucket(ctx, "b")
		must(t, err)
		putBack, earlier := sync.OnceFunc(r.Backing.Snapshot()), r.Backing.Keys()
		r.Backing.SetHook(func(c backingtest.Call) backingtest.Fault {
			if c.Op == "put" && strings.HasPrefix(c.Key, "checkpoint-parts/") {
				putBack()
			}
			return backingtest.None
		})
		_, err = r.Put(ctx, b.BucketRef, "later", object.Attributes{}, object.Condition{}, storetest.Body(make([]byte, 2*object.MaxInline)))
		must(t, err)
		grow(t, r, 20_000) // so many make one due

		if now := r.Backing.Keys(); !slices.Equal(now, earlier) {
			t.Errorf("the bucket was put back to %v, and holds %v", earlier, now)
		}
	})
}

func TestABucketThatWasPutBackIsKnownByTheBytesOfAPartToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, ctx := storetest.New(t), t.Context()
		grow(t, r, 5)
		b, err := r.Bucket(ctx, "b")
		must(t, err)
		putBack := r.Backing.Snapshot()
		id, err := r.CreateUpload(ctx, b.BucketRef, object.Upload{Key: "later"})
		must(t, err)
		_, err = r.PutPart(ctx, b.BucketRef, "later", id, 1, storetest.Body(make([]byte, 2*object.MaxInline)))
		must(t, err)
		time.Sleep(time.Minute)
		putBack()
		time.Sleep(time.Minute)

		if _, err := r.Upload(ctx, b.BucketRef, "later", id); !errors.Is(err, object.ErrUnavailable) {
			t.Errorf("a read of the upload gives %v", err)
		}
	})
}

var alone = commitlog.RemoteOthers{LeaderAddress: func() (string, bool) { return "", false }}

// The snapshot was taken in the middle of an upload.
func TestABucketThatWasPutBackIsKnownByAnySegmentOfABlob(t *testing.T) {
	for _, inPart := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r, ctx := storetest.New(t), t.Context()
			grow(t, r, 5)
			b, err := r.Bucket(ctx, "b")
			must(t, err)
			id, err := r.CreateUpload(ctx, b.BucketRef, object.Upload{Key: "later"})
			must(t, err)
			content, _ := object.UploadContent(id)
			blob := storetest.Tier{}.NewBlob(content, 30<<20)
			keys := blob.SegmentKeys()
			for _, key := range keys[:len(keys)-1] {
				must(t, r.Backing.Put(ctx, key, backing.AnyEncryption, []byte("x")))
			}
			putBack := r.Backing.Snapshot()
			must(t, r.Backing.Put(ctx, keys[len(keys)-1], backing.AnyEncryption, []byte("x")))
			head, err := r.Catalog.Head(ctx)
			must(t, err)
			var op catalog.Op = catalog.Put{Bucket: b.BucketRef, Began: head.Number, Version: object.Version{Key: "later", Size: blob.Size, Content: content, Blobs: []stripe.Blob{blob}}}
			if inPart {
				op = catalog.PutPart{Bucket: b.BucketRef, Key: "later", ID: id, Began: head.Number, Part: object.Part{Number: 1, Size: blob.Size, Blob: blob}}
			}
			_, err = r.CommitLog.Commit(ctx, op)
			must(t, err)
			putBack()

			if err := r.Upkeep.CheckNotPutBack(ctx); !errors.Is(err, object.ErrUnavailable) {
				t.Errorf("in a part: %v; the check gives %v", inPart, err)
			}
		})
	}
}

func TestACrowdOfCopiesSendsTheBucketFewRequests(t *testing.T) {
	const crowd, allowedListings = 100, 128
	for _, size := range []int64{1 << 30, 10 << 30} { // which take HEADs, and listings
		for _, contents := range []int{1, crowd} {
			synctest.Test(t, func(t *testing.T) {
				w := newWitnessing(t)
				time.Sleep(time.Second)
				var underWay, all atomic.Int64 // in HEADs
				var tooMany atomic.Bool
				w.bucket.SetHook(func(c backingtest.Call) backingtest.Fault {
					weight := map[string]int64{"head": 1, "list": backing.ListingWeight}[c.Op]
					all.Add(weight)
					defer underWay.Add(-weight)
					if underWay.Add(weight) > allowedListings*backing.ListingWeight {
						tooMany.Store(true)
					}
					time.Sleep(100 * time.Millisecond)
					return backingtest.None
				})
				var copies sync.WaitGroup
				for i := range crowd {
					blob := storetest.Tier{}.NewBlob(stripe.ContentID{byte(i % contents)}, size)
					blob.Attempt = 1
					copies.Go(func() {
						gone, err := w.Lacking(t.Context(), []stripe.Blob{blob})
						if len(gone) != 1 && (contents == 1 || !errors.Is(err, object.ErrBusy)) {
							t.Errorf("of %d contents: %v, %v", contents, gone, err)
						}
					})
				}
				copies.Wait()
				if tooMany.Load() || contents == 1 && all.Load() > 256*backing.ListingWeight {
					t.Errorf("%d contents take as much as %d HEADs; too many at once: %v", contents, all.Load(), tooMany.Load())
				}
			})
		}
	}
}

func TestACommitThatIsUnderWayDoesNotEnterTheLogOfAnEarlierState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := storetest.New(t)
		grow(t, r, 5)
		earlier := without(t, r)
		grow(t, r, 5)
		c := rebuilt(t, earlier)
		before, err := c.Head(t.Context())
		must(t, err)
		host := commitlog.NewHost(commitlog.HostConfig{Bucket: earlier, Others: alone})
		host.Admit(0)
		go host.Lead(t.Context(), c)

		// The gateway has last read the later catalog, and its commit reaches the restored one.
		_, refusal := commitlog.New(commitlog.Config{Catalog: r.Catalog, Bucket: earlier, Members: host}).Commit(t.Context(), catalog.Collected{})
		after, err := c.Head(t.Context())
		must(t, err)
		if refusal == nil || after != before {
			t.Errorf("the commit gives %v, and the log has gone from entry %d to %d", refusal, before.Number, after.Number)
		}
	})
}

// Another look leaves this one a quarter of the lane, so it needs eight rounds.
func TestALookForSegmentsAtSlowListingsEndsInTimeAndALaterTryHasItsResult(t *testing.T) {
	for _, pause := range []time.Duration{0, 10 * time.Second} {
		besideALargeLook(t, 100<<30, 3800*time.Millisecond, func(look func(byte, int64) error) {
			for try := 1; try <= 3; try++ {
				began := time.Now()
				err := look(1, 100<<30)
				if err == nil && try > 1 {
					return
				}
				if took := time.Since(began); took > 20*time.Second || !errors.Is(err, object.ErrBusy) {
					t.Errorf("try %d, after %v: %v", try, took, err)
				}
				time.Sleep(pause)
			}
			t.Errorf("with pauses of %v, no try succeeds", pause)
		})
	}
}

// switching is members that are replaced just as the first commit is sent to them.
type switching struct{ now func() *commitlog.Host }

func (m switching) Submit(ctx context.Context, offer commitlog.Offer) (catalog.Outcome, error) {
	return m.now().Submit(ctx, offer)
}

func TestTheFirstWriteAfterASnapshotEntersARebuiltCatalogOnlyWithItsBytes(t *testing.T) {
	for restored, want := range map[bool]error{false: nil, true: object.ErrUnavailable} {
		synctest.Test(t, func(t *testing.T) {
			r, ctx := storetest.New(t), t.Context()
			grow(t, r, 5)
			b, err := r.Bucket(ctx, "b")
			must(t, err)
			gateway, s := rebuiltAtItsCommit(t, r, restored)

			_, refusal := s.Put(ctx, b.BucketRef, "first", object.Attributes{}, object.Condition{}, storetest.Body(make([]byte, 2*object.MaxInline)))
			found, err := gateway.Lookup(ctx, b.BucketRef, "first")
			must(t, err)
			if exists := found.Version != nil; !errors.Is(refusal, want) || exists == restored {
				t.Errorf("restored %v: the PUT gives %v, and its key exists: %v", restored, refusal, exists)
			}
		})
	}
}

// rebuiltAtItsCommit returns a gateway on a copy of the rig's bucket, which may be put back for the rebuild.
func rebuiltAtItsCommit(t *testing.T, r *storetest.Rig, restored bool) (*catalog.Catalog, storetest.Gateway) {
	ctx := t.Context()
	bucket := without(t, r)
	putBack := bucket.Snapshot()
	members := &replaceable{r.KV}
	gateway := catalog.New(members)
	rebuild := sync.OnceValue(func() *commitlog.Host {
		time.Sleep(time.Millisecond) // a staged write stores its segments meanwhile
		if restored {
			putBack()
		}
		members.KV = memkv.New()
		c := catalog.New(members.KV)
		must(t, rebuild.Recover(ctx, quiet, c, bucket, 1))
		host := commitlog.NewHost(commitlog.HostConfig{Bucket: bucket, Others: alone})
		host.Admit(0)
		go host.Lead(ctx, c)
		return host
	})
	log := commitlog.New(commitlog.Config{Catalog: gateway, Bucket: bucket, Members: switching{rebuild}, Witnesses: storetest.OneMember()})
	return gateway, storetest.NewGateway(store.Config{Catalog: gateway, CommitLog: log, Tier: storetest.Tier{Bucket: bucket}})
}

func TestAPartThatSpansARebuildIsAcknowledgedOnlyWithItsBytes(t *testing.T) {
	for name, source := range map[string]uint64{"uploaded": 0, "copied from its own key": 1} {
		for restored, want := range map[bool]error{false: nil, true: object.ErrUnavailable} {
			synctest.Test(t, func(t *testing.T) {
				r := storetest.New(t)
				grow(t, r, 5)
				b, err := r.Bucket(t.Context(), "b")
				must(t, err)
				id, err := r.CreateUpload(t.Context(), b.BucketRef, object.Upload{Key: "k"})
				must(t, err)
				_, s := rebuiltAtItsCommit(t, r, restored)
				body := storetest.Body(make([]byte, 2*object.MaxInline))
				body.SourceStamp = source
				if _, err := s.PutPart(t.Context(), b.BucketRef, "k", id, 1, body); !errors.Is(err, want) {
					t.Errorf("%s, restored %v: the part gives %v", name, restored, err)
				}
			})
		}
	}
}

func witnessingSlowly(t *testing.T, delay time.Duration) witnessing {
	w := newWitnessing(t)
	time.Sleep(time.Second)
	w.bucket.SetHook(func(backingtest.Call) backingtest.Fault {
		time.Sleep(delay)
		return backingtest.None
	})
	return w
}

// lookAtSlowListings looks for a content that has segments in every folder.
func lookAtSlowListings(t *testing.T, delay time.Duration) (err error) {
	synctest.Test(t, func(t *testing.T) {
		w := witnessingSlowly(t, delay)
		_, err = w.Lacking(t.Context(), []stripe.Blob{storetest.Tier{}.NewBlob(stripe.ContentID{1}, 100<<30)})
		time.Sleep(time.Minute) // for the hedges under way
	})
	return err
}

func TestALargeUploadIsFoundAtSlowListings(t *testing.T) {
	must(t, lookAtSlowListings(t, 1500*time.Millisecond))
	must(t, lookAtSlowListings(t, 3*time.Second))
}

func TestALargeUploadIsFoundAtVerySlowListings(t *testing.T) {
	must(t, lookAtSlowListings(t, 4200*time.Millisecond))
}

// besideALargeLook calls test while listings are slow, and another look holds as many as one may.
func besideALargeLook(t *testing.T, size int64, delay time.Duration, test func(look func(content byte, size int64) error)) {
	synctest.Test(t, func(t *testing.T) {
		w := witnessingSlowly(t, delay)
		look := func(content byte, size int64) error {
			blob := storetest.Tier{}.NewBlob(stripe.ContentID{content}, size)
			blob.Attempt = 1
			_, err := w.Lacking(t.Context(), []stripe.Blob{blob})
			return err
		}
		go look(0, size)
		synctest.Wait()
		test(look)
		time.Sleep(2 * time.Minute) // for the looks and hedges under way
	})
}

func TestLargeLooksForSegmentsDoNotKeepASmallOneOut(t *testing.T) {
	var err error
	besideALargeLook(t, 100<<30, 2*time.Second, func(look func(byte, int64) error) {
		go look(1, 100<<30)
		synctest.Wait()
		err = look(2, 1<<20)
	})
	must(t, err)
}

func TestTheLookForAHugeUploadEndsWithinThirtySeconds(t *testing.T) {
	var failure error
	besideALargeLook(t, 100<<30, 3900*time.Millisecond, func(look func(byte, int64) error) {
		began := time.Now()
		err := look(1, 1536<<30)
		if took := time.Since(began); took > 30*time.Second {
			failure = fmt.Errorf("it gives %v after %v", err, took)
		}
	})
	must(t, failure)
}

// afterManyWrites returns a catalog with so many recent objects, their segments, and a bucket that has lost an entry with its copy.
func afterManyWrites(t *testing.T, objects int) (*catalog.Catalog, []string, *backingtest.Fake) {
	r, ctx := storetest.New(t), t.Context()
	grow(t, r, 5)
	lost := slices.Max(under(r, "log/"))
	b, err := r.Bucket(ctx, "b")
	must(t, err)
	var ops []catalog.Op
	var segments []string
	for i := range objects {
		blob := storetest.Tier{}.NewBlob(stripe.NewContentID(), 5000)
		v := object.Version{Key: fmt.Sprint(i), Size: blob.Size, Content: blob.Content, Blobs: []stripe.Blob{blob}}
		ops = append(ops, catalog.Put{Bucket: b.BucketRef, Version: v})
		segments = append(segments, blob.SegmentKeys()...)
		storetest.StoreZeros(r.Backing, blob)
	}
	for batch := range slices.Chunk(ops, 500) {
		_, err := r.CommitLog.CommitAll(ctx, batch)
		must(t, err)
	}
	return r.Catalog, segments, without(t, r, lost)
}

// timeToCheck is how long writes wait, once an entry is lost with its copy, for the look at so many recent objects.
func timeToCheck(t *testing.T, objects int) time.Duration {
	return timeToCheckIn(t, objects, func(b backing.Bucket) backing.Bucket { return b })
}

func timeToCheckIn(t *testing.T, objects int, wrap func(backing.Bucket) backing.Bucket) (took time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		index, _, bucket := afterManyWrites(t, objects)
		bucket.SetHook(func(backingtest.Call) backingtest.Fault {
			time.Sleep(50 * time.Millisecond)
			return backingtest.None
		})
		began := time.Now()
		must(t, upkeep.New(upkeep.Config{Catalog: index, Bucket: wrap(bucket)}).CheckNotPutBack(t.Context()))
		took = time.Since(began)
	})
	return took
}

func TestALostEntryIsSoonToldFromABucketThatWasPutBack(t *testing.T) {
	if took := timeToCheck(t, 1500); took > 10*time.Second {
		t.Errorf("it takes %v", took)
	}
}

func TestALostEntryIsSoonToldFromABucketThatWasPutBackAfterManyWrites(t *testing.T) {
	if took := timeToCheck(t, 15_000); took > 10*time.Second {
		t.Errorf("it takes %v", took)
	}
}

// crowded stands for a bucket with so many older segments that a page of a folder has only a few recent ones.
type crowded struct {
	backing.Bucket
	recentInAPage int
}

func (c crowded) List(ctx context.Context, prefix, after string) (backing.Page, error) {
	page, err := c.Bucket.List(ctx, prefix, after)
	if len(prefix) == len("00/") && len(page.Entries) > c.recentInAPage {
		return backing.Page{Entries: page.Entries[:c.recentInAPage], More: true}, err
	}
	return page, err
}

func TestOneLostSegmentAmongManyShowsABucketThatWasPutBack(t *testing.T) {
	for _, recentInAPage := range []int{3, 9, 1000} {
		synctest.Test(t, func(t *testing.T) {
			index, segments, bucket := afterManyWrites(t, 4000)
			log := upkeep.New(upkeep.Config{Catalog: index, Bucket: crowded{bucket, recentInAPage}})
			must(t, log.CheckNotPutBack(t.Context()))
			must(t, bucket.Delete(t.Context(), segments[0]))
			if err := log.CheckNotPutBack(t.Context()); !errors.Is(err, object.ErrUnavailable) {
				t.Errorf("with %d in a page, the check gives %v", recentInAPage, err)
			}
		})
	}
}

func TestALostEntryIsSoonToldFromABucketThatWasPutBackInALargeStore(t *testing.T) {
	if took := timeToCheckIn(t, 15_000, func(b backing.Bucket) backing.Bucket { return crowded{b, 3} }); took > 10*time.Second {
		t.Errorf("it takes %v", took)
	}
}

func TestTheWaitAfterALostEntryDoesNotGrowWithTheRecentWrites(t *testing.T) {
	var failure error
	inALargeStore := func(b backing.Bucket) backing.Bucket { return crowded{b, 3} }
	if few, many := timeToCheckIn(t, 500, inALargeStore), timeToCheckIn(t, 15_000, inALargeStore); many > 2*few {
		failure = fmt.Errorf("writes are refused for %v after 500, and for %v after 15,000", few, many)
	}
	knownissue.Expect(t, "bugs/lost-entry-refuses-writes-for-a-scan.md", failure)
}

func TestMediumLooksForSegmentsDoNotKeepASmallOneOut(t *testing.T) {
	var err error
	medium := 32 * storetest.Tier{}.NewBlob(stripe.ContentID{}, 1<<30).Shape.StripeSize()
	besideALargeLook(t, medium, 2500*time.Millisecond, func(look func(byte, int64) error) {
		for content := range byte(7) {
			go look(1+content, medium)
		}
		synctest.Wait()
		err = look(8, 1)
	})
	must(t, err)
}

func TestABucketThatWasPutBackIsKnownByTheBytesOfALoanToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, ctx := storetest.New(t), t.Context()
		grow(t, r, 5)
		b, err := r.Bucket(ctx, "b")
		must(t, err)
		putBack := r.Backing.Snapshot()
		source, err := r.Put(ctx, b.BucketRef, "source", object.Attributes{}, object.Condition{}, storetest.Body(make([]byte, 2*object.MaxInline)))
		must(t, err)
		id, err := r.CreateUpload(ctx, b.BucketRef, object.Upload{Key: "later"})
		must(t, err)
		_, err = r.Borrow(ctx, b.BucketRef, "later", id, "source", object.Part{Number: 1, Size: source.Size})
		must(t, err)
		must(t, r.Delete(ctx, b.BucketRef, "source", object.Condition{}))
		putBack()

		if err := r.Upkeep.CheckNotPutBack(ctx); !errors.Is(err, object.ErrUnavailable) {
			t.Errorf("the check gives %v", err)
		}
	})
}
