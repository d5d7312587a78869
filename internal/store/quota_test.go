package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/store"
	"mayfly/internal/store/storetest"
)

const largeSize = int64(object.MaxInline + 1)

func (f fixture) limit(h catalog.Holder, q catalog.Quota) {
	f.t.Helper()
	f.want(f.SetQuota(f.t.Context(), catalog.SetQuota{Holder: h, Quota: q}), nil)
}

func (f fixture) limitBytes(bytes int64) {
	f.limit(catalog.Holder{Bucket: f.b.Name}, catalog.Quota{Bytes: &bytes})
}

func (f fixture) refuses(key string, data []byte, want error) {
	f.t.Helper()
	_, err := f.put(key, object.Condition{}, storetest.Body(data))
	f.want(err, want)
}

func (f fixture) accountsAddUp() {
	f.t.Helper()
	snapshot, err := f.Catalog.Snapshot(f.t.Context())
	f.want(err, nil)
	f.want(storetest.CheckAccounts(f.t.Context(), snapshot), nil)
}

func TestAQuotaRefusesOnlyWhatAdds(t *testing.T) {
	run(t, func(f fixture) {
		f.limitBytes(2 * largeSize)
		f.write("a", large(1))
		f.write("b", large(2))
		f.refuses("c", large(3), object.ErrBucketBytesQuota)
		f.refuses("c", []byte("1"), object.ErrBucketBytesQuota)
		f.refuses("a", append(large(3), 3), object.ErrBucketBytesQuota)
		_, err := f.Copy(f.t.Context(), f.b, "c", object.Condition{}, object.Copy{From: f.b, FromKey: "a"})
		f.want(err, object.ErrBucketBytesQuota)
		f.holds("a", large(1))

		f.limitBytes(0)
		f.write("a", large(4))
		f.write("a", []byte("smaller"))
		f.remove("b")
		f.refuses("b", []byte("1"), object.ErrBucketBytesQuota)
		f.accountsAddUp()

		f.limit(catalog.Holder{Bucket: f.b.Name}, catalog.Quota{})
		f.write("b", large(5))
		f.accountsAddUp()
	})
}

func TestAUsersQuotaCoversAllTheirBucketsAndNoOthers(t *testing.T) {
	run(t, func(f fixture) {
		second, foreign := f, f
		second.b = f.makeBucket("second")
		f.want(f.CreateBucket(f.t.Context(), object.Bucket{BucketRef: object.BucketRef{Name: "foreign"}, Owner: "you"}), nil)
		b, err := f.Bucket(f.t.Context(), "foreign")
		f.want(err, nil)
		foreign.b = b.BucketRef

		f.limit(catalog.Holder{User: "me"}, catalog.Quota{Objects: new(int64(2))})
		f.limit(catalog.Holder{User: "me"}, catalog.Quota{Bytes: new(int64(10))})
		u := f.upload()
		part := u.send(1, []byte("1"))
		f.write("a", nil)
		second.write("a", nil)
		f.refuses("b", nil, object.ErrUserObjectsQuota)
		second.refuses("a", large(1), object.ErrUserBytesQuota)
		foreign.write("a", large(1))

		_, err = f.CreateUpload(f.t.Context(), f.b, object.Upload{Key: "new"})
		f.want(err, object.ErrUserObjectsQuota)
		_, err = f.CreateUpload(f.t.Context(), f.b, object.Upload{Key: "a"})
		f.want(err, nil)
		u.completes(object.ErrUserObjectsQuota, part)
		second.remove("a")
		u.completes(nil, part)
		f.accountsAddUp()
	})
}

