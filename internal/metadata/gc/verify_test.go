package gc

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
	"mayfly/internal/stripe"
)

func TestAuditFindsSpoiltSegments(t *testing.T) {
	r := newRig(t)
	r.put("sound", nil)
	for key, spoil := range map[string]func([]byte) []byte{
		"cut":     func(data []byte) []byte { return data[:len(data)-1] },
		"flipped": func(data []byte) []byte { return append([]byte{data[0] ^ 1}, data[1:]...) },
	} {
		segment := r.put(key, nil).Blobs[0].SegmentKeys()[0]
		data, err := r.Backing.Get(t.Context(), segment)
		r.must(err)
		r.must(r.Backing.Put(t.Context(), segment, backing.AnyEncryption, spoil(data)))
	}
	cut := Damage{Bucket: "b", Key: "cut", Spoilt: 1}
	flipped := Damage{Bucket: "b", Key: "flipped", Spoilt: 1}

	listed, err := Audit(t.Context(), r.Catalog, r.Backing, time.Now())
	if err != nil || !slices.Equal(listed.Damaged, []Damage{cut}) {
		t.Errorf("by the listing: %+v, %v", listed, err)
	}
	read, err := AuditBytes(t.Context(), r.Catalog, r.Backing, time.Now())
	if err != nil || !slices.Equal(read.Damaged, []Damage{cut, flipped}) || read.SpoiltSegments != 2 {
		t.Errorf("by reading: %+v, %v", read, err)
	}
}

func TestAuditNamesEveryDamagedKey(t *testing.T) {
	r := newRig(t)
	v := r.put("lost", nil)
	var copies []catalog.Op
	for i := range maxListed {
		copies = append(copies, catalog.Copy{Bucket: r.bucket, Key: strconv.Itoa(i), Source: object.Copy{From: r.bucket, FromKey: "lost"}})
	}
	r.must(r.collector.commit(t.Context(), copies...))
	r.must(r.Backing.Delete(t.Context(), v.Blobs[0].SegmentKeys()...))
	if report, err := Audit(t.Context(), r.Catalog, r.Backing, time.Now()); err != nil || len(report.Damaged) != maxListed+1 {
		t.Errorf("it names %d keys: %v", len(report.Damaged), err)
	}
}

func TestAuditNamesTheKeyOfASegmentThatTheServerCannotRead(t *testing.T) {
	r := newRig(t)
	r.put("sound", nil)
	segment := r.put("unreadable", nil).Blobs[0].SegmentKeys()[0]
	r.Backing.SetHook(func(c backingtest.Call) backingtest.Fault {
		if c.Op == "get" && c.Key == segment {
			return backingtest.Fail
		}
		return backingtest.None
	})
	read, err := AuditBytes(t.Context(), r.Catalog, r.Backing, time.Now())
	if err != nil || len(read.Unread) != 1 || read.Unread[0].Key != "unreadable" || read.DamagedCount > 0 {
		t.Errorf("by reading: %+v, %v", read, err)
	}
}

func TestAuditTakesNoPassingFailureForDamage(t *testing.T) {
	r := newRig(t)
	segment := r.put("sound", nil).Blobs[0].SegmentKeys()[0]
	var failed atomic.Bool
	r.Backing.SetHook(func(c backingtest.Call) backingtest.Fault {
		if c.Op == "get" && c.Key == segment && !failed.Swap(true) {
			return backingtest.Fail
		}
		return backingtest.None
	})
	if read, err := AuditBytes(t.Context(), r.Catalog, r.Backing, time.Now()); err != nil || read.DamagedCount > 0 || read.Unread != nil {
		t.Errorf("%+v, %v", read, err)
	}
}

// garblingOnce changes one bit of the first download of a key.
type garblingOnce struct {
	backing.Bucket
	key  string
	done atomic.Bool
}

func (g *garblingOnce) Get(ctx context.Context, key string) ([]byte, error) {
	data, err := g.Bucket.Get(ctx, key)
	if err == nil && key == g.key && !g.done.Swap(true) {
		data = append([]byte{data[0] ^ 1}, data[1:]...)
	}
	return data, err
}

