package mount

// This file follows the descriptors that can write to a file.
//
// The kernel sends a FLUSH with each close, and waits for it. It sends a RELEASE some time after a descriptor's last
// duplicate and last mapping are gone, and does not wait. So a RELEASE can come when another program has long begun to
// write, and only that of the last writer may publish anything.

import (
	"context"
	"fmt"
	"syscall"
)

// addWriter is for a user of the file. removeWriter must follow.
func (f *file) addWriter() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.writers++
}

// close publishes the file for a writer's close. That may be the last one, so a draft that fails is disowned at once.
func (f *file) close(ctx context.Context) error {
	f.changing.Lock()
	defer f.changing.Unlock()
	err := f.publishLocked(ctx)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.disowned = err != nil
	return err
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
}

// reportLoss fails once after bytes of a key's mapping have been lost, since no program waits for a RELEASE.
func (t *tree) reportLoss(key string) error {
	if lost, known := t.lost.Peek(key); known && t.lost.Remove(key) {
		return fmt.Errorf("%w: bytes that were written to a mapping of the file have been lost: %v", syscall.EIO, lost)
	}
	return nil
}
