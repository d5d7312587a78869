package commitlog_test

import (
	"errors"
	"testing"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/base/knownissue"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// checkpoint replaces the log so far with a checkpoint.
func (s script) checkpoint() {
	ctx, bucket := s.t.Context(), backingtest.New()
	snapshot, err := s.catalog.Snapshot(ctx)
	must(s.t, err)
	must(s.t, commitlog.WriteCheckpoint(ctx, bucket, s.head.Position, snapshot.Records))
	for number := range s.head.Number {
		delete(s.objects, entryKey(number+1))
	}
	for _, key := range bucket.Keys() {
		s.objects[key], err = bucket.Get(ctx, key)
		must(s.t, err)
	}
}

// collect does what the collector does.
func (s script) collect() {
	releases, err := s.catalog.Released(s.t.Context(), 0, object.MaxPage)
	must(s.t, err)
	var op catalog.Collected
	for _, r := range releases {
		op.IDs = append(op.IDs, r.ID)
		for _, b := range r.Blobs {
			delete(s.objects, b.SegmentKeys()[0])
		}
	}
	s.commit("", op)
}

// scriptedUpload is an upload to the key "k".
type scriptedUpload struct {
	script
	id      string
	content stripe.ContentID
}

func (s script) beginUpload() scriptedUpload {
	u := scriptedUpload{script: s, content: stripe.NewContentID()}
	u.id = object.NewUploadID(time.Unix(1, 0), u.content)
	s.commit("", catalog.CreateUpload{Bucket: s.bucket, Upload: object.Upload{Key: "k", ID: u.id}})
	return u
}

func (u scriptedUpload) putPart(number int) object.Part {
	return u.commitPart(object.Part{Number: number, Size: 5000, Blob: u.blob(u.content, number)})
}

func (u scriptedUpload) commitPart(part object.Part) object.Part {
	u.commit("", catalog.PutPart{Bucket: u.bucket, Key: "k", ID: u.id, Part: part, Began: u.head.Number})
	return part
}

func (u scriptedUpload) complete(parts ...object.Part) {
	v := object.Version{Key: "k", Content: u.content, Parts: parts, Blobs: catalog.BlobsOf(parts...), Inline: parts[0].Inline}
	v.ETag = string(rune('0' + len(parts)))
	u.commit("k", catalog.Complete{Bucket: u.bucket, ID: u.id, Version: v})
}

func (u scriptedUpload) abort() { u.commit("", catalog.Abort{Bucket: u.bucket, Key: "k", ID: u.id}) }

func TestSalvageCarriesOutNoCompleteThatWasRefusedForWhatTheCheckpointHolds(t *testing.T) {
	// Each returns the parts that the gateway reads after its first Complete has been refused, if the upload is still open.
	for name, meanwhile := range map[string]func(u scriptedUpload, parts []object.Part) []object.Part{
		"the upload is aborted": func(u scriptedUpload, _ []object.Part) []object.Part {
			u.abort()
			return nil
		},
		"it is completed with fewer parts": func(u scriptedUpload, parts []object.Part) []object.Part {
			u.complete(parts[0])
			return nil
		},
		"it is completed and replaced": func(u scriptedUpload, parts []object.Part) []object.Part {
			u.complete(parts...)
			u.commit("k", u.putBytes("k"))
			return nil
		},
		"it is completed and moved": func(u scriptedUpload, parts []object.Part) []object.Part {
			u.complete(parts...)
			u.commit("moved", u.copyOf("k", "moved"))
			u.commit("k", catalog.Delete{Bucket: u.bucket, Key: "k"})
			return nil
		},
		"a part is sent again": func(u scriptedUpload, parts []object.Part) []object.Part {
			return []object.Part{parts[0], u.putPart(2)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, collected := range []bool{false, true} {
				s := newScript(t)
				s.commit("k", s.putBytes("k"))
				u := s.beginUpload()
				parts := []object.Part{u.putPart(1), u.putPart(2)}
				reread := meanwhile(u, parts)
				if collected {
					s.collect()
				}
				s.checkpoint()
				lost := s.commit("other", s.put("other"))
				u.complete(parts...)
				if reread != nil {
					u.complete(reread...)
				}
				s.mark()
				s.lose(lost).expectSameBut(map[string]bool{"a/other": true})
			}
		})
	}
}

func salvageOfATinyUploadThatHadEnded(t *testing.T, foreseeing bool) outcome {
	s := newScript(t)
	s.foreseeing = foreseeing
	u := s.beginUpload()
	part := u.commitPart(object.Part{Number: 1, Size: 1, Inline: []byte("x")})
	u.complete(part)
	s.commit("k", catalog.Delete{Bucket: s.bucket, Key: "k"})
	s.checkpoint()
	lost := s.commit("other", s.put("other"))
	u.complete(part)
	s.mark()
	return s.lose(lost)
}

func TestSalvageCarriesOutNoCompleteOfATinyUploadThatHadEnded(t *testing.T) {
	salvageOfATinyUploadThatHadEnded(t, true).expectSameBut(map[string]bool{"a/other": true})
}

func TestSalvageCompletesNoTinyUploadThatHadEndedWithoutAForecast(t *testing.T) {
	o := salvageOfATinyUploadThatHadEnded(t, false)
	o.expectEveryChangeIsTold()
	var failure error
	if o.got["a/k"] != o.want["a/k"] {
		failure = errors.New("the deleted key is back")
	}
	knownissue.Expect(t, "bugs/salvage-carries-out-a-refused-complete.md", failure)
}

func TestSalvageLeavesNoUploadOpenWhoseObjectHasBeenCollected(t *testing.T) {
	s := newScript(t)
	u := s.beginUpload()
	first := u.putPart(1)
	second := u.putPart(2)
	lost := s.head.Number
	u.complete(first, second)
	s.commit("k", s.putBytes("k"))
	s.collect()
	s.mark()
	o := s.lose(lost)
	o.expectSameBut(nil)
	if len(o.kept) != 1 {
		o.fail("the catalog names %d blobs", len(o.kept))
	}
}

func TestSalvageCarriesOutNoCompleteOfAnUploadThatHadExpired(t *testing.T) {
	s := newScript(t)
	u := s.beginUpload()
	part := u.putPart(1)
	b, err := s.catalog.Bucket(t.Context(), "a")
	must(t, err)
	s.commit("", catalog.ExpireUpload{Abort: catalog.Abort{Bucket: s.bucket, Key: "k", ID: u.id}, BucketStamp: b.Stamp})
	lost := s.commit("other", s.put("other"))
	u.complete(part)
	s.mark()
	s.lose(lost).expectSameBut(map[string]bool{"a/other": true})
}
