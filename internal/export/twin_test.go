package export

import (
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// Two versions have one ETag here, as those do whose bytes collide in MD5.
func TestAFileDoesNotPassForOtherBytesWithItsETag(t *testing.T) {
	folder, err := OpenFolder(t.TempDir(), "")
	must(t, err)
	defer folder.Close()
	if errors.Is(unix.Setxattr(folder.root.Name(), markName, nil, 0), errors.ErrUnsupported) {
		t.Skip("this kernel keeps no extended attributes here")
	}
	first := sampleOf(1, "", "first").Version
	first.Blobs = []stripe.Blob{stripe.NewBlob(stripe.NewContentID(), 5, stripe.Shape{Data: 1, Rows: 1})}
	w, err := folder.Create(t.Context(), first)
	must(t, err)
	must(t, w.Write(t.Context(), Part{Size: 5, Data: [][]byte{[]byte("first")}}))
	must(t, w.Finish(t.Context()))

	tagged, twin, inline := first, first, first
	tagged.Stamp++
	twin.Blobs = []stripe.Blob{stripe.NewBlob(stripe.NewContentID(), 5, stripe.Shape{Data: 1, Rows: 1})}
	inline.Blobs = nil
	inline.Inline = []byte("other")
	expect := func(name string, v object.Version, want bool) {
		if has, err := folder.Has(t.Context(), v); has != want || err != nil {
			t.Errorf("%s: %v, %v", name, has, err)
		}
	}
	expect("the same blobs", tagged, true)
	expect("other blobs", twin, false)
	expect("other bytes in the record", inline, false)
	must(t, os.Chtimes(folder.root.Name()+"/k", first.Modified, first.Modified.AddDate(1990, 0, 0)))
	expect("a file that somebody has touched, and which could not be replaced", twin, true)
}

func TestAnExportSparesItsFileOnceSomebodyHasMovedThatToAnotherName(t *testing.T) {
	r := newRig(t)
	draft, _ := r.put("draft", 10)
	r.export("")
	if errors.Is(unix.Setxattr(r.dir, markName, nil, 0), errors.ErrUnsupported) {
		t.Skip("this kernel keeps no extended attributes here")
	}
	must(t, os.Rename(r.dir+"/draft", r.dir+"/final"))
	r.put("final", 20)
	if _, reported := r.export("final"); len(reported) != 1 {
		t.Errorf("reported %q", reported)
	}
	r.expectFiles(map[string][]byte{"final": draft})
}
