package mount

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"syscall"
	"time"

	"mayfly/internal/mount/ahead"
	"mayfly/internal/mount/draft"
	"mayfly/internal/mount/remote"
)

var errReplaced = fmt.Errorf("%w: the file has been replaced or deleted", syscall.ESTALE)

// file is the inode of a regular file or a symbolic link: one version, and those that this mount makes of it.
//
// Locks are taken in this order: changing, the lock of its name, tree.mu, mu.
type file struct {
	inode
	tree *tree

	// changing is held throughout each change and each publishing, so that what is published is a state that the file had.
	changing sync.Mutex

	mu sync.Mutex
	// These three change only under the name's lock too. So whoever holds that, and finds that the key has another
	// version than the published one, knows that another machine wrote it.
	key       string
	published remote.Version
	unlinked  bool // it has no name, and is never published again

	attributes remote.Attributes
	users      int
	*session        // nil unless it has users
	discarded  bool // the kernel's pages may have changes that were never published
}

// session is what a file has while it is open.
type session struct {
	draft   *draft.Draft
	base    *remote.Open // has the inherited bytes; nil until they are needed
	scratch *os.File     // has the local ones; nil until there are some

	newBytes, newAttributes bool  // since it was last published
	dated                   bool  // a program has set the time since the last write
	untried                 bool  // it has changed since the last attempt to publish it
	failure                 error // of that attempt
	spoilt                  error // why bytes that were written to a mapping have been lost

	// These need only changing.
	upload        *upload
	askedForParts bool
	doubts        []string // the IDs of failed writes, any of which may have taken effect
}

func (s *session) changed() bool { return s != nil && (s.newBytes || s.newAttributes) }

func (f *file) stat() (remote.Attributes, int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.session == nil {
		return f.attributes, f.published.Size
	}
	return f.attributes, f.draft.Size()
}

// standsFor reports whether a lookup that has found a version should lead to this file. It needs the name's lock.
// A file that could not be published serves only those who have it open.
func (f *file) standsFor(v remote.Version) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.discarded || f.session != nil && (f.failure != nil || f.spoilt != nil) || v.ETag != f.published.ETag {
		return false
	}
	if v.Exists() && v.Mode&syscall.S_IFMT != f.attributes.Mode&syscall.S_IFMT {
		return false
	}
	f.published = v
	if !f.changed() {
		f.attributes = v.Attributes
	}
	return true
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
	f.discarded = f.changed()
	f.upload.abandon()
	if f.base != nil {
		f.base.Close()
	}
	if f.scratch != nil {
		f.scratch.Close()
	}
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

// openBase sees to it that the inherited bytes can be read, from another base than one that has failed.
func (f *file) openBase(ctx context.Context, failed *remote.Open) error {
	key, unlock := f.lockName()
	defer unlock()
	f.mu.Lock()
	needed := f.base == failed && f.draft.Inherited(draft.Range{To: draft.MostBytes}) != nil
	f.mu.Unlock()
	if !needed {
		return nil
	}
	open, err := f.tree.bucket.Open(ctx, key)
	if err != nil {
		return err
	}
	if !f.takeBase(open, failed) {
		return errReplaced
	}
	return nil
}

// takeBase closes the new base if it is of no use, and reports whether it is of the right version.
func (f *file) takeBase(open, failed *remote.Open) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	right := open.Exists() && open.ETag == f.published.ETag
	if right && f.base == failed {
		f.base, open = open, failed
	}
	if open != nil {
		open.Close()
	}
	return right
}

// read returns the file's bytes from an offset on, as many as p could hold. There are fewer only at its end.
func (f *file) read(ctx context.Context, p []byte, offset int64) (ahead.Bytes, error) {
	f.mu.Lock()
	p = p[:max(0, min(int64(len(p)), f.draft.Size()-offset))]
	inherited := f.draft.Inherited(draft.Range{From: offset, To: offset + int64(len(p))})
	local := localBytes{f.scratch}
	f.mu.Unlock()

	if len(inherited) == 1 && inherited[0].To-inherited[0].From == int64(len(p)) {
		return f.readInherited(ctx, p, offset)
	}
	if _, err := local.ReadAt(p, offset); err != nil {
		return ahead.Bytes{}, err
	}
	for _, run := range inherited {
		into := p[run.From-offset : run.To-offset]
		got, err := f.readInherited(ctx, into, run.From)
		if err != nil {
			return ahead.Bytes{}, err
		}
		copy(into, got.Data)
		got.Done()
	}
	return ahead.Bytes{Data: p}, nil
}

