package mount

// This file keeps two machines from making a file and a folder of one name, where the file would hide the folder.
//
// The two are different keys, and no request can have a condition on both. So each maker first stores its key, and then looks
// for the other's. Of two at once, at least one finds the other. It takes its own key back, and fails.

import (
	"context"
	"errors"
	"strings"
	"syscall"

	"mayfly/internal/mount/remote"
)

// clashes reports whether a file's key is also the name of a folder, or a folder's prefix that of a file.
func (t *tree) clashes(ctx context.Context, key string) (bool, error) {
	if name, isFolder := strings.CutSuffix(key, "/"); isFolder {
		first, err := t.bucket.Entries(ctx, name, 1) // in a linked bucket, a HEAD of an absent key takes two trips
		return len(first) > 0 && first[0].Key == name, err
	}
	if len(key) >= longestKey {
		return false, nil
	}
	first, err := t.bucket.Entries(ctx, key+"/", 1)
	return len(first) > 0, err
}

// withdrawIfClashing is for a version that has just been stored under a key that was absent. It fails with errReplaced
// if the name is another's. After any other error, the version has stayed.
func (t *tree) withdrawIfClashing(ctx context.Context, key string, made remote.Version) error {
	if clashes, err := t.clashes(ctx, key); !clashes {
		return err
	}
	if err := t.bucket.Withdraw(ctx, key, made); err != nil && !errors.Is(err, syscall.ESTALE) { // a later version is not ours to delete
		t.logger.Warn("a file and a folder may both have one name", "key", key, "error", err)
	}
	return errReplaced
}

// moveBackIfClashing is the same for a version that has been renamed to a key that was absent. It returns the version as it is now.
func (t *tree) moveBackIfClashing(ctx context.Context, from, to string, moved remote.Version) (_ remote.Version, isBack bool, _ error) {
	if clashes, err := t.clashes(ctx, to); !clashes {
		return moved, false, err
	}
	back, err := t.bucket.Rename(ctx, to, from, moved, false)
	if err != nil { // it is never deleted, since it may be the only copy
		return moved, false, syscall.EIO
	}
	return back, true, syscall.EISDIR
}
