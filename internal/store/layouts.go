package store

import (
	"context"
	"fmt"
	"hash/maphash"
	"slices"
	"sync"
	"unsafe"

	"mayfly/internal/base/fair"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// fewestShared blobs or parts take more memory than a connection does.
const fewestShared = 64

var errNoRoomForLayout = fmt.Errorf("%w: the gateway has no memory for the list of this object's parts", object.ErrBusy)

// Memory is a gateway's account of what its clients make it hold.
type Memory interface {
	// Hold charges a user for some bytes until release is called, or reports that there is no room for them.
	Hold(u fair.User, bytes int64) (release func(), admitted bool)
}

// layouts lets readers share their versions' lists of blobs and parts. For 10,000 parts those take 3 MB, and a reader
// keeps them for as long as its client likes. Lists are known by what they say, since appends and copies give one content
// many of them. Each is charged once, to the user of its first reader.
type layouts struct {
	memory Memory // nil if nothing bounds it
	seed   maphash.Seed

	mu     sync.Mutex
	byHash map[uint64]*layout
}

type layout struct {
	blobs []stripe.Blob
	parts []object.Part
	md5s  []byte

	readers  int
	uncharge func()
}

// keptPart is what a version keeps of a part.
type keptPart struct {
	number int
	size   int64
	object.Digest
}

func keptOf(p object.Part) keptPart { return keptPart{p.Number, p.Size, p.Digest} }

func newLayouts(memory Memory) *layouts {
	return &layouts{memory: memory, seed: maphash.MakeSeed(), byHash: map[uint64]*layout{}}
}

// share gives v the lists that other readers have, if they are equal to its own. Nobody may change them.
func (l *layouts) share(ctx context.Context, v *object.Version) (release func(), _ error) {
	if max(len(v.Blobs), len(v.Parts)) < fewestShared {
		return func() {}, nil
	}
	own := &layout{blobs: v.Blobs, parts: v.Parts, md5s: v.PartMD5s}
	hash := own.hash(l.seed)
	shared, err := l.join(fair.UserOf(ctx), hash, own)
	if err != nil {
		return nil, err
	}
	if shared.equals(own) { // no answer may rest on a hash of 64 bits
		v.Blobs = shared.blobs
		v.Parts = shared.parts
		v.PartMD5s = shared.md5s
	}
	return sync.OnceFunc(func() { l.leave(hash, shared) }), nil
}

// join counts one more reader of a layout. The first one's lists are kept.
func (l *layouts) join(u fair.User, hash uint64, own *layout) (*layout, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.byHash[hash] == nil {
		if l.memory != nil {
			var admitted bool
			own.uncharge, admitted = l.memory.Hold(u, own.size())
			if !admitted {
				return nil, errNoRoomForLayout
			}
		}
		l.byHash[hash] = own
	}
	l.byHash[hash].readers++
	return l.byHash[hash], nil
}

func (l *layouts) leave(hash uint64, shared *layout) {
	l.mu.Lock()
	defer l.mu.Unlock()
	shared.readers--
	if shared.readers > 0 {
		return
	}
	delete(l.byHash, hash)
	if shared.uncharge != nil {
		shared.uncharge()
	}
}

func (l *layout) hash(seed maphash.Seed) uint64 {
	var h maphash.Hash
	h.SetSeed(seed)
	for _, b := range l.blobs {
		maphash.WriteComparable(&h, b)
	}
	for _, p := range l.parts {
		maphash.WriteComparable(&h, keptOf(p))
	}
	h.Write(l.md5s)
	return h.Sum64()
}

func (l *layout) equals(other *layout) bool {
	return slices.Equal(l.blobs, other.blobs) && slices.Equal(l.md5s, other.md5s) &&
		slices.EqualFunc(l.parts, other.parts, func(a, b object.Part) bool { return keptOf(a) == keptOf(b) })
}

// size is about how many bytes the lists take.
func (l *layout) size() int64 {
	size := len(l.md5s) + cap(l.blobs)*int(unsafe.Sizeof(stripe.Blob{})) + cap(l.parts)*int(unsafe.Sizeof(object.Part{}))
	for _, p := range l.parts {
		size += len(p.Checksum.Value)
	}
	return int64(size)
}
