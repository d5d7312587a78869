package mount

// This file has the names: which inode a key leads to, and the calls that add, move and remove keys.

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync"
	"syscall"
	"time"
	"unicode/utf8"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/hashicorp/golang-lru/v2/expirable"

	"mayfly/internal/base/sleep"
	"mayfly/internal/mount/remote"
	"mayfly/internal/mount/scratch"
)

const (
	longestKey = 1024
	// racedFor is how long a lookup opens what it finds, once an open has found its key replaced. See tree.open.
	racedFor  = time.Second
	mostRaced = 1024
	// writableFor is how long the store is not asked again whether files of a folder may be written.
	writableFor  = time.Minute
	mostWritable = 1024
	// failedFor is how long lookups share the failure of one that has waited out an outage. The kernel sends those of
	// one name in turn, so that each would otherwise begin its own wait only then.
	failedFor  = 500 * time.Millisecond
	mostFailed = 1024
	mostLost   = 1 << 16
)

// node is a *file or a *folder.
type node interface {
	counts() *inode
	name() string
	stat() (remote.Attributes, int64)
	edit(context.Context, edit) error
}

// inode is how the kernel knows a node. tree.mu guards it.
type inode struct {
	id      uint64 // never used again
	lookups uint64 // the node is kept until the kernel has forgotten them all
}

func (i *inode) counts() *inode { return i }

// tree is one mounted prefix.
type tree struct {
	bucket    *remote.Bucket
	logger    *slog.Logger
	scratch   *scratch.Dir
	began     time.Time
	names     nameLocks
	raced     *expirable.LRU[string, struct{}]
	writable  *expirable.LRU[string, struct{}] // by the folder's prefix
	failed    *lru.Cache[string, failedLookup]
	lost      *lru.Cache[string, error] // failures to publish that no program has been told of
	partSlots chan struct{}
	chores    sync.WaitGroup

	mu      sync.Mutex
	lastID  uint64
	nodes   map[uint64]node
	folders map[string]*folder          // by prefix
	files   map[string]map[string]*file // by their folder's prefix, and then by key
	locked  map[string]*lockedName      // by key
}

type failedLookup struct {
	at  time.Time
	err error
}

// newTree returns a tree whose root has the id 1.
func newTree(bucket *remote.Bucket, prefix string, dir *scratch.Dir, logger *slog.Logger) *tree {
	t := &tree{
		bucket: bucket, logger: logger, scratch: dir, began: time.Now(),
		raced: expirable.NewLRU[string, struct{}](mostRaced, nil, racedFor), partSlots: make(chan struct{}, mostPartsUnderWay),
		writable: expirable.NewLRU[string, struct{}](mostWritable, nil, writableFor),
		nodes:    map[uint64]node{}, folders: map[string]*folder{}, files: map[string]map[string]*file{}, locked: map[string]*lockedName{},
	}
	t.failed, _ = lru.New[string, failedLookup](mostFailed) // these fail only for a size of 0
	t.lost, _ = lru.New[string, error](mostLost)
	t.foundFolder(prefix, remote.Version{}).isRoot = true
	return t
}

func (t *tree) node(id uint64) node {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.nodes[id]
}

// count notes that the kernel is about to be told of a node. It needs mu.
func (t *tree) count(n node) {
	if n.counts().id == 0 {
		t.lastID++
		n.counts().id = t.lastID
	}
	t.nodes[n.counts().id] = n
	n.counts().lookups++
}

func (t *tree) forget(id, lookups uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	n := t.nodes[id]
	if n.counts().lookups -= lookups; n.counts().lookups > 0 {
		return
	}
	delete(t.nodes, id)
	switch n := n.(type) {
	case *folder:
		if t.folders[n.prefix] == n {
			delete(t.folders, n.prefix)
		}
	case *file:
		t.forgetLocks(n)
		if key := n.name(); t.files[prefixOf(key)][key] == n {
			t.setName(key, nil)
		}
	}
}

func prefixOf(key string) string { return key[:strings.LastIndexByte(key, '/')+1] }

// named returns the file that a key last led to, or nil.
func (t *tree) named(key string) *file {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.files[prefixOf(key)][key]
}

// name has a key lead to a file, or to none. It needs the name's lock.
func (t *tree) name(key string, f *file) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.setName(key, f)
}

func (t *tree) setName(key string, f *file) {
	prefix := prefixOf(key)
	if f == nil {
		if delete(t.files[prefix], key); len(t.files[prefix]) == 0 {
			delete(t.files, prefix)
		}
		return
	}
	if t.files[prefix] == nil {
		t.files[prefix] = map[string]*file{}
	}
	t.files[prefix][key] = f
}

