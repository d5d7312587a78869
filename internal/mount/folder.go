package mount

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"syscall"

	"mayfly/internal/mount/remote"
)

// mostMarkers is how many versions of its marker a change of a folder's attributes tries, while others keep changing them.
const mostMarkers = 20

// folder is the inode of a prefix. It exists while some key begins with that prefix, if only its marker: the empty
// object whose key is the prefix itself, and which has its attributes.
type folder struct {
	inode
	tree   *tree
	prefix string
	isRoot bool // it exists without a marker, and its attributes last as long as the mount

	mu         sync.Mutex
	marker     remote.Version
	attributes remote.Attributes
}

func (d *folder) name() string { return d.prefix }

func (d *folder) stat() (remote.Attributes, int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.attributes, 0
}

func (t *tree) lookupFolder(ctx context.Context, prefix string) (node, error) {
	if len(prefix) > longestKey {
		return nil, syscall.ENOENT
	}
	marker, err := t.findMarker(ctx, prefix)
	if err != nil {
		return nil, err
	}
	return t.foundFolder(prefix, marker), nil
}

// findMarker returns a folder's marker, which may be absent. It fails with ENOENT if the folder is.
func (t *tree) findMarker(ctx context.Context, prefix string) (remote.Version, error) {
	first, err := t.bucket.Entries(ctx, prefix, 1)
	switch {
	case err != nil:
		return remote.Version{}, err
	case len(first) == 0:
		return remote.Version{}, syscall.ENOENT
	case first[0].Key != prefix:
		return remote.Version{}, nil
	}
	return t.bucket.Head(ctx, prefix)
}

func (t *tree) foundFolder(prefix string, marker remote.Version) *folder {
	t.mu.Lock()
	defer t.mu.Unlock()
	d := t.folders[prefix]
	if d == nil {
		d = &folder{tree: t, prefix: prefix, attributes: remote.Attributes{Mode: syscall.S_IFDIR | 0o755, Modified: t.began}}
		t.folders[prefix] = d
	}
	d.setMarker(marker)
	t.count(d)
	return d
}

func (t *tree) knowsFolder(prefix string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.folders[prefix] != nil
}

func (d *folder) setMarker(marker remote.Version) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.marker = marker; marker.Exists() {
		d.attributes = marker.Attributes
	}
}

func (t *tree) mkdir(ctx context.Context, prefix string, permissions uint32) (node, error) {
	if len(prefix) > longestKey {
		return nil, syscall.ENAMETOOLONG
	}
	marker, err := t.putNew(ctx, prefix, syscall.S_IFDIR|permissions, "")
	if err != nil {
		return nil, err
	}
	return t.foundFolder(prefix, marker), nil
}

// keep gives the folder a marker before an entry leaves it, or it would vanish with its last one. If that fails, as
// under a full quota, the entry may still leave.
func (d *folder) keep(ctx context.Context) {
	d.mu.Lock()
	marked := d.marker.Exists()
	d.mu.Unlock()
	if !marked {
		_ = d.edit(ctx, edit{})
	}
}

// edit reads the marker anew if another machine has changed it. The kernel may not look the folder up for a long time,
// as when it is a program's working folder.
func (d *folder) edit(ctx context.Context, e edit) (err error) {
	for range mostMarkers {
		if err = d.tryToEdit(ctx, e); !errors.Is(err, syscall.ESTALE) {
			return err
		}
		marker, err := d.tree.findMarker(ctx, d.prefix)
		if err != nil {
			return err
		}
		if d.setMarker(marker); marker.Exists() && e == (edit{}) {
			return nil
		}
	}
	return err
}

func (d *folder) tryToEdit(ctx context.Context, e edit) (err error) {
	d.mu.Lock()
	w := remote.NewWrite(d.prefix, d.marker, d.attributes)
	if e.permissions != nil {
		w.Mode = syscall.S_IFDIR | *e.permissions
	}
	if e.modified != nil {
		w.Modified = *e.modified
	}
	if d.isRoot {
		d.attributes = w.Attributes
	}
	d.mu.Unlock()

	var marker remote.Version
	switch {
	case d.isRoot:
		return nil
	case w.Over.Exists():
		marker, err = d.tree.bucket.SetAttributes(ctx, w)
	default:
		if _, err = d.tree.findMarker(ctx, d.prefix); err == nil { // a folder that has been removed must not come back
			marker, err = d.tree.bucket.Put(ctx, w, strings.NewReader(""), 0)
		}
	}
	if err == nil {
		d.setMarker(marker)
	}
	return err
}

func (t *tree) rmdir(ctx context.Context, in *folder, prefix string) error {
	if len(t.unpublished(prefix)) > 0 {
		return syscall.ENOTEMPTY
	}
	first, err := t.bucket.Entries(ctx, prefix, 2)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(first, func(e remote.Entry) bool { return e.Key != prefix }) {
		return syscall.ENOTEMPTY
	}
	in.keep(ctx)
	marker, err := t.bucket.Head(ctx, prefix)
	if err == nil && marker.Exists() {
		err = t.bucket.Delete(ctx, prefix, marker)
	}
	if err != nil && !errors.Is(err, syscall.ENOENT) {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.folders, prefix) // the kernel takes its inode for dead
	return nil
}

// unpublished returns the keys of a folder's files that only this mount has.
func (t *tree) unpublished(prefix string) (keys []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for key, f := range t.files[prefix] {
		f.mu.Lock()
		if !f.published.Exists() && f.changed() && !f.discarded && !f.disowned {
			keys = append(keys, key)
		}
		f.mu.Unlock()
	}
	return keys
}

// entry is a name in a folder. Its kind is the type's bits of its mode, or 0 if only a lookup can tell.
type entry struct {
	name string
	kind uint32
}

func (d *folder) list(ctx context.Context) ([]entry, error) {
	kinds := map[string]uint32{}
	for _, key := range d.tree.unpublished(d.prefix) { // first, or a file that is being published could be missed
		kinds[key[len(d.prefix):]] = syscall.S_IFREG
	}
	listed, err := d.tree.bucket.Entries(ctx, d.prefix, 0)
	if err != nil {
		return nil, err
	}
	for _, e := range listed {
		name, isFolder := strings.CutSuffix(e.Key[len(d.prefix):], "/")
		_, taken := kinds[name]
		switch {
		case name == "" || name == "." || name == ".." || strings.ContainsRune(name, 0) || isFolder && taken:
		case isFolder:
			kinds[name] = syscall.S_IFDIR
		case e.Size == 0 || e.Size > remote.LongestLink:
			kinds[name] = syscall.S_IFREG
		default:
			kinds[name] = 0
		}
	}
	entries := []entry{{".", syscall.S_IFDIR}, {"..", syscall.S_IFDIR}}
	for _, name := range slices.Sorted(maps.Keys(kinds)) {
		entries = append(entries, entry{name, kinds[name]})
	}
	return entries, nil
}
