package tables_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/tables"
	"mayfly/internal/metadata/commitlog/checkpoint"
)

const builtRecords = 3000

func builtValue(i int) []byte {
	value := make([]byte, 1000)
	rand.NewChaCha8([32]byte{byte(i), byte(i >> 8)}).Read(value)
	return value
}

// built returns a checkpoint of some tens of tables.
func built(t *testing.T) (*backingtest.Fake, checkpoint.Manifest) {
	bucket, m := backingtest.New(), checkpoint.New(checkpoint.PartPrefix, catalog.Position{Number: 1})
	must(t, tables.Build(t.Context(), bucket, &m, func(_ context.Context, visit func(catalog.Pair) error) (err error) {
		for i := 0; i < builtRecords && err == nil; i++ {
			err = visit(catalog.Pair{Key: key(i), Value: builtValue(i)})
		}
		return err
	}))
	must(t, m.WriteDraft(t.Context(), bucket))
	return bucket, m
}

// advance applies an entry that makes these writes.
func advance(t *testing.T, to *tables.Tables, number int64, writes ...catalog.Pair) {
	b := catalog.SwapHead(catalog.Head{}, catalog.Head{Epoch: 1, Ready: true, Position: catalog.Position{Number: uint64(number)}})
	b.Writes = append(b.Writes, writes...)
	must(t, to.Apply(b, tables.Position{Count: number, Revision: number}))
}

func openLazily(t *testing.T, bucket *backingtest.Fake, m checkpoint.Manifest) (_ *tables.Tables, dir string) {
	dir = filepath.Join(t.TempDir(), "tables")
	opened, err := tables.OpenCheckpoint(t.Context(), dir, bucket, m)
	must(t, err)
	t.Cleanup(func() { opened.Close() })
	advance(t, opened, int64(m.Position.Number))
	return opened, dir
}

func expectBuilt(t *testing.T, in *tables.Tables, from, to int) {
	t.Helper()
	pairs, _, err := in.Scan(catalog.Query{Range: catalog.Range{From: key(from), To: key(to)}, Limit: builtRecords})
	if err != nil || len(pairs) != to-from {
		t.Fatalf("%d of %d records: %v", len(pairs), to-from, err)
	}
	for i, p := range pairs {
		if !bytes.Equal(p.Value, builtValue(from+i)) {
			t.Fatalf("%s has a wrong value", p.Key)
		}
	}
}

func failAll(backingtest.Call) backingtest.Fault { return backingtest.Fail }

func TestACheckpointAnswersBeforeItIsDownloaded(t *testing.T) {
	bucket, m := built(t)
	var gets atomic.Int32
	bucket.SetHook(func(backingtest.Call) backingtest.Fault { gets.Add(1); return backingtest.None })
	opened, _ := openLazily(t, bucket, m)
	values, _, err := opened.Get(key(7), key(2000), "k-absent")
	if err != nil || !bytes.Equal(values[0], builtValue(7)) || !bytes.Equal(values[1], builtValue(2000)) || values[2] != nil {
		t.Fatalf("wrong values: %v", err)
	}
	opened.Download(t.Context(), func(err error) { t.Error(err) })
	if missing, _ := opened.Missing(); missing != 0 || int(gets.Load()) != len(m.Parts()) {
		t.Errorf("%d bytes are missing after %d requests for %d parts", missing, gets.Load(), len(m.Parts()))
	}
	bucket.SetHook(failAll)
	expectBuilt(t, opened, 0, builtRecords)
}

func TestAPartThatCannotBeFetchedFailsOnlyItsReads(t *testing.T) {
	bucket, m := built(t)
	last := m.Tables[len(m.Tables)-1].Prefix
	bucket.SetHook(func(c backingtest.Call) backingtest.Fault {
		if strings.HasPrefix(c.Key, last) {
			return backingtest.Fail
		}
		return backingtest.None
	})
	opened, _ := openLazily(t, bucket, m)
	if values, _, err := opened.Get(key(0), key(builtRecords-1)); err == nil {
		t.Fatalf("a key that could not be read has %d bytes", len(values[1]))
	}
	if pairs, _, err := opened.Scan(catalog.Query{Range: everything, Limit: 2 * builtRecords}); err == nil {
		t.Fatalf("a scan that could not be finished gave %d records", len(pairs))
	}
	expectBuilt(t, opened, 0, 10)
	cleared := catalog.Range{From: key(builtRecords - 2), To: key(builtRecords)}
	must(t, opened.Apply(catalog.Batch{Clears: []catalog.Range{cleared}}, tables.Position{Count: 2, Revision: 2}))

	bucket.SetHook(nil)
	for err := errors.New("a read may join a fetch that is failing"); err != nil && opened.Err() == nil; {
		_, _, err = opened.Get(key(builtRecords - 3))
	}
	expectBuilt(t, opened, 0, builtRecords-2)
	if left, _, err := opened.Scan(catalog.Query{Range: cleared, Limit: 2}); err != nil || len(left) > 0 {
		t.Errorf("%d records outlived a clear: %v", len(left), err)
	}
}

