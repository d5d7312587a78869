package store_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/internal/object"
	"mayfly/internal/store"
	"mayfly/internal/store/storetest"
	"mayfly/internal/stripe"
)

var quiet = slog.New(slog.DiscardHandler)

type fixture struct {
	*storetest.Rig
	t      *testing.T
	b      object.BucketRef
	direct bool
}

// run gives a test a store with one bucket, on a fake clock, once in each way.
func run(t *testing.T, test func(f fixture)) {
	storetest.InBothWays(t, func(t *testing.T, direct bool) {
		synctest.Test(t, func(t *testing.T) {
			f := fixture{Rig: storetest.NewIn(t, direct), t: t, direct: direct}
			f.b = f.makeBucket("data")
			test(f)
		})
	})
}

func (f fixture) want(got, want error) {
	f.t.Helper()
	if !errors.Is(got, want) {
		f.t.Fatalf("got error %v, want %v", got, want)
	}
}

func (f fixture) makeBucket(name string) object.BucketRef {
	f.want(f.CreateBucket(f.t.Context(), object.Bucket{BucketRef: object.BucketRef{Name: name}, Owner: "me"}), nil)
	b, err := f.Bucket(f.t.Context(), name)
	f.want(err, nil)
	return b.BucketRef
}

func (f fixture) put(key string, c object.Condition, body store.Body) (object.Version, error) {
	return f.Put(f.t.Context(), f.b, key, object.Attributes{}, c, body)
}

func (f fixture) write(key string, data []byte) object.Version {
	f.t.Helper()
	v, err := f.put(key, object.Condition{}, storetest.Body(data))
	f.want(err, nil)
	return v
}

func (f fixture) remove(key string) {
	f.want(f.Delete(f.t.Context(), f.b, key, object.Condition{}), nil)
}

func (f fixture) holds(key string, want []byte) {
	f.t.Helper()
	r, err := f.Get(f.t.Context(), f.b, key)
	f.want(err, nil)
	stream, err := r.Open(f.t.Context(), 0, r.Version.Size, store.Intent{})
	f.want(err, nil)
	defer stream.Close()
	if got, err := io.ReadAll(stream); err != nil || !bytes.Equal(got, want) {
		f.t.Fatalf("%s holds %d other bytes, want %d: %v", key, len(got), len(want), err)
	}
}

// released checks that exactly these blobs wait for collection, in this order.
func (f fixture) released(want ...stripe.Blob) {
	f.t.Helper()
	time.Sleep(time.Second) // of the test's own clock, for the last intent to be settled
	releases, err := f.Catalog.Released(f.t.Context(), 0, 100)
	f.want(err, nil)
	var got []stripe.Blob
	for _, r := range releases {
		got = append(got, r.Blobs...)
	}
	if !slices.Equal(got, want) {
		f.t.Fatalf("released %v, want %v", got, want)
	}
}

func large(fill byte) []byte { return bytes.Repeat([]byte{fill}, object.MaxInline+1) }

// during returns a body that calls meanwhile after its bytes are stored and before its commit.
func during(data []byte, meanwhile func()) store.Body {
	body := storetest.Body(data)
	finish := body.Finish
	body.Finish = func() (object.Digest, error) {
		time.Sleep(time.Millisecond) // of the test's own clock, since the segments are stored beside this call
		meanwhile()
		return finish()
	}
	return body
}

