package mount

// This file follows the descriptors that can write to a file.
//
// The kernel sends a FLUSH with each close, and waits for it. It sends a RELEASE some time after a descriptor's last
// duplicate and last mapping are gone, and does not wait. So a RELEASE can come when another program has long begun to
// write, and only that of the last writer may publish anything.

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"
)

// releaseTime is how long a RELEASE may take to follow its close. It nearly always takes microseconds.
const releaseTime = time.Second

// addWriter is for a user of the file. removeWriter must follow.
func (f *file) addWriter() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.writers++
}

// close publishes the file for a writer's close.
func (f *file) close(ctx context.Context) error {
	err := f.publish(ctx)
	if err != nil && !errors.Is(err, syscall.ESTALE) {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.released, f.noteReleased = context.WithTimeout(ctx, releaseTime)
	}
	return err
}

// awaitRelease lets a lookup learn whether a close that has failed was the last, and so has ended the draft.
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
// to publish is not tried again behind the back of a program that has been told so.
func (f *file) removeWriter(ctx context.Context) {
	f.changing.Lock()
	defer f.changing.Unlock()
	f.mu.Lock()
	isLast := f.writers == 1
	f.mu.Unlock()
	if isLast && f.untried {
		if err := f.publishLocked(ctx); err != nil {
			f.tree.logger.Warn("a call failed", "call", "munmap", "key", f.name(), "error", err)
			f.tree.lost.Add(f.name(), err)
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.writers--; f.writers == 0 && f.changed() && !f.unlinked {
		f.discarded = true
	}
	if f.writers == 0 && f.released != nil {
		f.noteReleased()
	}
}

// reportLoss fails once after bytes of a key's mapping have been lost, since no program waits for a RELEASE.
func (t *tree) reportLoss(key string) error {
	if lost, known := t.lost.Peek(key); known && t.lost.Remove(key) {
		return fmt.Errorf("%w: bytes that were written to a mapping of the file have been lost: %v", syscall.EIO, lost)
	}
	return nil
}