// keyOf returns the key of a name in a folder.
func keyOf(in *folder, name string) (string, error) {
	switch {
	case !utf8.ValidString(name):
		return "", syscall.EILSEQ
	case len(in.prefix)+len(name) > longestKey:
		return "", syscall.ENAMETOOLONG
	}
	return in.prefix + name, nil
}

// lookup asks the store what a key is now.
func (t *tree) lookup(ctx context.Context, key string) (node, error) {
	f, err := t.lookupFile(ctx, key)
	switch {
	case err != nil:
		return nil, err
	case f != nil:
		return f, nil
	}
	return t.lookupFolder(ctx, key+"/")
}

func (t *tree) lookupFile(ctx context.Context, key string) (_ *file, err error) {
	arrived := time.Now()
	if f := t.named(key); f != nil {
		f.awaitRelease()
	}
	l, unlock := t.names.take(key)
	defer unlock()
	if outage, known := t.failed.Get(key); known && time.Since(outage.at) < failedFor {
		return nil, outage.err
	}
	defer func() {
		if remote.IsOutage(err) {
			t.failed.Add(key, failedLookup{time.Now(), err})
		}
	}()
	if _, raced := t.raced.Get(key); !raced {
		// Lookups that have queued behind one another share the first answer that was asked for after they came.
		if f := t.named(key); f != nil && l.asked.After(arrived) {
			return t.foundFile(key, f.version()), nil
		}
		asked := time.Now()
		v, err := t.bucket.Head(ctx, key)
		if err != nil {
			return nil, err
		}
		l.asked = asked
		return t.foundFile(key, v), nil
	}
	open, err := t.bucket.Open(ctx, key)
	if err != nil {
		return nil, err
	}
	f := t.foundFile(key, open.Version)
	if f == nil || f.use() != nil {
		open.Close()
		return f, nil
	}
	f.takeBase(open, nil)
	time.AfterFunc(racedFor, f.leave)
	return f, nil
}

// foundFile returns the file that stands for a key's version, if any. It needs the name's lock.
func (t *tree) foundFile(key string, v remote.Version) *file {
	t.mu.Lock()
	defer t.mu.Unlock()
	f := t.files[prefixOf(key)][key]
	if f == nil || !f.standsFor(v) {
		f = nil
		if v.Exists() {
			f = &file{tree: t, key: key, published: v, attributes: v.Attributes}
		}
		t.setName(key, f)
	}
	if f != nil {
		t.count(f)
	}
	return f
}

// access is what a descriptor is opened for.
type access struct{ write, truncate bool }

// open makes the caller a user of a file that has just been looked up. If it succeeds, release must follow.
//
// If the key has been replaced since then, it fails with ESTALE, and the kernel looks the name up once more. A key that
// is replaced all the time could lose that race again. So for a while its lookups open the version that they find.
func (t *tree) open(ctx context.Context, f *file, a access) (err error) {
	if err := t.reportLoss(f.name()); err != nil {
		return err
	}
	if err := f.use(); err != nil {
		return err
	}
	if a.write {
		f.addWriter()
	}
	if !a.truncate {
		err = f.openToRead(ctx)
	}
	if err == nil && a.write {
		err = t.awaitSettled(ctx, f)
	}
	if err == nil && a.truncate {
		err = f.edit(ctx, edit{size: new(int64(0)), byOpen: true})
	}
	if errors.Is(err, syscall.ESTALE) {
		t.raced.Add(f.name(), struct{}{})
	}
	if err != nil {
		t.release(ctx, f, a.write)
	}
	return err
}

// awaitSettled makes sure that any write which follows the open gets another id, so that the close cannot overwrite it unseen.
// If the key is replaced meanwhile, the kernel looks it up again. That lookup is a GET, which tells no time to wait for.
func (t *tree) awaitSettled(ctx context.Context, f *file) error {
	v := f.version()
	if !time.Now().Before(v.Settles) {
		return nil
	}
	sleep.For(ctx, time.Until(v.Settles))
	latest, err := t.bucket.Head(ctx, f.name())
	if err == nil && latest.ID != f.version().ID {
		return errReplaced
	}
	return err
}

func (t *tree) release(ctx context.Context, f *file, isWriter bool) {
	if isWriter {
		f.removeWriter(ctx)
	}
	f.leave()
}