func TestAReaderSeesAllThatTheWriterWasTold(t *testing.T) {
	run(t, func(f fixture) {
		a := object.Attributes{
			Headers: map[string]string{"Content-Type": "text/plain"}, Metadata: map[string]string{"sample": "NA12878", "": ""},
			Tags: map[string]string{"stage": "align"}, ACL: "public-read",
		}
		for _, data := range [][]byte{nil, []byte("0\n"), large(1)} {
			wrote, err := f.Put(f.t.Context(), f.b, "k", a, object.Condition{}, storetest.Body(data))
			f.want(err, nil)
			read, err := f.Head(f.t.Context(), f.b, "k")
			f.want(err, nil)
			wrote.Stamp = read.Stamp // the catalog decides these three, and no answer to a write shows them
			wrote.Rival = read.Rival
			wrote.First = read.First
			if !reflect.DeepEqual(read, wrote) {
				f.t.Fatalf("read %+v, wrote %+v", read, wrote)
			}
			if inline := len(data) <= object.MaxInline; inline != (len(read.Blobs) == 0) {
				f.t.Fatalf("%d bytes took %d blobs", len(data), len(read.Blobs))
			}
			f.holds("k", data)
		}
	})
}

func TestABadBodyLeavesThePreviousVersion(t *testing.T) {
	run(t, func(f fixture) {
		f.write("k", large(1))
		wrongSum, bad := errors.New("wrong checksum"), storetest.Body(large(2))
		bad.Finish = func() (object.Digest, error) { return object.Digest{}, wrongSum }
		_, err := f.put("k", object.Condition{}, bad)
		f.want(err, wrongSum)
		short := storetest.Body([]byte("abc"))
		short.Size++
		_, err = f.put("k", object.Condition{}, short)
		f.want(err, io.ErrUnexpectedEOF)
		f.holds("k", large(1))
	})
}

func TestOneOfManyRacingCreatorsWins(t *testing.T) {
	run(t, func(f fixture) {
		var wins atomic.Int32
		var uploaded, writers sync.WaitGroup
		uploaded.Add(20)
		for i := range byte(20) {
			writers.Go(func() {
				body := during(large(i), func() { uploaded.Done(); uploaded.Wait() })
				if _, err := f.put("lock", object.Condition{NoneMatch: []string{object.Any}}, body); err == nil {
					wins.Add(1)
				} else if !errors.Is(err, object.ErrPreconditionFailed) {
					f.t.Error(err)
				}
			})
		}
		writers.Wait()
		losers, err := f.Catalog.Released(f.t.Context(), 0, 100)
		if wins.Load() != 1 || len(losers) != 19 {
			f.t.Fatalf("%d won and %d were released: %v", wins.Load(), len(losers), err)
		}
	})
}

func TestAWriteCannotLandInALaterBucketOfTheSameName(t *testing.T) {
	run(t, func(f fixture) {
		_, err := f.put("k", object.Condition{}, during(large(1), func() {
			f.want(f.DeleteBucket(f.t.Context(), f.b), nil)
			f.makeBucket(f.b.Name)
		}))
		f.want(err, object.ErrBucketReplaced)
		_, err = f.Head(f.t.Context(), f.b, "k")
		f.want(err, object.ErrBucketReplaced)
	})
}

func TestSharedBytesAreReleasedWithTheirLastKey(t *testing.T) {
	run(t, func(f fixture) {
		v := f.write("a", large(1))
		for _, step := range [][2]string{{"a", "b"}, {"b", "b"}, {"b", "c"}, {"c", "a"}} {
			copied, err := f.Copy(f.t.Context(), f.b, step[1], object.Condition{}, object.Copy{From: f.b, FromKey: step[0]})
			if err != nil || copied.ETag != v.ETag || copied.Size != v.Size {
				f.t.Fatalf("copy gave %+v: %v", copied, err)
			}
		}
		_, err := f.Copy(f.t.Context(), f.b, "d", object.Condition{}, object.Copy{From: f.b, FromKey: "a", FromIf: object.Condition{Match: []string{"other"}}})
		f.want(err, object.ErrPreconditionFailed)
		f.remove("a")
		f.write("b", nil)
		f.released()
		f.holds("c", large(1))
		f.remove("c")
		f.released(v.Blobs...)
	})
}

