package mount

// This file looks after the folder that is mounted on. Linux unmounts whatever is uppermost at a path, so a mount first
// makes sure that this is itself, or a dead one.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"mayfly/internal/base/sleep"
)

const turnLimit = 10 * time.Second

// These are Linux's MNT_DETACH and FUSE_SUPER_MAGIC.
const (
	detachFlag = 2
	fuseType   = 0x65735546
)

// takeTurn keeps two mounts that start together from both finding a folder free. It locks the folder's parent, which no
// mount hides. Some other program may hold that lock for good, or it may not be had at all, so it does not wait for long.
func takeTurn(ctx context.Context, dir string) (end func()) {
	dir, _ = filepath.Abs(dir) // prepare reports a failure
	if resolved, err := filepath.EvalSymlinks(dir); err == nil {
		dir = resolved
	}
	parent, err := os.Open(filepath.Dir(dir))
	if err != nil {
		return func() {}
	}
	ctx, cancel := context.WithTimeout(ctx, turnLimit)
	defer cancel()
	for syscall.Flock(int(parent.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) == syscall.EWOULDBLOCK && sleep.For(ctx, 10*time.Millisecond) {
	}
	return func() { parent.Close() }
}

// prepare returns the absolute path of a folder, from which it has cleared away a mount whose process is dead.
func prepare(dir string) (string, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return "", err
	}
	var system syscall.Statfs_t
	for errors.Is(syscall.Statfs(dir, &system), syscall.ENOTCONN) {
		if err := detach(dir); err != nil {
			return "", fmt.Errorf("cannot clear a dead mount from %s: %w", dir, err)
		}
	}
	info, err := os.Stat(dir)
	if err != nil || !info.IsDir() {
		return "", fmt.Errorf("%s is not a folder", dir)
	}
	if system.Type == fuseType && system.Blocks == blocks && info.Sys().(*syscall.Stat_t).Ino == fuse.FUSE_ROOT_ID {
		return "", fmt.Errorf("another `mayfly mount` is running on %s. End that one first", dir)
	}
	return dir, nil
}

// deviceOf tells the mount that is uppermost at a path from every other that is in use.
func deviceOf(dir string) (uint64, error) {
	var info syscall.Stat_t
	err := syscall.Stat(dir, &info)
	return uint64(info.Dev), err
}

// detachOwn leaves the folder alone if somebody has unmounted this mount already, since another may have taken its place.
func detachOwn(dir string, own uint64) error {
	if device, err := deviceOf(dir); err != nil || device != own {
		return nil
	}
	return detach(dir)
}

// detach takes a mount out of the namespace at once. Those who have its files open keep them.
func detach(dir string) error {
	if err := syscall.Unmount(dir, detachFlag); !errors.Is(err, syscall.EPERM) {
		return err
	}
	if said, err := exec.Command("fusermount3", "-u", "-z", dir).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, said)
	}
	return nil
}
