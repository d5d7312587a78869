package mount

// This file gives all the inodes of a name the same flock and fcntl locks, and passes the kernel's calls on to them.

import (
	"cmp"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"mayfly/internal/mount/locks"
)

// lockedName is a name that a program has locked. As on a local disk, its locks move with a rename, and an unlink
// leaves them to those who have the file open. tree.mu guards it.
type lockedName struct {
	locks.File
	key    string
	inodes int // that the kernel knows, and through which it has been locked
}

// locksOf returns a file's locks. If nobody has asked for one through this inode, it returns nil, unless it is to join them.
func (t *tree) locksOf(f *file, join bool) *locks.File {
	t.mu.Lock()
	defer t.mu.Unlock()
	if f.locks == nil && !join {
		return nil
	}
	if f.locks == nil {
		key := f.name()
		f.locks = &lockedName{key: key}
		if !f.isUnlinked() {
			f.locks = cmp.Or(t.locked[key], f.locks)
			t.locked[key] = f.locks
		}
		f.locks.inodes++
	}
	return &f.locks.File
}

// forgetLocks needs mu.
func (t *tree) forgetLocks(f *file) {
	if f.locks == nil {
		return
	}
	if f.locks.inodes--; f.locks.inodes == 0 && t.locked[f.locks.key] == f.locks {
		delete(t.locked, f.locks.key)
	}
	f.locks = nil
}

// moveLocks needs mu.
func (t *tree) moveLocks(from, to string) {
	if moved := t.locked[from]; moved != nil {
		delete(t.locked, from)
		moved.key = to
		t.locked[to] = moved
	}
}

func lockOf(in *fuse.LkIn) locks.Lock {
	l := locks.Lock{First: in.Lk.Start, Last: in.Lk.End, Flock: in.LkFlags&fuse.FUSE_LK_FLOCK != 0, Owner: in.Owner, Handle: in.Fh, Inode: in.NodeId, PID: in.Lk.Pid}
	switch in.Lk.Typ {
	case syscall.F_RDLCK:
		l.Kind = locks.Shared
	case syscall.F_WRLCK:
		l.Kind = locks.Exclusive
	}
	return l
}

func (k *kernel) GetLk(_ <-chan struct{}, in *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	other, inTheWay := k.locks.Conflict(k.tree.locksOf(k.file(in.NodeId), true), lockOf(in))
	out.Lk = fuse.FileLock{Start: other.First, End: other.Last, Typ: syscall.F_WRLCK, Pid: other.PID}
	if !inTheWay {
		out.Lk.Typ = syscall.F_UNLCK
	} else if other.Kind == locks.Shared {
		out.Lk.Typ = syscall.F_RDLCK
	}
	return fuse.OK
}

func (k *kernel) SetLk(_ <-chan struct{}, in *fuse.LkIn) fuse.Status {
	return fuse.ToStatus(k.locks.Set(k.tree.locksOf(k.file(in.NodeId), true), lockOf(in), false, nil))
}

// SetLkw is the only call that a signal interrupts.
func (k *kernel) SetLkw(interrupted <-chan struct{}, in *fuse.LkIn) fuse.Status {
	return fuse.ToStatus(k.locks.Set(k.tree.locksOf(k.file(in.NodeId), true), lockOf(in), true, interrupted))
}