func TestAnExpiryLosesToAChangeOfTheObjectOrTheRules(t *testing.T) {
	run(t, func(f fixture) {
		ctx := f.t.Context()
		expiry := func() catalog.Delete {
			r, err := f.Get(ctx, f.b, "k")
			f.want(err, nil)
			defer r.Close()
			return catalog.Delete{Bucket: f.b, Key: "k", If: object.Condition{Stamp: r.Version.Stamp}, BucketStamp: r.Bucket.Stamp}
		}
		f.write("k", nil)
		for _, change := range []func(){
			func() { f.write("k", nil) },
			func() {
				f.want(f.SetObject(ctx, f.b, "k", object.Condition{}, object.Settings{Tags: new(map[string]string{"keep": "yes"})}), nil)
			},
			func() { f.want(f.SetBucket(ctx, f.b, object.Settings{Lifecycle: new([]object.Rule{})}), nil) },
		} {
			op := expiry()
			change()
			_, err := f.CommitLog.Commit(ctx, op)
			f.want(err, object.ErrPreconditionFailed)
		}
		_, err := f.CommitLog.Commit(ctx, expiry())
		f.want(err, nil)
	})
}

func TestACondemnedWriteCannotCommit(t *testing.T) {
	for _, forgotten := range []bool{false, true} {
		run(t, func(f fixture) {
			commit := func(op catalog.Op) {
				_, err := f.CommitLog.Commit(f.t.Context(), op)
				f.want(err, nil)
			}
			_, err := f.put("k", object.Condition{}, during(large(1), func() {
				var condemned []catalog.Attempt
				for _, key := range f.Backing.Keys() {
					if id, ok := stripe.ParseSegmentKey(key); ok {
						condemned = append(condemned, catalog.Attempt{Content: id.Content, Attempt: id.Attempt})
					}
				}
				commit(catalog.Condemn{Attempts: condemned})
				if forgotten {
					commit(catalog.Collected{})
					commit(catalog.Horizon{Number: 1 << 40, Tombstones: condemned})
					if left, _, _ := f.KV.Scan(f.t.Context(), catalog.Query{Range: catalog.Range{From: "x", To: "y"}, Limit: 1}); len(left) > 0 {
						f.t.Error("the tombstone outlived the horizon")
					}
				}
			}))
			f.want(err, object.ErrCondemned)
			f.write("k", large(2))
		})
	}
}

func TestRunningReadsAndWritesArePinned(t *testing.T) {
	run(t, func(f fixture) {
		inUse := func() []stripe.ContentID {
			contents, err := f.InUse(f.t.Context())
			f.want(err, nil)
			return contents
		}
		var writing []stripe.ContentID
		v, err := f.put("k", object.Condition{}, during(large(1), func() { writing = inUse() }))
		f.want(err, nil)
		r, err := f.Get(f.t.Context(), f.b, "k")
		f.want(err, nil)
		f.remove("k")
		if want := []stripe.ContentID{v.Content}; !slices.Equal(writing, want) || !slices.Equal(inUse(), want) {
			f.t.Fatalf("pinned %v while writing and %v while reading, want %v", writing, inUse(), want)
		}
		r.Close()
		r.Close()
		if left := inUse(); len(left) > 0 {
			f.t.Fatalf("still pinned: %v", left)
		}
	})
}

func TestAThousandDeletesAreJudgedOneByOne(t *testing.T) {
	run(t, func(f fixture) {
		var deletions []object.Deletion
		for i := range object.MaxPage {
			key := fmt.Sprintf("%01024d", i)
			f.write(key, large(1))
			deletions = append(deletions, object.Deletion{Key: key})
		}
		deletions[7].If.Match = []string{"other"}
		errs, err := f.DeleteMany(f.t.Context(), f.b, deletions)
		f.want(err, nil)
		f.want(errs[7], object.ErrPreconditionFailed)
		f.want(errors.Join(slices.Delete(errs, 7, 8)...), nil)
		page, err := f.List(f.t.Context(), f.b, object.Query{Limit: 10})
		if err != nil || len(page.Items) != 1 || page.Items[0].Key != deletions[7].Key {
			f.t.Fatalf("%d keys are left: %v", len(page.Items), err)
		}
		f.want(f.DeleteBucket(f.t.Context(), f.b), object.ErrBucketNotEmpty)
	})
}

