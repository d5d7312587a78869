package store_test

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
	"mayfly/internal/stripe"
)

type upload struct {
	fixture
	id string
}

func (f fixture) upload() upload {
	id, err := f.CreateUpload(f.t.Context(), f.b, object.Upload{Key: "k"})
	f.want(err, nil)
	return upload{f, id}
}

func (u upload) send(number int, data []byte) object.Part {
	u.t.Helper()
	part, err := u.PutPart(u.t.Context(), u.b, "k", u.id, number, storetest.Body(data))
	u.want(err, nil)
	return part
}

// complete calls meanwhile, if not nil, between reading the parts and committing.
func (u upload) complete(c object.Condition, meanwhile func(), parts ...object.Part) (object.Version, error) {
	var chosen []object.ChosenPart
	for _, p := range parts {
		chosen = append(chosen, object.ChosenPart{Number: p.Number, ETag: p.ETag})
	}
	return u.Complete(u.t.Context(), u.b, "k", u.id, chosen, c, func(_ object.Upload, parts []object.Part) (object.Digest, error) {
		if meanwhile != nil {
			meanwhile()
		}
		return object.Digest{ETag: fmt.Sprintf("abcd-%d", len(parts))}, nil
	})
}

func (u upload) completes(want error, parts ...object.Part) {
	u.t.Helper()
	_, err := u.complete(object.Condition{}, nil, parts...)
	u.want(err, want)
}

func fullPart(fill byte) []byte { return bytes.Repeat([]byte{fill}, object.MinPartSize) }

func TestCompleteKeepsTheChosenPartsAndReleasesAllElse(t *testing.T) {
	run(t, func(f fixture) {
		old, u := f.write("k", large(9)), f.upload()
		resent, unused := u.send(2, fullPart(1)), u.send(3, large(2))
		first, last := u.send(2, fullPart(3)), u.send(700, []byte("end"))
		u.completes(object.ErrInvalidPart, resent, last)
		u.completes(object.ErrInvalidPartOrder, last, first)
		u.completes(object.ErrEntityTooSmall, first, unused, last)
		_, err := u.complete(object.Condition{NoneMatch: []string{object.Any}}, nil, first, last)
		f.want(err, object.ErrPreconditionFailed)

		u.completes(nil, first, last)
		u.completes(nil, first, last)
		u.completes(object.ErrNoSuchUpload, first)
		f.holds("k", append(fullPart(3), "end"...))
		f.released(resent.Blob, unused.Blob, old.Blobs[0])
		f.want(f.Abort(f.t.Context(), f.b, "k", u.id), object.ErrNoSuchUpload)
	})
}

func TestCompleteTakesAPartThatIsSentAgainWithTheSameBytes(t *testing.T) {
	run(t, func(f fixture) {
		u := f.upload()
		first := u.send(1, large(1))
		_, err := u.complete(object.Condition{}, sync.OnceFunc(func() { u.send(1, large(1)) }), first)
		f.want(err, nil)
		f.holds("k", large(1))
		f.released(first.Blob)

		u = f.upload()
		_, err = u.complete(object.Condition{}, func() { u.send(1, large(2)) }, u.send(1, large(2)))
		f.want(err, object.ErrUnavailable) // which clients repeat
	})
}

func TestCompleteLosesToAPartSentAgainOrAnAbort(t *testing.T) {
	run(t, func(f fixture) {
		u := f.upload()
		first := u.send(1, large(1))
		var second object.Part
		_, err := u.complete(object.Condition{}, func() { second = u.send(1, large(2)) }, first)
		f.want(err, object.ErrInvalidPart)
		_, err = u.complete(object.Condition{}, func() { f.want(f.Abort(f.t.Context(), f.b, "k", u.id), nil) }, second)
		f.want(err, object.ErrNoSuchUpload)
		f.released(first.Blob, second.Blob)
	})
}

func TestATinyUploadCostsNoStripe(t *testing.T) {
	run(t, func(f fixture) {
		u := f.upload()
		u.completes(nil, u.send(1, []byte("index")))
		f.holds("k", []byte("index"))
		if slices.ContainsFunc(f.Backing.Keys(), func(key string) bool { _, ok := stripe.ParseSegmentKey(key); return ok }) {
			f.t.Fatalf("the bucket holds %v", f.Backing.Keys())
		}
	})
}

func TestTenThousandParts(t *testing.T) {
	run(t, func(f fixture) {
		ctx, u := f.t.Context(), f.upload()
		content, _ := object.UploadContent(u.id)
		var parts []object.Part
		var ops []catalog.Op
		for n := 1; n <= object.MaxParts; n++ { // uneven, with the longest checksum
			blob := storetest.Tier{}.NewBlob(content, int64(object.MinPartSize+n))
			storetest.StoreZeros(f.Backing, blob)
			sum := object.Checksum{Algorithm: "SHA256", Value: fmt.Sprintf("%042dA=", n)}
			parts = append(parts, object.Part{Number: n, Size: blob.Size, Blob: blob, Digest: object.Digest{ETag: fmt.Sprint(n), Checksum: sum}})
			ops = append(ops, catalog.PutPart{Bucket: f.b, Key: "k", ID: u.id, Part: parts[n-1]})
		}
		_, err := f.CommitLog.CommitAll(ctx, ops)
		f.want(err, nil)
		_, page, truncated, err := f.Parts(ctx, f.b, "k", u.id, 8999, 1000)
		if err != nil || !truncated || page[0].Number != 9000 || page[999].Number != 9999 {
			f.t.Fatalf("got %d parts, truncated=%v: %v", len(page), truncated, err)
		}
		u.completes(nil, parts...)
		v, err := f.Head(ctx, f.b, "k")
		if err != nil || !slices.Equal(v.Blobs, catalog.BlobsOf(parts...)) || v.Parts[9999].Checksum.Value != parts[9999].Checksum.Value {
			f.t.Fatalf("the version has %d blobs and %d parts: %v", len(v.Blobs), len(v.Parts), err)
		}
		f.remove("k")
		f.released(v.Blobs...)
	})
}

