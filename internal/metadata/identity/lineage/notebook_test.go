package lineage

import (
	"bytes"
	"crypto/rand"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/identity"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestANoteWithAnyDamageCountsAsNone(t *testing.T) {
	want := Note{Member: "a", Store: "S", Number: 7, Hash: catalog.Hash{1}, Opening: catalog.Opening{Number: 3, Nonce: 1 << 63}, Restores: []identity.Restore{"R"}}
	data := marshal(want)
	var got Note
	if err := parse(data, &got); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, %v", got, err)
	}
	for bit := range 8 * len(data) {
		flipped := slices.Clone(data)
		flipped[bit/8] ^= 1 << (bit % 8)
		for _, damaged := range [][]byte{flipped, data[:bit/8]} {
			if parse(damaged, new(Note)) == nil {
				t.Fatalf("%q passes for a note", damaged)
			}
		}
	}
}

// opened is the notebook of a new process. Earlier ones are left as if they had been killed.
func opened(t *testing.T, dir string) *Notebook {
	b := NewNotebook(dir)
	must(t, b.Open("a", slog.New(slog.DiscardHandler)))
	t.Cleanup(func() { must(t, b.latest.Close()) })
	return b
}

func headAt(opening catalog.Opening, number uint64) catalog.Head {
	return catalog.Head{Ready: true, Opening: opening, Position: catalog.Position{Number: number}}
}

func TestANoteOutlastsItsProcessAtAnyMoment(t *testing.T) {
	dir := t.TempDir()
	b, next := opened(t, dir), &Successor{Blank: Note{Store: "S"}}
	first, second := catalog.Opening{Nonce: 1 << 60}, catalog.Opening{Number: 2, Nonce: 2}
	for _, head := range []catalog.Head{headAt(first, 1), headAt(first, 2), headAt(second, 3), headAt(second, 4)} {
		expect := func(when string) {
			if got := opened(t, dir).Note(); got == nil || got.Number != head.Number {
				t.Fatalf("%s entry %d was saved, the next process finds %+v", when, head.Number, got)
			}
		}
		b.See(head, next)
		expect("before")
		must(t, b.Save())
		expect("after")
	}
	must(t, os.Remove(filepath.Join(dir, "history")))
	if got := opened(t, dir).Note(); got != nil {
		t.Errorf("a note that was removed comes back as %+v", got)
	}
}

func TestANotePassesOnlyToACatalogThatExtendsIt(t *testing.T) {
	b, next := opened(t, t.TempDir()), &Successor{Blank: Note{Store: "S"}}
	b.See(headAt(catalog.Opening{Nonce: 1}, 5), next)
	b.See(headAt(catalog.Opening{Nonce: 1}, 4), next)
	b.See(headAt(catalog.Opening{Number: 5, Nonce: 2}, 6), nil)
	shorter := headAt(catalog.Opening{Number: 4, Nonce: 3}, 7)
	if b.See(shorter, next); b.Note().Number != 5 {
		t.Errorf("the note has become %+v", b.Note())
	}
	next.GivenUp = true
	if b.See(shorter, next); b.Note().Number != 7 {
		t.Errorf("a note that was given up stays %+v", b.Note())
	}
}

func TestTheNoteOfAnEarlierReleaseIsRead(t *testing.T) {
	dir := t.TempDir()
	const fields = `{"member":"b","store":"S","entry":7,"hash":[1,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0],"opening":{"Number":3,"Nonce":9},"restores":["R"]}`
	must(t, os.WriteFile(filepath.Join(dir, "history"), withChecksum([]byte(fields)), 0o600))
	want := &Note{Member: "a", Store: "S", Number: 7, Hash: catalog.Hash{1}, Opening: catalog.Opening{Number: 3, Nonce: 9}, Restores: []identity.Restore{"R"}}
	if got := opened(t, dir).Note(); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v", got)
	}
}

func TestANoteOutlastsAPowerFailureAtAnyMoment(t *testing.T) {
	b, next, opening := opened(t, t.TempDir()), &Successor{Blank: Note{Store: "S"}}, catalog.Opening{Nonce: 1}
	var onDisk []byte
	var acknowledged uint64
	// The failure tears every slot that has been written since the last sync.
	losePower := func() (cached []byte) {
		cached, _ = os.ReadFile(b.latest.Name())
		left := slices.Clone(onDisk)
		for at := 0; at < len(left); at += slotSize {
			if !bytes.HasPrefix(cached[at:], left[at:min(at+slotSize, len(left))]) {
				left[at] = 0
			}
		}
		path := filepath.Join(t.TempDir(), "history"+latestSuffix)
		must(t, os.WriteFile(path, left, 0o600))
		if got := opened(t, filepath.Dir(path)).Note(); acknowledged > 0 && (got == nil || got.Number < acknowledged) {
			t.Errorf("entry %d was acknowledged, and the next process finds %+v", acknowledged, got)
		}
		return cached
	}
	b.SyncFile = func(*os.File) error {
		onDisk = losePower()
		return nil
	}
	for acknowledged < 4 {
		b.See(headAt(opening, acknowledged+1), next)
		must(t, b.Sync(t.Context()))
		acknowledged++
		losePower()
	}
}

