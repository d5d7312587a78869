package store

import (
	"slices"
	"sync"

	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// fewestShared parts take more memory than a connection does.
const fewestShared = 64

// layouts lets the readers of one content share its lists of blobs and parts. For 10,000 parts
// those take 2 MB, and a reader keeps them for as long as its client likes. The zero value is ready.
type layouts struct {
	mu        sync.Mutex
	byContent map[stripe.ContentID]*layout
}

type layout struct {
	blobs   []stripe.Blob
	parts   []object.Part
	md5s    []byte
	readers int
}

// share gives v the lists that other readers have, if they are equal to its own. Nobody may change them.
func (l *layouts) share(v *object.Version) (release func()) {
	if len(v.Blobs) < fewestShared {
		return func() {}
	}
	content := v.Content
	shared := l.join(content, &layout{blobs: v.Blobs, parts: v.Parts, md5s: v.PartMD5s})
	if slices.Equal(shared.blobs, v.Blobs) && slices.EqualFunc(shared.parts, v.Parts, samePart) && slices.Equal(shared.md5s, v.PartMD5s) {
		v.Blobs = shared.blobs
		v.Parts = shared.parts
		v.PartMD5s = shared.md5s
	}
	return sync.OnceFunc(func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		shared.readers--
		if shared.readers == 0 {
			delete(l.byContent, content)
		}
	})
}

// join counts one more reader of a content. The first one's layout is kept.
func (l *layouts) join(content stripe.ContentID, own *layout) *layout {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.byContent == nil {
		l.byContent = map[stripe.ContentID]*layout{}
	}
	if l.byContent[content] == nil {
		l.byContent[content] = own
	}
	l.byContent[content].readers++
	return l.byContent[content]
}

// samePart compares what a version keeps of a part.
func samePart(a, b object.Part) bool {
	return a.Number == b.Number && a.Size == b.Size && a.Digest == b.Digest
}
