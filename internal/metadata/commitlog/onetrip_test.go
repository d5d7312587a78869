package commitlog_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/metadata/commitlog/upkeep"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/internal/object"
	"mayfly/internal/store"
	"mayfly/internal/store/storetest"
	"mayfly/internal/stripe"
)

func TestADirectLeaderThatIsLedToACopyAcknowledgesNoSecondWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, members, _ := newDirect(t)
		must(t, w.commitForAClient())
		members.elect(without(t, &storetest.Rig{Backing: w.bucket}), true)
		_ = w.commitForAClient() // one trip cannot tell, which is why only S3 itself and the lab are direct
		if err := w.commitForAClient(); !errors.Is(err, object.ErrUnavailable) {
			t.Errorf("got %v", err)
		}
	})
}

// writer makes versions with segments.
type writer struct {
	storetest.Gateway
	t      *testing.T
	bucket object.BucketRef
}

func newDirectWriter(t *testing.T) (*storetest.Rig, writer) {
	r := storetest.NewIn(t, true)
	grow(t, r, 1)
	b, err := r.Bucket(t.Context(), "b")
	must(t, err)
	return r, writer{r.Gateway, t, b.BucketRef}
}

func (w writer) put(key string) (object.Version, error) {
	return w.Put(w.t.Context(), w.bucket, key, object.Attributes{}, object.Condition{}, storetest.Body(make([]byte, 5000)))
}

func (w writer) upload(key string) (object.Version, error) {
	ctx := w.t.Context()
	id, err := w.CreateUpload(ctx, w.bucket, object.Upload{Key: key})
	if err != nil {
		return object.Version{}, err
	}
	part, err := w.PutPart(ctx, w.bucket, key, id, 1, storetest.Body(make([]byte, 5000)))
	if err != nil {
		return object.Version{}, err
	}
	digest := func(object.Upload, []object.Part) (object.Digest, error) { return part.Digest, nil }
	return w.Complete(ctx, w.bucket, key, id, []object.ChosenPart{{Number: 1, ETag: part.ETag}}, object.Condition{}, digest)
}

func (w writer) copy(key string) (object.Version, error) {
	source, err := w.put("source")
	must(w.t, err)
	_, err = w.Copy(w.t.Context(), w.bucket, key, object.Condition{}, object.Copy{From: w.bucket, FromKey: "source"})
	return source, err
}

type write = func(writer, string) (object.Version, error)

func withEach(t *testing.T, writes map[string]write, test func(*testing.T, write)) {
	for name, write := range writes {
		t.Run(name, func(t *testing.T) { synctest.Test(t, func(t *testing.T) { test(t, write) }) })
	}
}

func TestASegmentThatIsLostWithTheCatalogDoesNotBringTheEarlierVersionBack(t *testing.T) {
	withEach(t, eachKindOfWrite(), func(t *testing.T, write write) {
		r, w := newDirectWriter(t)
		_, err := w.put("k")
		must(t, err)
		written, err := write(w, "k")
		must(t, err)
		found, err := rebuilt(t, without(t, r, written.Blobs[0].SegmentKeys()...)).Lookup(t.Context(), w.bucket, "k")
		must(t, err)
		if !found.Version.InDoubt() {
			t.Error("the rebuild cancels an acknowledged write")
		}
	})
}

func eachKindOfWrite() map[string]write {
	return map[string]write{"a PUT": writer.put, "an upload": writer.upload, "a copy": writer.copy}
}

func missingIn(t *testing.T, c *catalog.Catalog) []catalog.MissingKey {
	snapshot, err := c.Snapshot(t.Context())
	must(t, err)
	missing, err := snapshot.MissingKeys(t.Context(), catalog.AllRecords())
	must(t, err)
	return missing
}

func TestWhatARebuildMakesOfANewKeyThatWasJustAcknowledged(t *testing.T) {
	withEach(t, eachKindOfWrite(), func(t *testing.T, write write) {
		r, w := newDirectWriter(t)
		written, err := write(w, "k")
		must(t, err)
		segments, notes := written.Blobs[0].SegmentKeys(), []rebuild.Noted{r.Notes.Noted()}
		for _, c := range []struct {
			lost     []string
			notes    []rebuild.Noted
			want     string
			reported []catalog.MissingKey
		}{
			{nil, notes, "made", nil},
			{nil, nil, "made", nil},
			{segments, notes, "in doubt", nil},
			{segments, nil, "absent", []catalog.MissingKey{{Bucket: "b", Key: "k"}}},
		} {
			next := catalog.New(memkv.New())
			must(t, rebuild.Recover(t.Context(), quiet, next, without(t, r, c.lost...), 1, c.notes...))
			found, err := next.Lookup(t.Context(), w.bucket, "k")
			must(t, err)
			got := "absent"
			if found.Version.InDoubt() {
				got = "in doubt"
			} else if found.Version != nil && found.Version.Content == written.Content {
				got = "made"
			}
			if missing := missingIn(t, next); got != c.want || !slices.Equal(missing, c.reported) {
				t.Errorf("with %d segments lost and %d notes, the key is %s, want %s, and %v are named", len(c.lost), len(c.notes), got, c.want, missing)
			}
		}
	})
}