// readInherited turns to the published version if the one that was opened is gone, as after the agent's restart.
func (f *file) readInherited(ctx context.Context, p []byte, offset int64) (ahead.Bytes, error) {
	current := func() *remote.Open {
		f.mu.Lock()
		defer f.mu.Unlock()
		return f.base
	}
	base := current()
	if base != nil {
		if got, err := base.Read(ctx, p, offset); err == nil || !errors.Is(err, syscall.ESTALE) && current() == base {
			return got, err
		}
	}
	if err := f.openBase(ctx, base); err != nil {
		return ahead.Bytes{}, err
	}
	if base = current(); base == nil {
		return ahead.Bytes{}, errReplaced
	}
	return base.Read(ctx, p, offset)
}

// localBytes reads a scratch file, which may be nil, as if zeros followed it.
type localBytes struct{ scratch *os.File }

func (l localBytes) ReadAt(p []byte, offset int64) (n int, err error) {
	if l.scratch != nil {
		if n, err = l.scratch.ReadAt(p, offset); err != nil && err != io.EOF {
			return n, err
		}
	}
	clear(p[n:])
	return len(p), nil
}

// needScratch needs changing.
func (f *file) needScratch() error {
	if f.scratch != nil {
		return nil
	}
	scratch, err := f.tree.newScratch()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.scratch = scratch
	return err
}

// writeScratch is WriteAt, except that it counts the bytes of a call that a full disk cuts short.
func (f *file) writeScratch(p []byte, offset int64) (written int, _ error) {
	if err := f.needScratch(); err != nil {
		return 0, err
	}
	for written < len(p) {
		n, err := syscall.Pwrite(int(f.scratch.Fd()), p[written:], offset+int64(written))
		if err != nil && err != syscall.EINTR {
			return written, fmt.Errorf("--scratch-dir: %w", err)
		}
		written += max(n, 0)
	}
	return written, nil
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
	}
	if n == 0 {
		f.mu.Unlock()
		return 0, err
	}
	finished := f.draft.Write(draft.Range{From: offset, To: offset + int64(n)})
	f.noteNewBytes()
	wanted := !f.unlinked && f.failure == nil
	needsUpload := f.upload != nil || len(finished) > 0 || f.draft.KeepsParts()
	f.mu.Unlock()
	if wanted && needsUpload {
		u := f.startUpload(ctx)
		for _, part := range finished {
			u.sendEarly(part, localBytes{f.scratch})
		}
	}
	return n, nil
}

func (f *file) noteNewBytes() {
	f.attributes.Modified = time.Now()
	f.newBytes = true
	f.untried = true
	f.dated = false
}

// edit is a change of a file's size or attributes. What is nil stays.
type edit struct {
	size        *int64
	permissions *uint32
	modified    *time.Time
	// byDescriptor says that a close will follow.
	byDescriptor bool
}

// edit publishes the change at once, unless a close is still to come that will.
func (f *file) edit(ctx context.Context, e edit) error {
	if err := f.use(); err != nil {
		return err
	}
	defer f.leave()
	f.changing.Lock()
	defer f.changing.Unlock()
	if e.size != nil && *e.size > 0 {
		f.adoptParts(ctx)
	}
	later, err := f.apply(e)
	if err != nil || later {
		return err
	}
	return f.publishLocked(ctx)
}

func (f *file) apply(e edit) (later bool, _ error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	later = e.byDescriptor || f.changed()
	if e.size != nil {
		if *e.size > draft.MostBytes {
			return false, syscall.EFBIG
		}
		if f.scratch != nil && *e.size < f.draft.Size() {
			if err := f.scratch.Truncate(*e.size); err != nil {
				return false, err
			}
		}
		f.draft.Truncate(*e.size)
		f.noteNewBytes()
	}
	before := f.attributes
	if e.permissions != nil {
		f.attributes.Mode = f.attributes.Mode&syscall.S_IFMT | *e.permissions
	}
	if e.modified != nil && e.size == nil {
		f.attributes.Modified = *e.modified
		f.dated = true
	}
	if f.attributes != before {
		f.newAttributes = true
		f.untried = true
	}
	return later, nil
}