func TestAFullCatalogRefusesWritesButNotReadsOrDeletes(t *testing.T) {
	run(t, func(f fixture) {
		const quota = 50 * object.MaxInline
		f.KV.SetQuota(quota)
		data := make([]byte, object.MaxInline)
		var err error
		written := 0
		for ; err == nil && written < 100; written++ {
			time.Sleep(time.Second)
			_, err = f.put(fmt.Sprint(written), object.Condition{}, storetest.Body(data))
		}
		f.want(err, object.ErrCatalogFull)
		if used, _, _ := f.KV.Usage(f.t.Context()); used >= quota {
			f.t.Fatalf("refused only at %d of %d bytes", used, quota)
		}
		_, err = f.Copy(f.t.Context(), f.b, "copy", object.Condition{}, object.Copy{From: f.b, FromKey: "0"})
		f.want(err, object.ErrCatalogFull)
		f.holds("0", data)
		for i := range 10 {
			f.remove(fmt.Sprint(i))
		}
		time.Sleep(time.Second)
		f.write("again", data)
	})
}

func TestWithTheBucketDownWritesAreRefusedWithinTenSeconds(t *testing.T) {
	for _, fault := range []backingtest.Fault{backingtest.Fail, backingtest.Hang, backingtest.Throttle} {
		run(t, func(f fixture) {
			f.write("k", []byte("old"))
			f.Backing.SetHook(func(backingtest.Call) backingtest.Fault { return fault })
			for range 3 {
				start := time.Now()
				f.want(f.Delete(f.t.Context(), f.b, "k", object.Condition{}), object.ErrUnavailable)
				if took := time.Since(start); took > 10*time.Second {
					f.t.Fatalf("refused after %v", took)
				}
				f.holds("k", []byte("old"))
			}
			time.Sleep(time.Minute)
			f.Backing.SetHook(nil)
			f.write("other", nil)
			f.holds("k", []byte("old"))
		})
	}
}

// slowReplies answers each read a second after it has looked.
type slowReplies struct{ catalog.KV }

func (kv slowReplies) Get(ctx context.Context, keys ...string) ([][]byte, int64, error) {
	defer time.Sleep(time.Second)
	return kv.KV.Get(ctx, keys...)
}

func TestAReadIsPinnedWhileItsLookupIsInFlight(t *testing.T) {
	run(t, func(f fixture) {
		v := f.write("k", large(1))
		slow := store.New(store.Config{Catalog: catalog.New(slowReplies{f.KV})})
		go slow.Get(f.t.Context(), f.b, "k")
		synctest.Wait()
		f.remove("k")
		if got, err := slow.InUse(f.t.Context()); !slices.Contains(got, v.Content) {
			f.t.Fatalf("in use: %v, %v", got, err)
		}
	})
}

// The log keeps milliseconds, which makes the zero time, and so no condition, of this one.
func TestARebuildJudgesACommandAsTheLiveCatalogDid(t *testing.T) {
	run(t, func(f fixture) {
		ctx := f.t.Context()
		f.write("k", large(1))
		verdict := f.Delete(ctx, f.b, "k", object.Condition{ModifiedAt: time.Time{}.Add(time.Microsecond)})
		rebuilt := catalog.New(memkv.New())
		f.want(rebuild.Recover(ctx, quiet, rebuilt, f.Backing, 2), nil)
		found, err := rebuilt.Lookup(ctx, f.b, "k")
		if f.want(err, nil); (found.Version == nil) != (verdict == nil) {
			f.t.Fatalf("the delete answered %v, and after a rebuild the key holds %v", verdict, found.Version)
		}
	})
}
