package gc

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mayfly/internal/cluster/membership"
	"mayfly/internal/cluster/network"
	"mayfly/internal/cluster/rpc"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/store"
	"mayfly/internal/store/storetest"
	"mayfly/internal/stripe"
)

const secret = "a secret for the tests"

// rig is two gateways over one store in memory. The rig's own store serves the
// test's reads and writes, and the other gateway collects.
type rig struct {
	*storetest.Rig
	t         *testing.T
	bucket    object.BucketRef
	collector *Collector
	log       *hookedLog
	roster    *fakeRoster
}

type fakeRoster struct {
	mu      sync.Mutex
	members []membership.Gateway
	age     atomic.Int64
}

func (f *fakeRoster) Age() time.Duration { return time.Duration(f.age.Load()) }

func (*fakeRoster) Registered() bool { return true }

func (f *fakeRoster) Members() []membership.Gateway {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.members
}

func (f *fakeRoster) set(members ...membership.Gateway) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.members = members
}

// hookedLog lets a test slip something in just before the collector's next commit.
type hookedLog struct {
	Upkeep
	Log
	before func()
}

func (h *hookedLog) CommitAll(ctx context.Context, ops []catalog.Op) ([]catalog.Result, error) {
	if before := h.before; before != nil {
		h.before = nil
		before()
	}
	return h.Log.CommitAll(ctx, ops)
}

func newRig(t *testing.T) *rig {
	t.Parallel()
	r := &rig{Rig: storetest.New(t), t: t, roster: &fakeRoster{}}
	r.log = &hookedLog{Log: r.CommitLog, Upkeep: r.Upkeep}
	r.must(r.CreateBucket(t.Context(), object.Bucket{BucketRef: object.BucketRef{Name: "b"}}))
	b, err := r.Bucket(t.Context(), "b")
	r.must(err)
	r.bucket = b.BucketRef

	r.addGateway("serving", r.InUse)
	r.collector = r.addGateway("collecting", func(context.Context) ([]stripe.ContentID, error) { return nil, nil })
	r.collector.census.candidates.observed = time.Now() // as if it had long been running
	var following sync.WaitGroup
	following.Go(func() { r.collector.census.follow(t.Context()) })
	t.Cleanup(following.Wait)
	return r
}

func (r *rig) addGateway(name string, inUse func(context.Context) ([]stripe.ContentID, error)) *Collector {
	plain, err := network.New(network.Config{})
	r.must(err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	r.must(err)
	server, client := rpc.NewServer(secret), rpc.NewClient(plain, secret)
	c := New(Config{
		Catalog: r.Catalog, CommitLog: r.log, Upkeep: r.log, Bucket: r.Backing, Roster: r.roster, Peers: client, Server: server,
		InUse: inUse, Leases: store.New(store.Config{}), TimeScale: 1e6, Logger: slog.New(slog.DiscardHandler),
	})
	var serving sync.WaitGroup
	serving.Go(func() { server.Serve(r.t.Context(), listener) })
	r.t.Cleanup(func() { client.Close(); serving.Wait() })
	r.roster.set(append(slices.Clone(r.roster.Members()), membership.Gateway{Name: name, Peer: listener.Addr().String()})...)
	return c
}

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) collect() {
	r.t.Helper()
	r.settle()
	r.must(r.collector.collect(r.t.Context()))
}

// settle saves waiting for the entry that releases what the last write has replaced.
func (r *rig) settle() {
	r.t.Helper()
	_, err := r.CommitLog.Commit(r.t.Context(), catalog.Collected{})
	r.must(err)
}

// sweep waits until what is in the bucket is old enough to be suspected.
func (r *rig) sweep() {
	r.t.Helper()
	time.Sleep(leastOrphanAge)
	r.must(r.collector.sweep(r.t.Context()))
}

// data is too large to be kept inline, and fills one segment.
func data() []byte { return bytes.Repeat([]byte("ACGT"), object.MaxInline) }

func (r *rig) put(key string, tags map[string]string) object.Version {
	r.t.Helper()
	v, err := r.Put(r.t.Context(), r.bucket, key, object.Attributes{Tags: tags}, object.Condition{}, storetest.Body(data()))
	r.must(err)
	return v
}

func (r *rig) delete(key string) {
	r.t.Helper()
	r.must(r.Delete(r.t.Context(), r.bucket, key, object.Condition{}))
}

func (r *rig) copy(from, to string) {
	r.t.Helper()
	_, err := r.Copy(r.t.Context(), r.bucket, to, object.Condition{}, object.Copy{From: r.bucket, FromKey: from})
	r.must(err)
}

// upload opens an upload and sends its first part.
func (r *rig) upload(key string) (id string) {
	r.t.Helper()
	id, err := r.CreateUpload(r.t.Context(), r.bucket, object.Upload{Key: key})
	r.must(err)
	_, err = r.PutPart(r.t.Context(), r.bucket, key, id, 1, storetest.Body(data()))
	r.must(err)
	return id
}

// orphan stores a blob as a gateway would that then fell silent, and returns
// the commit that the gateway would send if it woke.
func (r *rig) orphan(key string) (commit func() error) {
	r.t.Helper()
	tier := storetest.Tier{Bucket: r.Backing}
	blob := tier.NewBlob(stripe.NewContentID(), int64(len(data())))
	head, err := r.Catalog.Head(r.t.Context())
	r.must(err)
	r.must(tier.Write(r.t.Context(), blob, store.Writer{}, bytes.NewReader(data())))
	return func() error {
		v := object.Version{Key: key, Size: blob.Size, Content: blob.Content, Blobs: []stripe.Blob{blob}}
		_, err := r.CommitLog.Commit(r.t.Context(), catalog.Put{Bucket: r.bucket, Version: v, Began: head.Number})
		return err
	}
}

func (r *rig) get(key string) *store.Reading {
	r.t.Helper()
	reading, err := r.Get(r.t.Context(), r.bucket, key)
	r.must(err)
	return reading
}

func (r *rig) finishRead(reading *store.Reading) {
	r.t.Helper()
	defer reading.Close()
	stream, err := reading.Open(r.t.Context(), 0, reading.Version.Size, store.Intent{})
	r.must(err)
	if got, err := io.ReadAll(stream); err != nil || !bytes.Equal(got, data()) {
		r.t.Fatalf("read %d bytes, %v", len(got), err)
	}
}

func (r *rig) segmentKeys() []string {
	return slices.DeleteFunc(r.Backing.Keys(), func(key string) bool {
		_, ok := stripe.ParseSegmentKey(key)
		return !ok
	})
}

func (r *rig) expectSegments(want int) {
	r.t.Helper()
	if segments := r.segmentKeys(); len(segments) != want {
		r.t.Fatalf("the bucket holds %d segments, want %d", len(segments), want)
	}
}

func (r *rig) expectKeys(want ...string) {
	r.t.Helper()
	page, err := r.List(r.t.Context(), r.bucket, object.Query{Limit: object.MaxPage})
	r.must(err)
	var got []string
	for _, v := range page.Items {
		got = append(got, v.Key)
	}
	if !slices.Equal(got, want) {
		r.t.Fatalf("keys %q, want %q", got, want)
	}
}