func TestAMissingKeyIsNamedUntilItIsWrittenOrDeleted(t *testing.T) {
	for name, end := range map[string]func(writer) error{
		"a PUT":    func(w writer) error { _, err := w.put("k"); return err },
		"a DELETE": func(w writer) error { return w.Delete(w.t.Context(), w.bucket, "k", object.Condition{}) },
	} {
		synctest.Test(t, func(t *testing.T) {
			r, w := newDirectWriter(t)
			written, err := w.put("k")
			must(t, err)
			bucket := without(t, r, written.Blobs[0].SegmentKeys()...)
			rebuilt(t, bucket)
			c := rebuilt(t, bucket) // which finds it in the log
			w.Gateway = storetest.NewGateway(store.Config{Catalog: c, CommitLog: storetest.StartLog(t, c, bucket).Log, Tier: storetest.Tier{Bucket: bucket}})
			_, err = w.put("other")
			must(t, err)
			if len(missingIn(t, c)) != 1 {
				t.Fatalf("before %s, %v are named", name, missingIn(t, c))
			}
			must(t, end(w))
			time.Sleep(time.Second)
			if missing := missingIn(t, c); len(missing) > 0 {
				t.Errorf("after %s, %v are named", name, missing)
			}
		})
	}
}

func TestNoNewKeyIsSeenOrAcknowledgedBeforeItsClaimIsNoted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, bucket, noted := t.Context(), backingtest.New(), make(chan struct{})
		c := rebuilt(t, bucket)
		host := commitlog.NewHost(commitlog.HostConfig{Bucket: bucket, Others: alone, Direct: true,
			NoteClaims: func(context.Context, catalog.Head, []catalog.CommandID) error { <-noted; return nil }})
		host.Admit(0)
		go host.Lead(ctx, c)
		log := storetest.NewLog(commitlog.Config{Catalog: c, Bucket: bucket, Direct: true, Members: host}, upkeep.Config{})
		go log.Run(ctx)
		w := writer{t: t, Gateway: storetest.NewGateway(store.Config{Catalog: c, CommitLog: log.Log, Tier: storetest.Tier{Bucket: bucket, Direct: true}})}
		must(t, w.CreateBucket(ctx, object.Bucket{BucketRef: object.BucketRef{Name: "b"}}))
		b, err := w.Bucket(ctx, "b")
		must(t, err)
		w.bucket = b.BucketRef
		answer := make(chan error, 1)
		go func() { _, err := w.put("k"); answer <- err }()
		time.Sleep(time.Second)
		if found, err := c.Lookup(ctx, w.bucket, "k"); err != nil || found.Version != nil || len(answer) > 0 {
			t.Errorf("the key holds %v, and its client has %d answers: %v", found.Version, len(answer), err)
		}
		close(noted)
		must(t, <-answer)
	})
}

// astrayTier stores segments in one bucket, while the leader looks in another.
type astrayTier struct {
	storetest.Tier
	leaders storetest.Tier
}

func (a astrayTier) Confirm(ctx context.Context, blob stripe.Blob, witnessed bool) error {
	return a.leaders.Confirm(ctx, blob, witnessed)
}

// The PUT of a new key takes one trip, which cannot tell a copy that has the log's very last entry. The next one can.
func (w writer) putSecond(key string) (object.Version, error) {
	_, _ = w.put("first")
	return w.put(key)
}

func (w writer) overwrite(string) (object.Version, error) { return w.put("held") }

func TestADirectGatewayThatIsLedToACopyAcknowledgesNoObjectThere(t *testing.T) {
	writes := map[string]write{"an overwrite": writer.overwrite, "a second new key": writer.putSecond, "an upload": writer.upload}
	withEach(t, writes, func(t *testing.T, write write) {
		r, w := newDirectWriter(t)
		_, err := w.put("held")
		must(t, err)
		time.Sleep(time.Second) // for the log to settle that
		_, err = r.Catalog.Snapshot(t.Context())
		must(t, err)
		twin := without(t, r)
		log := commitlog.New(commitlog.Config{Catalog: r.Catalog, Bucket: twin, Direct: true, Members: r.Leader, Witnesses: storetest.OneMember()})
		tier := astrayTier{storetest.Tier{Bucket: twin, Direct: true}, storetest.Tier{Bucket: r.Backing, Direct: true}}
		w.Gateway = storetest.NewGateway(store.Config{Catalog: r.Catalog, CommitLog: log, Tier: tier})
		if _, err := write(w, "k"); !errors.Is(err, object.ErrUnavailable) {
			t.Errorf("got %v", err)
		}
	})
}

func TestAClaimThatComesAfterTheRebuildPutsItsKeyInDoubt(t *testing.T) {
	for _, c := range []struct {
		name                      string
		claimed, deleted, inDoubt bool
	}{{"its own claim", true, false, true}, {"another write's claim", false, false, false}, {"a delete that overtakes it", true, true, false}} {
		synctest.Test(t, func(t *testing.T) {
			ctx := t.Context()
			r, w := newDirectWriter(t)
			_, err := w.put("other")
			must(t, err)
			note := r.Notes.Noted()
			time.Sleep(time.Second)
			written, err := w.put("k")
			must(t, err)
			if c.claimed {
				note = r.Notes.Noted()
			}
			bucket := without(t, r, written.Blobs[0].SegmentKeys()...)
			next := rebuilt(t, bucket)
			doubts, err := rebuild.DoubtsFor(ctx, next, bucket, note.Number, note.Claims)
			must(t, err)

			log := storetest.StartLog(t, next, bucket).Log
			if c.deleted {
				w.Gateway = storetest.NewGateway(store.Config{Catalog: next, CommitLog: log, Tier: storetest.Tier{Bucket: bucket}})
				must(t, w.Delete(ctx, w.bucket, "k", object.Condition{}))
			}
			for _, doubt := range doubts {
				_, err := log.CommitFenced(ctx, doubt.Fence, commitlog.BytesCheck{}, []catalog.Command{doubt})
				must(t, err)
			}
			found, err := next.Lookup(ctx, w.bucket, "k")
			must(t, err)
			if found.Version.InDoubt() != c.inDoubt {
				t.Errorf("with %s, the key holds %+v", c.name, found.Version)
			}
		})
	}
}