func TestLostAndDamagedCopiesCostNothing(t *testing.T) {
	bucket, m := built(t)
	for i, part := range m.Parts() {
		key := checkpoint.BothCopies(part.Key)[i/2%2]
		if i%2 == 0 {
			must(t, bucket.Delete(t.Context(), key))
		} else {
			must(t, bucket.Put(t.Context(), key, backing.AnyEncryption, make([]byte, part.Size)))
		}
	}
	must(t, m.CheckWhole(t.Context(), bucket))
	opened, _ := openLazily(t, bucket, m)
	expectBuilt(t, opened, 0, builtRecords)

	must(t, bucket.Delete(t.Context(), checkpoint.BothCopies(m.Parts()[0].Key)...))
	if err := m.CheckWhole(t.Context(), bucket); !errors.Is(err, checkpoint.ErrIncomplete) {
		t.Errorf("without both copies: %v", err)
	}
}

func TestACheckpointStoresOnlyWhatIsNew(t *testing.T) {
	bucket, base := built(t)
	member, _ := openLazily(t, bucket, base)
	large := make([]byte, checkpoint.PartSize+1) // so a block lies across two parts
	rand.NewChaCha8([32]byte{}).Read(large)
	advance(t, member, 2, catalog.Pair{Key: key(0)}, catalog.Pair{Key: "large", Value: large})
	second, err := member.Save(t.Context(), bucket, base.Tables)
	must(t, err)
	advance(t, member, 3, catalog.Pair{Key: "b", Value: []byte("new")})
	third, err := member.Save(t.Context(), bucket, base.Tables)
	must(t, err)
	if second.Position.Number != 2 || third.Position.Number != 3 {
		t.Fatalf("the checkpoints are at %d and %d", second.Position.Number, third.Position.Number)
	}
	reopened, _ := openLazily(t, bucket, third)
	values, _, err := reopened.Get(key(0), "large", "b")
	if err != nil || values[0] != nil || !bytes.Equal(values[1], large) || string(values[2]) != "new" {
		t.Fatalf("wrong values: %v", err)
	}
	expectBuilt(t, reopened, 1, builtRecords)

	// Another member, whose files have never been hashed, finds them stored too.
	other, _ := openLazily(t, bucket, base)
	advance(t, other, 2, catalog.Pair{Key: "b", Value: []byte("new")})
	copied, err := fetch(t, other)
	must(t, err)
	defer copied.Close()
	small, err := copied.Save(t.Context(), bucket, base.Tables)
	if err != nil || small.NewBytes() == 0 || small.NewBytes() > base.NewBytes()/100 {
		t.Errorf("one small write cost %d bytes, in a catalog of %d: %v", small.NewBytes(), base.NewBytes(), err)
	}
}

func fetch(t *testing.T, from *tables.Tables) (*tables.Tables, error) {
	return tables.Fetch(t.Context(), filepath.Join(t.TempDir(), "copy"), func(_ context.Context, r tables.Request) (io.ReadCloser, error) {
		var sent bytes.Buffer
		return io.NopCloser(&sent), from.Send(r, &sent)
	})
}

func TestDamageOnAMembersDiskReachesNoCheckpoint(t *testing.T) {
	bucket, m := built(t)
	for _, pattern := range []string{m.Tables[5].Name, "MANIFEST-*"} {
		for how, spoil := range map[string]func([]byte) []byte{
			"flipped": func(data []byte) []byte { data[len(data)/2] ^= 1; return data },
			"torn":    func(data []byte) []byte { return data[:len(data)/2] },
		} {
			member, dir := openLazily(t, bucket, m)
			member.Download(t.Context(), func(err error) { t.Error(err) })
			_, err := member.Save(t.Context(), bucket, m.Tables) // with which Pebble begins a manifest of its own
			must(t, err)
			advance(t, member, 2)
			names, _ := filepath.Glob(filepath.Join(dir, pattern))
			data, err := os.ReadFile(names[len(names)-1])
			must(t, err)
			must(t, os.WriteFile(names[len(names)-1], spoil(data), 0o600))
			if _, err := member.Save(t.Context(), bucket, nil); err == nil || member.Err() == nil {
				t.Errorf("with %s %s, the save gave %v and the tables %v", pattern, how, err, member.Err())
			}
		}
	}
}

func TestOnlyUnusedTablesAreGarbage(t *testing.T) {
	bucket, base := built(t)
	next := checkpoint.New(checkpoint.PartPrefix, catalog.Position{Number: 2})
	next.Tables = base.Tables[1:]
	garbage, err := next.Garbage(t.Context(), bucket)
	want := append(checkpoint.BothCopies(base.Tables[0].PartKey(0)), checkpoint.BothCopies(base.Folder+"/manifest")...)
	if err != nil || fmt.Sprint(garbage) != fmt.Sprint(want) {
		t.Errorf("%v: %v", garbage, err)
	}
	next.KeepOlder = true
	if garbage, err := next.Garbage(t.Context(), bucket); err != nil || len(garbage) > 0 {
		t.Errorf("while a member downloads: %v, %v", garbage, err)
	}
}

