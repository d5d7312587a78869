// Package mount is `mayfly mount`: a prefix of a bucket as a folder, through FUSE.
//
// It guarantees that:
//   - each lookup of a file asks the store, and no inode ever has two versions' bytes (tree.go);
//   - an open file keeps its version, which the agent holds for it (read.go, agent/hold.go);
//   - a close or fsync returns once the file is durable, and the store only ever has states that were published so.
//     Each replaces the version that it was made from, or fails with ESTALE (publish.go).
//
// Every request goes to an agent, in this process or another. So gateways are chosen, and bytes are fetched, shared
// and cached, by the agent's own code. Package draft decides what to send, package ahead what to fetch, and package
// remote speaks S3. docs/guide/mount.md is the user's guide.
package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"mayfly/internal/mount/remote"
	"mayfly/internal/mount/scratch"
)

const (
	// drainLimit is how long open files may be used after the folder has been unmounted.
	drainLimit = 30 * time.Second
	// choreLimit is how long abandoned uploads may take to be aborted after that.
	choreLimit = 5 * time.Second
	// mostBackground bounds the kernel's read-ahead and writeback requests under way, for all files together.
	mostBackground = 256
)

// Config is the flags of `mayfly mount` that concern the folder.
type Config struct {
	Dir        string `arg:"" help:"The folder to mount it on."`
	ScratchDir string `help:"Folder that keeps written bytes until their file is closed. By default it is $$TMPDIR, or /tmp." placeholder:"DIR"`
	// AllowOther gains containers that run as other users. It is off because it lends the mount's key to every process that can reach the
	// folder. Turn it on where a machine or a pod runs one user's work alone. See journal/mount.md.
	AllowOther bool `help:"Let every user of this machine read and write all the files, whatever their modes."`
}

// Run serves the keys under a prefix until ctx ends, or somebody unmounts the folder.
func Run(ctx context.Context, c Config, bucket *remote.Bucket, prefix string, logger *slog.Logger) error {
	if prefix != "" && !strings.HasSuffix(prefix, "/") {
		prefix += "/"
	}
	if _, err := bucket.Entries(ctx, prefix, 1); err != nil {
		return fmt.Errorf("cannot list the bucket: %w", err)
	}
	endTurn := takeTurn(ctx, c.Dir)
	defer endTurn()
	dir, err := prepare(c.Dir)
	if err != nil {
		return err
	}
	scratchDir, err := scratch.OpenDir(cmp.Or(c.ScratchDir, os.TempDir()), dir)
	if err != nil {
		return err
	}
	defer scratchDir.Close()
	t := newTree(bucket, prefix, scratchDir, logger)

	serving, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	server, err := fuse.NewServer(newKernel(serving, t, c.AllowOther), dir, c.options(logger))
	if err != nil {
		return fmt.Errorf("cannot mount %s, which takes /dev/fuse, and root or the program fusermount3: %w", dir, err)
	}
	ended := inBackground(server.Serve)
	err = server.WaitMount()
	device, deviceErr := deviceOf(dir)
	if err = cmp.Or(err, deviceErr); err != nil {
		return errors.Join(fmt.Errorf("cannot use the mount on %s: %w", dir, err), detach(dir))
	}
	endTurn()
	logger.Info("mounted", "dir", dir)

	select {
	case <-ended:
	case <-ctx.Done():
		if err := detachOwn(dir, device); err != nil {
			return fmt.Errorf("cannot unmount %s: %w", dir, err)
		}
		if !endsWithin(drainLimit, ended) {
			logger.Warn("the folder was still in use. Changes that had not been published are lost, and their close will fail")
		}
	}
	endsWithin(choreLimit, inBackground(t.chores.Wait))
	return nil
}

func (c Config) options(logger *slog.Logger) *fuse.MountOptions {
	o := &fuse.MountOptions{
		Name: "mayfly", FsName: "mayfly", DirectMount: true, AllowOther: c.AllowOther,
		MaxWrite: mostIO, MaxBackground: mostBackground, DisableSplice: true, DisableXAttrs: true, DisableReadDirPlus: true, EnableLocks: true,
		// An inode's bytes never change behind the kernel's back. And a truncating open must not publish an empty file.
		ExplicitDataCacheControl: true, ExtraCapabilities: fuse.CAP_ATOMIC_O_TRUNC,
		Logger: slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
	if !c.AllowOther {
		o.Options = []string{"default_permissions"}
	}
	return o
}

func inBackground(work func()) <-chan struct{} {
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		work()
	}()
	return ended
}

func endsWithin(limit time.Duration, ended <-chan struct{}) bool {
	select {
	case <-ended:
		return true
	case <-time.After(limit):
		return false
	}
}
