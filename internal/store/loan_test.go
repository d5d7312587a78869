package store_test

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/base/knownissue"
	"mayfly/internal/base/sleep"
	"mayfly/internal/datapath/trace"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/store"
	"mayfly/internal/store/storetest"
	"mayfly/internal/stripe"
)

const lentSize = 4 * object.MaxInline

// lenders write, copy, rename, borrow and delete a few keys and uploads, all at once.
type lenders struct {
	*storetest.Rig
	t             *testing.T
	bucket        object.BucketRef
	whole, repaid atomic.Int64 // Completes
}

// play lets up to four clients take steps at once, and checks the store between rounds. In the end nothing may be left.
func (l *lenders) play(step func(*rand.Rand)) {
	ctx := l.t.Context()
	l.must(l.CreateBucket(ctx, object.Bucket{BucketRef: object.BucketRef{Name: "b"}}))
	b, err := l.Bucket(ctx, "b")
	l.must(err)
	l.bucket = b.BucketRef
	ever := map[stripe.Blob]bool{}
	for round := uint64(0); round < 150 && !l.t.Failed(); round++ {
		var clients sync.WaitGroup
		for client := range 1 + round%4 {
			r := rand.New(rand.NewPCG(round, client))
			clients.Go(func() {
				for range 3 {
					step(r)
					l.expectRightCounts()
				}
			})
		}
		clients.Wait()
		l.check(ever)
	}
	for key := range 3 {
		l.must(l.Delete(ctx, l.bucket, fmt.Sprint(key), object.Condition{}))
	}
	l.must(l.DeleteBucket(ctx, l.bucket)) // and its uploads
	if live := l.check(ever); live > 0 || l.whole.Load() < 3 || l.repaid.Load() < 3 {
		l.t.Errorf("%d blobs are left, after %d Completes that shared and %d that repaid", live, l.whole.Load(), l.repaid.Load())
	}
}

// expectRightCounts runs beside the other clients, and while intents are unsettled.
func (l *lenders) expectRightCounts() {
	snapshot, err := l.Catalog.Snapshot(l.t.Context())
	l.must(err)
	if lacking, err := snapshot.Recount(l.t.Context(), catalog.ManyContents); err != nil || len(lacking.Faults()) > 0 {
		l.t.Errorf("a recount finds %q: %v", lacking.Faults(), err)
	}
}

func (l *lenders) must(err error) {
	l.t.Helper()
	if _, refused := errors.AsType[object.Refusal](err); err != nil && !refused {
		l.t.Error(err)
	}
}

func (l *lenders) step(r *rand.Rand) {
	ctx, key, other := l.t.Context(), fmt.Sprint(r.IntN(3)), fmt.Sprint(r.IntN(3))
	fresh := storetest.Body(bytes.Repeat(fmt.Appendf(nil, "%016x", r.Uint64()), lentSize/16))
	open, err := l.Uploads(ctx, l.bucket, object.Query{Limit: 3})
	l.must(err)
	if len(open.Items) < 2 {
		_, err := l.CreateUpload(ctx, l.bucket, object.Upload{Key: key})
		l.must(err)
		return
	}
	u := open.Items[r.IntN(len(open.Items))]
	switch r.IntN(14) {
	case 0, 1, 2:
		_, err = l.Put(ctx, l.bucket, key, object.Attributes{}, object.Condition{}, fresh)
	case 3:
		_, err = l.Copy(ctx, l.bucket, key, object.Condition{}, object.Copy{From: l.bucket, FromKey: other})
	case 4:
		err = l.Rename(ctx, l.bucket, object.Rename{From: other, To: key})
	case 5:
		err = l.Delete(ctx, l.bucket, key, object.Condition{})
	case 6:
		_, err = l.PutPart(ctx, l.bucket, u.Key, u.ID, 1+r.IntN(2), fresh)
	case 7:
		err = l.Abort(ctx, l.bucket, u.Key, u.ID)
	case 8, 9, 10:
		err = l.borrow(u, other, object.Part{Number: 1 + r.IntN(2), Size: lentSize - int64(r.IntN(3)/2)})
	default:
		err = l.complete(u, r)
	}
	l.must(err)
}

func (l *lenders) borrow(u object.Upload, from string, part object.Part) error {
	_, err := l.Borrow(l.t.Context(), l.bucket, u.Key, u.ID, from, part)
	if err != nil && part.Size == lentSize && !errors.As(err, new(object.Refusal)) { // the source may be a shorter one
		part.Size--
		return l.borrow(u, from, part)
	}
	return err
}

