package store_test

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/object"
	"mayfly/internal/store"
	"mayfly/internal/store/storetest"
	"mayfly/internal/stripe"
)

// witnessing returns the fixture of another gateway, which looks into the bucket before it answers, as a real one does.
func (f fixture) witnessing() fixture {
	host := commitlog.NewHost(commitlog.HostConfig{Bucket: f.Backing, Others: commitlog.RemoteOthers{LeaderAddress: func() (string, bool) { return "", false }}})
	host.Admit(f.Catalog.Store())
	var leading sync.WaitGroup
	leading.Go(func() { host.Lead(f.t.Context(), f.Catalog) })
	f.t.Cleanup(leading.Wait)
	log := commitlog.New(commitlog.Config{Catalog: f.Catalog, Bucket: f.Backing, Witness: f.Backing, Members: host})
	s := store.New(store.Config{Catalog: f.Catalog, CommitLog: log, Tier: storetest.Tier{Bucket: f.Backing}})
	return fixture{&storetest.Rig{Store: s, Backing: f.Backing, Catalog: f.Catalog, CommitLog: log}, f.t, f.b}
}

func (f fixture) loseBytes(b stripe.Blob) {
	f.want(f.Backing.Delete(f.t.Context(), b.SegmentKeys()...), nil)
}

// beforeTheLook calls do once, just before the folder of a blob is listed.
func (f fixture) beforeTheLook(b stripe.Blob, do func()) {
	f.Backing.SetHook(func(c backingtest.Call) backingtest.Fault {
		if c.Op == "list" && strings.Contains(c.Key, b.Content.String()) {
			f.Backing.SetHook(nil)
			do()
		}
		return backingtest.None
	})
}

func TestNoCompleteIsAcknowledgedWhosePartTheBucketHasLost(t *testing.T) {
	run(t, func(f fixture) {
		f.write("k", large(1))
		u := f.upload()
		lost := u.send(1, large(2))
		time.Sleep(time.Second) // for its confirmation
		f.loseBytes(lost.Blob)
		u.fixture = f.witnessing()
		u.completes(object.ErrUnavailable, lost)
		f.holds("k", large(1))
		f.released()

		u.completes(nil, u.send(1, large(2)))
		f.holds("k", large(2))
	})
}

func TestNoCopyIsAcknowledgedWhoseSourceTheBucketHasLost(t *testing.T) {
	run(t, func(f fixture) {
		f.write("k", large(1))
		f.loseBytes(f.write("source", large(2)).Blobs[0])
		_, err := f.witnessing().Copy(f.t.Context(), f.b, "k", object.Condition{}, object.Copy{From: f.b, FromKey: "source"})
		f.want(err, object.ErrUnavailable)
		f.holds("k", large(1))
		f.released()
	})
}

func TestBytesThatAreCollectedMeanwhileFailNoCompleteAndNoCopy(t *testing.T) {
	run(t, func(f fixture) {
		u, other := f.upload(), f.witnessing()
		first := u.send(1, large(1))
		time.Sleep(time.Second) // for its confirmation
		f.beforeTheLook(first.Blob, func() {
			u.send(1, large(1))
			f.loseBytes(first.Blob)
		})
		upload{other, u.id}.completes(nil, first)
		f.holds("k", large(1))

		old := f.write("source", large(2)).Blobs[0]
		f.beforeTheLook(old, func() {
			f.write("source", large(3))
			f.loseBytes(old)
		})
		_, err := other.Copy(f.t.Context(), f.b, "k", object.Condition{}, object.Copy{From: f.b, FromKey: "source"})
		f.want(err, nil)
		f.holds("k", large(3))
	})
}

func TestAListingThatHangsFailsNoCopy(t *testing.T) {
	run(t, func(f fixture) {
		source, other := f.write("source", large(1)).Blobs[0], f.witnessing()
		var hung atomic.Bool
		f.Backing.SetHook(func(c backingtest.Call) backingtest.Fault {
			if c.Op == "list" && strings.Contains(c.Key, source.Content.String()) && !hung.Swap(true) {
				return backingtest.Hang
			}
			return backingtest.None
		})
		ctx, cancel := context.WithTimeout(f.t.Context(), time.Second)
		defer cancel()
		_, err := other.Copy(ctx, f.b, "k", object.Condition{}, object.Copy{From: f.b, FromKey: "source"})
		f.want(err, nil)
	})
}