func TestALostPartIsAskedForOnlyByTheDownload(t *testing.T) {
	bucket, m := built(t)
	putBack, last := bucket.Snapshot(), m.Tables[len(m.Tables)-1]
	must(t, bucket.Delete(t.Context(), checkpoint.BothCopies(last.PartKey(0))...))
	opened, _ := openLazily(t, bucket, m)
	for range 4 { // a read may join a fetch that began before the hook was set
		if _, _, err := opened.Get(key(builtRecords - 1)); !errors.Is(err, catalog.ErrUnreadable) || opened.Losses()[last.Prefix] == nil {
			t.Fatalf("a key of the lost part gives %v, and the losses are %v", err, opened.Losses())
		}
		bucket.SetHook(failAll)
	}
	putBack()
	bucket.SetHook(nil)
	opened.Download(t.Context(), func(error) {})
	expectBuilt(t, opened, 0, builtRecords)
	if losses := opened.Losses(); len(losses) > 0 {
		t.Errorf("a part that was put back still counts as lost: %v", losses)
	}
}

func TestTheCheckBeforeARebuildReadsLittleOfALargeCheckpoint(t *testing.T) {
	bucket, m := backingtest.New(), checkpoint.New(checkpoint.PartPrefix, catalog.Position{Number: 1})
	table, err := checkpoint.Upload(t.Context(), bucket, m.Folder, "1.sst", make([]byte, 3*checkpoint.PartSize))
	must(t, err)
	m.Tables = []checkpoint.Table{table}
	var reads atomic.Int32
	bucket.SetHook(func(c backingtest.Call) backingtest.Fault {
		if strings.HasPrefix(c.Key, table.Prefix) {
			reads.Add(1)
		}
		return backingtest.None
	})
	if err := m.CheckWhole(t.Context(), bucket); err != nil || reads.Load() != 1 {
		t.Errorf("it reads %d parts: %v", reads.Load(), err)
	}
}

// A new leader must read its predecessor's verdicts, which sort before the records, whatever the bucket has lost.
func TestALostPartHidesNothingThatSortsBeforeTheRecords(t *testing.T) {
	bucket, base := built(t)
	saver, _ := openLazily(t, bucket, base)
	advance(t, saver, 2, catalog.Pair{Key: "#", Value: []byte("old")}, catalog.Pair{Key: "$old", Value: []byte("old")}, catalog.Pair{Key: "b", Value: []byte("record")})
	m, err := saver.Save(t.Context(), bucket, base.Tables)
	must(t, err)
	must(t, bucket.Delete(t.Context(), checkpoint.BothCopies(m.Tables[len(m.Tables)-1].PartKey(0))...))

	opened, _ := openLazily(t, bucket, m)
	if _, _, err := opened.Get("b"); !errors.Is(err, catalog.ErrUnreadable) {
		t.Fatalf("the record of the lost part gives %v", err)
	}
	want := []catalog.Pair{{Key: "#", Value: []byte("void")}, {Key: "$a", Value: []byte("promise")}}
	advance(t, opened, 3, want[1], catalog.Pair{Key: "$b", Value: []byte("kept")}, want[0])
	advance(t, opened, 4, catalog.Pair{Key: "$b"})
	expectFront(t, opened, want)
}

func TestACopyHasWhatSortsBeforeTheRecords(t *testing.T) {
	w := newTwins(t)
	want := []catalog.Pair{{Key: "#", Value: []byte("void")}, {Key: "$a", Value: []byte("promise")}}
	advance(t, w.Tables, 1, want[0], want[1], catalog.Pair{Key: "$b", Value: []byte("cleared")})
	must(t, w.Apply(catalog.Batch{Clears: []catalog.Range{{From: "$b", To: "%"}}}, tables.Position{Count: 2, Revision: 2}))
	expectFront(t, w.Tables, want)
	copied, err := fetch(t, w.Tables)
	must(t, err)
	defer copied.Close()
	expectFront(t, copied, want)
}

func expectFront(t *testing.T, in *tables.Tables, want []catalog.Pair) {
	t.Helper()
	for limit := 1; limit <= len(want); limit++ {
		got, more, err := in.Scan(catalog.Query{Range: catalog.Range{From: "#", To: "%"}, Limit: limit})
		if err != nil || more != (limit < len(want)) || !reflect.DeepEqual(got, want[:limit]) {
			t.Errorf("a scan for %d gives %q, more=%v: %v", limit, got, more, err)
		}
	}
	if got, _, err := in.Get(want[0].Key, "$old"); err != nil || !bytes.Equal(got[0], want[0].Value) || got[1] != nil {
		t.Errorf("a read gives %q: %v", got, err)
	}
}