func (l *lenders) complete(u object.Upload, r *rand.Rand) error {
	_, parts, _, err := l.Parts(l.t.Context(), l.bucket, u.Key, u.ID, 0, 2)
	if err != nil || len(parts) == 0 {
		return err
	}
	part := parts[r.IntN(len(parts))]
	v, err := l.CompleteWith(l.t.Context(), l.bucket, u.Key, u.ID, part)
	if err == nil && v.UploadedAs() != v.Content {
		l.whole.Add(1)
	} else if err == nil && part.Borrowed {
		l.repaid.Add(1)
	}
	return err
}

// check returns how many blobs are live. None of them may be released, none may be released twice, and all is counted once.
func (l *lenders) check(ever map[stripe.Blob]bool) int {
	ctx := l.t.Context()
	_, err := l.CommitLog.Commit(ctx, catalog.Collected{}) // which settles the intents
	l.must(err)
	snapshot, err := l.Catalog.Snapshot(ctx)
	l.must(err)
	l.must(storetest.CheckAccounts(ctx, snapshot))
	named := map[stripe.Blob]bool{}
	records, err := snapshot.LiveBlobsIn(ctx, stripe.AllMinutes(), func(b stripe.Blob) error {
		named[b] = true
		ever[b] = true
		return nil
	})
	l.must(err)
	live := len(named)
	if counted := snapshot.Head.Objects + snapshot.Head.Parts; records != counted {
		l.t.Errorf("%d records are counted as %d", records, counted)
	}
	releases, err := l.Catalog.Released(ctx, 0, 1<<20)
	l.must(err)
	for _, release := range releases {
		for _, b := range release.Blobs {
			if named[b] {
				l.t.Errorf("%v is released, although it is live or was released before", b)
			}
			named[b] = true
		}
	}
	for b := range ever {
		if !named[b] {
			l.t.Errorf("%v has leaked", b)
		}
	}
	l.must(snapshot.Versions(ctx, l.bucket.Name, "", func(v object.Version) error {
		reading, err := l.Get(ctx, l.bucket, v.Key)
		l.must(err)
		data, err := storetest.ReadRange(ctx, reading, 0, v.Size)
		if fmt.Sprintf("%x", md5.Sum(data)) != v.ETag {
			l.t.Errorf("%s has other bytes than its ETag", v.Key)
		}
		return err
	}))
	return live
}

func TestBytesAreReleasedOnceAndOnlyWhenNoVersionOrLoanHasThem(t *testing.T) {
	t.Parallel()
	storetest.InBothWays(t, func(t *testing.T, direct bool) {
		synctest.Test(t, func(t *testing.T) {
			l := &lenders{Rig: storetest.NewIn(t, direct), t: t}
			l.play(l.step)
		})
	})
}

func TestThePartsThatWaitToBeRepaidFailWithTheFirst(t *testing.T) {
	run(t, func(f fixture) {
		f.write("source", large(1))
		u := f.upload()
		for number := 1; number <= 25; number++ {
			_, err := f.Borrow(f.t.Context(), f.b, "k", u.id, "source", object.Part{Number: number, Size: 100})
			f.want(err, nil)
		}
		const patience = 7 * time.Second
		began := time.Now()
		err := f.Repay(trace.NewContext(f.t.Context(), new(trace.Read)), f.b, "k", u.id, func(ctx context.Context, _ object.Upload, _ object.Part, _ *store.Reading) (store.Body, func(), error) {
			if trace.FromContext(ctx) != nil {
				f.t.Error("parallel streams share one trace")
			}
			sleep.For(ctx, patience)
			return store.Body{}, nil, object.ErrUnavailable
		})
		if f.want(err, object.ErrUnavailable); time.Since(began) > patience {
			f.t.Errorf("it took %v of the test's own clock to fail", time.Since(began))
		}
	})
}

func TestLoansThatAreRepaidAtOnceFitAQuotaThatTheirPartsFit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := fixture{Rig: storetest.New(t), t: t}
		f.b = f.makeBucket("data")
		source, uploads := f.write("source", large(1)), []upload{f.upload(), f.upload()}
		for _, u := range uploads {
			_, err := f.Borrow(t.Context(), f.b, "k", u.id, "source", object.Part{Number: 1, Size: source.Size})
			f.want(err, nil)
		}
		f.want(f.SetQuota(t.Context(), catalog.SetQuota{Holder: catalog.Holder{Bucket: f.b.Name}, Quota: catalog.Quota{Bytes: new(3 * source.Size)}}), nil)
		f.slowBucket(backingtest.None, backingtest.None)
		var repaying errgroup.Group
		for _, u := range uploads {
			repaying.Go(func() error { return f.RepayAll(t.Context(), f.b, "k", u.id) })
		}
		err := repaying.Wait()
		f.rest()
		if err != nil {
			f.want(err, object.ErrBucketBytesQuota)
		}
		knownissue.Allow(t, "bugs/completes-at-once-exceed-a-quota.md", err)
	})
}