func TestANotebooksSyncReachesTheKernel(t *testing.T) {
	r, w, err := os.Pipe()
	must(t, err)
	defer r.Close()
	defer w.Close()
	if NewNotebook(t.TempDir()).SyncFile(w) == nil {
		t.Error("it has synced a pipe, which the kernel refuses")
	}
}

func TestASyncThatFailsIsReportedAndMadeAgain(t *testing.T) {
	b := opened(t, t.TempDir())
	b.See(headAt(catalog.Opening{Nonce: 1}, 1), &Successor{Blank: Note{Store: "S"}})
	for _, outcome := range []error{os.ErrInvalid, os.ErrInvalid, nil} {
		b.SyncFile = func(*os.File) error { return outcome }
		if err := b.Sync(t.Context()); err != outcome {
			t.Errorf("the disk gives %v, and the notebook %v", outcome, err)
		}
	}
}

func TestALaterNoteIsKeptBesideTheEarlierUntilThatPassesOn(t *testing.T) {
	dir, first, second := t.TempDir(), catalog.Opening{Nonce: 1}, catalog.Opening{Number: 5, Nonce: 2}
	b, next := opened(t, dir), &Successor{Blank: Note{Store: "S"}}
	b.See(headAt(first, 5), next)
	b.SeeLater(Note{Store: "S", Opening: second, Number: 9})
	b.SeeLater(Note{Store: "S", Opening: second, Number: 8})
	if n := opened(t, dir).Note(); !n.Has(first, 5) || !n.Has(second, 9) || len(n.Each()) != 2 {
		t.Errorf("the next process finds %+v", n.Each())
	}
	if b.See(headAt(second, 7), next); !b.Note().Has(second, 9) || b.Note().Later != nil {
		t.Errorf("the note has passed on as %+v", b.Note().Each())
	}
}

func TestAClaimIsKeptUntilTheLogHasDecidedItsIntent(t *testing.T) {
	dir := t.TempDir()
	b, next := opened(t, dir), &Successor{Blank: Note{Store: "S"}}
	first, second, third := catalog.Opening{Nonce: 1}, catalog.Opening{Number: 9, Nonce: 2}, catalog.Opening{Number: 20, Nonce: 3}
	expect := func(when string, of catalog.Opening, want ...string) {
		t.Helper()
		must(t, b.Sync(t.Context()))
		if got := opened(t, dir).Note().claimsOf(of).Intents; !slices.Equal(got, want) {
			t.Errorf("%s, the next process finds the claims %q, want %q", when, got, want)
		}
	}
	b.See(headAt(first, 5), next)
	b.Claim(first, Claims{5, []string{"a", "b"}})
	b.Claim(first, Claims{5, []string{"a"}})
	b.See(headAt(first, 6), next)
	expect("after a late call and another entry", first, "a", "b")
	b.Claim(first, Claims{6, []string{"b", "c"}})
	b.Claim(first, Claims{5, []string{"a", "b"}})
	expect("after a later list", first, "b", "c")

	if b.Claim(second, Claims{10, []string{"d"}}) {
		t.Error("a claim is taken for a catalog of which there is no note")
	}
	b.SeeLater(Note{Store: "S", Opening: second, Number: 10})
	b.Claim(second, Claims{10, []string{"d"}})
	b.SeeLater(Note{Store: "S", Opening: second, Number: 11})
	expect("beside an earlier catalog's note", second, "d")
	b.See(headAt(second, 12), next)
	expect("once the note has passed on", second, "d")
	b.See(headAt(third, 20), next)
	expect("after a rebuild", third)
}

func TestASlotHasRoomForTheMostClaimsOfTwoCatalogs(t *testing.T) {
	note := Note{Claims: ClaimsAt(1, make([]catalog.CommandID, catalog.MaxIntents))}
	note.Restores = slices.Repeat([]identity.Restore{"salvage-00000000000000000001-" + identity.Restore(rand.Text())}, 200)
	note.Later = new(note)
	if size := len(marshal(latestNote{Note: note})); size > slotSize {
		t.Errorf("the note takes %d bytes", size)
	}
}
