package mount

// This file translates the kernel's requests. It uses go-fuse's raw interface, since a name must be bound to its inode
// under the name's lock, and the library's own tree does that only after a call has returned.
//
// An interrupt is ignored, except by a wait for a lock (locking.go). Most signals are harmless, and a close that was
// cut short could not say what it had done.

import (
	"context"
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"mayfly/internal/mount/ahead"
	"mayfly/internal/mount/locks"
	"mayfly/internal/mount/remote"
)

const (
	// folderLife is how long the kernel may remember that a name is a folder. A file's name it must look up each time.
	folderLife = time.Second
	// attributeLife may be long, since each lookup renews the attributes, and an inode's bytes change only through the kernel.
	attributeLife = time.Hour
	// mostIO is the longest request that Linux sends.
	mostIO = 1 << 20
	// writer is set in the handle of a descriptor that can write.
	writer = 1

	renameNoReplace = 1

	// These are the size that the mount reports.
	block, blocks = 4096, 1 << 38
)

type kernel struct {
	fuse.RawFileSystem
	tree       *tree
	ctx        context.Context
	allowOther bool

	locks      locks.Table
	lastHandle atomic.Uint64
	listings   sync.Map // of []entry, by an open folder's handle
}

func newKernel(ctx context.Context, t *tree, allowOther bool) *kernel {
	return &kernel{RawFileSystem: fuse.NewDefaultRawFileSystem(), tree: t, ctx: ctx, allowOther: allowOther}
}

// owner is whom all files belong to. Other users are each told that they do, or Linux would refuse their cp -p.
func (k *kernel) owner(in *fuse.InHeader) fuse.Owner {
	if k.allowOther {
		return in.Owner
	}
	return fuse.Owner{Uid: uint32(os.Geteuid()), Gid: uint32(os.Getegid())}
}

// status returns an error's errno. If there is more to the error than that, the log gets it.
func (k *kernel) status(call, key string, err error) fuse.Status {
	errno, found := errors.AsType[syscall.Errno](err)
	if err == nil || err == error(errno) {
		return fuse.Status(errno)
	}
	if !found {
		errno = syscall.EIO
	}
	if errno != syscall.ESTALE || call != "open" { // the kernel repeats that one
		k.tree.logger.Warn("a call failed", "call", call, "key", key, "error", err)
	}
	return fuse.Status(errno)
}

// named runs a call on the key of a name in a folder.
func (k *kernel) named(call string, id uint64, name string, do func(in *folder, key string) error) fuse.Status {
	in := k.tree.node(id).(*folder)
	key, err := keyOf(in, name)
	if err == nil {
		err = do(in, key)
	}
	return k.status(call, key, err)
}

// entered runs a call that finds or makes a node, and tells the kernel of that.
func (k *kernel) entered(call string, in *fuse.InHeader, name string, out *fuse.EntryOut, do func(key string) (node, error)) fuse.Status {
	return k.named(call, in.NodeId, name, func(_ *folder, key string) error {
		n, err := do(key)
		if err != nil {
			return err
		}
		*out = fuse.EntryOut{NodeId: n.counts().id, Attr: k.attr(n, k.owner(in))}
		out.SetAttrTimeout(attributeLife)
		if _, isFolder := n.(*folder); isFolder {
			out.SetEntryTimeout(folderLife)
		}
		return nil
	})
}

func (k *kernel) attr(n node, owner fuse.Owner) fuse.Attr {
	a, size := n.stat()
	attr := fuse.Attr{Ino: n.counts().id, Size: uint64(size), Blocks: uint64(size+511) / 512, Mode: a.Mode, Nlink: 1, Owner: owner, Blksize: 128 << 10}
	if f, isFile := n.(*file); isFile && f.isUnlinked() {
		attr.Nlink = 0
	}
	attr.SetTimes(&a.Modified, &a.Modified, &a.Modified)
	return attr
}

func (k *kernel) newHandle() uint64 { return k.lastHandle.Add(2 * writer) }

func (k *kernel) file(id uint64) *file { return k.tree.node(id).(*file) }

func (k *kernel) Lookup(_ <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	return k.entered("lookup", in, name, out, func(key string) (node, error) { return k.tree.lookup(k.ctx, key) })
}

