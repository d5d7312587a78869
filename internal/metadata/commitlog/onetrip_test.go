package commitlog_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"mayfly/internal/metadata/commitlog"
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
	withEach(t, map[string]write{"a PUT": writer.put, "an upload": writer.upload, "a copy": writer.copy}, func(t *testing.T, write write) {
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

// astrayTier stores segments in one bucket, while the leader looks in another.
type astrayTier struct {
	storetest.Tier
	leaders storetest.Tier
}

func (a astrayTier) Confirm(ctx context.Context, blob stripe.Blob, witnessed bool) error {
	return a.leaders.Confirm(ctx, blob, witnessed)
}

func TestADirectGatewayThatIsLedToACopyAcknowledgesNoObjectThere(t *testing.T) {
	withEach(t, map[string]write{"a PUT": writer.put, "an upload": writer.upload}, func(t *testing.T, write write) {
		r, w := newDirectWriter(t)
		twin := without(t, r)
		log := commitlog.New(commitlog.Config{Catalog: r.Catalog, Bucket: twin, Direct: true, Members: r.Leader, Witnesses: storetest.OneMember()})
		tier := astrayTier{storetest.Tier{Bucket: twin, Direct: true}, storetest.Tier{Bucket: r.Backing, Direct: true}}
		w.Gateway = storetest.NewGateway(store.Config{Catalog: r.Catalog, CommitLog: log, Tier: tier})
		if _, err := write(w, "k"); !errors.Is(err, object.ErrUnavailable) {
			t.Errorf("got %v", err)
		}
	})
}
