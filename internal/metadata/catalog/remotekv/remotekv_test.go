package remotekv_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"reflect"
	"testing"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/metadata/catalog/remotekv"
	"mayfly/internal/metadata/member/etcdtest"
)

// realMember returns the KV of one, as a gateway reaches it.
func realMember(t *testing.T) catalog.KV { return remotekv.New(etcdtest.Start(t)) }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// The simulations run on memkv, so it must behave as a member does.
func TestAMemberAndTheFakeBehaveAlike(t *testing.T) {
	for name, kv := range map[string]catalog.KV{"member": realMember(t), "memory": memkv.New()} {
		t.Run(name+"/guards", func(t *testing.T) { testGuards(t, kv) })
		t.Run(name+"/largest batch", func(t *testing.T) { testLargestBatch(t, kv) })
		t.Run(name+"/scans", func(t *testing.T) { testScans(t, kv) })
		t.Run(name+"/usage", func(t *testing.T) {
			for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) { // a member measures now and then
				used, quota, err := kv.Usage(t.Context())
				if err == nil && used > 0 && quota > used {
					return
				}
				if time.Now().After(deadline) {
					t.Fatalf("used %d of %d: %v", used, quota, err)
				}
			}
		})
	}
}

func testGuards(t *testing.T, kv catalog.KV) {
	write := func(from, to []byte) error {
		return kv.Write(t.Context(), catalog.Batch{If: catalog.Pair{Key: catalog.HeadKey, Value: from}, Writes: []catalog.Pair{{Key: catalog.HeadKey, Value: to}}})
	}
	one, two := []byte("1"), []byte("2")
	for i, step := range []struct {
		from, to []byte
		want     error
	}{{one, two, catalog.ErrConflict}, {nil, one, nil}, {nil, two, catalog.ErrConflict}, {two, one, catalog.ErrConflict}, {one, nil, nil}, {one, two, catalog.ErrConflict}, {nil, two, nil}, {two, nil, nil}} {
		if err := write(step.from, step.to); !errors.Is(err, step.want) {
			t.Fatalf("step %d: got %v, want %v", i, err, step.want)
		}
	}
}

func fill(t *testing.T, kv catalog.KV, prefix string, n, size int) (keys []string) {
	batch := catalog.Batch{If: catalog.Pair{Key: catalog.HeadKey}}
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
	must(t, kv.Write(t.Context(), catalog.Batch{If: catalog.Pair{Key: catalog.HeadKey}, Clears: []catalog.Range{all}}))

	if pairs, more, err := kv.Scan(t.Context(), catalog.Query{Range: all, Limit: 10}); len(pairs) > 0 || more || err != nil {
		t.Fatalf("a cleared range gave %d pairs, more=%v: %v", len(pairs), more, err)
	}
	for limit := 1; limit <= len(keys)+2; limit += 3 {
		pairs, more, err := kv.Scan(t.Context(), catalog.Query{Range: all, Revision: before, Limit: limit})
		must(t, err)
		want := min(limit, len(keys))
		if len(pairs) != want || pairs[want-1].Key != keys[want-1] || !more && limit < len(keys) {
			t.Fatalf("limit %d gave %d pairs, more=%v", limit, len(pairs), more)
		}
	}
	for name, q := range map[string]catalog.Query{
		"a revision to come":         {Range: all, Limit: 1, Revision: before + 1000},
		"another catalog's revision": {Range: all, Limit: 1, Revision: before, Head: []byte("its head")},
	} {
		soon, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		if _, _, err := kv.Scan(soon, q); err == nil {
			t.Errorf("a scan of %s succeeded", name)
		}
		cancel()
	}
}

func TestABatchWithAFlippedBitIsRefused(t *testing.T) {
	b := catalog.Batch{
		If: catalog.Pair{Key: catalog.HeadKey, Value: []byte("head")}, Clears: []catalog.Range{{From: "a", To: "b"}},
		Writes: []catalog.Pair{{Key: "deleted"}, {Key: "key\xff", Value: []byte("value")}},
	}
	data := remotekv.EncodeBatch(b)
	if got, err := remotekv.DecodeBatch(data); err != nil || !reflect.DeepEqual(got, b) {
		t.Fatalf("got %v: %v", got, err)
	}
	for i := range data {
		flipped := bytes.Clone(data)
		flipped[i] ^= 4
		for _, damaged := range [][]byte{flipped, data[:i]} {
			if got, err := remotekv.DecodeBatch(damaged); err == nil {
				t.Errorf("damage at byte %d gave %v", i, got)
			}
		}
	}
}