func TestDeletingABucketAbortsItsUploads(t *testing.T) {
	run(t, func(f fixture) {
		part := f.upload().send(1, large(1))
		f.want(f.DeleteBucket(f.t.Context(), f.b), nil)
		f.released(part.Blob)
	})
}

// No order of a DeleteBucket and a PUT may end in a bucket that has lost its upload.
func TestARefusedDeleteBucketKeepsItsUploads(t *testing.T) {
	refused := 0
	for delay := range 40 {
		run(t, func(f fixture) {
			id, err := f.CreateUpload(f.t.Context(), f.b, object.Upload{Key: "big"})
			f.want(err, nil)
			f.Backing.SetHook(func(backingtest.Call) backingtest.Fault {
				time.Sleep(10 * time.Millisecond)
				return backingtest.None
			})
			var putting sync.WaitGroup
			putting.Go(func() {
				time.Sleep(time.Duration(delay) * time.Millisecond)
				_, _ = f.put("k", object.Condition{}, storetest.Body(nil))
			})
			time.Sleep(5 * time.Millisecond)
			deleted := f.DeleteBucket(f.t.Context(), f.b)
			putting.Wait()
			if deleted != nil {
				refused++
				f.want(deleted, object.ErrBucketNotEmpty)
				_, err = f.Upload(f.t.Context(), f.b, "big", id)
				f.want(err, nil)
			}
		})
	}
	if refused == 0 || refused == 40 {
		t.Fatalf("%d of 40 were refused, so the two never raced", refused)
	}
}

func TestANewBucketInheritsNoUploads(t *testing.T) {
	run(t, func(f fixture) {
		part := f.upload().send(1, large(1))
		for range object.MaxPage + 1 {
			_, err := f.CreateUpload(f.t.Context(), f.b, object.Upload{Key: "more"})
			f.want(err, nil)
		}
		_, err := f.CommitLog.Commit(f.t.Context(), catalog.DeleteBucket{Bucket: f.b}) // and then its gateway dies
		f.want(err, nil)
		page, err := f.Uploads(f.t.Context(), f.makeBucket(f.b.Name), object.Query{Limit: 1})
		if err != nil || len(page.Items) > 0 {
			f.t.Fatalf("the new bucket has %v: %v", page.Items, err)
		}
		f.released(part.Blob)
	})
}

// The appender would read all the upload's parts for it, while other users' commits wait.
func TestACompleteWhoseConditionFailsStaysOutOfTheLog(t *testing.T) {
	run(t, func(f fixture) {
		f.write("k", nil)
		u := f.upload()
		part := u.send(1, []byte("part"))
		before, err := f.Catalog.Head(f.t.Context())
		f.want(err, nil)
		_, err = u.complete(object.Condition{NoneMatch: []string{object.Any}}, nil, part)
		f.want(err, object.ErrPreconditionFailed)
		after, err := f.Catalog.Head(f.t.Context())
		f.want(err, nil)
		if after.Number != before.Number {
			t.Error("it has taken an entry")
		}
	})
}

func TestAConditionalCompleteIsNotRefusedForItsOwnEarlierTry(t *testing.T) {
	run(t, func(f fixture) {
		u := f.upload()
		part := u.send(1, []byte("part"))
		ifAbsent := object.Condition{NoneMatch: []string{object.Any}}
		other := func() {
			_, err := u.complete(ifAbsent, nil, part)
			f.want(err, nil)
		}
		_, err := u.complete(ifAbsent, other, part)
		f.want(err, nil)
		other()
		f.holds("k", []byte("part"))
	})
}

func TestACopyOntoItselfDoesNotUndoAWriteThatWasStagedWhenItsUploadBegan(t *testing.T) {
	run(t, func(f fixture) {
		f.write("k", large(1))
		var u upload
		f.Backing.SetHook(func(c backingtest.Call) backingtest.Fault {
			if c.Op == "put" && isSegment(c.Key) {
				f.Backing.SetHook(nil)
				time.Sleep(time.Second) // for the intent
				u = f.upload()
				f.holds("k", large(1))
			}
			return backingtest.None
		})
		f.write("k", large(2))
		source, err := f.Head(f.t.Context(), f.b, "k")
		f.want(err, nil)
		body := storetest.Body(large(2))
		body.SourceStamp = source.Stamp
		part, err := f.PutPart(f.t.Context(), f.b, "k", u.id, 1, body)
		f.want(err, nil)
		u.completes(object.ErrPreconditionFailed, part)
	})
}

// A leader of 505ead59 gives an upload the log's stamp, which is above that of a version that is only staged.
func TestAnUploadOfTheEarlierReleaseDoesNotUndoAStagedWrite(t *testing.T) {
	const held, staged = 5, 7
	opened := object.Upload{Stamp: staged + 1}
	if opened.RequiredStamp(staged) == staged {
		t.Error("its Complete accepts a version that took effect after it began")
	}
	opened.Stamp = held
	if opened.RequiredStamp(staged) == staged || opened.RequiredStamp(held) != held {
		t.Error("its Complete does not require what its key held")
	}
}