func (k *kernel) Forget(id, lookups uint64) { k.tree.forget(id, lookups) }

func (k *kernel) GetAttr(_ <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	*out = fuse.AttrOut{Attr: k.attr(k.tree.node(in.NodeId), k.owner(&in.InHeader))}
	out.SetTimeout(attributeLife)
	return fuse.OK
}

func (k *kernel) SetAttr(_ <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	uid, setsUser := in.GetUID()
	gid, setsGroup := in.GetGID()
	if owner := k.owner(&in.InHeader); setsUser && uid != owner.Uid || setsGroup && gid != owner.Gid {
		return fuse.EPERM
	}
	var e edit
	if size, ok := in.GetSize(); ok {
		e.size = new(int64(size))
		_, e.byDescriptor = in.GetFh()
	}
	if permissions, ok := in.GetMode(); ok {
		e.permissions = &permissions
	}
	if modified, ok := in.GetMTime(); ok {
		e.modified = &modified
	}
	if n := k.tree.node(in.NodeId); e != (edit{}) {
		if err := n.edit(k.ctx, e); err != nil {
			return k.status("setattr", n.name(), err)
		}
	}
	return k.GetAttr(nil, &fuse.GetAttrIn{InHeader: in.InHeader}, out)
}

func (k *kernel) Mkdir(_ <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return k.entered("mkdir", &in.InHeader, name, out, func(key string) (node, error) { return k.tree.mkdir(k.ctx, key+"/", in.Mode&0o7777) })
}

func (k *kernel) Symlink(_ <-chan struct{}, in *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	return k.entered("symlink", in, name, out, func(key string) (node, error) { return k.tree.symlink(k.ctx, key, target) })
}

func (k *kernel) Readlink(_ <-chan struct{}, in *fuse.InHeader) (target []byte, _ fuse.Status) {
	f := k.file(in.NodeId)
	err := k.tree.open(k.ctx, f, access{})
	if err == nil {
		defer k.tree.release(k.ctx, f, false)
		var got ahead.Bytes
		got, err = f.read(k.ctx, make([]byte, remote.LongestLink), 0)
		target = got.Data // nothing is lent of so short a file
	}
	return target, k.status("open", f.name(), err)
}

func (*kernel) Mknod(<-chan struct{}, *fuse.MknodIn, string, *fuse.EntryOut) fuse.Status {
	return fuse.EPERM
}

func (*kernel) Link(<-chan struct{}, *fuse.LinkIn, string, *fuse.EntryOut) fuse.Status {
	return fuse.EPERM
}

func (k *kernel) Unlink(_ <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	return k.named("unlink", in.NodeId, name, func(in *folder, key string) error { return k.tree.unlink(k.ctx, in, key) })
}

func (k *kernel) Rmdir(_ <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	return k.named("rmdir", in.NodeId, name, func(in *folder, key string) error { return k.tree.rmdir(k.ctx, in, key+"/") })
}

func (k *kernel) Rename(_ <-chan struct{}, in *fuse.RenameIn, name, newName string) fuse.Status {
	if in.Flags&^renameNoReplace != 0 {
		return fuse.EINVAL
	}
	return k.named("rename", in.NodeId, name, func(source *folder, from string) error {
		to, err := keyOf(k.tree.node(in.Newdir).(*folder), newName)
		if err != nil {
			return err
		}
		return k.tree.rename(k.ctx, source, from, to, in.Flags == 0)
	})
}

func (k *kernel) Create(_ <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	out.OpenOut = fuse.OpenOut{Fh: k.newHandle() | writer, OpenFlags: fuse.FOPEN_KEEP_CACHE} // its close must publish it, whatever its flags
	return k.entered("create", &in.InHeader, name, &out.EntryOut, func(key string) (node, error) { return k.tree.create(k.ctx, key, in.Mode&0o7777) })
}

