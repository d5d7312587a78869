package mount

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"mayfly/internal/mount/draft"
	"mayfly/internal/mount/remote"
	"mayfly/internal/mount/scratch"
)

var errReplaced = fmt.Errorf("%w: the file has been replaced or deleted", syscall.ESTALE)

// file is the inode of a regular file or a symbolic link: one version, and those that this mount makes of it.
//
// Locks are taken in this order: changing, settled, the lock of its name, tree.mu, mu.
type file struct {
	inode
	tree  *tree
	locks *lockedName // nil until a program asks for one; tree.mu guards it

	// changing is held throughout each change and each publishing, so that what is published is a state that the file had.
	changing sync.Mutex
	// settled keeps readers away from a new size that will be taken back unless it can be published.
	settled sync.RWMutex

	mu sync.Mutex
	// These three change only under the name's lock too. So whoever holds that, and finds that the key has another
	// version than the published one, knows that another machine wrote it.
	key       string
	published remote.Version
	unlinked  bool // it has no name, and is never published again

	attributes remote.Attributes
	users      int
	*session        // nil unless it has users
	discarded  bool // it has changes that will never be published, and so serves only those who have it open
}

// session is what a file has while it is open.
type session struct {
	draft   *draft.Draft
	base    *remote.Open  // has the inherited bytes; nil until they are needed
	scratch *scratch.File // has the local ones; nil until there are some

	writers                 int   // open descriptors that can write, and their mappings
	newBytes, newAttributes bool  // since it was last published
	dated                   bool  // a program has set the time since the last write
	untried                 bool  // a program has changed it through a descriptor since the last attempt to publish it
	failure                 error // of that attempt
	spoilt                  error // why bytes that were written to a mapping have been lost

	// disowned says that the draft rests on a version that has been replaced, and so serves only those who have it open.
	disowned bool
	// released ends once a close that has failed is known to have been the last, or not to have been. It may be nil.
	released     context.Context
	noteReleased context.CancelFunc
	// doubts are the failed writes of the draft, any of which may have taken effect.
	doubts []remote.Write

	// These need only changing.
	upload        *upload
	askedForParts bool
}

func (s *session) changed() bool { return s != nil && (s.newBytes || s.newAttributes) }

func (f *file) stat() (remote.Attributes, int64) {
	f.settled.RLock()
	defer f.settled.RUnlock()
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.session == nil {
		return f.attributes, f.published.Size
	}
	return f.attributes, f.draft.Size()
}

// standsFor reports whether a lookup that has found a version should lead to this file. It needs the name's lock.
//
// A file that nobody has open also stands for another's version with the same bytes, so that the kernel keeps its pages.
// One that is open never does, since its descriptors could then change that version.
func (f *file) standsFor(v remote.Version) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	isOpen := f.session != nil
	switch {
	case f.discarded, isOpen && f.disowned:
		return false
	case v.ID == f.published.ID, f.published.IsSameWrite(v), isOpen && made(f.doubts, v):
	case isOpen || v.ETag != f.published.ETag || v.Mode&syscall.S_IFMT != f.attributes.Mode&syscall.S_IFMT:
		return false
	}
	f.published = v
	if !f.changed() {
		f.attributes = v.Attributes
	}
	return true
}

// made reports whether one of some writes has made a version.
func made(writes []remote.Write, v remote.Version) bool {
	return slices.ContainsFunc(writes, func(w remote.Write) bool { return w.Made(v) })
}

// use begins or joins the file's session. If it succeeds, leave must follow.
func (f *file) use() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.discarded {
		return errReplaced
	}
	if f.users++; f.session == nil {
		f.session = &session{draft: draft.New(f.published.Size)}
	}
	return nil
}

func (f *file) leave() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.users--; f.users > 0 {
		return
	}
	f.discarded = f.discarded || f.changed()
	f.upload.abandon()
	if f.base != nil {
		f.base.Close()
	}
	f.scratch.Close()
	f.session = nil
}

// lockName takes the lock of the name that the file has.
func (f *file) lockName() (key string, unlock func()) {
	for {
		key := f.name()
		unlock := f.tree.names.lock(key)
		if f.name() == key {
			return key, unlock
		}
		unlock()
	}
}

func (f *file) name() string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.key
}

func (f *file) version() remote.Version {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.published
}

// needScratch needs changing.
func (f *file) needScratch() error {
	if f.scratch != nil {
		return nil
	}
	local, err := f.tree.scratch.NewFile()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.scratch = local
	return err
}

func (f *file) writeScratch(p []byte, offset int64) (int, error) {
	if err := f.needScratch(); err != nil {
		return 0, err
	}
	return f.scratch.WriteAt(p, offset)
}

// write may write fewer bytes than it is given, and the program then learns why from its next call. But if they come
// from a mapping, the program has long gone on. The file is then not what it wrote, and is never published again.
func (f *file) write(ctx context.Context, p []byte, offset int64, mapped bool) (int, error) {
	if offset > draft.MostBytes-int64(len(p)) {
		return 0, syscall.EFBIG
	}
	f.changing.Lock()
	defer f.changing.Unlock()
	f.adoptParts(ctx)
	n, err := f.writeScratch(p, offset)
	f.mu.Lock()
	if err != nil && mapped {
		f.spoilt = err
		f.newBytes = true
		f.untried = true
	}
	if n == 0 {
		f.mu.Unlock()
		return 0, err
	}
	finished := f.draft.Write(draft.Range{From: offset, To: offset + int64(n)})
	f.noteNewBytes()
	f.untried = true
	wanted := !f.unlinked && f.failure == nil
	needsUpload := f.upload != nil || len(finished) > 0 || f.draft.KeepsParts()
	f.mu.Unlock()
	if wanted && needsUpload {
		u := f.startUpload(ctx)
		for _, part := range finished {
			u.sendEarly(part, f.scratch)
		}
	}
	return n, nil
}

func (f *file) noteNewBytes() {
	f.attributes.Modified = time.Now()
	f.newBytes = true
	f.dated = false
}
