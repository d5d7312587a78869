package tables

import "github.com/cockroachdb/pebble/v2/vfs"

// unsynced is the file system without fsync. No later process reads the tables, so there is nothing to sync
// them for, and on a busy disk each sync would hold up a start or a copy. Pebble has no option for that.
type unsynced struct{ vfs.FS }

func (fs unsynced) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return withoutSync(fs.FS.Create(name, category))
}

func (fs unsynced) OpenDir(name string) (vfs.File, error) { return withoutSync(fs.FS.OpenDir(name)) }

func withoutSync(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return unsyncedFile{file}, nil
}

type unsyncedFile struct{ vfs.File }

func (unsyncedFile) Sync() error                { return nil }
func (unsyncedFile) SyncData() error            { return nil }
func (unsyncedFile) SyncTo(int64) (bool, error) { return false, nil }
