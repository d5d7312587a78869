package mount

// This file changes a file's size and attributes.

import (
	"context"
	"syscall"
	"time"

	"mayfly/internal/mount/draft"
	"mayfly/internal/mount/remote"
)

// edit is a change of a file's size or attributes. What is nil stays.
type edit struct {
	size        *int64
	permissions *uint32
	modified    *time.Time
	// byDescriptor says that a close will follow. So does byOpen, unless that open fails after all.
	byDescriptor, byOpen bool
}

// edit publishes the change at once, unless a close is still to come that will. If it fails, the file is as it was.
func (f *file) edit(ctx context.Context, e edit) error {
	if e.size != nil && *e.size > draft.MostBytes {
		return syscall.EFBIG
	}
	if err := f.use(); err != nil {
		return err
	}
	defer f.leave()
	f.changing.Lock()
	defer f.changing.Unlock()
	if f.isDiscarded() && !e.byDescriptor { // its last writer has left since the lookup
		return errReplaced
	}
	if e.size != nil && *e.size > 0 {
		f.adoptParts(ctx)
	}
	if !e.byDescriptor && !e.byOpen && !f.changed() {
		return f.editAtOnce(ctx, e)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if err := f.cutScratch(e, f.draft.Size()); err != nil {
		return err
	}
	f.apply(e)
	f.untried = f.untried || !e.byOpen
	return nil
}

// editAtOnce is for a file that has no other changes. Its scratch file is cut last, since that cannot be taken back.
func (f *file) editAtOnce(ctx context.Context, e edit) error {
	if e.size != nil {
		f.settled.Lock()
		defer f.settled.Unlock()
	}
	f.mu.Lock()
	books, over := f.draft.Clone(), f.published
	f.apply(e)
	f.mu.Unlock()

	if err := f.publishLocked(ctx); err != nil {
		f.takeBack(books, over)
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.spoilt = f.cutScratch(e, books.Size()) // or old bytes could show where the file grows again
	return nil
}

// takeBack undoes an edit that has failed. If that has taken effect all the same, its version now counts as another's.
func (f *file) takeBack(books *draft.Draft, over remote.Version) {
	_, unlock := f.lockName()
	defer unlock()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.draft = books
	f.published = over
	f.attributes = over.Attributes
	f.newBytes = false
	f.newAttributes = false
	f.dated = false
	f.disowned = false
	f.failure = nil
	f.doubts = nil
}

func (f *file) cutScratch(e edit, oldSize int64) error {
	if f.scratch == nil || e.size == nil || *e.size >= oldSize {
		return nil
	}
	return f.scratch.Cut(*e.size)
}

// apply needs mu.
func (f *file) apply(e edit) {
	if e.size != nil {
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
	f.newAttributes = f.newAttributes || f.attributes != before
}
