package store_test

import (
	"encoding/hex"
	"errors"
	"strings"
	"testing"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
)

func TestACreateIsRefusedFromAnOutagesFirstMoment(t *testing.T) {
	for name, fails := range map[string]func(backingtest.Call) bool{
		"all requests": func(backingtest.Call) bool { return true },
		"writes":       func(c backingtest.Call) bool { return c.Op == "put" || c.Op == "create" },
		"entries":      func(c backingtest.Call) bool { return c.Op == "create" },
	} {
		run(t, func(f fixture) {
			f.upload()
			f.remove("other")
			f.Backing.SetHook(func(c backingtest.Call) backingtest.Fault {
				if fails(c) {
					return backingtest.Fail
				}
				return backingtest.None
			})
			for range 3 {
				if _, err := f.CreateUpload(f.t.Context(), f.b, object.Upload{Key: "k"}); !errors.Is(err, object.ErrUnavailable) {
					f.t.Errorf("while %s fail, a Create gets %v", name, err)
				}
			}
			f.Backing.SetHook(nil)
			time.Sleep(time.Minute) // for the reads that nobody waits for
		})
	}
}

func TestAnIdleStoreWritesNothingAfterACreate(t *testing.T) {
	run(t, func(f fixture) {
		f.upload()
		time.Sleep(time.Minute)
		f.Backing.SetHook(func(c backingtest.Call) backingtest.Fault {
			if c.Op == "put" {
				f.t.Errorf("an idle store writes %s", c.Key)
			}
			return backingtest.None
		})
		time.Sleep(time.Minute)
		f.Backing.SetHook(nil)
	})
}

// Release 62376a93 made these in this fixture, for a private upload of "k" that followed one delete.
const (
	promisedID = "00dc6acfac00f0c120953f79d07bd9b4c7cc00000000." +
		"5nIVxtzt7gdra9EBljD02fcsnDS_TJUml3iy4hyavBZON4hODfLNlBnINhf3ySLRB2x8qyL3ylIEu8x6-cZYMsHRARpYFLLzLorNbuHSK-w"
	promiseKey         = "240000000000000002536dfed4f65c6f8ff701ff45"
	promiseBeforeTheID = "0802536dfed4f65c6f8ff701ff45106461746101046be004"
	promiseAfterTheID  = "0081b0fdac8d370000000029000000000100"
)

// promised returns an upload that only its id knows of.
func (f fixture) promised() upload {
	f.remove("other")
	return upload{f, promisedID}
}

// plant changes records behind the log's back.
func (f fixture) plant(records ...catalog.Pair) {
	head, _, err := f.KV.Get(f.t.Context(), catalog.HeadKey)
	f.want(err, nil)
	f.want(f.KV.Write(f.t.Context(), catalog.Batch{If: catalog.Pair{Key: catalog.HeadKey, Value: head[0]}, Writes: records}), nil)
}

func (f fixture) pendingPromises() int {
	pairs, _, err := f.KV.Scan(f.t.Context(), catalog.Query{Range: catalog.Range{From: "$", To: "%"}, Limit: 10})
	f.want(err, nil)
	return len(pairs)
}

func TestANewLeaderLogsThePromisesOfTheLastRelease(t *testing.T) {
	run(t, func(f fixture) {
		ctx, u := f.t.Context(), f.promised()
		key, _ := hex.DecodeString(promiseKey)
		record, _ := hex.DecodeString(promiseBeforeTheID + hex.EncodeToString([]byte(u.id)) + promiseAfterTheID)
		f.plant(catalog.Pair{Key: string(key), Value: record})

		storetest.StartLog(f.t, f.Catalog, f.Backing)
		time.Sleep(100 * time.Millisecond)
		page, err := f.Uploads(ctx, f.b, object.Query{Limit: 10})
		if f.want(err, nil); len(page.Items) != 1 || page.Items[0].ID != u.id || f.pendingPromises() > 0 {
			f.t.Fatalf("the uploads are %+v, and raft has %d promises", page.Items, f.pendingPromises())
		}
		u.completes(nil, u.send(1, large(1)))
		f.holds("k", large(1))
	})
}

func TestAnUploadThatOnlyAnIdOfTheLastReleaseHasIsOpen(t *testing.T) {
	run(t, func(f fixture) {
		u := f.promised()
		found, err := f.ReadUpload(f.t.Context(), f.b, "k", u.id)
		if f.want(err, nil); found.ACL != "private" {
			f.t.Errorf("the upload is %+v", found)
		}
		u.completes(nil, u.send(1, large(1)))
		f.holds("k", large(1))
	})
}

func TestAnIdOpensNoOtherUpload(t *testing.T) {
	run(t, func(f fixture) {
		u, other := f.promised(), f.upload()
		_, sealed, _ := strings.Cut(u.id, ".")
		for _, c := range []struct {
			b       object.BucketRef
			key, id string
		}{
			{f.b, "another", u.id}, {f.makeBucket("another"), "k", u.id}, {f.b, "k", other.id + "." + sealed},
			{f.b, "k", u.id + "A"}, {f.b, "k", u.id + "\n"}, {f.b, "another", other.id},
		} {
			_, err := f.Upload(f.t.Context(), c.b, c.key, c.id)
			f.want(err, object.ErrNoSuchUpload)
			f.want(f.Abort(f.t.Context(), c.b, c.key, c.id), object.ErrNoSuchUpload)
		}
	})
}

func TestAnUploadStaysEndedOnceItsReceiptIsGone(t *testing.T) {
	run(t, func(f fixture) {
		u := f.promised()
		f.want(f.Abort(f.t.Context(), f.b, "k", u.id), nil)
		for range catalog.CommandLife + 200 {
			_, err := f.CommitLog.Commit(f.t.Context(), catalog.Collected{})
			f.want(err, nil)
			_, err = f.Upload(f.t.Context(), f.b, "k", u.id)
			f.want(err, object.ErrNoSuchUpload)
		}
	})
}
