package commitlog_test

import (
	"context"
	"path"
	"strings"
	"testing"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// checkpointWithoutBuckets writes a checkpoint whose first part, which holds only the record of bucket "a", is lost.
func (s script) checkpointWithoutBuckets() {
	ctx, bucket := s.t.Context(), backingtest.New()
	snapshot, err := s.catalog.Snapshot(ctx)
	must(s.t, err)
	b, err := s.catalog.Bucket(ctx, "a")
	must(s.t, err)
	lost := catalog.BucketRecord(b)
	lost.Value = make([]byte, 16<<20) // it fills a part
	must(s.t, commitlog.WriteCheckpoint(ctx, bucket, s.head.Position, func(ctx context.Context, visit func(catalog.Pair) error) error {
		must(s.t, visit(lost))
		return snapshot.Records(ctx, func(p catalog.Pair) error {
			if p.Key == lost.Key {
				return nil
			}
			return visit(p)
		})
	}))
	for number := range s.head.Number {
		delete(s.objects, entryKey(number+1))
	}
	for _, key := range bucket.Keys() {
		if strings.TrimSuffix(path.Base(key), ".copy") != "000000" {
			s.objects[key], err = bucket.Get(ctx, key)
			must(s.t, err)
		}
	}
}

func TestSalvageLetsNoRefusedCreationReplaceABucketWhoseRecordIsLost(t *testing.T) {
	for _, c := range []struct {
		who                                  string
		foreseeing, vouching, hasUpload, use bool
	}{
		{who: "owner", foreseeing: true, use: true},
		{who: "owner", foreseeing: true, use: true, hasUpload: true},
		{who: "owner", vouching: true, use: true},
		{who: "stranger", use: true},
		{who: "stranger"},
	} {
		s := script{history: newHistory(t, 0)}
		s.foreseeing, s.vouching = c.foreseeing, c.vouching
		s.commit("", creation("owner"))
		s.use()
		b, err := s.catalog.Bucket(t.Context(), "a")
		must(t, err)
		s.bucket = b.BucketRef
		u := object.Upload{Key: "open", ID: object.NewUploadID(time.Unix(1, 0), stripe.NewContentID())}
		if c.hasUpload {
			s.commit("", catalog.CreateUpload{Bucket: s.bucket, Upload: u})
		}
		s.checkpointWithoutBuckets()
		s.send(step{name: "a/"}, creation(c.who))
		s.send(step{name: "a/"}, creation(c.who))
		s.appendEntry(1)
		s.appendEntry(1)
		if c.use {
			s.commit("later", s.putBytes("later"))
			s.commit("k", catalog.Delete{Bucket: s.bucket, Key: "k"})
		}
		s.mark()
		o := s.lose()
		if len(o.report.Lost) != 1 {
			o.fail("one part should be lost")
		}
		o.expectSameBut(map[string]bool{"a/": o.got["a/"] == "heir"})
		if c.hasUpload {
			s.expectUploadIsSalvaged(u)
		}
	}
}

// expectUploadIsSalvaged checks that the replay keeps the bucket's incarnation, and the rebuild the upload.
func (s script) expectUploadIsSalvaged(u object.Upload) {
	ctx := s.t.Context()
	replayed, _ := s.examine()
	_, _, err := replayed.Catalog().Upload(ctx, s.bucket, u.Key, u.ID)
	must(s.t, err)
	_, accepted := s.salvage()
	b, err := accepted.Bucket(ctx, s.bucket.Name)
	must(s.t, err)
	_, _, err = accepted.Upload(ctx, b.BucketRef, u.Key, u.ID)
	must(s.t, err)
}
