// Package locks keeps the flock and fcntl locks of the programs that use one mount.
//
// The kernel would keep them by inode. But a name gets a new inode with each version that another machine makes, and a
// second program could then take a lock that the first still holds. So they belong to a File, which a name's inodes share.
package locks

import (
	"slices"
	"sync"
	"syscall"
	"time"
)

// releaseTime is how long a RELEASE may take to follow the last close of its descriptor. It nearly always takes microseconds.
const releaseTime = 500 * time.Millisecond

// Kind is what a Lock asks for.
type Kind uint8

// These are the kinds.
const (
	Unlock Kind = iota
	Shared
	Exclusive
)

// Lock is on the bytes from First to Last. Those of flock cover the whole file, and never meet those of fcntl.
type Lock struct {
	Kind        Kind
	First, Last uint64
	Flock       bool
	// Owner is a process for the classic locks of fcntl, and otherwise an open descriptor with its duplicates.
	Owner uint64
	// Handle is the descriptor through which it was taken.
	Handle uint64
	// Inode is the version of the file that the descriptor has open.
	Inode uint64
	PID   uint32

	closed time.Time // when a duplicate of that descriptor was last closed
}

func (l Lock) overlaps(other Lock) bool {
	return l.Flock == other.Flock && l.First <= other.Last && other.First <= l.Last
}

// File has the locks of one name. Its zero value has none.
type File struct{ held []Lock }

func (f *File) conflict(l Lock) (Lock, bool) {
	for _, other := range f.held {
		// Programs that share a file by fcntl, as SQLite's do, count on seeing the same bytes. So two versions exclude each other.
		seesOtherBytes := !l.Flock && !other.Flock && l.Inode != other.Inode
		excludes := l.overlaps(other) && (l.Kind == Exclusive || other.Kind == Exclusive)
		if l.Kind != Unlock && l.Owner != other.Owner && (excludes || seesOtherBytes) {
			return other, true
		}
	}
	return Lock{}, false
}

// free takes a lock's range out of those that its owner holds.
func (f *File) free(l Lock) {
	var kept []Lock
	for _, held := range f.held {
		if held.Owner != l.Owner || !held.overlaps(l) {
			kept = append(kept, held)
			continue
		}
		if before := held; held.First < l.First {
			before.Last = l.First - 1
			kept = append(kept, before)
		}
		if after := held; held.Last > l.Last {
			after.First = l.Last + 1
			kept = append(kept, after)
		}
	}
	f.held = kept
}

// Table guards all the Files of a mount. Its zero value is ready for use.
type Table struct {
	mu      sync.Mutex
	waiting []*waiter
}

type waiter struct {
	file  *File
	lock  Lock
	woken chan struct{}
}

// Conflict returns a lock that is in the way of another, if any is.
func (t *Table) Conflict(f *File, l Lock) (Lock, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return f.conflict(l)
}

// Set takes, changes or frees a lock. It fails with EAGAIN if another is in the way and it is not to wait, with EDEADLK if
// it would wait for ever, and with EINTR once interrupted is closed.
func (t *Table) Set(f *File, l Lock, wait bool, interrupted <-chan struct{}) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if l.Flock && !slices.ContainsFunc(f.held, func(held Lock) bool { return held.Flock && held.Owner == l.Owner && held.Kind == l.Kind }) {
		f.free(l) // as on Linux, so that two programs which both want to change theirs do not wait for each other
		t.wake(f)
	}
	for began := time.Now(); ; {
		other, inTheWay := f.conflict(l)
		if !inTheWay {
			break
		}
		var patience <-chan time.Time
		switch {
		case !wait:
			// The kernel does not wait for the RELEASE that frees a descriptor's locks, so the holder may be gone already.
			left := releaseTime - max(time.Since(other.closed), time.Since(began))
			if left <= 0 {
				return syscall.EAGAIN
			}
			patience = time.After(left)
		case !l.Flock && t.awaits(other.Owner, l.Owner, len(t.waiting)):
			return syscall.EDEADLK
		}
		if !t.await(&waiter{f, l, make(chan struct{}, 1)}, wait, patience, interrupted) {
			return syscall.EINTR
		}
	}
	if f.free(l); l.Kind != Unlock {
		f.held = append(f.held, l)
	}
	t.wake(f)
	return nil
}

// await lets go of mu until the file's locks have changed, or patience ends. It reports false if it is interrupted.
func (t *Table) await(w *waiter, forGood bool, patience <-chan time.Time, interrupted <-chan struct{}) bool {
	if !forGood {
		w.lock.Kind = Unlock // it is in no deadlock
	}
	t.waiting = append(t.waiting, w)
	t.mu.Unlock()
	defer func() {
		t.mu.Lock()
		t.waiting = slices.DeleteFunc(t.waiting, func(other *waiter) bool { return other == w })
	}()
	select {
	case <-w.woken:
	case <-patience:
	case <-interrupted:
		return false
	}
	return true
}

// awaits reports whether one owner waits for a lock of fcntl that another holds, through at most so many owners.
func (t *Table) awaits(owner, other uint64, steps int) bool {
	for ; steps > 0; steps-- {
		i := slices.IndexFunc(t.waiting, func(w *waiter) bool { return !w.lock.Flock && w.lock.Owner == owner })
		if i < 0 {
			return false
		}
		held, inTheWay := t.waiting[i].file.conflict(t.waiting[i].lock)
		if owner = held.Owner; !inTheWay || owner == other {
			return inTheWay
		}
	}
	return false
}

func (t *Table) wake(f *File) {
	for _, w := range t.waiting {
		if w.file == f && len(w.woken) == 0 {
			w.woken <- struct{}{}
		}
	}
}

// Close frees a process's classic locks, as its close of any descriptor of the file does.
func (t *Table) Close(f *File, handle, process uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	f.held = slices.DeleteFunc(f.held, func(l Lock) bool { return !l.Flock && l.Owner == process })
	for i := range f.held {
		if f.held[i].Handle == handle {
			f.held[i].closed = time.Now()
		}
	}
	t.wake(f)
}

// Release frees the locks of a descriptor whose last duplicate is gone.
func (t *Table) Release(f *File, handle uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	f.held = slices.DeleteFunc(f.held, func(l Lock) bool { return l.Handle == handle })
	t.wake(f)
}
