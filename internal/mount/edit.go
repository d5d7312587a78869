package mount

// This file changes a file's size and attributes.

import (
	"context"
	"syscall"
	"time"

	"mayfly/internal/mount/draft"
)

// edit is a change of a file's size or attributes. What is nil stays.
type edit struct {
	size        *int64
	permissions *uint32
	modified    *time.Time
	// opened is the epoch of the descriptor that it comes from, or 0. A close will follow if there is one. So it will
	// after byOpen, unless that open fails after all.
	opened uint64
	byOpen bool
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
	if e.size != nil && *e.size > 0 {
		f.adoptParts(ctx)
	}
	if e.opened == 0 && !e.byOpen && !f.changed() {
		return f.editAtOnce(ctx, e)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if err := f.cutScratch(e, f.draft.Size()); err != nil {
		return err
	}
	f.apply(e)
	f.untried = f.untried || !e.byOpen
	f.overtaken = f.overtaken || e.opened != 0 && e.opened != f.epoch
	return nil
}

// editAtOnce is for a file that has no other changes. Its scratch file is cut last, since that cannot be taken back.
func (f *file) editAtOnce(ctx context.Context, e edit) error {
	if !f.version().Exists() && !f.isUnlinked() {
		return errReplaced
	}
	if e.size != nil {
		f.settled.Lock()
		defer f.settled.Unlock()
	}
	f.mu.Lock()
	books, over := f.draft.Clone(), f.published
	f.apply(e)
	f.mu.Unlock()

	err := f.publishLocked(ctx)
	f.mu.Lock()
	defer f.mu.Unlock()
	if err != nil {
		f.draft = books
		f.attributes = over.Attributes
		f.forgetChanges()
		if f.published.ID != over.ID { // it has taken effect after all, or the same bytes have another version
			f.revert()
		}
		return err
	}
	f.spoilt = f.cutScratch(e, books.Size()) // or old bytes could show where the file grows again
	return nil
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

// forgetChanges is for changes that could not be published, and are being taken back. It needs changing and mu.
func (f *file) forgetChanges() {
	f.newBytes = false
	f.newAttributes = false
	f.dated = false
	f.untried = false
	f.askedForParts = false
	f.overtaken = false
	f.failure = nil
	f.spoilt = nil
	f.abandoned = append(f.abandoned, f.doubts...)
	f.doubts = nil
	f.upload.abandon()
	f.upload = nil
}