// checkMayWrite tells a program that the mount's key lacks the right before it does its work, and not at its close.
func (t *tree) checkMayWrite(ctx context.Context, key string) error {
	if _, known := t.writable.Get(prefixOf(key)); known {
		return nil
	}
	if err := t.bucket.CheckMayWrite(ctx, key); err != nil {
		return err
	}
	t.writable.Add(prefixOf(key), struct{}{})
	return nil
}

// create returns a new file, of which the caller is a writer. Only this mount has it until it is published.
func (t *tree) create(ctx context.Context, key string, permissions uint32) (node, error) {
	if err := t.checkMayWrite(ctx, key); err != nil {
		return nil, err
	}
	defer t.names.lock(key)()
	f := &file{tree: t, key: key, attributes: remote.Attributes{Mode: syscall.S_IFREG | permissions}}
	_ = f.use() // it is new
	f.addWriter()
	f.noteNewBytes()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.setName(key, f)
	t.count(f)
	return f, nil
}

// putNew stores a short object under a key that must be absent.
func (t *tree) putNew(ctx context.Context, key string, mode uint32, body string) (remote.Version, error) {
	w := remote.NewWrite(key, remote.Version{}, remote.Attributes{Mode: mode, Modified: time.Now()})
	v, err := t.bucket.Put(ctx, w, strings.NewReader(body), int64(len(body)))
	if err == nil {
		err = t.withdrawIfClashing(ctx, key, v)
	}
	return v, existsIfStale(err)
}

func existsIfStale(err error) error {
	if errors.Is(err, syscall.ESTALE) {
		return syscall.EEXIST
	}
	return err
}

func (t *tree) symlink(ctx context.Context, key, target string) (node, error) {
	defer t.names.lock(key)()
	v, err := t.putNew(ctx, key, syscall.S_IFLNK|0o777, target)
	if err != nil {
		return nil, err
	}
	return t.foundFile(key, v), nil
}

// unlink removes a key that has just been looked up.
func (t *tree) unlink(ctx context.Context, in *folder, key string) error {
	in.keep(ctx)
	defer t.names.lock(key)()
	f := t.named(key)
	if f == nil {
		return syscall.ENOENT
	}
	if v := f.version(); v.Exists() {
		if err := t.bucket.Delete(ctx, key, v); err != nil {
			return err
		}
	}
	t.detach(key)
	return nil
}

// detach takes a name from its file, if it has one. It needs the name's lock.
func (t *tree) detach(key string) {
	t.lost.Remove(key)
	t.mu.Lock()
	delete(t.locked, key)
	t.mu.Unlock()
	if f := t.named(key); f != nil {
		t.name(key, nil)
		f.mu.Lock()
		defer f.mu.Unlock()
		f.unlinked = true
	}
}

// rename moves a key that has just been looked up.
func (t *tree) rename(ctx context.Context, in *folder, from, to string, replace bool) error {
	if from == to { // the kernel has found two inodes, because another machine has replaced the key between its lookups
		return nil
	}
	f := t.named(from)
	if f == nil && t.knowsFolder(from+"/") {
		return syscall.EXDEV // its keys cannot be moved at once
	}
	if f == nil {
		return syscall.ENOENT
	}
	if prefixOf(to) != in.prefix {
		in.keep(ctx)
	}
	if err := f.use(); err != nil {
		return err
	}
	defer f.leave()
	f.changing.Lock()
	defer f.changing.Unlock()
	if err := t.reportLoss(from); err != nil { // or the file could replace a sound one
		return err
	}
	if f.isDiscarded() { // its last writer has left since the lookup
		return errReplaced
	}
	if err := f.publishLocked(ctx); err != nil {
		return err
	}
	defer t.names.lock(min(from, to))()
	defer t.names.lock(max(from, to))()
	if t.named(from) != f {
		return errReplaced
	}
	moved, err := t.bucket.Rename(ctx, from, to, f.version(), replace)
	if err != nil {
		return err // after ESTALE the kernel looks both names up again, and then finds the true error
	}
	var clash error
	if t.named(to) == nil || !t.named(to).version().Exists() {
		var isBack bool
		if moved, isBack, clash = t.moveBackIfClashing(ctx, from, to, moved); isBack {
			f.mu.Lock()
			defer f.mu.Unlock()
			f.published = moved
			return clash
		}
	}
	t.detach(to)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.setName(from, nil)
	t.setName(to, f)
	t.moveLocks(from, to)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.key = to
	f.published = moved
	return clash
}