func TestPartsCountUntilTheirUploadEnds(t *testing.T) {
	run(t, func(f fixture) {
		ctx := f.t.Context()
		f.limitBytes(2 * object.MinPartSize)
		aborted, completed := f.upload(), f.upload()
		aborted.send(1, fullPart(1))
		completed.send(1, fullPart(2))
		first := completed.send(1, fullPart(3))
		_, err := f.PutPart(ctx, f.b, "k", completed.id, 2, storetest.Body([]byte("1")))
		f.want(err, object.ErrBucketBytesQuota)
		f.want(f.Abort(ctx, f.b, "k", aborted.id), nil)
		completed.completes(nil, first, completed.send(2, fullPart(4)))
		f.accountsAddUp()

		// A bucket's parts go with it, and its quota stays with its name.
		f.remove("k")
		f.upload().send(1, fullPart(5))
		f.want(f.DeleteBucket(ctx, f.b), nil)
		f.accountsAddUp()
		f.b = f.makeBucket(f.b.Name)
		f.write("k", append(fullPart(6), fullPart(6)...))
		f.refuses("more", []byte("1"), object.ErrBucketBytesQuota)
		f.want(f.SetQuota(ctx, catalog.SetQuota{Holder: catalog.Holder{Bucket: "misspelt"}}), object.ErrNoSuchBucket)
	})
}

func TestALargeBodyPastAQuotaIsNotRead(t *testing.T) {
	run(t, func(f fixture) {
		f.limitBytes(object.MinPartSize + largeSize)
		u := f.upload()
		f.write("a", fullPart(1))
		f.released()
		unread := store.Body{Size: object.MinPartSize, Reader: iotest.ErrReader(errors.New("the body was read"))}
		_, err := f.put("b", object.Condition{}, unread)
		f.want(err, object.ErrBucketBytesQuota)
		_, err = f.PutPart(f.t.Context(), f.b, "k", u.id, 1, unread)
		f.want(err, object.ErrBucketBytesQuota)

		f.write("a", fullPart(2))
		f.write("a", large(3))
		f.write("b", fullPart(4)) // before the log has counted the room that was just freed
	})
}

func TestRacingWritersFillAQuotaExactly(t *testing.T) {
	run(t, func(f fixture) {
		const writers, room = 40, 7
		f.limitBytes(room * largeSize)
		f.Backing.SetHook(func(c backingtest.Call) backingtest.Fault {
			if c.Op == "put" && isSegment(c.Key) {
				time.Sleep(time.Second) // so that all are staged before any is resolved
			}
			return backingtest.None
		})
		var stored atomic.Int32
		var racing sync.WaitGroup
		for i := range writers {
			racing.Go(func() {
				if _, err := f.put(fmt.Sprint(i), object.Condition{}, storetest.Body(large(1))); err == nil {
					stored.Add(1)
				} else if !errors.Is(err, object.ErrBucketBytesQuota) {
					f.t.Error(err)
				}
			})
		}
		racing.Wait()
		releases, err := f.Catalog.Released(f.t.Context(), 0, writers)
		if err != nil || stored.Load() != room || len(releases) != writers-room {
			f.t.Errorf("%d were stored, and the bytes of %d released: %v", stored.Load(), len(releases), err)
		}
		f.accountsAddUp()
		rebuilt, _ := f.rebuiltFrom(copyOf(f.t, f.Backing))
		rebuilt.accountsAddUp()
		accounts, err := rebuilt.Accounts(f.t.Context())
		if err != nil || accounts[0].Used.Objects != room || *accounts[0].Quota.Bytes != room*largeSize {
			f.t.Errorf("a rebuild gives %+v, %v", accounts, err)
		}
	})
}

func TestAStagedWriteThatFailsGivesItsRoomBack(t *testing.T) {
	run(t, func(f fixture) {
		f.limitBytes(largeSize)
		var meanwhile error
		f.Backing.SetHook(func(c backingtest.Call) backingtest.Fault {
			if c.Op != "put" || !isSegment(c.Key) {
				return backingtest.None
			}
			time.Sleep(time.Second)
			_, meanwhile = f.put("tiny", object.Condition{}, storetest.Body(bytes.Repeat([]byte{1}, 10)))
			return backingtest.Fail
		})
		f.refuses("failed", large(1), object.ErrUnavailable)
		f.want(meanwhile, object.ErrBucketBytesQuota)
		f.Backing.SetHook(nil)
		f.released()
		f.write("k", large(2))
		f.accountsAddUp()
	})
}
