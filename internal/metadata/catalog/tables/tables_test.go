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
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/metadata/catalog/tables"
)

var everything = catalog.Range{From: "!", To: "~"}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// twins applies random batches to tables and to the KV in memory, whose revisions they take.
type twins struct {
	*tables.Tables
	t      *testing.T
	dir    string
	model  *memkv.KV
	random *rand.Rand
}

func newTwins(t *testing.T) *twins {
	w := &twins{t: t, dir: filepath.Join(t.TempDir(), "tables"), model: memkv.New(), random: rand.New(rand.NewPCG(1, 2))}
	var err error
	w.Tables, err = tables.Open(w.dir)
	must(t, err)
	t.Cleanup(func() { w.Close() })
	return w
}

func key(i int) string { return fmt.Sprintf("k%05d", i) }

// write clears a range, short or long, and writes or deletes keys beside it.
func (w *twins) write() (revision int64) {
	from := w.random.IntN(5000)
	cleared := catalog.Range{From: key(from), To: key(from + w.random.IntN(2)*w.random.IntN(1000) + 3)}
	b := catalog.Batch{Clears: []catalog.Range{cleared}, Writes: []catalog.Pair{{Key: catalog.HeadKey, Value: fmt.Append(nil, from)}}}
	for _, i := range w.random.Perm(5000)[:1000] {
		p := catalog.Pair{Key: key(i)}
		if w.random.IntN(5) > 0 {
			p.Value = fmt.Append(nil, w.random.Uint64())
		}
		if !cleared.Contains(p.Key) {
			b.Writes = append(b.Writes, p)
		}
	}
	return w.apply(b)
}

func (w *twins) apply(b catalog.Batch) (revision int64) {
	must(w.t, w.model.Write(w.t.Context(), b))
	_, revision, _ = w.model.Get(w.t.Context())
	last, _ := w.Latest()
	must(w.t, w.Apply(b, tables.Position{Count: last.Count + 1, Revision: revision}))
	return revision
}

func (w *twins) expect(in *tables.Tables, q catalog.Query) {
	w.t.Helper()
	want, wantMore, err := w.model.Scan(w.t.Context(), q)
	must(w.t, err)
	got, more, err := in.Scan(q)
	must(w.t, err)
	if more != wantMore || !reflect.DeepEqual(got, want) {
		w.t.Fatalf("%+v gives %d pairs, more=%v; want %d, more=%v", q, len(got), more, len(want), wantMore)
	}
}

func TestEveryRecentStateIsTheModels(t *testing.T) {
	w := newTwins(t)
	var revisions []int64
	for i := range 40 {
		revisions = append(revisions, w.write())
		if i%15 == 0 {
			must(t, w.Reclaim(t.Context()))
		}
		keys := []string{key(i), catalog.HeadKey, key(4999 - i), "absent", key(100 * i)}
		want, _, _ := w.model.Get(t.Context(), keys...)
		if got, at, err := w.Get(keys...); err != nil || at != revisions[i] || !reflect.DeepEqual(got, want) {
			t.Fatalf("got %q at %d, want %q at %d: %v", got, at, want, revisions[i], err)
		}
	}
	for _, revision := range append(revisions, 0) {
		w.expect(w.Tables, catalog.Query{Range: everything, Revision: revision, Limit: 10_000})
		w.expect(w.Tables, catalog.Query{Range: catalog.Range{From: key(70), To: key(90)}, Revision: revision, Limit: 1 + w.random.IntN(20)})
	}
}

func TestAnOldStateIsKeptUntilItsBulkScanHasEnded(t *testing.T) {
	w := newTwins(t)
	scanned, left, latest := w.write(), w.write(), w.write()
	w.Forget(time.Hour)
	w.expect(w.Tables, catalog.Query{Range: everything, Revision: left, Limit: 1})
	w.expect(w.Tables, catalog.Query{Range: everything, Revision: scanned, Limit: 1, Bulk: true})
	w.Forget(0)
	w.expect(w.Tables, catalog.Query{Range: everything, Revision: scanned, Limit: 10_000, Bulk: true})
	w.Forget(0)
	w.expect(w.Tables, catalog.Query{Range: everything, Revision: latest, Limit: 10_000})
	for _, revision := range []int64{scanned, left, latest + 1} {
		if _, _, err := w.Scan(catalog.Query{Range: everything, Revision: revision, Limit: 1}); !errors.Is(err, tables.ErrNotKept) {
			t.Errorf("a scan at %d ended in %v", revision, err)
		}
	}
}

func TestDeletedRecordsGiveBackTheirRoom(t *testing.T) {
	w := newTwins(t)
	for range 20 {
		w.write()
	}
	must(t, w.Reclaim(t.Context()))
	full := w.Size()
	w.apply(catalog.Batch{Clears: []catalog.Range{everything}})
	w.Forget(0)
	must(t, w.Reclaim(t.Context()))
	if left := w.Size(); full < 50_000 || left > full/10 {
		t.Errorf("of %d bytes, %d are left", full, left)
	}
}

