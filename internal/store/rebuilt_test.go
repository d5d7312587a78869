package store_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/internal/object"
	"mayfly/internal/store"
	"mayfly/internal/store/storetest"
)

// restarting is a catalog of one member, which can lose its memory and be rebuilt.
type restarting struct {
	kv     atomic.Pointer[memkv.KV] // which a write may be reading beside its commit
	host   *commitlog.Host
	stop   func()
	before func() // the next commit's arrival
}

func (m *restarting) Get(ctx context.Context, keys ...string) ([][]byte, int64, error) {
	return m.kv.Load().Get(ctx, keys...)
}

func (m *restarting) Peek(ctx context.Context, keys ...string) ([][]byte, int64, error) {
	return m.kv.Load().Peek(ctx, keys...)
}

func (m *restarting) Scan(ctx context.Context, q catalog.Query) ([]catalog.Pair, bool, error) {
	return m.kv.Load().Scan(ctx, q)
}

func (m *restarting) Write(ctx context.Context, b catalog.Batch) error {
	return m.kv.Load().Write(ctx, b)
}

func (m *restarting) Usage(ctx context.Context) (int64, int64, error) { return m.kv.Load().Usage(ctx) }

func (m *restarting) Submit(ctx context.Context, offer commitlog.Offer) (catalog.Outcome, error) {
	if do := m.before; do != nil {
		m.before = nil
		do()
	}
	return m.host.Submit(ctx, offer)
}

func (m *restarting) rebuild(f fixture) {
	m.stop()
	m.kv.Store(memkv.New())
	c := catalog.New(m.kv.Load())
	f.want(rebuild.Recover(f.t.Context(), quiet, c, f.Backing, 1), nil)
	m.host.Admit(c.Store())
	ctx, cancel := context.WithCancel(f.t.Context())
	var leading sync.WaitGroup
	leading.Go(func() { m.host.Lead(ctx, c) })
	m.stop = func() {
		cancel()
		leading.Wait()
	}
	time.Sleep(time.Second)
}

// withRestarts returns a gateway that uses such a member.
func (f fixture) withRestarts() (fixture, *restarting) {
	alone := commitlog.RemoteOthers{LeaderAddress: func() (string, bool) { return "", false }}
	m := &restarting{host: commitlog.NewHost(commitlog.HostConfig{Bucket: f.Backing, Direct: f.direct, Others: alone}), stop: func() {}}
	m.rebuild(f)
	f.t.Cleanup(func() { m.stop() })
	c := catalog.New(m)
	c.Expect(f.Catalog.Store())
	log := commitlog.New(commitlog.Config{Catalog: c, Bucket: f.Backing, Direct: f.direct, Members: m, Witnesses: storetest.OneMember()})
	s := storetest.NewGateway(store.Config{Catalog: c, CommitLog: log, Tier: storetest.Tier{Bucket: f.Backing, Direct: f.direct}})
	return fixture{&storetest.Rig{Gateway: s, Backing: f.Backing, Catalog: c, CommitLog: log}, f.t, f.b, f.direct}, m
}

// The bucket comes back with every entry, so only the bytes can show that it is an earlier state.
func TestACommitThatMeetsARebuiltCatalogNeedsItsBytesStill(t *testing.T) {
	for _, name := range []string{"put", "part", "complete", "copy"} {
		for _, want := range []error{nil, object.ErrUnavailable} {
			t.Run(name, func(t *testing.T) {
				run(t, func(f fixture) {
					f.write("k", large(1))
					source := f.write("source", large(2))
					u := f.upload()
					part := u.send(1, large(2))
					time.Sleep(time.Second) // for its intent to be settled

					f, member := f.withRestarts()
					u.fixture = f
					ctx, putBack := f.t.Context(), f.Backing.Snapshot()
					member.before = func() {
						time.Sleep(time.Millisecond) // the bytes are stored, or found, meanwhile
						synctest.Wait()              // which tells the race detector so
						if want != nil {
							putBack()
							f.loseBytes(source.Blobs[0])
							f.loseBytes(part.Blob)
						}
						member.rebuild(f)
					}
					var err error
					switch name {
					case "put":
						_, err = f.Put(ctx, f.b, "k", object.Attributes{}, object.Condition{}, storetest.Body(large(2)))
					case "part":
						_, err = f.PutPart(ctx, f.b, "k", u.id, 1, storetest.Body(large(2)))
					case "complete":
						_, err = u.complete(object.Condition{}, nil, part)
					case "copy":
						_, err = f.Copy(ctx, f.b, "k", object.Condition{}, object.Copy{From: f.b, FromKey: "source"})
					}
					f.want(err, want)
					if want != nil || name == "part" {
						f.holds("k", large(1))
					} else {
						f.holds("k", large(2))
					}
				})
			})
		}
	}
}
