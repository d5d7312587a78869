package export

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

func TestNoObjectOfAnEarlierReleaseIsLostThoughItWasMoved(t *testing.T) {
	d, final := newDestination(t), sampleOf(2, "a", "final")
	d.objects["k"] = held{[]byte("draft"), http.Header{"X-Amz-Meta-Mayfly-Origin": {startOfOrigin(sampleOf(1, "a", "draft").Version)}}}
	final.First = true
	d.expect("a key that has had no other version", final, nothing, false, errOccupied, "draft")
	final.First = false
	d.expect("a key that has", final, nothing, true, nil, "final")
	d.expect("its next version", sampleOf(3, "a", "later"), nothing, true, nil, "later")
	if kept := d.objects[d.AsideFolder()+"k"].data; string(kept) != "draft" || d.Kept.Load() != 1 {
		t.Errorf("it has kept %d objects, and of this key %q", d.Kept.Load(), kept)
	}
}

func TestNoFileOfAnEarlierReleaseIsLostThoughItWasMoved(t *testing.T) {
	for name, marked := range map[string]bool{"known by its date": false, "by its mark": true} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			draft, v := r.put("draft", 10)
			v.Key = ""
			name := r.dir + "/final"
			must(t, errors.Join(os.MkdirAll(r.dir, 0o700), os.WriteFile(name, draft, 0o600), os.Chtimes(name, dateOf(v), dateOf(v))))
			if info, _ := os.Stat(name); marked {
				_ = unix.Setxattr(name, markName, []byte(markOf(info)), 0) // without attributes, this is the first case again
			}
			r.put("final", 20)
			if _, reported := r.export("final"); !slices.Equal(reported, []string{"final"}) {
				t.Errorf("over a key that has had no other version, it reported %q", reported)
			}
			r.expectFiles(map[string][]byte{"final": draft})

			r.put("final", 30)
			r.export("final")
			final, _ := r.put("final", 40)
			r.export("final")
			kept, _ := filepath.Glob(r.dir + "/.mayfly-replaced/*/final")
			if len(kept) != 1 {
				t.Fatalf("it has kept %q", kept)
			}
			r.expectFiles(map[string][]byte{"final": final, kept[0][len(r.dir)+1:]: draft})
		})
	}
}

func TestAMovedFileIsSparedWithoutExtendedAttributes(t *testing.T) {
	r := newRig(t)
	draft, v := r.put("draft", 10)
	name := r.dir + "/final"
	must(t, errors.Join(os.MkdirAll(r.dir, 0o700), os.WriteFile(name, draft, 0o600), os.Chtimes(name, dateOf(v), dateOf(v))))
	r.put("final", 20)
	r.put("final", 30)
	r.export("final")
	r.expectFiles(map[string][]byte{"final": draft})
}