// fetch copies the tables. Each round's stream passes through meddle.
func (w *twins) fetch(meddle func(round tables.Request, stream []byte) []byte) (*tables.Tables, error) {
	copied, err := tables.Fetch(w.t.Context(), filepath.Join(w.t.TempDir(), "copy"), func(_ context.Context, r tables.Request) (io.ReadCloser, error) {
		var stream bytes.Buffer
		err := w.Send(r, &stream)
		return io.NopCloser(bytes.NewReader(meddle(r, stream.Bytes()))), err
	})
	if err == nil {
		w.t.Cleanup(func() { copied.Close() })
	}
	return copied, err
}

func TestASlowCopyFetchesWhatIsNewInAFurtherRound(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := newTwins(t)
		for range 20 {
			w.write()
		}
		must(t, w.Reclaim(t.Context()))
		var sizes []int
		copied, err := w.fetch(func(round tables.Request, stream []byte) []byte {
			sizes = append(sizes, len(stream))
			if round.Origin == "" {
				w.write()
				time.Sleep(3 * time.Second)
			}
			return stream
		})
		must(t, err)
		if len(sizes) < 2 || sizes[1] > sizes[0]/2 {
			t.Errorf("the rounds had %v bytes", sizes)
		}
		want, wantHead := w.Latest()
		if got, head := copied.Latest(); got != want || !bytes.Equal(head, wantHead) {
			t.Errorf("the copy is at %v with the head %q, want %v and %q", got, head, want, wantHead)
		}
		w.expect(copied, catalog.Query{Range: everything, Revision: want.Revision, Limit: 10_000})

		if err := copied.Send(tables.Request{Origin: "other tables"}, io.Discard); err == nil {
			t.Error("a copy that began with other tables may go on")
		}
	})
}

// Damage may pass unseen only if it changes nothing, or leaves an earlier state that says where it stands.
func TestADamagedCopyNeverGivesAWrongRecord(t *testing.T) {
	w := newTwins(t)
	for range 3 {
		w.write()
		must(t, w.Send(tables.Request{}, io.Discard)) // which makes a table
	}
	refused := 0
	for i := range 60 {
		copied, err := w.fetch(func(_ tables.Request, stream []byte) []byte {
			at := w.random.IntN(len(stream))
			if i%3 == 0 {
				return stream[:at&^511] // tar's blocks
			}
			stream[at] ^= 1 << w.random.IntN(8)
			return stream
		})
		q := catalog.Query{Range: everything, Limit: 10_000}
		if err == nil {
			_, _, err = copied.Scan(q)
		}
		if err != nil {
			refused++
			continue
		}
		at, _ := copied.Latest()
		q.Revision = max(1, at.Revision)
		want, _, _ := w.model.Scan(t.Context(), q)
		q.Revision = 0
		if got, _, err := copied.Scan(q); err == nil && !reflect.DeepEqual(got, want) {
			t.Fatalf("copy %d has %d records at %v, want %d", i, len(got), at, len(want))
		}
	}
	if refused < 30 {
		t.Errorf("only %d copies were refused, which tests too little", refused)
	}
}

func TestAFlippedBitFailsTheTables(t *testing.T) {
	w := newTwins(t)
	w.apply(catalog.Batch{Writes: []catalog.Pair{{Key: "key", Value: []byte("the value")}}})
	must(t, w.Send(tables.Request{}, io.Discard))
	files, _ := filepath.Glob(filepath.Join(w.dir, "*.sst"))
	data, err := os.ReadFile(files[0])
	must(t, err)
	must(t, os.WriteFile(files[0], bytes.Replace(data, []byte("the value"), []byte("the valve"), 1), 0o600))

	if values, _, err := w.Get("key", "later"); err == nil {
		t.Fatalf("got %q", values)
	}
	<-w.Failed()
	if err := w.Apply(catalog.Batch{}, tables.Position{Count: 2, Revision: 9}); err == nil {
		t.Error("failed tables take a batch")
	}
}

// Only a copy reads the manifest back. Tables that stayed in use would refuse every member that joins.
func TestTablesThatCannotBeCopiedFail(t *testing.T) {
	w := newTwins(t)
	for range 3 {
		w.write()
		must(t, w.Send(tables.Request{}, io.Discard))
	}
	files, _ := filepath.Glob(filepath.Join(w.dir, "MANIFEST-*"))
	data, err := os.ReadFile(files[0])
	must(t, err)
	data[len(data)/2] ^= 1
	must(t, os.WriteFile(files[0], data, 0o600))

	if err := w.Send(tables.Request{}, io.Discard); err == nil || w.Err() == nil {
		t.Errorf("the copy ended in %v, and the tables in %v", err, w.Err())
	}
}

// Otherwise one disk's damage would reach every member as they restart in turn, and the first read of it would cost a rebuild.
func TestADamagedTableThatNobodyHasReadIsNotPassedOn(t *testing.T) {
	w := newTwins(t)
	w.apply(catalog.Batch{Writes: []catalog.Pair{{Key: "key", Value: []byte("the value")}}})
	must(t, w.Send(tables.Request{}, io.Discard))
	files, _ := filepath.Glob(filepath.Join(w.dir, "*.sst"))
	data, err := os.ReadFile(files[0])
	must(t, err)
	must(t, os.WriteFile(files[0], bytes.Replace(data, []byte("the value"), []byte("the valve"), 1), 0o600))

	if err := w.Send(tables.Request{}, io.Discard); err == nil || w.Err() == nil {
		t.Errorf("the copy ended in %v, and the tables in %v", err, w.Err())
	}
}
