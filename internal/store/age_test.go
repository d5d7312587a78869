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
	run(t, func(f fixture) {
		ctx, began, behind := f.t.Context(), time.Now(), new(clock.Clock)
		behind.Note(began, &http.Response{StatusCode: 200, Header: http.Header{"Date": {began.Add(-8 * time.Hour).UTC().Format(http.TimeFormat)}}})
		f.Gateway = storetest.NewGateway(store.Config{Catalog: f.Catalog, CommitLog: f.CommitLog, Tier: storetest.Tier{Bucket: f.Backing, Direct: f.direct}, Clock: behind})

		told := map[string]object.Version{"put": f.write("put", large(1)), "tiny": f.write("tiny", nil)}
		var err error
		told["copy"], err = f.Copy(ctx, f.b, "copy", object.Condition{}, object.Copy{From: f.b, FromKey: "put"})
		f.want(err, nil)
		told["renamed"] = f.write("from", nil)
		f.want(f.Rename(ctx, f.b, object.Rename{From: "from", To: "renamed"}), nil)
		u := f.upload()
		told["k"], err = u.complete(object.Condition{}, nil, u.send(1, large(2)))
		f.want(err, nil)

		for key, answer := range told {
			v, err := f.Head(ctx, f.b, key)
			f.want(err, nil)
			if v.Written().Before(began) || began.Sub(v.Modified) < 7*time.Hour || !answer.Modified.Equal(v.Modified) {
				f.t.Errorf("%s is dated %v, its writer was told %v, and its age counts from %v", key, v.Modified, answer.Modified, v.Written())
			}
		}
		if from := object.UploadTime(u.id); from.Before(began) {
			f.t.Errorf("the upload's age counts from %v", from)
		}
	})
}
