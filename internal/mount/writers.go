package mount

// This file follows the descriptors that can write to a file.
//
// The kernel sends a FLUSH with each close, and waits for it. It sends a RELEASE some time after a descriptor's last
// duplicate and last mapping are gone, and does not wait. So a RELEASE can come when another program has long begun to
// write, and only that of the last writer may publish anything.

import (
	"context"
	"time"
)

// releaseTime is how long a RELEASE may take to follow its close. It nearly always takes microseconds.
const releaseTime = time.Second

// addWriter is for a user of the file, and returns its epoch. removeWriter must follow.
func (f *file) addWriter() uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.writers++
	return f.epoch
}

// close publishes the file for a writer's close.
func (f *file) close(ctx context.Context) error {
	err := f.publish(ctx)
	if err != nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.released, f.noteReleased = context.WithTimeout(ctx, releaseTime)
	}
	return err
}

// awaitRelease keeps a lookup that follows a failed close from finding the changes that are about to be taken back.
func (f *file) awaitRelease() {
	f.mu.Lock()
	var released context.Context
	if f.session != nil {
		released = f.released
	}
	f.mu.Unlock()
	if released != nil {
		<-released.Done()
	}
}

// removeWriter has the last writer publish what was written after its close, through a mapping. What a close has failed
// to publish is not tried again behind the back of a program that has been told so. It is taken back.
func (f *file) removeWriter(ctx context.Context) (err error) {
	f.changing.Lock()
	defer f.changing.Unlock()
	f.mu.Lock()
	isLast := f.writers == 1
	f.mu.Unlock()
	if isLast && f.untried {
		err = f.publishLocked(ctx)
	}

	f.mu.Lock()
	defer f.mu.Unlock()
	if f.writers--; f.writers > 0 {
		return err
	}
	switch {
	case !f.changed() || f.unlinked:
	case (!f.published.Exists() || f.isStale()) && max(f.draft.Size(), f.published.Size) > 0: // there is nothing to go back to
		f.discarded = true
	default:
		f.forgetChanges()
		f.revert()
	}
	if f.released != nil {
		f.noteReleased()
	}
	return err
}
