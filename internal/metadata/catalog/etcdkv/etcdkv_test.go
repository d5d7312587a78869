package etcdkv_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/url"
	"runtime"
	"testing"

	"go.etcd.io/etcd/server/v3/embed"

	"mayfly/internal/cluster/etcdclient"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/etcdkv"
	"mayfly/internal/metadata/catalog/memkv"
)

// startEtcd runs one that has etcd's default limits, which are tighter than the members'.
func startEtcd(t *testing.T) *embed.Etcd {
	cfg := embed.NewConfig()
	cfg.Dir, cfg.LogLevel, cfg.UnsafeNoFsync = t.TempDir(), "fatal", true
	anyPort := []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	cfg.ListenClientUrls, cfg.ListenPeerUrls = anyPort, anyPort
	server, err := embed.StartEtcd(cfg)
	must(t, err)
	t.Cleanup(server.Close)
	<-server.Server.ReadyNotify()
	return server
}

func defaultEtcd(t *testing.T) catalog.KV {
	server := startEtcd(t)
	client, err := etcdclient.New(etcdclient.Config{Endpoints: []string{server.Clients[0].Addr().String()}, AnyStore: true})
	must(t, err)
	t.Cleanup(func() { client.Close() })
	return etcdkv.New(client.Client, etcdkv.DefaultPrefix)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// The simulations run on memkv, so it must behave as etcd does.
func TestEtcdAndTheFakeBehaveAlike(t *testing.T) {
	for name, kv := range map[string]catalog.KV{"etcd": defaultEtcd(t), "memory": memkv.New()} {
		t.Run(name+"/guards", func(t *testing.T) { testGuards(t, kv) })
		t.Run(name+"/largest batch", func(t *testing.T) { testLargestBatch(t, kv) })
		t.Run(name+"/scans", func(t *testing.T) { testScans(t, kv) })
		t.Run(name+"/usage", func(t *testing.T) {
			if used, quota, err := kv.Usage(t.Context()); err != nil || used <= 0 || quota <= used {
				t.Fatalf("used %d of %d: %v", used, quota, err)
			}
		})
	}
}

func testGuards(t *testing.T, kv catalog.KV) {
	write := func(from, to []byte) error {
		return kv.Write(t.Context(), catalog.Batch{If: catalog.Pair{Key: "guard", Value: from}, Writes: []catalog.Pair{{Key: "guard", Value: to}}})
	}
	one, two := []byte("1"), []byte("2")
	for i, step := range []struct {
		from, to []byte
		want     error
	}{{one, two, catalog.ErrConflict}, {nil, one, nil}, {nil, two, catalog.ErrConflict}, {two, one, catalog.ErrConflict}, {one, nil, nil}, {nil, two, nil}} {
		if err := write(step.from, step.to); !errors.Is(err, step.want) {
			t.Fatalf("step %d: got %v, want %v", i, err, step.want)
		}
	}
}

func fill(t *testing.T, kv catalog.KV, prefix string, n, size int) (keys []string) {
	batch := catalog.Batch{If: catalog.Pair{Key: "absent"}}
	for i := range n {
		key := fmt.Sprintf("%s%05d", prefix, i)
		keys = append(keys, key)
		batch.Writes = append(batch.Writes, catalog.Pair{Key: key, Value: append([]byte(key), make([]byte, size-2*len(key))...)})
	}
	must(t, kv.Write(t.Context(), batch))
	return keys
}

func testLargestBatch(t *testing.T, kv catalog.KV) {
	keys := fill(t, kv, "big", catalog.MaxBatchWrites, catalog.MaxBatchBytes/catalog.MaxBatchWrites)
	values, _, err := kv.Get(t.Context(), append(keys, "absent")...)
	must(t, err)
	for i, key := range keys {
		if !bytes.HasPrefix(values[i], []byte(key)) {
			t.Fatalf("%s holds %q", key, values[i])
		}
	}
	if values[len(keys)] != nil {
		t.Fatal("an absent key has a value")
	}
}

func testScans(t *testing.T, kv catalog.KV) {
	all := catalog.Range{From: "scan", To: "scao"}
	keys := fill(t, kv, "scan", 500, 40)
	_, before, err := kv.Get(t.Context(), "absent")
	must(t, err)
	must(t, kv.Write(t.Context(), catalog.Batch{If: catalog.Pair{Key: "absent"}, Clears: []catalog.Range{all}}))

	if pairs, more, err := kv.Scan(t.Context(), catalog.Query{Range: all, Limit: 10}); len(pairs) > 0 || more || err != nil {
		t.Fatalf("a cleared range gave %d pairs, more=%v: %v", len(pairs), more, err)
	}
	goroutines := runtime.NumGoroutine()
	for limit := 1; limit <= len(keys)+2; limit += 3 {
		pairs, more, err := kv.Scan(t.Context(), catalog.Query{Range: all, Revision: before, Limit: limit})
		must(t, err)
		want := min(limit, len(keys))
		if len(pairs) != want || pairs[want-1].Key != keys[want-1] || !more && limit < len(keys) {
			t.Fatalf("limit %d gave %d pairs, more=%v", limit, len(pairs), more)
		}
	}
	if leaked := runtime.NumGoroutine() - goroutines; leaked > 100 {
		t.Fatalf("scans that hung up early left %d goroutines", leaked)
	}
	if _, _, err := kv.Scan(t.Context(), catalog.Query{Range: all, Revision: before + 1000, Limit: 1}); err == nil {
		t.Fatal("a scan of a revision to come succeeded")
	}
}