func (k *kernel) Open(_ <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	*out = fuse.OpenOut{Fh: k.newHandle(), OpenFlags: fuse.FOPEN_KEEP_CACHE}
	f := k.file(in.NodeId)
	a := access{write: in.Flags&(syscall.O_WRONLY|syscall.O_RDWR|syscall.O_TRUNC) != 0, truncate: in.Flags&syscall.O_TRUNC != 0}
	if a.write {
		out.Fh |= writer
		if err := k.tree.checkMayWrite(k.ctx, f.name()); err != nil {
			return k.status("open", f.name(), err)
		}
	}
	return k.status("open", f.name(), k.tree.open(k.ctx, f, a))
}

func (k *kernel) Read(_ <-chan struct{}, in *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	f := k.file(in.NodeId)
	bytes, err := f.read(k.ctx, buffer[:in.Size], int64(in.Offset))
	if err != nil { // given any result, go-fuse drops the errno, and the kernel takes the file to end here
		return nil, k.status("read", f.name(), err)
	}
	return readResult{bytes}, fuse.OK
}

// readResult lends its bytes to go-fuse. That calls Done after it has sent what Slices returns, but may do so before it
// has sent what Bytes returns, which is therefore a copy.
type readResult struct{ lent ahead.Bytes }

func (r readResult) Slices() ([][]byte, fuse.Status) { return [][]byte{r.lent.Data}, fuse.OK }
func (r readResult) Bytes(p []byte) ([]byte, fuse.Status) {
	return append(p[:0], r.lent.Data...), fuse.OK
}
func (r readResult) Size() int { return len(r.lent.Data) }
func (r readResult) Done()     { r.lent.Done() }

func (k *kernel) Write(_ <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	f := k.file(in.NodeId)
	n, err := f.write(k.ctx, data, int64(in.Offset), in.WriteFlags&fuse.WRITE_CACHE != 0)
	return uint32(n), k.status("write", f.name(), err)
}

// Flush is sent by every close. The kernel has first written the file's dirty pages.
func (k *kernel) Flush(_ <-chan struct{}, in *fuse.FlushIn) fuse.Status {
	f := k.file(in.NodeId)
	if held := k.tree.locksOf(f, false); held != nil {
		defer k.locks.Close(held, in.Fh, in.LockOwner) // last, so that the next holder finds the file published
	}
	if in.Fh&writer == 0 {
		return fuse.OK
	}
	return k.status("close", f.name(), f.close(k.ctx))
}

func (k *kernel) Fsync(_ <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	f := k.file(in.NodeId)
	return k.status("fsync", f.name(), f.publish(k.ctx))
}

// Release is sent some time after a descriptor's last close and its last munmap. Nobody waits for it.
func (k *kernel) Release(_ <-chan struct{}, in *fuse.ReleaseIn) {
	f := k.file(in.NodeId)
	if held := k.tree.locksOf(f, false); held != nil {
		k.locks.Release(held, in.Fh)
	}
	k.tree.release(k.ctx, f, in.Fh&writer != 0)
}

func (k *kernel) OpenDir(_ <-chan struct{}, _ *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	*out = fuse.OpenOut{Fh: k.newHandle()}
	return fuse.OK
}

func (k *kernel) ReadDir(_ <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	kept, _ := k.listings.Load(in.Fh)
	entries, listed := kept.([]entry)
	if !listed || in.Offset == 0 {
		d := k.tree.node(in.NodeId).(*folder)
		var err error
		if entries, err = d.list(k.ctx); err != nil {
			return k.status("readdir", d.prefix, err)
		}
		k.listings.Store(in.Fh, entries)
	}
	for i := in.Offset; i < uint64(len(entries)); i++ {
		if !out.AddDirEntry(fuse.DirEntry{Name: entries[i].name, Mode: entries[i].kind, Off: i + 1}) {
			break
		}
	}
	return fuse.OK
}

func (k *kernel) ReleaseDir(in *fuse.ReleaseIn) { k.listings.Delete(in.Fh) }

// StatFs reports a pebibyte that is always free, since tools check for room before they begin.
func (*kernel) StatFs(_ <-chan struct{}, _ *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	*out = fuse.StatfsOut{Blocks: blocks, Bfree: blocks, Bavail: blocks, Files: blocks, Ffree: blocks, Bsize: block, Frsize: block, NameLen: 255}
	return fuse.OK
}
