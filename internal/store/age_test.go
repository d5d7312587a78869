package store_test

import (
	"net/http"
	"testing"
	"time"

	"mayfly/internal/base/clock"
	"mayfly/internal/object"
	"mayfly/internal/store"
	"mayfly/internal/store/storetest"
)

func TestAnAgeCountsFromTheGatewaysTimeIfTheBucketsIsFarBehind(t *testing.T) {
	expectAges(t, 8*time.Hour)
}

func TestAnAgeCountsFromTheGatewaysTimeIfTheBucketsIsSecondsBehind(t *testing.T) {
	expectAges(t, 3*time.Second)
}

func expectAges(t *testing.T, lag time.Duration) {
	run(t, func(f fixture) {
		ctx, began, behind := f.t.Context(), time.Now(), new(clock.Clock)
		behind.Note(began, &http.Response{StatusCode: 200, Header: http.Header{"Date": {began.Add(-lag).UTC().Format(http.TimeFormat)}}})
		f.Gateway = storetest.NewGateway(store.Config{Catalog: f.Catalog, CommitLog: f.CommitLog, Tier: storetest.Tier{Bucket: f.Backing, Direct: f.direct}, Clock: behind})

		told := map[string]object.Version{"put": f.write("put", large(1)), "tiny": f.write("tiny", nil)}
		var err error
		told["copy"], err = f.Copy(ctx, f.b, "copy", object.Condition{}, object.Copy{From: f.b, FromKey: "put"})
		f.want(err, nil)
		told["renamed"] = f.write("from", nil)
		f.want(f.Rename(ctx, f.b, object.Rename{From: "from", To: "renamed"}), nil)
		u := f.upload()
		opened, err := f.Upload(ctx, f.b, "k", u.id)
		if f.want(err, nil); opened.AgesFrom().Before(began) {
			f.t.Errorf("the upload's age counts from %v", opened.AgesFrom())
		}
		told["k"], err = u.complete(object.Condition{}, nil, u.send(1, large(2)))
		f.want(err, nil)

		for key, answer := range told {
			v, err := f.Head(ctx, f.b, key)
			f.want(err, nil)
			if v.AgesFrom().Before(began) || began.Sub(v.Modified) < lag*7/8 || !answer.Modified.Equal(v.Modified) {
				f.t.Errorf("%s is dated %v, its writer was told %v, and its age counts from %v", key, v.Modified, answer.Modified, v.AgesFrom())
			}
			// It may be the gateway's clock that is wrong, and a client's time just after the write is then true.
			after := object.Condition{UnmodifiedSince: v.Modified.Add(2 * time.Second)}
			if err := after.Judge(&v, after.UnmodifiedSince); err != nil && key != "renamed" {
				f.t.Errorf("for %s, a time after its write gets %v", key, err)
			}
		}
	})
}
