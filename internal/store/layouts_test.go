package store

import (
	"errors"
	"testing"

	"mayfly/internal/base/fair"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// room is a Memory of so many bytes.
type room struct{ left int64 }

func (r *room) Hold(_ fair.User, bytes int64) (func(), bool) {
	if bytes > r.left {
		return nil, false
	}
	r.left -= bytes
	return func() { r.left += bytes }, true
}

// lookedUp returns a version as each lookup does, with lists of its own. All are of one content.
func lookedUp(blobs, parts int) *object.Version {
	v := &object.Version{Blobs: make([]stripe.Blob, blobs), Parts: make([]object.Part, parts)}
	for i := range v.Parts {
		v.Parts[i].Number = i + 1
	}
	return v
}

func TestReadersShareEachLayoutOfAContentAndPayForItOnce(t *testing.T) {
	const plenty = 1 << 30
	memory := &room{plenty}
	l := newLayouts(memory)
	var releases []func()
	read := func(v *object.Version) *object.Version {
		release, err := l.share(t.Context(), v)
		if err != nil {
			t.Fatal(err)
		}
		releases = append(releases, release)
		return v
	}
	for _, lists := range []struct {
		name         string
		blobs, parts int
	}{{"an upload", 2000, 2000}, {"an append to it", 2001, 2001}, {"a copy in other parts", 2000, 1500}, {"a copy in parts of one blob", 1, 2000}} {
		before := memory.left
		first := read(lookedUp(lists.blobs, lists.parts))
		charged := memory.left
		second := read(lookedUp(lists.blobs, lists.parts))
		if &first.Parts[0] != &second.Parts[0] || &first.Blobs[0] != &second.Blobs[0] || len(first.Parts) != lists.parts {
			t.Errorf("the readers of %s do not share its lists", lists.name)
		}
		if before-charged < 100*int64(lists.parts) || memory.left != charged {
			t.Errorf("the readers of %s pay %d and %d bytes", lists.name, before-charged, charged-memory.left)
		}
	}
	for _, release := range releases {
		release()
		release()
	}
	if memory.left != plenty || len(l.byHash) > 0 {
		t.Errorf("%d bytes are still charged, for %d layouts", plenty-memory.left, len(l.byHash))
	}
}

func TestAFullGatewayRefusesOnlyReadsThatNeedAnotherLargeLayout(t *testing.T) {
	memory := &room{1 << 30}
	l := newLayouts(memory)
	if _, err := l.share(t.Context(), lookedUp(2000, 2000)); err != nil {
		t.Fatal(err)
	}
	memory.left = 0
	for parts, want := range map[int]error{2: nil, 2000: nil, 2001: object.ErrBusy} {
		if _, err := l.share(t.Context(), lookedUp(parts, parts)); !errors.Is(err, want) {
			t.Errorf("with %d parts: %v, want %v", parts, err, want)
		}
	}
}