func TestAuditTakesNoGarbledDownloadForDamage(t *testing.T) {
	r := newRig(t)
	way := &garblingOnce{Bucket: r.Backing, key: r.put("sound", nil).Blobs[0].SegmentKeys()[0]}
	if read, err := AuditBytes(t.Context(), r.Catalog, way, time.Now()); err != nil || read.DamagedCount > 0 || !way.done.Load() {
		t.Errorf("%+v, %v", read, err)
	}
}

func TestTheSweepTakesNothingFromACatalogThatHasLostOneObject(t *testing.T) {
	r := newRig(t)
	r.put("kept", nil)
	lost := r.put("lost", nil)
	r.must(r.collector.commit(t.Context(), catalog.Condemn{Attempts: []catalog.Attempt{attemptOf(lost.Blobs[0])}}))
	r.must(r.KV.Write(t.Context(), catalog.Batch{If: catalog.Pair{Key: "absent"}, Writes: []catalog.Pair{{Key: "ob/lost"}}}))
	r.expectKeys("kept")

	time.Sleep(leastOrphanAge)
	if err := r.collector.sweep(t.Context()); err == nil || r.collector.Stats().HeldSegments != 1 {
		t.Errorf("the sweep gives %v, and %+v", err, r.collector.Stats())
	}
	r.expectSegments(2)
}

func TestTheSweepTakesNothingFromACatalogThatHasLostOnePart(t *testing.T) {
	r := newRig(t)
	r.upload("open")
	r.settle()
	r.must(r.KV.Write(t.Context(), catalog.Batch{If: catalog.Pair{Key: "absent"}, Clears: []catalog.Range{{From: "p", To: "q"}}}))

	time.Sleep(leastOrphanAge)
	if err := r.collector.sweep(t.Context()); err == nil || r.collector.Stats().HeldSegments != 1 {
		t.Errorf("the sweep gives %v, and %+v", err, r.collector.Stats())
	}
	r.expectSegments(1)
}

func TestTheSweepTakesNothingFromABucketThatWasPutBack(t *testing.T) {
	r := newRig(t)
	r.put("key", nil)
	putBack := r.Backing.Snapshot()
	r.put("key", nil)
	r.collect()
	time.Sleep(leastOrphanAge)
	putBack()

	if err := r.collector.sweep(t.Context()); !errors.Is(err, object.ErrUnavailable) {
		t.Errorf("the sweep gives %v", err)
	}
	r.expectSegments(1)
}

func TestNoReleaseIsCollectedFromABucketThatWasPutBack(t *testing.T) {
	r := newRig(t)
	r.put("key", nil)
	putBack := r.Backing.Snapshot()
	r.put("key", nil)
	r.settle()
	putBack()

	if err := r.collector.collect(t.Context()); err == nil {
		t.Error("the collector has gone on")
	}
	r.expectSegments(1)
}

// Of several servers, all are listed, but only one is asked for a segment.
func TestAuditFindsASegmentOnTheWrongServer(t *testing.T) {
	r := newRig(t)
	segment := r.put("key", nil).Blobs[0].SegmentKeys()[0]
	servers := []backing.Bucket{r.Backing, r.Backing}
	servers[backing.PlaceOf(backing.Spread(servers...), segment)] = backingtest.New()

	for _, read := range []bool{false, true} {
		report, err := audit(t.Context(), r.Catalog, backing.Spread(servers...), time.Now(), read, auditedAtOnce)
		if err != nil || !slices.Equal(report.Damaged, []Damage{{Bucket: "b", Key: "key", Missing: 1}}) {
			t.Errorf("with reads: %v: %+v, %v", read, report, err)
		}
	}
}

func TestTheSweepTakesNothingIfTheCatalogLosesARecordDuringIt(t *testing.T) {
	r := newRig(t)
	r.put("lost", nil)
	storetest.StoreZeros(r.Backing, storetest.Tier{}.NewBlob(stripe.NewContentID(), 1))
	time.Sleep(leastOrphanAge)
	r.log.before = func() {
		r.must(r.KV.Write(t.Context(), catalog.Batch{If: catalog.Pair{Key: "absent"}, Writes: []catalog.Pair{{Key: "ob/lost"}}}))
	}
	if err := r.collector.sweep(t.Context()); err == nil {
		t.Error("the sweep has gone on")
	}
	r.expectSegments(2)
}
