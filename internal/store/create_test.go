package store_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
)

func TestAListingMergesPromisedUploadsWithTheOthers(t *testing.T) {
	run(t, func(f fixture) {
		create := func(keys ...string) {
			for _, key := range keys {
				_, err := f.CreateUpload(f.t.Context(), f.b, object.Upload{Key: key})
				f.want(err, nil)
			}
		}
		create("b", "d/1", "f")
		f.remove("other")
		f.slowBucket(backingtest.None, backingtest.None)
		create("g", "a", "d/0", "c", "e/0", "e/1")
		var got []string
		for q := (object.Query{Delimiter: "/", Limit: 1}); ; {
			page, err := f.Uploads(f.t.Context(), f.b, q)
			f.want(err, nil)
			for _, u := range page.Items {
				got = append(got, u.Key)
			}
			got = append(got, page.Prefixes...)
			q.After = page.Next
			q.AfterUpload = page.NextUpload
			if !page.Truncated {
				break
			}
		}
		if want := strings.Fields("a b c d/ e/ f g"); !slices.Equal(got, want) {
			f.t.Errorf("listed %v, want %v", got, want)
		}
		f.rest()
	})
}

func TestAnIdOpensNoOtherUpload(t *testing.T) {
	run(t, func(f fixture) {
		u, other := f.upload(), f.upload()
		name, _, _ := strings.Cut(u.id, ".")
		_, sealed, _ := strings.Cut(other.id, ".")
		for _, c := range []struct {
			b       object.BucketRef
			key, id string
		}{{f.b, "another", u.id}, {f.makeBucket("another"), "k", u.id}, {f.b, "k", name + "." + sealed}, {f.b, "k", u.id + "A"}} {
			_, err := f.Upload(f.t.Context(), c.b, c.key, c.id)
			f.want(err, object.ErrNoSuchUpload)
			f.want(f.Abort(f.t.Context(), c.b, c.key, c.id), object.ErrNoSuchUpload)
		}
	})
}

func TestAnUploadStaysEndedOnceItsReceiptIsGone(t *testing.T) {
	run(t, func(f fixture) {
		u := f.upload()
		f.want(f.Abort(f.t.Context(), f.b, "k", u.id), nil)
		for range catalog.CommandLife + 200 {
			_, err := f.CommitLog.Commit(f.t.Context(), catalog.Collected{})
			f.want(err, nil)
			_, err = f.Upload(f.t.Context(), f.b, "k", u.id)
			f.want(err, object.ErrNoSuchUpload)
		}
	})
}

func TestAttributesOfAnySizeLeaveAnIdThatWorks(t *testing.T) {
	run(t, func(f fixture) {
		for size := 240; size < 330; size += 3 {
			given := object.Attributes{Metadata: map[string]string{"m": strings.Repeat("?", size)}}
			f.remove("other")
			id, err := f.CreateUpload(f.t.Context(), f.b, object.Upload{Key: fmt.Sprintf("%01024d", size), Attributes: given})
			f.want(err, nil)
			u, err := f.Upload(f.t.Context(), f.b, fmt.Sprintf("%01024d", size), id)
			if f.want(err, nil); u.Metadata["m"] != given.Metadata["m"] {
				f.t.Errorf("the upload has %v", u.Metadata)
			}
		}
	})
}

func TestACreateIsRefusedAfterAnOutagesFirstSecond(t *testing.T) {
	run(t, func(f fixture) {
		f.remove("other")
		f.Backing.SetHook(func(backingtest.Call) backingtest.Fault { return backingtest.Fail })
		time.Sleep(time.Second)
		_, err := f.CreateUpload(f.t.Context(), f.b, object.Upload{Key: "k"})
		f.want(err, object.ErrUnavailable)
		f.Backing.SetHook(nil)
		time.Sleep(time.Minute) // for the reads that nobody waits for
	})
}

func TestAFirstPartDoesNotWaitForTheEntryOfItsCreate(t *testing.T) {
	run(t, func(f fixture) {
		f.remove("other")
		f.slowBucket(backingtest.None, backingtest.None)
		began := time.Now()
		f.upload().send(1, large(1))
		if took := time.Since(began); f.direct && took > trip+trip/2 { // of the test's own clock
			f.t.Errorf("both took %v", took)
		}
		f.rest()
	})
}

func TestAnIdleLeaderPromisesForAnHourAfterACreate(t *testing.T) {
	run(t, func(f fixture) {
		f.upload()
		f.slowBucket(backingtest.None, backingtest.None)
		for _, idle := range []time.Duration{time.Second, 1300 * time.Millisecond, 7 * time.Second, 59 * time.Minute} {
			time.Sleep(idle)
			if got, want := tripsOf(func() { f.upload() }), f.either(0, 2); got != want {
				f.t.Errorf("after %v a Create takes %d trips, want %d", idle, got, want)
			}
		}
		time.Sleep(61 * time.Minute)
		f.rest()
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

func TestAnIdleLeaderPromisesNothingAfterAnOutagesFirstSecond(t *testing.T) {
	for name, fails := range map[string]func(backingtest.Call) bool{
		"all requests": func(backingtest.Call) bool { return true },
		"writes":       func(c backingtest.Call) bool { return c.Op == "put" || c.Op == "create" },
		"entries":      func(c backingtest.Call) bool { return c.Op == "create" },
	} {
		run(t, func(f fixture) {
			f.upload()
			time.Sleep(time.Minute)
			f.Backing.SetHook(func(c backingtest.Call) backingtest.Fault {
				if fails(c) {
					return backingtest.Fail
				}
				return backingtest.None
			})
			if name == "entries" { // which only an entry can show
				f.CreateUpload(f.t.Context(), f.b, object.Upload{Key: "first"})
			}
			time.Sleep(time.Second)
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
